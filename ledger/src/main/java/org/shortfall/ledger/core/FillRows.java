package org.shortfall.ledger.core;

import org.shortfall.protocol.Postings;

/** The batch in hand, with the shard's ids in columns that are used again for the next. A negative id is one that can't be used. */
public final class FillRows {
    public int size;
    public int[] sources = {};
    public int[] accounts = {};
    public int[] books = {};
    public int[] spellings = {};

    /** What each spelling meant as the batch began. */
    public int[] instruments = {};

    /** See {@link org.shortfall.protocol.QuantityCode}. */
    long[] quantityCodes = {};

    /** Has the quantities, prices and times. */
    public Postings postings = new Postings(Postings.Type.FILLS, 0);

    /** Makes room for a batch, whose ids the caller then sets. */
    public void start(Postings batch) {
        postings = batch;
        size = batch.size();
        if (size > accounts.length) {
            sources = new int[2 * size];
            accounts = new int[sources.length];
            books = new int[sources.length];
            spellings = new int[sources.length];
            instruments = new int[sources.length];
            quantityCodes = new long[sources.length];
        }
        for (int row = 0; row < size; row++) {
            quantityCodes[row] = batch.quantityCode(row);
        }
    }

    public boolean hasEveryId(int row) {
        return (sources[row] | accounts[row] | books[row] | spellings[row]) >= 0;
    }
}
