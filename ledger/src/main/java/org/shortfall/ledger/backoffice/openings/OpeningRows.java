package org.shortfall.ledger.backoffice.openings;

import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;

/**
 * Whether an account's opening positions share its cut-off. Only its worker can tell a repeated row from a new one, so a file that
 * comes again without its cut-off is known by the sum of its rows' fingerprints.
 *
 * @param datedSum of the rows that followed the latest cut-off, or zero once others may have been added to them
 * @param lacksCutOff the latest rows came with none
 * @param undatedSum of those rows
 */
record OpeningRows(long datedSum, boolean lacksCutOff, long undatedSum) {
    static final OpeningRows DATED = new OpeningRows(0, false, 0);

    boolean areUndated() {
        return lacksCutOff && (datedSum == 0 || undatedSum != datedSum);
    }

    /** Rows with no cut-off follow. */
    OpeningRows undated() {
        return new OpeningRows(areUndated() ? 0 : datedSum, true, 0);
    }

    OpeningRows with(long fingerprint) {
        return lacksCutOff
                ? new OpeningRows(datedSum, true, undatedSum + fingerprint)
                : new OpeningRows(datedSum + fingerprint, false, 0);
    }

    /** It ends an item, and versions before 5 have none. */
    void write(ByteWriter out) {
        if (!equals(DATED)) {
            out.i64(datedSum).bool(lacksCutOff).i64(undatedSum);
        }
    }

    static OpeningRows read(ByteReader in) {
        return in.remaining() == 0 ? DATED : new OpeningRows(in.i64(), in.bool(), in.i64());
    }
}
