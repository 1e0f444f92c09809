package org.shortfall.protocol;

import java.util.List;

/**
 * The marks that changed, and the feeds that advanced. Each mark applies only if it supersedes the one in force, by
 * {@link org.shortfall.model.Tick#supersedes}.
 *
 * @param timeNs the leader's wall time
 * @param leaderBoot names the process whose monotonic clock gave {@code cutAtNs} and the watermarks' stamps
 * @param undateAfterNs almost always {@link #KEEP_DATES}. Otherwise, before this epoch's marks apply, each mark in force
 *     that is dated later than this keeps its price and takes the time 0, so that a tick which wrong clocks let in
 *     stops blocking its successors
 */
public record Epoch(
        long timeNs, long leaderBoot, long cutAtNs, long undateAfterNs, Marks marks, List<Watermark> watermarks)
        implements Body {
    public static final long KEEP_DATES = Long.MAX_VALUE;

    public Epoch {
        watermarks = List.copyOf(watermarks);
    }

    /** An epoch that sets marks and says nothing about any feed. */
    public static Epoch of(long timeNs, Marks marks) {
        return new Epoch(timeNs, 0, 0, KEEP_DATES, marks, List.of());
    }

    @Override
    public int inputCount() {
        return 1;
    }

    @Override
    public void writeTo(ByteWriter out) {
        out.u8(EPOCH).i64(timeNs).i64(leaderBoot).i64(cutAtNs).varint(KEEP_DATES - undateAfterNs);
        marks.writeTo(out);
        Watermark.writeAll(watermarks, timeNs, cutAtNs, out);
    }

    /** A mark takes about four bytes. */
    @Override
    public byte[] encode() {
        ByteWriter out = new ByteWriter(256 + 5 * marks.size());
        writeTo(out);
        return out.toArray();
    }

    static Epoch read(ByteReader in) {
        long timeNs = in.i64();
        long leaderBoot = in.i64();
        long cutAtNs = in.i64();
        return new Epoch(
                timeNs,
                leaderBoot,
                cutAtNs,
                KEEP_DATES - in.varint(),
                Marks.read(in),
                Watermark.readAll(timeNs, cutAtNs, in));
    }
}
