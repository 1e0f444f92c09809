package org.shortfall.storage;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;

/** A file's content twice over: as the page cache has it, and as the device does. Pages are shared, never changed. */
final class SimulatedFile {
    private static final int PAGE_BYTES = 4096;
    private static final int SECTOR_BYTES = 512;
    private static final byte[] ZEROS = new byte[PAGE_BYTES];

    private List<byte[]> cached = new ArrayList<>();
    private final List<byte[]> durable = new ArrayList<>();
    private final BitSet dirty = new BitSet();
    private long size;
    private long durableSize;

    long size() {
        return size;
    }

    void read(long offset, ByteBuffer into) {
        for (long at = offset; into.hasRemaining() && at < size; ) {
            int start = (int) (at % PAGE_BYTES);
            int length = (int) Math.min(Math.min(into.remaining(), PAGE_BYTES - start), size - at);
            into.put(page(cached, (int) (at / PAGE_BYTES)), start, length);
            at += length;
        }
    }

    void write(long offset, ByteBuffer bytes) {
        for (long at = offset; bytes.hasRemaining(); ) {
            int number = (int) (at / PAGE_BYTES);
            int start = (int) (at % PAGE_BYTES);
            int length = Math.min(bytes.remaining(), PAGE_BYTES - start);
            byte[] page = page(cached, number).clone();
            bytes.get(page, start, length);
            set(cached, number, page);
            dirty.set(number);
            at += length;
            size = Math.max(size, at);
        }
    }

    void sync() {
        dirty.stream().forEach(number -> set(durable, number, cached.get(number)));
        dirty.clear();
        durableSize = size;
    }

    /** As on Linux, the pages stay readable, but no later sync writes them. */
    void failSync() {
        dirty.clear();
    }

    /** Each unsynced page is lost, written, partly written or garbled, whatever became of the others. */
    void losePower(Random random) {
        if (random.nextInt(8) == 0) {
            sync();
        }
        dirty.stream()
                .forEach(
                        number -> set(durable, number, interrupted(page(durable, number), cached.get(number), random)));
        dirty.clear();
        size = switch (random.nextInt(3)) {
            case 0 -> durableSize;
            case 1 -> random.nextLong(durableSize, size + 1);
            default -> size;
        };
        durableSize = size;
        durable.subList(Math.min(durable.size(), (int) Math.ceilDiv(size, PAGE_BYTES)), durable.size())
                .clear();
        cached = new ArrayList<>(durable);
    }

    void flipBit(long bit) {
        int number = (int) (bit / Byte.SIZE / PAGE_BYTES);
        for (List<byte[]> pages : List.of(cached, durable)) {
            byte[] page = page(pages, number).clone();
            page[(int) (bit / Byte.SIZE % PAGE_BYTES)] ^= (byte) (1 << (bit % Byte.SIZE));
            set(pages, number, page);
        }
    }

    SimulatedFile durableCopy() {
        SimulatedFile copy = new SimulatedFile();
        copy.cached.addAll(cached);
        copy.durable.addAll(cached);
        copy.size = size;
        copy.durableSize = size;
        return copy;
    }

    private static byte[] interrupted(byte[] before, byte[] after, Random random) {
        byte[] page = before.clone();
        switch (random.nextInt(6)) {
            case 0, 1 -> {}
            case 2 -> random.nextBytes(page);
            case 3 -> {
                for (int start = 0; start < PAGE_BYTES; start += SECTOR_BYTES) {
                    System.arraycopy(random.nextBoolean() ? after : before, start, page, start, SECTOR_BYTES);
                }
            }
            default -> page = after;
        }
        return page;
    }

    private static byte[] page(List<byte[]> pages, int number) {
        return number < pages.size() ? pages.get(number) : ZEROS;
    }

    private static void set(List<byte[]> pages, int number, byte[] page) {
        while (pages.size() <= number) {
            pages.add(ZEROS);
        }
        pages.set(number, page);
    }
}
