package org.shortfall.prices;

import java.util.BitSet;
import java.util.List;
import org.shortfall.model.Limits;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;
import org.shortfall.protocol.Watermark;

/**
 * How far a site had come when it relayed some marks.
 *
 * @param epoch the site has applied the journal up to this epoch, and has reported the instruments that its copies lack by then
 * @param positionsNs by feed, the position of the site's copy, which is the watermark of its latest message, or zero
 * @param foreign the rows of the marks whose prices came from another feed than the instrument's own
 * @param abandoned the rows of the marks whose copy has since given another price, or an image without the instrument
 */
@SuppressWarnings("ArrayRecordComponent")
record Progress(long epoch, long[] positionsNs, BitSet foreign, BitSet abandoned) {
    private static final long UNSTATED = Long.MAX_VALUE;

    /**
     * A peer states no progress until version 8 is active. Its copies have at least reached these watermarks, and it is taken to
     * have applied every epoch.
     */
    static Progress assumedFrom(List<Watermark> watermarks) {
        long[] positionsNs = new long[Limits.MAX_FEEDS];
        watermarks.forEach(each -> positionsNs[each.feed()] = Math.max(positionsNs[each.feed()], each.timeNs()));
        return new Progress(UNSTATED, positionsNs, new BitSet(), new BitSet());
    }

    boolean isStated() {
        return epoch != UNSTATED;
    }

    void writeTo(ByteWriter out) {
        long feeds = 0;
        for (int feed = 0; feed < positionsNs.length; feed++) {
            feeds |= positionsNs[feed] == 0 ? 0 : 1L << feed;
        }
        out.varint(epoch).i64(feeds);
        for (long rest = feeds; rest != 0; rest &= rest - 1) {
            out.i64(positionsNs[Long.numberOfTrailingZeros(rest)]);
        }
        out.bytes(foreign.toByteArray()).bytes(abandoned.toByteArray());
    }

    static Progress read(ByteReader in) {
        long epoch = in.varint();
        long[] positionsNs = new long[Limits.MAX_FEEDS];
        for (long rest = in.i64(); rest != 0; rest &= rest - 1) {
            positionsNs[Long.numberOfTrailingZeros(rest)] = in.i64();
        }
        return new Progress(epoch, positionsNs, BitSet.valueOf(in.bytes()), BitSet.valueOf(in.bytes()));
    }
}
