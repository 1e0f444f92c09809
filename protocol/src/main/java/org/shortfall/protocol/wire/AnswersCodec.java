package org.shortfall.protocol.wire;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import org.shortfall.model.Answer;
import org.shortfall.model.LazyList;
import org.shortfall.model.Margin;
import org.shortfall.model.PackedMargins;
import org.shortfall.model.Tag;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;
import org.shortfall.protocol.service.AnswerRows;
import org.shortfall.protocol.service.Listing;

/** Codes a run of one shard's answers. Neighbours mostly share a tag, so one is written only where it changes. */
final class AnswersCodec {
    private static final int PRESENT = 1;
    private static final int STALE = 1 << 1;
    private static final int INCOMPLETE = 1 << 2;
    private static final int OVERRIDDEN = 1 << 3;
    private static final int NEW_TAG = 1 << 4;
    private static final int WIDE = 1 << 5;

    private static final int REASONS = 1 << 6;

    private final ReasonLists reasons;
    private Tag tag;

    private AnswersCodec(int shard) {
        this(shard, new ReasonLists());
    }

    private AnswersCodec(int shard, ReasonLists reasons) {
        this.reasons = reasons;
        tag = new Tag(shard, 0, 0);
    }

    static void writeUnnamed(AnswerRows answers, ReasonLists reasons, ByteWriter out) {
        AnswersCodec codec = new AnswersCodec(0, reasons);
        out.varint(answers.size());
        for (int row = 0; row < answers.size(); row++) {
            codec.write(answers, row, out);
        }
    }

    static AnswerRows readUnnamed(int shard, ReasonLists reasons, ByteReader in) {
        AnswersCodec codec = new AnswersCodec(shard, reasons);
        AnswerRows answers = new AnswerRows(in.count("the number of answers", in.remaining()));
        for (int row = 0; row < answers.size(); row++) {
            int flags = in.u8();
            if (flags != 0) {
                codec.read(answers, row, flags, in);
            }
        }
        return answers;
    }

    static void writeListing(Listing listing, ByteWriter out) {
        AnswersCodec codec = new AnswersCodec(0);
        codec.writeTag(listing.tag(), out);
        writeNamed(listing.answers(), out);
        writeNamed(listing.doubtful(), out);
        out.varint(listing.total()).varint(listing.priceAgeMs()).bool(listing.stale());
        codec.reasons.write(listing.reasons(), out);
        out.varint(listing.doubtfulTotal());
    }

    static Listing readListing(int shard, ByteReader in) {
        AnswersCodec codec = new AnswersCodec(shard);
        Tag tag = codec.readTag(in);
        List<Answer> answers = readLazily(shard, in);
        List<Answer> doubtful = readLazily(shard, in);
        return new Listing(
                tag, answers, readTotal(in), readAgeMs(in), in.bool(), codec.reasons.read(in), doubtful, readTotal(in));
    }

    private static int readTotal(ByteReader in) {
        return in.count("a listing's total", Integer.MAX_VALUE);
    }

    private static void writeNamed(List<Answer> answers, ByteWriter out) {
        AnswersCodec codec = new AnswersCodec(0);
        ByteWriter run = new ByteWriter();
        AnswerRows one = new AnswerRows(1);
        for (Answer answer : answers) {
            one.set(0, answer);
            codec.write(one, 0, run.string(answer.account()));
        }
        out.varint(answers.size()).bytes(run.toArray());
    }

    /** A gateway gets an event once for each subscriber, and reads only one of the copies. */
    private static List<Answer> readLazily(int shard, ByteReader in) {
        int count = in.count("the number of answers", in.remaining());
        byte[] run = in.bytes();
        return count == 0
                ? List.of()
                : new LazyList<>(count, () -> new AnswersCodec(shard).readNamed(count, new ByteReader(run)));
    }

    private List<Answer> readNamed(int count, ByteReader in) {
        List<Answer> answers = new ArrayList<>(count);
        AnswerRows one = new AnswerRows(1);
        while (answers.size() < count) {
            String account = in.string();
            read(one, 0, in.u8(), in);
            answers.add(one.answer(0, account));
        }
        return answers;
    }

    private void write(AnswerRows answers, int row, ByteWriter out) {
        if (!answers.has(row)) {
            out.u8(0);
            return;
        }
        PackedMargins margins = answers.margins();
        Tag next = answers.tag(row);
        boolean newTag = next.position() != tag.position() || next.epoch() != tag.epoch();
        boolean hasReasons =
                !margins.reasons(row).isEmpty() || !margins.staleReasons(row).isEmpty();
        out.u8(PRESENT
                | (hasReasons ? REASONS : 0)
                | (answers.isStale(row) ? STALE : 0)
                | (margins.isIncomplete(row) ? INCOMPLETE : 0)
                | (margins.isOverridden(row) ? OVERRIDDEN : 0)
                | (newTag ? NEW_TAG : 0)
                | (margins.isWide(row) ? WIDE : 0));
        if (margins.isWide(row)) {
            writeWide(margins.get(row).equity(), out);
            writeWide(margins.get(row).requirement(), out);
        } else {
            out.signed(margins.equityCents(row)).signed(margins.requirementCents(row));
        }
        if (hasReasons) {
            reasons.write(margins.reasons(row), out);
            reasons.write(margins.staleReasons(row), out);
        }
        if (newTag) {
            writeTag(next, out);
        }
        out.varint(answers.priceAgeMs(row));
    }

    private void read(AnswerRows answers, int row, int flags, ByteReader in) {
        boolean incomplete = (flags & INCOMPLETE) != 0;
        boolean overridden = (flags & OVERRIDDEN) != 0;
        if ((flags & WIDE) != 0) {
            answers.margins().set(row, new Margin(readWide(in), readWide(in), incomplete, overridden));
        } else {
            answers.margins().set(row, in.signed(), in.signed(), incomplete, overridden);
        }
        if ((flags & REASONS) != 0) {
            answers.margins().setReasons(row, reasons.read(in));
            answers.margins().setStaleReasons(row, reasons.read(in));
        }
        answers.complete(row, (flags & NEW_TAG) == 0 ? tag : readTag(in), readAgeMs(in), (flags & STALE) != 0);
    }

    private void writeTag(Tag next, ByteWriter out) {
        out.signed(next.position() - tag.position())
                .signed(next.epoch() - tag.epoch())
                .signed(next.timeNs() - tag.timeNs());
        tag = next;
    }

    private Tag readTag(ByteReader in) {
        tag = new Tag(tag.shard(), tag.position() + in.signed(), tag.epoch() + in.signed(), tag.timeNs() + in.signed());
        return tag;
    }

    private static int readAgeMs(ByteReader in) {
        return in.count("an age", Answer.UNKNOWN_AGE);
    }

    private static void writeWide(BigDecimal amount, ByteWriter out) {
        out.bytes(amount.unscaledValue().toByteArray()).i32(amount.scale());
    }

    private static BigDecimal readWide(ByteReader in) {
        return new BigDecimal(new BigInteger(in.bytes()), in.i32());
    }
}
