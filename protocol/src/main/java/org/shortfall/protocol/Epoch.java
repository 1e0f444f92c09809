package org.shortfall.protocol;

import java.util.List;
import org.shortfall.model.RuleChange;
import org.shortfall.model.Version;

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
 * @param doubts marks in force that a site's image contradicts, where no site can tell which price is the correction
 */
public record Epoch(
        long timeNs,
        long leaderBoot,
        long cutAtNs,
        long undateAfterNs,
        Marks marks,
        List<Watermark> watermarks,
        List<Mentions> mentions,
        List<Mentions> drops,
        Marks doubts)
        implements Body {
    public static final long KEEP_DATES = Long.MAX_VALUE;

    /** The parts that can end an encoded epoch, in their order. The body's code says which one does. */
    enum Part {
        WATERMARKS,
        MENTIONS,
        DROPS,
        DOUBTS;

        boolean includes(Part other) {
            return compareTo(other) >= 0;
        }
    }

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
            List<Mentions> mentions,
            List<Mentions> drops) {
        this(timeNs, leaderBoot, cutAtNs, undateAfterNs, marks, watermarks, mentions, drops, Marks.NONE);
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
        return new Epoch(timeNs, leaderBoot, cutAtNs, undateAfterNs, others, watermarks, mentions, drops, doubts);
    }

    /** The same without what this version's journals can't hold. */
    public Epoch asIn(Version version) {
        return new Epoch(
                timeNs,
                leaderBoot,
                cutAtNs,
                undateAfterNs,
                marks,
                watermarks,
                mentions,
                version.has(RuleChange.WHOLE_IMAGES) ? drops : List.of(),
                version.has(RuleChange.DISPUTED_MARKS) ? doubts : Marks.NONE);
    }

    @Override
    public int inputCount() {
        return 1;
    }

    @Override
    public void writeTo(ByteWriter out) {
        int code = switch (lastPart()) {
            case WATERMARKS -> EPOCH;
            case MENTIONS -> EPOCH_WITH_MENTIONS;
            case DROPS -> EPOCH_WITH_DROPS;
            case DOUBTS -> EPOCH_WITH_DOUBTS;
        };
        writeFields(out.u8(code), MarksCodec.Prices.WHOLE);
        writeRareParts(lastPart(), out);
    }

    Part lastPart() {
        return doubts.size() > 0
                ? Part.DOUBTS
                : !drops.isEmpty() ? Part.DROPS : !mentions.isEmpty() ? Part.MENTIONS : Part.WATERMARKS;
    }

    void writeRareParts(Part last, ByteWriter out) {
        if (last.includes(Part.MENTIONS)) {
            Mentions.writeAll(mentions, out);
        }
        if (last.includes(Part.DROPS)) {
            Mentions.writeAll(drops, out);
        }
        if (last.includes(Part.DOUBTS)) {
            doubts.writeTo(out);
        }
    }

    /** Writes all after the code, up to the watermarks. */
    void writeFields(ByteWriter out, MarksCodec.Prices prices) {
        out.i64(timeNs).i64(leaderBoot).i64(cutAtNs).varint(KEEP_DATES - undateAfterNs);
        MarksCodec.write(marks, prices, out);
        Watermark.writeAll(watermarks, timeNs, cutAtNs, out);
    }

    static Epoch read(ByteReader in, MarksCodec.Prices prices, Part last) {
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
                last.includes(Part.MENTIONS) ? Mentions.readAll(in) : List.of(),
                last.includes(Part.DROPS) ? Mentions.readAll(in) : List.of(),
                last.includes(Part.DOUBTS) ? Marks.read(in) : Marks.NONE);
    }
}
