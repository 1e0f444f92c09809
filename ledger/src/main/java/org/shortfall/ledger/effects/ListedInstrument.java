package org.shortfall.ledger.effects;

import org.shortfall.model.Instrument;

/**
 * A defined instrument and its mark.
 *
 * @param id its place in the shard's table of instrument names
 * @param feed its feed's bit in {@link Valuation#feeds}
 * @param markTimeNs {@link #NEVER_TICKED} while the mark is the opening price
 */
public record ListedInstrument(int id, Instrument terms, int feed, long mark, long markTimeNs) {
    public static final long NEVER_TICKED = Long.MIN_VALUE;
}
