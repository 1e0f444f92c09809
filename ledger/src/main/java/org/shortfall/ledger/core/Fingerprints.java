package org.shortfall.ledger.core;

import static org.shortfall.ledger.snapshot.Hashes.mix;
import static org.shortfall.ledger.snapshot.Hashes.mixAll;

import java.util.Arrays;
import org.shortfall.protocol.QuantityCode;

/** What a fill says, in 32 bits, by which a repeat is told from a conflict. They are stored, so they must never change. */
public final class Fingerprints {
    private long[] ofRows = {};

    public static int of(int account, int book, int instrument, long millionths, long price) {
        return (int) mix(mix(mix(mix(mix(0, account), book), instrument), QuantityCode.of(millionths)), price);
    }

    /** The same for a batch, a column at a time. Each is the low half of its long, and they hold until the next call. */
    public long[] of(FillRows rows) {
        if (rows.size > ofRows.length) {
            ofRows = new long[2 * rows.size];
        }
        Arrays.fill(ofRows, 0, rows.size, 0);
        mixAll(ofRows, rows.accounts, rows.size);
        mixAll(ofRows, rows.books, rows.size);
        mixAll(ofRows, rows.instruments, rows.size);
        mixAll(ofRows, rows.quantityCodes, rows.size);
        mixAll(ofRows, rows.postings.prices(), rows.size);
        return ofRows;
    }
}
