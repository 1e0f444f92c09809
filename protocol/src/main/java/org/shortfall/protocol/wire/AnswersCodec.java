package org.shortfall.protocol.wire;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Answer;
import org.shortfall.model.Margin;
import org.shortfall.model.Tag;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;
import org.shortfall.protocol.service.Listing;

/** Codes a run of one shard's answers. Neighbours mostly share a tag, so one is written only where it changes. */
final class AnswersCodec {
    private static final int PRESENT = 1;
    private static final int STALE = 1 << 1;
    private static final int INCOMPLETE = 1 << 2;
    private static final int OVERRIDDEN = 1 << 3;
    private static final int NEW_TAG = 1 << 4;
    private static final int WIDE = 1 << 5;

    private static final int CENTS = 2;
    private static final int LONG_DIGITS = 18;

    private Tag tag;

    private AnswersCodec(int shard) {
        tag = new Tag(shard, 0, 0);
    }

    static void writeUnnamed(@Nullable Answer[] answers, ByteWriter out) {
        AnswersCodec codec = new AnswersCodec(0);
        out.varint(answers.length);
        for (Answer answer : answers) {
            if (answer == null) {
                out.u8(0);
            } else {
                codec.write(answer, out);
            }
        }
    }

    static @Nullable Answer[] readUnnamed(int shard, ByteReader in) {
        AnswersCodec codec = new AnswersCodec(shard);
        @Nullable Answer[] answers = new Answer[in.count("the number of answers", in.remaining())];
        for (int i = 0; i < answers.length; i++) {
            int flags = in.u8();
            answers[i] = flags == 0 ? null : codec.read("", flags, in);
        }
        return answers;
    }

    static void writeListing(Listing listing, ByteWriter out) {
        AnswersCodec codec = new AnswersCodec(0);
        codec.writeTag(listing.tag(), out);
        out.varint(listing.answers().size());
        listing.answers().forEach(answer -> codec.write(answer, out.string(answer.account())));
        out.varint(listing.total()).varint(listing.priceAgeMs()).bool(listing.stale());
    }

    static Listing readListing(int shard, ByteReader in) {
        AnswersCodec codec = new AnswersCodec(shard);
        Tag tag = codec.readTag(in);
        int count = in.count("the number of answers", in.remaining());
        List<Answer> answers = new ArrayList<>(count);
        while (answers.size() < count) {
            answers.add(codec.read(in.string(), in.u8(), in));
        }
        return new Listing(tag, answers, in.count("a listing's total", Integer.MAX_VALUE), readAgeMs(in), in.bool());
    }

    private void write(Answer answer, ByteWriter out) {
        Margin margin = answer.margin();
        boolean newTag =
                answer.tag().position() != tag.position() || answer.tag().epoch() != tag.epoch();
        boolean wide = !fitsCents(margin.equity()) || !fitsCents(margin.requirement());
        out.u8(PRESENT
                | (answer.stale() ? STALE : 0)
                | (margin.incomplete() ? INCOMPLETE : 0)
                | (margin.overridden() ? OVERRIDDEN : 0)
                | (newTag ? NEW_TAG : 0)
                | (wide ? WIDE : 0));
        writeAmount(margin.equity(), wide, out);
        writeAmount(margin.requirement(), wide, out);
        if (newTag) {
            writeTag(answer.tag(), out);
        }
        out.varint(answer.priceAgeMs());
    }

    private Answer read(String account, int flags, ByteReader in) {
        boolean wide = (flags & WIDE) != 0;
        Margin margin = new Margin(
                readAmount(wide, in), readAmount(wide, in), (flags & INCOMPLETE) != 0, (flags & OVERRIDDEN) != 0);
        return new Answer(
                account, margin, (flags & NEW_TAG) == 0 ? tag : readTag(in), readAgeMs(in), (flags & STALE) != 0);
    }

    private void writeTag(Tag next, ByteWriter out) {
        out.signed(next.position() - tag.position()).signed(next.epoch() - tag.epoch());
        tag = next;
    }

    private Tag readTag(ByteReader in) {
        tag = new Tag(tag.shard(), tag.position() + in.signed(), tag.epoch() + in.signed());
        return tag;
    }

    private static int readAgeMs(ByteReader in) {
        return in.count("an age", Answer.UNKNOWN_AGE);
    }

    private static boolean fitsCents(BigDecimal amount) {
        return amount.scale() == CENTS && amount.precision() <= LONG_DIGITS;
    }

    private static void writeAmount(BigDecimal amount, boolean wide, ByteWriter out) {
        if (wide) {
            out.bytes(amount.unscaledValue().toByteArray()).i32(amount.scale());
        } else {
            out.signed(amount.scaleByPowerOfTen(CENTS).longValue());
        }
    }

    private static BigDecimal readAmount(boolean wide, ByteReader in) {
        return wide ? new BigDecimal(new BigInteger(in.bytes()), in.i32()) : BigDecimal.valueOf(in.signed(), CENTS);
    }
}
