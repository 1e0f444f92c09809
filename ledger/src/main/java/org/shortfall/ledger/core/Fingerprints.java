package org.shortfall.ledger.core;

import static org.shortfall.ledger.snapshot.Hashes.mix;
import static org.shortfall.ledger.snapshot.Hashes.mixAll;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import org.shortfall.protocol.QuantityCode;

/** What a fill says, in 64 bits, by which a repeat is told from a conflict. They are stored, so they must never change. */
public final class Fingerprints {
    private long[] ofRows = {};

    public static long of(int account, int book, int instrument, long millionths, long price) {
        return mix(mix(mix(mix(mix(0, account), book), instrument), QuantityCode.of(millionths)), price);
    }

    /** What is past 64 bits of the amount goes into the high half alone, as the low half was stored without it. */
    public static long ofCash(int account, int currency, BigDecimal amount) {
        BigInteger units = amount.unscaledValue();
        return mix(mix(mix(1, account), currency), units.longValue())
                ^ (units.shiftRight(Long.SIZE).longValue() << Integer.SIZE);
    }

    /** Those of a batch of fills, a column at a time. They hold until the next call. */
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
