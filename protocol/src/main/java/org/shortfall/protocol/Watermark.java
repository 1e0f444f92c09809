package org.shortfall.protocol;

import java.util.ArrayList;
import java.util.List;
import org.shortfall.model.Limits;

/**
 * A site's word that it has everything that a feed published up to a source time.
 *
 * @param feed the feed's bit in the shard's feed masks
 * @param heardAtNs no later than when the site heard so, on the monotonic clock of whoever passes this on
 * @param instrumentsDigest a digest of the instruments that the feed had then: the word does not cover one defined
 *     later
 */
public record Watermark(int feed, long timeNs, long heardAtNs, int instrumentsDigest) {
    public Watermark {
        Limits.whole("a feed's number", feed, 0, Limits.MAX_FEEDS - 1);
        Limits.whole("a watermark's time", timeNs, 0, Long.MAX_VALUE);
    }

    public boolean isAmong(long feedMask) {
        return (feedMask >>> feed & 1) != 0;
    }

    /** The same word, for a monotonic clock that reads {@code offsetNs} more. */
    public Watermark shiftedBy(long offsetNs) {
        return new Watermark(feed, timeNs, heardAtNs + offsetNs, instrumentsDigest);
    }

    /** Times are written as distances from the two given, which keeps them short. */
    public static void writeAll(List<Watermark> watermarks, long wallNs, long monotonicNs, ByteWriter out) {
        out.varint(watermarks.size());
        for (Watermark each : watermarks) {
            out.u8(each.feed)
                    .signed(wallNs - each.timeNs)
                    .signed(monotonicNs - each.heardAtNs)
                    .i32(each.instrumentsDigest);
        }
    }

    public static List<Watermark> readAll(long wallNs, long monotonicNs, ByteReader in) {
        int count = in.count("the number of watermarks", Limits.MAX_FEEDS);
        List<Watermark> watermarks = new ArrayList<>(count);
        for (int i = 0; i < count; i++) {
            watermarks.add(new Watermark(in.u8(), wallNs - in.signed(), monotonicNs - in.signed(), in.i32()));
        }
        return watermarks;
    }
}
