package org.shortfall.ledger.identity;

import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;
import org.shortfall.protocol.Original;

/**
 * Writes or reads a list of originals, each as its difference from the one before. One cursor serves one list. This is
 * the stored form in snapshots and in the fill index.
 */
public final class OriginalCursor {
    /**
     * Announces a change of source, or of the fingerprints' width. Two consecutive originals of one source never have the same number, so a difference
     * of zero has no other meaning.
     */
    private static final int OTHER_SOURCE = 0;

    /** Set beside a source that is announced: its fingerprints have 64 bits, until the next is. */
    private static final long WIDE = 1L << Integer.SIZE;

    private int source = -1;
    private boolean isWide;
    private long sequence;
    private long fingerprint;
    private long timeNs;

    public void write(OriginalBlock block, int row, ByteWriter out) {
        if (block.source(row) == source && Original.isWide(block.fingerprint(row)) == isWide) {
            out.signed(block.sequence(row) - sequence);
        } else {
            source = block.source(row);
            isWide = Original.isWide(block.fingerprint(row));
            out.signed(OTHER_SOURCE).varint(source | (isWide ? WIDE : 0)).varint(block.sequence(row));
        }
        if (isWide) {
            out.i64(block.fingerprint(row));
        } else {
            out.i32((int) block.fingerprint(row));
        }
        out.signed(block.timeNs(row) - timeNs);
        sequence = block.sequence(row);
        timeNs = block.timeNs(row);
    }

    /** Moves to the next original, if there is one. */
    public boolean read(ByteReader in) {
        if (in.remaining() == 0) {
            return false;
        }
        long step = in.signed();
        if (step == OTHER_SOURCE) {
            long announced = in.varint();
            source = (int) announced;
            isWide = (announced & WIDE) != 0;
            sequence = in.varint();
        } else {
            sequence += step;
        }
        fingerprint = isWide ? in.i64() : in.i32();
        timeNs += in.signed();
        return true;
    }

    public int source() {
        return source;
    }

    public long sequence() {
        return sequence;
    }

    public Original.Saved original() {
        return new Original.Saved(fingerprint, timeNs);
    }
}
