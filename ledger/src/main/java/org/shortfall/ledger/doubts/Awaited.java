package org.shortfall.ledger.doubts;

import java.time.LocalDate;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.NumberedId;
import org.shortfall.model.ReportId;
import org.shortfall.model.ReportedFigures;
import org.shortfall.model.Side;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;
import org.shortfall.protocol.Smile;

/** As much as is known of the identity of a report whose booking would end a doubt. */
public record Awaited(
        Name name,
        @Nullable LocalDate tradeDate,
        @Nullable Side side,
        @Nullable ReportedFigures figures) {
    private Awaited(Name name, @Nullable LocalDate tradeDate, @Nullable Side side) {
        this(name, tradeDate, side, null);
    }

    /** The part that is always known: an ExecID, or else a sequence. */
    public record Name(String source, String execId, long sequence) implements Comparable<Name> {
        private static final Comparator<Name> ORDER = Comparator.comparing(Name::execId)
                .thenComparingLong(Name::sequence)
                .thenComparing(Name::source);

        @Override
        public int compareTo(Name other) {
            return ORDER.compare(this, other);
        }
    }

    public static Awaited of(ReportId id) {
        return switch (id) {
            case ExecutionId text -> execution(text.source(), text.execId(), text.tradeDate(), text.side());
            case NumberedId number -> new Awaited(new Name(number.source(), "", number.sequence()), null, null);
        };
    }

    public static Awaited execution(String source, String execId, @Nullable LocalDate tradeDate, @Nullable Side side) {
        return new Awaited(new Name(source, execId, 0), tradeDate, side);
    }

    /** A bust or correction that was made on this date. No trade has such a name. */
    public static Awaited amendment(
            String source, String execId, LocalDate madeOn, @Nullable LocalDate tradeDate, @Nullable Side side) {
        return new Awaited(new Name(source, execId, Math.max(0, madeOn.toEpochDay()) + 1), tradeDate, side);
    }

    /** What a source's open gaps are filed under. No report has this sequence. */
    public static Awaited gapsOf(String source) {
        return new Awaited(new Name(source, "", Long.MAX_VALUE), null, null);
    }

    /** The definition of an instrument with these terms. */
    public static Awaited definedAs(String terms, String instrument) {
        return new Awaited(new Name(terms, instrument, Long.MAX_VALUE), null, null);
    }

    /** A definition that meets the conditions which one of this account's doubts states. */
    public static Awaited definedFor(String account, String instrument) {
        return new Awaited(new Name(account, instrument, Long.MAX_VALUE - 1), null, null);
    }

    public Awaited stating(@Nullable ReportedFigures reported) {
        return new Awaited(name, tradeDate, side, reported);
    }

    /** Whether it is an input that goes by a number. */
    public boolean isNumbered() {
        return name.execId.isEmpty() && name.sequence < Long.MAX_VALUE - 1;
    }

    /** The report has this name. */
    boolean isMetBy(Awaited report) {
        return (tradeDate == null || tradeDate.equals(report.tradeDate)) && (side == null || side == report.side);
    }

    void writeTo(ByteWriter out) {
        out.string(name.source).string(name.execId).varint(name.sequence);
        out.string(tradeDate == null ? "" : tradeDate.toString()).string(side == null ? "" : side.name());
        if (figures != null) {
            out.bytes(Smile.encode(figures));
        }
    }

    static Awaited read(ByteReader in) {
        Name name = new Name(in.string(), in.string(), in.varint());
        String date = in.string();
        String side = in.string();
        return new Awaited(
                name,
                date.isEmpty() ? null : LocalDate.parse(date),
                side.isEmpty() ? null : Side.valueOf(side),
                in.remaining() == 0 ? null : Smile.decode(in.bytes(), ReportedFigures.class));
    }
}
