package org.shortfall.storage;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Reads the groups of one segment, and examines what follows the last. */
final class SegmentReader implements AutoCloseable {
    private static final int SCAN_BLOCKS = 64;

    private final long number;
    private final DiskFile file;

    record Group(ByteBuffer bytes, int blocks, boolean endsSegment) {}

    /**
     * What a segment holds from some place on.
     *
     * @param end the place after the last block that was written for this segment
     * @param hasLaterGroup whether some group starts further on
     */
    record Remains(int end, boolean hasLaterGroup) {}

    SegmentReader(Segment segment) {
        this.number = segment.number();
        this.file = segment.open();
    }

    /** Null unless a whole, intact group starts at this place. */
    @Nullable
    Group groupAt(int place) {
        ByteBuffer pages = read(place, 1);
        Block first = pages.limit() < Block.BYTES ? null : Block.read(pages, number, place);
        if (first == null || first.groupStart() != place) {
            return null;
        }
        int count = Block.countFor(first.groupBytes());
        if (count == 1) {
            return new Group(pages.slice(Block.HEADER_BYTES, first.groupBytes()), 1, first.endsSegment());
        }
        pages = read(place, count);
        if (pages.limit() < Block.offsetOf(count)) {
            return null;
        }
        for (int i = 0; i < count; i++) {
            if (!first.equals(Block.read(page(pages, i), number, place + i))) {
                return null;
            }
            // Closes up the payloads in place; each moves only over pages that were checked already.
            pages.put(i * Block.PAYLOAD_BYTES, pages, i * Block.BYTES + Block.HEADER_BYTES, Block.PAYLOAD_BYTES);
        }
        return new Group(pages.slice(0, first.groupBytes()), count, first.endsSegment());
    }

    Remains remainsFrom(int place) {
        int end = place;
        boolean hasLaterGroup = false;
        for (int start = place; Block.offsetOf(start) < file.size(); start += SCAN_BLOCKS) {
            ByteBuffer pages = read(start, SCAN_BLOCKS);
            for (int i = 0; i < pages.limit() / Block.BYTES; i++) {
                if (Block.isOf(number, page(pages, i))) {
                    end = start + i + 1;
                    Block block = Block.read(page(pages, i), number, start + i);
                    hasLaterGroup |= block != null && block.groupStart() > place;
                }
            }
        }
        return new Remains(end, hasLaterGroup);
    }

    @Override
    public void close() {
        file.close();
    }

    private ByteBuffer read(int place, int count) {
        ByteBuffer pages = ByteBuffer.allocate(count * Block.BYTES);
        file.read(Block.offsetOf(place), pages);
        return pages.flip();
    }

    private static ByteBuffer page(ByteBuffer pages, int i) {
        return pages.slice(i * Block.BYTES, Block.BYTES);
    }
}
