package org.shortfall.protocol;

import java.nio.ByteBuffer;

/** What a batch carries. The first byte names the kind and its version: a changed layout takes a new code. */
public sealed interface Body
        permits Activation,
                ClosedReports,
                Comparisons,
                Carried,
                Delivered,
                DeltaEpoch,
                EntryTime,
                Fork,
                HeldDeliveries,
                Notice,
                StampRequest,
                Postings,
                Records,
                Restoration,
                MergedNumbers,
                SavedNumbers,
                SharedNumbers,
                TakenNumbers,
                WaitingAccounts,
                Timed,
                TokenUse,
                Translated,
                Epoch {
    int FILLS = 1;
    int OPENING_POSITIONS = 2;
    int RECORDS = 3;
    int EPOCH = 4;
    int EPOCH_WITH_MENTIONS = 20;
    int DELTA_EPOCH = 21;
    int EPOCH_WITH_DROPS = 22;
    int DELTA_EPOCH_WITH_DROPS = 23;
    int EPOCH_WITH_DOUBTS = 24;
    int DELTA_EPOCH_WITH_DOUBTS = 25;
    int ACTIVATION = 5;
    int COMPARISONS = 40;
    int HELD_DELIVERIES = 45;
    int PRICED_POSITIONS = 30;
    int EXECUTIONS = 31;
    int TIMED = 32;
    int TRANSLATED = 33;
    int DROP_COPY_EXECUTIONS = 34;
    int STAMPED_RECORDS = 10;
    int SIFTED_RECORDS = 16;
    int STAMP_REQUEST = 11;
    int CARRIED = 12;
    int DELIVERED = 13;
    int NOTICE = 17;
    int TOKEN_USE = 18;
    int FORK = 14;
    int ENTRY_TIME = 15;
    int RESTORATION = 50;
    int SHARED_NUMBERS = 51;
    int TAKEN_NUMBERS = 52;
    int WAITING_ACCOUNTS = 53;
    int SAVED_NUMBERS = 54;
    int MERGED_NUMBERS = 55;
    int CLOSED_REPORTS = 56;

    /** Added to the code of postings whose quantities are in millionths, as one of them is not whole. */
    int FRACTIONAL = 64;

    /** How many journal positions it takes. */
    int inputCount();

    /** Writes the body, starting with its code. */
    void writeTo(ByteWriter out);

    default byte[] encode() {
        ByteWriter out = new ByteWriter();
        writeTo(out);
        return out.toArray();
    }

    /** Whether these bytes, if they are a body at all, are an epoch. */
    static boolean isEpoch(ByteBuffer encoded) {
        int code = encoded.hasRemaining() ? encoded.get(encoded.position()) : 0;
        return code == EPOCH
                || code == EPOCH_WITH_MENTIONS
                || code == EPOCH_WITH_DROPS
                || code == DELTA_EPOCH
                || code == DELTA_EPOCH_WITH_DROPS
                || code == EPOCH_WITH_DOUBTS
                || code == DELTA_EPOCH_WITH_DOUBTS;
    }

    /** Whether they are fills or executions in columns, whose layout holds no format but their code. */
    static boolean mayBeFills(ByteBuffer encoded) {
        int at = encoded.position();
        if (at < encoded.limit() && encoded.get(at) == TIMED) {
            at += 1 + Long.BYTES;
        }
        if (at < encoded.limit() && encoded.get(at) == TRANSLATED) {
            do {
                at++;
            } while (at < encoded.limit() && encoded.get(at) < 0);
            at++;
        }
        int code = at < encoded.limit() ? encoded.get(at) & ~FRACTIONAL : 0;
        return code == FILLS || code == EXECUTIONS || code == DROP_COPY_EXECUTIONS;
    }

    static boolean isFork(ByteBuffer encoded) {
        return encoded.hasRemaining() && encoded.get(encoded.position()) == FORK;
    }

    static Body decode(byte[] bytes) {
        return decode(bytes, 0, bytes.length, new Postings(Postings.Type.FILLS, 0));
    }

    /** A body of fills or executions is {@code spareFills} itself, overwritten, so that a steady reader makes no garbage. */
    static Body decode(byte[] bytes, int offset, int length, Postings spareFills) {
        ByteReader in = new ByteReader(bytes, offset, length);
        Body body = read(in, spareFills);
        in.expectEnd();
        return body;
    }

    /** Reads one body and checks its values against the stated limits. */
    static Body read(ByteReader in) {
        return read(in, new Postings(Postings.Type.FILLS, 0));
    }

    /** The same, and such a body is {@code spareFills} itself. */
    static Body read(ByteReader in, Postings spareFills) {
        int code = in.u8();
        return code == TIMED
                ? new Timed(in.i64(), readTranslated(in.u8(), in, spareFills))
                : readTranslated(code, in, spareFills);
    }

    private static Body readTranslated(int code, ByteReader in, Postings spareFills) {
        return code == TRANSLATED
                ? Translated.of(
                        in.count("a generation of names", Integer.MAX_VALUE), readExtended(in.u8(), in, spareFills))
                : readExtended(code, in, spareFills);
    }

    private static Body readExtended(int code, ByteReader in, Postings spareFills) {
        return code == PRICED_POSITIONS
                ? PostingsCodec.readPrices(read(in.u8(), in, spareFills), in)
                : read(code, in, spareFills);
    }

    private static Body read(int code, ByteReader in, Postings spareFills) {
        return switch (code) {
            case FILLS, FILLS + FRACTIONAL -> PostingsCodec.read(spareFills, Postings.Type.FILLS, code, in);
            case EXECUTIONS, EXECUTIONS + FRACTIONAL, DROP_COPY_EXECUTIONS, DROP_COPY_EXECUTIONS + FRACTIONAL ->
                PostingsCodec.read(spareFills, Postings.Type.EXECUTIONS, code, in);
            case OPENING_POSITIONS, OPENING_POSITIONS + FRACTIONAL ->
                PostingsCodec.read(
                        new Postings(Postings.Type.OPENING_POSITIONS, 0), Postings.Type.OPENING_POSITIONS, code, in);
            case RECORDS -> Records.read(in);
            case EPOCH -> Epoch.read(in, MarksCodec.Prices.WHOLE, Epoch.Part.WATERMARKS);
            case EPOCH_WITH_MENTIONS -> Epoch.read(in, MarksCodec.Prices.WHOLE, Epoch.Part.MENTIONS);
            case EPOCH_WITH_DROPS -> Epoch.read(in, MarksCodec.Prices.WHOLE, Epoch.Part.DROPS);
            case EPOCH_WITH_DOUBTS -> Epoch.read(in, MarksCodec.Prices.WHOLE, Epoch.Part.DOUBTS);
            case DELTA_EPOCH -> DeltaEpoch.read(in, Epoch.Part.MENTIONS);
            case DELTA_EPOCH_WITH_DROPS -> DeltaEpoch.read(in, Epoch.Part.DROPS);
            case DELTA_EPOCH_WITH_DOUBTS -> DeltaEpoch.read(in, Epoch.Part.DOUBTS);
            case COMPARISONS -> Comparisons.read(in);
            case HELD_DELIVERIES -> HeldDeliveries.read(in);
            case ACTIVATION -> Activation.read(in);
            case STAMPED_RECORDS -> Records.readStamped(in);
            case SIFTED_RECORDS -> Records.readSifted(in);
            case STAMP_REQUEST -> new StampRequest(in.i64());
            case CARRIED -> Carried.read(in);
            case FORK -> Fork.read(in);
            case ENTRY_TIME -> new EntryTime(in.i64());
            case RESTORATION -> new Restoration(in.i64());
            case SHARED_NUMBERS -> SharedNumbers.read(in);
            case MERGED_NUMBERS -> MergedNumbers.read(in);
            case TAKEN_NUMBERS -> TakenNumbers.read(in);
            case SAVED_NUMBERS -> SavedNumbers.read(in);
            case WAITING_ACCOUNTS -> WaitingAccounts.read(in);
            case CLOSED_REPORTS -> ClosedReports.read(in);
            case NOTICE -> Notice.read(in);
            case TOKEN_USE -> new TokenUse(in.string(), in.i64());
            case DELIVERED -> new Delivered(in.varint());
            default -> throw new UnknownFormatException("a body has the unknown code " + code);
        };
    }
}
