package org.shortfall.ledger.doubts;

import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;

/**
 * The input that clears one account of a doubt which many accounts share.
 *
 * @param fromNs the earliest time that the input may describe
 */
public record Evidence(Kind kind, long fromNs) {
    /** Snapshots store these names. */
    public enum Kind {
        /** A statement with cash, once all of its breaks are booked. Its time is its cut-off. */
        STATEMENT,
        /** Rows that state all of the account's terms. Their time is that of the oldest term. */
        TERMS
    }

    boolean isMetBy(Kind given, long timeNs) {
        return given == kind && timeNs >= fromNs;
    }

    void writeTo(ByteWriter out) {
        out.string(kind.name()).varint(fromNs);
    }

    static Evidence read(ByteReader in) {
        return new Evidence(Kind.valueOf(in.string()), in.varint());
    }
}
