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
 * @param mentions instruments that their own feeds have now begun to name, in ticks that are journaled
 * @param drops instruments that no site's latest image of their feed names
 */
public record Epoch(
        long timeNs,
        long leaderBoot,
        long cutAtNs,
        long undateAfterNs,
        Marks marks,
        List<Watermark> watermarks,
        List<Mentions> mentions,
        List<Mentions> drops)
        implements Body {
    public static final long KEEP_DATES = Long.MAX_VALUE;

    public Epoch {
        watermarks = List.copyOf(watermarks);
        mentions = List.copyOf(mentions);
        drops = List.copyOf(drops);
    }

    public Epoch(
            long timeNs,
            long leaderBoot,
            long cutAtNs,
            long undateAfterNs,
            Marks marks,
            List<Watermark> watermarks,
            List<Mentions> mentions) {
        this(timeNs, leaderBoot, cutAtNs, undateAfterNs, marks, watermarks, mentions, List.of());
    }

    public Epoch(
            long timeNs, long leaderBoot, long cutAtNs, long undateAfterNs, Marks marks, List<Watermark> watermarks) {
        this(timeNs, leaderBoot, cutAtNs, undateAfterNs, marks, watermarks, List.of());
    }

    /** An epoch that sets marks and says nothing about any feed. */
    public static Epoch of(long timeNs, Marks marks) {
        return new Epoch(timeNs, 0, 0, KEEP_DATES, marks, List.of());
    }

    public Epoch withMarks(Marks others) {
        return new Epoch(timeNs, leaderBoot, cutAtNs, undateAfterNs, others, watermarks, mentions, drops);
    }

    public Epoch withoutDrops() {
        return new Epoch(timeNs, leaderBoot, cutAtNs, undateAfterNs, marks, watermarks, mentions);
    }

    @Override
    public int inputCount() {
        return 1;
    }

    @Override
    public void writeTo(ByteWriter out) {
        int code = !drops.isEmpty() ? EPOCH_WITH_DROPS : mentions.isEmpty() ? EPOCH : EPOCH_WITH_MENTIONS;
        writeFields(out.u8(code), MarksCodec.Prices.WHOLE);
        if (code != EPOCH) {
            writeMentionsAndDrops(out);
        }
    }

    void writeMentionsAndDrops(ByteWriter out) {
        Mentions.writeAll(mentions, out);
        if (!drops.isEmpty()) {
            Mentions.writeAll(drops, out);
        }
    }

    /** Writes all but the code, the mentions and the drops. */
    void writeFields(ByteWriter out, MarksCodec.Prices prices) {
        out.i64(timeNs).i64(leaderBoot).i64(cutAtNs).varint(KEEP_DATES - undateAfterNs);
        MarksCodec.write(marks, prices, out);
        Watermark.writeAll(watermarks, timeNs, cutAtNs, out);
    }

    static Epoch read(ByteReader in, MarksCodec.Prices prices, boolean withMentions, boolean withDrops) {
        long timeNs = in.i64();
        long leaderBoot = in.i64();
        long cutAtNs = in.i64();
        return new Epoch(
                timeNs,
                leaderBoot,
                cutAtNs,
                KEEP_DATES - in.varint(),
                MarksCodec.read(in, prices),
                Watermark.readAll(timeNs, cutAtNs, in),
                withMentions ? Mentions.readAll(in) : List.of(),
                withDrops ? Mentions.readAll(in) : List.of());
    }
}
