package org.shortfall.storage.identities;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class CraftedKeysTest {
    private static final long ODD = 0x9E3779B97F4A7C15L;
    private static final int KEYS = 15_000;

    @Test
    @ExpectedToFail(
            value =
                    "Identities that are crafted to share a hash take a time that grows with the square of their number",
            withExceptions = AssertionError.class)
    void keysWithOneHashCostAboutAsMuchAsOthers() {
        long plainNs = Math.min(timeToAdd(false), timeToAdd(false));

        assertThat(timeToAdd(true)).isLessThan(10 * plainNs);
    }

    private static long timeToAdd(boolean isCrafted) {
        try (IdentityStore store = IdentityStore.temporary()) {
            KeyedLog log = store.create(1);
            long startNs = System.nanoTime();
            for (long last = 0; last < KEYS; last++) {
                long first = isCrafted ? -Hashing.mix(2 * Long.BYTES * ODD, last) * ODD : 0;
                byte[] key = ByteBuffer.allocate(2 * Long.BYTES)
                        .putLong(first)
                        .putLong(last)
                        .array();
                if (log.get(key) == null) {
                    log.put(key, new byte[1]);
                }
            }
            return System.nanoTime() - startNs;
        }
    }
}
