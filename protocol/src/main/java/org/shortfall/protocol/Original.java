package org.shortfall.protocol;

import org.shortfall.model.InvalidInputException;

/** What a shard saved under a number that it knows to be taken. */
public sealed interface Original {
    /** The time of what has none, such as cash. */
    long NO_TIME = Long.MIN_VALUE;

    /** The time is no part of the fingerprint, but a bust must undo its fill at that time. */
    record Saved(long fingerprint, long timeNs) implements Original {}

    /** Versions before 5 saved the low 32 bits of a fingerprint. Those are kept, and stored, as that int. */
    static boolean isWide(long fingerprint) {
        return fingerprint != (int) fingerprint;
    }

    /** Whether a saved fingerprint is that of this content, as far as it was saved. */
    static boolean matches(long saved, long fingerprint) {
        return saved == fingerprint || saved == (int) fingerprint;
    }

    enum Missing implements Original {
        /** Nothing: the number is known from a settled range, so another shard has it. */
        ELSEWHERE,
        UNKNOWN
    }

    default void writeTo(ByteWriter out) {
        switch (this) {
            case Saved saved
            when isWide(saved.fingerprint) -> out.u8(3).i64(saved.fingerprint).i64(saved.timeNs);
            case Saved saved -> out.u8(0).i32((int) saved.fingerprint).i64(saved.timeNs);
            case Missing.ELSEWHERE -> out.u8(1);
            case Missing.UNKNOWN -> out.u8(2);
        }
    }

    static Original read(ByteReader in) {
        int code = in.u8();
        return switch (code) {
            case 0 -> new Saved(in.i32(), in.i64());
            case 1 -> Missing.ELSEWHERE;
            case 2 -> Missing.UNKNOWN;
            case 3 -> new Saved(in.i64(), in.i64());
            default -> throw new InvalidInputException("an original has the unknown code " + code);
        };
    }
}
