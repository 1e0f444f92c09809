package org.shortfall.ledger.backoffice.openings;

import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;

/** Whether an account's opening positions share its cut-off. */
enum OpeningRows {
    DATED,
    /** The latest rows came with no cut-off, but each had come with one before. */
    REPEATED,
    UNDATED;

    /** It ends an item, and versions before 5 have none. */
    void write(ByteWriter out) {
        if (this != DATED) {
            out.bool(this == UNDATED);
        }
    }

    static OpeningRows read(ByteReader in) {
        return in.remaining() == 0 ? DATED : in.bool() ? UNDATED : REPEATED;
    }
}
