package org.shortfall.storage.identities;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Keys in one group share a chain, so the time to add them grows with the square of their number. */
class CraftedKeysTest {
    private static final long ODD = 0x9E3779B97F4A7C15L;
    private static final int KEYS = 15_000;

    @Test
    void keysThatCollideUnderTheUnkeyedHashAreSpreadOut() {
        List<byte[]> keys = LongStream.range(0, KEYS)
                .mapToObj(last -> ByteBuffer.allocate(2 * Long.BYTES)
                        .putLong(-Hashing.mix(2 * Long.BYTES * ODD, last) * ODD)
                        .putLong(last)
                        .array())
                .toList();
        assertThat(keys.stream().map(key -> Hashing.of(key, 0, key.length)).distinct())
                .hasSize(1);
        assertThat(keys.stream().map(key -> groupOf(new KeyHash(1, 2), key)).distinct())
                .hasSize(KEYS);
    }

    @Test
    void eachNewStoreGroupsAKeyDifferently() {
        Stream<Long> groups = Stream.generate(() -> {
            try (IdentityStore store = IdentityStore.temporary()) {
                return groupOf(store.keyHash, new byte[] {1, 2, 0, 1, 'X'});
            }
        });
        assertThat(groups.limit(10)).doesNotHaveDuplicates();
    }

    /** The example in appendix A of the SipHash paper. */
    @Test
    void theHashIsSipHash() {
        byte[] message = HexFormat.of().parseHex("000102030405060708090a0b0c0d0e");
        assertThat(new KeyHash(0x0706050403020100L, 0x0F0E0D0C0B0A0908L).sipHash(message, 0, message.length))
                .isEqualTo(0xA129CA6149BE45E5L);
    }

    private static long groupOf(KeyHash hash, byte[] key) {
        return KeyHash.groupOf(hash.of(key, 0, key.length));
    }
}
