package org.shortfall.ledger.identity;

import java.util.SplittableRandom;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongHashSet;
import org.roaringbitmap.longlong.Roaring64Bitmap;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/** Compares ways to keep seen numbers and recent contents, on one source with a tenth of its fills repeated. */
public final class IdentityBench {
    private static final int FILLS = 20_000_000;
    private static final int WINDOW = 1 << 21;

    private IdentityBench() {}

    public static void main(String[] args) {
        long[] numbers = numbers(Integer.parseInt(args[1]));
        for (int round = 0; round < 3; round++) {
            run(args[0], numbers);
        }
    }

    private static void run(String design, long[] numbers) {
        switch (design) {
            case "blocks" -> {
                SequenceSet set = new SequenceSet();
                time(numbers, number -> !set.contains(number) && done(() -> set.add(number)), set::sizeBytes);
            }
            case "art" -> {
                Roaring64Bitmap set = new Roaring64Bitmap();
                time(
                        numbers,
                        number -> !set.contains(number) && done(() -> set.addLong(number)),
                        set::getLongSizeInBytes);
            }
            case "tree" -> {
                Roaring64NavigableMap set = new Roaring64NavigableMap();
                time(
                        numbers,
                        number -> !set.contains(number) && done(() -> set.addLong(number)),
                        set::getLongSizeInBytes);
            }
            case "hash" -> {
                LongHashSet set = new LongHashSet();
                time(numbers, set::add, () -> 8L * set.capacity());
            }
            case "pages" -> {
                RecentContents window = new RecentContents();
                time(numbers, number -> done(() -> window.put(0, number, 1)), () -> 0);
            }
            case "ring" -> {
                Long2LongHashMap window = new Long2LongHashMap(2 * WINDOW, 0.65f, -1);
                long[] ring = new long[WINDOW];
                int[] next = {0};
                LongPredicate put = number -> {
                    int slot = next[0]++ & (WINDOW - 1);
                    window.remove(ring[slot]);
                    ring[slot] = number;
                    return window.put(number, 1) == -1;
                };
                time(numbers, put, () -> 16L * window.capacity() + 8L * WINDOW);
            }
            default -> throw new IllegalArgumentException(design);
        }
    }

    /** The numbers that one of this many shards sees. */
    private static long[] numbers(int shards) {
        SplittableRandom random = new SplittableRandom(1);
        long[] numbers = new long[FILLS];
        long latest = 0;
        for (int i = 0; i < FILLS; i++) {
            if (i > 2000 && i / 100 % 10 == 0) {
                numbers[i] = numbers[i - 1500];
            } else {
                latest += random.nextInt(1, 2 * shards);
                numbers[i] = latest;
            }
        }
        return numbers;
    }

    private static boolean done(Runnable action) {
        action.run();
        return true;
    }

    private static void time(long[] numbers, LongPredicate take, LongSupplier bytes) {
        long startNs = System.nanoTime();
        int taken = 0;
        for (long number : numbers) {
            taken += take.test(number) ? 1 : 0;
        }
        System.out.printf(
                "%.1f ns (%d taken, %d bytes)  ",
                (System.nanoTime() - startNs) / (double) FILLS, taken, bytes.getAsLong());
    }
}
