package org.shortfall.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class BadSectorsTest {
    private static final int SIZE = 3 * Block.BYTES + 10;

    @Test
    void onlyTheUnreadableBlockIsLost() throws IOException {
        byte[] expected = new byte[SIZE - 100];
        Arrays.fill(expected, (byte) 1);
        Arrays.fill(expected, Block.BYTES - 100, 2 * Block.BYTES - 100, (byte) 0);
        assertThat(read("Input/output error", Integer.MAX_VALUE)).isEqualTo(expected);
    }

    @Test
    void anErrorThatPassesLosesNothing() throws IOException {
        assertThat(read("Input/output error", 1)).hasSize(SIZE - 100).containsOnly(1);
    }

    @Test
    void anyOtherErrorIsThrown() {
        assertThatThrownBy(() -> read("Stale file handle", 1)).hasMessage("Stale file handle");
    }

    /** Reads a file of ones from byte 100 on. Its second block fails so many times. */
    private static byte[] read(String error, int times) throws IOException {
        int[] failures = {0};
        ByteBuffer all = ByteBuffer.allocate(2 * SIZE);
        BadSectors.read(
                (into, offset) -> {
                    int count = (int) Math.min(into.remaining(), SIZE - offset);
                    if (offset < 2 * Block.BYTES && offset + count > Block.BYTES && failures[0]++ < times) {
                        throw new IOException(error);
                    }
                    for (int i = 0; i < count; i++) {
                        into.put((byte) 1);
                    }
                    return count > 0 ? count : -1;
                },
                () -> SIZE,
                100,
                all);
        return Arrays.copyOf(all.array(), all.position());
    }
}
