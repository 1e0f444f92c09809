package org.shortfall.storage.identities;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A segment's pages in memory, with a row for each record. Once it is sealed, other threads may read all but the links. */
final class HeapSegment {
    final int number;
    final int[] checksums;
    byte[] bytes;
    int size;

    int rows;
    long[] hashes;
    int[] offsets;

    /** For {@link HeapRecords}, which chains the rows by hash. */
    long[] links;

    /** A snapshot may be reading its bytes, so they must not be used again. */
    boolean wasFrozen;

    /** It starts with the given room, and takes more as it needs it, so that a small log is small. */
    HeapSegment(int number, int pages, int roomBytes, int roomRows) {
        this(number, pages, new byte[roomBytes], new long[roomRows], new int[roomRows], new long[roomRows]);
    }

    private HeapSegment(int number, int pages, byte[] bytes, long[] hashes, int[] offsets, long[] links) {
        this.number = number;
        checksums = new int[pages];
        this.bytes = bytes;
        this.hashes = hashes;
        this.offsets = offsets;
        this.links = links;
    }

    /** Room for a record, as a new row. Returns its offset, or -1 if the segment is full and now sealed. */
    int claim(int length, long hash) {
        int at = size;
        int pageEnd = Math.ceilDiv(Math.max(1, size), Page.BYTES) * Page.BYTES;
        if (at + length > pageEnd) {
            Arrays.fill(roomFor(pageEnd), size, pageEnd, (byte) 0);
            // The page is still in the processor's cache, so this is the cheapest time to sum it.
            checksums[pageEnd / Page.BYTES - 1] =
                    Hashing.checksum(ByteBuffer.wrap(bytes, pageEnd - Page.BYTES, Page.BYTES));
            if (pageEnd == checksums.length * Page.BYTES) {
                return -1;
            }
            at = pageEnd;
        }
        size = at + length;
        roomFor(size);
        addRow(at, hash);
        return at;
    }

    void addRow(int offset, long hash) {
        if (rows == hashes.length) {
            int room = rows + rows / 2 + 1;
            hashes = Arrays.copyOf(hashes, room);
            offsets = Arrays.copyOf(offsets, room);
            links = Arrays.copyOf(links, room);
        }
        hashes[rows] = hash;
        offsets[rows++] = offset;
    }

    /** For the open one, which no other thread reads but by a snapshot's own reference to its bytes. */
    void shrink() {
        bytes = Arrays.copyOf(bytes, size);
        hashes = Arrays.copyOf(hashes, rows);
        offsets = Arrays.copyOf(offsets, rows);
        links = Arrays.copyOf(links, rows);
    }

    long heapBytes() {
        return bytes.length + (long) hashes.length * (2 * Long.BYTES + Integer.BYTES);
    }

    /** Takes a spare's arrays, if there is one. New ones for each segment would bring the collector's pauses sooner. */
    HeapSegment next(@Nullable HeapSegment spare) {
        return spare == null
                ? new HeapSegment(number + 1, checksums.length, bytes.length, rows + rows / 16)
                : new HeapSegment(number + 1, checksums.length, spare.bytes, spare.hashes, spare.offsets, spare.links);
    }

    /** Of a sealed segment's content. */
    long digest() {
        return Arrays.stream(checksums).asLongStream().reduce(number, Hashing::mix);
    }

    long addressOf(int row) {
        return (long) number * checksums.length * Page.BYTES + offsets[row];
    }

    private byte[] roomFor(int end) {
        if (end > bytes.length) {
            bytes = Arrays.copyOf(bytes, Math.min(2 * Integer.highestOneBit(end - 1), checksums.length * Page.BYTES));
        }
        return bytes;
    }
}
