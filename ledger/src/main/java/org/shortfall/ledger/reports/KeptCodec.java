package org.shortfall.ledger.reports;

import java.util.Arrays;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.names.NameTables;
import org.shortfall.model.Execution;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.Fill;
import org.shortfall.model.Instrument;
import org.shortfall.model.NumberedId;
import org.shortfall.model.Quantity;
import org.shortfall.model.ReportId;
import org.shortfall.model.Side;
import org.shortfall.model.Trade;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;
import org.shortfall.protocol.Original;
import org.shortfall.protocol.QuantityCode;

/** The stored form of identities and of what is kept under them. Names are ids, and must be in the tables already. */
final class KeptCodec {
    private static final int UNCHANGED = 0;
    private static final int CORRECTED = 1;
    private static final int BUSTED = 2;
    private static final int LINK = 3;
    private static final int ORPHAN = 4;
    private static final int UPGRADE = 5;
    private static final int NOTE = 6;
    private static final int LINK_TO_OTHER_DATE = 7;

    /** Added to the kind of an amendment whose fingerprints have 64 bits. */
    private static final int WIDE = 16;

    /** Added to the book of an execution whose trade date is inferred. No shard has so many books. */
    private static final int DATE_INFERRED = 1 << 27;

    private final NameTables names;
    private final ByteWriter out = new ByteWriter();

    KeptCodec(NameTables names) {
        this.names = names;
    }

    /** Leaves out the trade date or the numbered source, which chooses the log. */
    byte[] key(ReportId id) {
        switch (id) {
            case NumberedId number -> out.clear().varint(number.sequence());
            case ExecutionId text ->
                out.clear()
                        .varint(names.sources().id(text.source()))
                        .varint(names.accounts().id(text.account()))
                        .bool(text.side() == Side.SELL)
                        .string(text.execId());
        }
        return out.toArray();
    }

    byte[] encode(ReportId id, Kept kept) {
        out.clear();
        switch (kept) {
            case Kept.Root root -> write(root);
            case Kept.Link link -> {
                int width = widthOf(link.content()) | widthOf(link.result());
                if (link.root() instanceof ExecutionId root
                        && id instanceof ExecutionId own
                        && !root.tradeDate().equals(own.tradeDate())) {
                    out.u8(LINK_TO_OTHER_DATE | width).varint(root.tradeDate().toEpochDay());
                } else {
                    out.u8(LINK | width);
                }
                writeFingerprint(link.content(), width);
                writeFingerprint(link.result(), width);
                writeRootId(link.root());
                write(out, link.rank());
            }
            case Kept.Orphan orphan -> {
                out.u8(ORPHAN | widthOf(orphan.content()));
                writeFingerprint(orphan.content(), widthOf(orphan.content()));
            }
            case Kept.Note note -> out.u8(NOTE).bytes(note.bytes());
            case Kept.Upgrade upgrade -> out.u8(UPGRADE).i64(upgrade.timeNs());
        }
        return out.toArray();
    }

    Kept decode(ReportId id, byte[] value) {
        ByteReader in = new ByteReader(value);
        int kind = in.u8();
        LongSupplier fingerprints = (kind & WIDE) == 0 ? in::i32 : in::i64;
        return switch (kind & ~WIDE) {
            case UNCHANGED -> Kept.Root.of(readTrade(id, in));
            case CORRECTED -> new Kept.Root(readTrade(id, in), readTrade(id, in), readRank(in));
            case BUSTED -> new Kept.Root(readTrade(id, in), null, Rank.ORIGINAL);
            case LINK -> readLink(id, fingerprints, in);
            case LINK_TO_OTHER_DATE -> readLink(((ExecutionId) id).onDay(in.varint()), fingerprints, in);
            case ORPHAN -> new Kept.Orphan(fingerprints.getAsLong());
            case NOTE -> new Kept.Note(in.bytes());
            case UPGRADE -> new Kept.Upgrade(in.i64());
            default -> throw new IllegalStateException(id + " is kept in the unknown form " + kind);
        };
    }

    private Kept.Link readLink(ReportId onRootsDate, LongSupplier fingerprints, ByteReader in) {
        return new Kept.Link(
                fingerprints.getAsLong(), fingerprints.getAsLong(), readRootId(onRootsDate, in), readRank(in));
    }

    private static int widthOf(long fingerprint) {
        return Original.isWide(fingerprint) ? WIDE : 0;
    }

    private void writeFingerprint(long fingerprint, int width) {
        if (width == WIDE) {
            out.i64(fingerprint);
        } else {
            out.i32((int) fingerprint);
        }
    }

    private void write(Kept.Root root) {
        Trade booked = root.booked();
        int kind = booked == null ? BUSTED : root.rank().depth() == 0 ? UNCHANGED : CORRECTED;
        out.u8(kind);
        write(root.original());
        if (booked != null && kind == CORRECTED) {
            write(booked);
            write(out, root.rank());
        }
    }

    private void write(Trade trade) {
        if (trade instanceof Fill) {
            out.varint(names.accounts().id(trade.account()));
        }
        writeFigures(
                out,
                bookCode(names.books().id(trade.book()), trade instanceof Execution it && it.dateInferred()),
                names.instruments().id(trade),
                QuantityCode.of(trade.exactQuantity()),
                trade.price(),
                trade.timeNs());
    }

    static int bookCode(int book, boolean isDateInferred) {
        return isDateInferred ? book | DATE_INFERRED : book;
    }

    /** What {@link #encode} gives for an execution that nothing has amended. */
    void writeNewTrade(ByteWriter to, int bookCode, int instrument, long quantityCode, long price, long timeNs) {
        writeFigures(to.u8(UNCHANGED), bookCode, instrument, quantityCode, price, timeNs);
    }

    /** Whether a stored value is a trade whose original has a {@linkplain #writeNewTrade new trade}'s figures, times aside. */
    static boolean hasSameOriginal(byte[] value, ByteWriter newTrade) {
        int end = newTrade.size() - Long.BYTES;
        return value[0] <= BUSTED && value.length > end && Arrays.equals(value, 1, end, newTrade.array(), 1, end);
    }

    /** What {@link #encode} gives for a note. */
    static void writeNote(ByteWriter to, ByteWriter note) {
        to.u8(NOTE).varint(note.size()).raw(note.array(), 0, note.size());
    }

    /** Null if the stored value is anything but a note. */
    static byte @Nullable [] readNote(byte[] value) {
        ByteReader in = new ByteReader(value);
        return in.u8() == NOTE ? in.bytes() : null;
    }

    /** What {@link #encode} gives for a link that changed nothing. */
    static void writeAlias(ByteWriter to, byte[] rootExecId, int offset, int length) {
        write(to.u8(LINK).i32(0).i32(0).varint(length).raw(rootExecId, offset, length), Rank.ORIGINAL);
    }

    private void writeFigures(ByteWriter to, int book, int instrument, long quantityCode, long price, long timeNs) {
        to.varint(book)
                .varint(instrumentCode(instrument))
                .signed(quantityCode)
                .signed(price)
                .i64(timeNs);
    }

    /** The generation goes with the id, so that a report never comes to name the id's next owner. */
    private long instrumentCode(int id) {
        return (long) names.instruments().generationOf(id) << Integer.SIZE | id;
    }

    private String instrumentOf(long code, long timeNs) {
        return instrumentCode((int) code) == code
                ? names.instruments().nameAt((int) code, timeNs)
                : Instrument.FORGOTTEN;
    }

    private Trade readTrade(ReportId id, ByteReader in) {
        String account = id instanceof ExecutionId text
                ? text.account()
                : names.accounts().name((int) in.varint());
        int bookCode = (int) in.varint();
        String book = names.books().name(bookCode & ~DATE_INFERRED);
        long code = in.varint();
        Quantity quantity = new Quantity(QuantityCode.millionths(in.signed()));
        long price = in.signed();
        long timeNs = in.i64();
        String instrument = instrumentOf(code, timeNs);
        return switch (id) {
            case NumberedId(String source, long sequence) ->
                new Fill(source, sequence, account, book, instrument, quantity, price, timeNs);
            case ExecutionId text ->
                new Execution(text, book, instrument, quantity.abs(), price, timeNs, (bookCode & DATE_INFERRED) != 0);
        };
    }

    private void writeRootId(ReportId root) {
        switch (root) {
            case NumberedId number ->
                out.varint(names.sources().id(number.source())).varint(number.sequence());
            case ExecutionId text -> out.string(text.execId());
        }
    }

    private ReportId readRootId(ReportId link, ByteReader in) {
        return link instanceof ExecutionId text
                ? text.withExecId(in.string())
                : new NumberedId(names.sources().name((int) in.varint()), in.varint());
    }

    private static void write(ByteWriter to, Rank rank) {
        to.signed(rank.order()).varint(rank.depth()).string(rank.name());
    }

    private static Rank readRank(ByteReader in) {
        return new Rank(in.signed(), (int) in.varint(), in.string());
    }
}
