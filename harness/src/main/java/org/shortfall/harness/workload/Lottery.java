package org.shortfall.harness.workload;

import java.util.Arrays;

/** Draws an index in proportion to its weight, in constant time: Vose's alias method. */
final class Lottery {
    /** In the high half, the chance out of 2^31 of keeping this index; in the low half, the index to take otherwise. */
    private final long[] cells;

    Lottery(double[] weights) {
        int count = weights.length;
        double mean = Arrays.stream(weights).sum() / count;
        double[] fullness = Arrays.stream(weights).map(weight -> weight / mean).toArray();
        cells = new long[count];
        int[] light = new int[count];
        int[] heavy = new int[count];
        int lights = 0;
        int heavies = 0;
        for (int index = 0; index < count; index++) {
            cells[index] = index;
            if (fullness[index] < 1) {
                light[lights++] = index;
            } else {
                heavy[heavies++] = index;
            }
        }
        while (lights > 0 && heavies > 0) {
            int taker = light[--lights];
            int giver = heavy[heavies - 1];
            cells[taker] = (long) (fullness[taker] * 0x1p31) << 32 | giver;
            fullness[giver] -= 1 - fullness[taker];
            if (fullness[giver] < 1) {
                light[lights++] = giver;
                heavies--;
            }
        }
    }

    int draw(long randomBits) {
        int index = (int) (((randomBits >>> 32) * cells.length) >>> 32);
        long cell = cells[index];
        // A branch here would often be mispredicted, and then the next draw could not start until this cell had come.
        int keep = (int) (((randomBits & Integer.MAX_VALUE) - (cell >>> 32)) >> 63);
        return (index & keep) | ((int) cell & ~keep);
    }
}
