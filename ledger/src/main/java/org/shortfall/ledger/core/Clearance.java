package org.shortfall.ledger.core;

/**
 * What the {@link TradingCore} asks the back office. A fill that passes all of this is only booked: it waits for nothing, raises no
 * doubt, and no split, dividend or statement has a say in it. A new rule about fills must make one of these answers false.
 */
public interface Clearance {
    /** A yes stands until the account is revoked in {@link #accounts}. */
    boolean clearsAccount(int account);

    /** A yes stands until the instrument is revoked in {@link #instruments}. */
    boolean clearsInstrument(int instrument);

    ClearedIds accounts();

    ClearedIds instruments();

    /** A fill from this time on is later than every dated input. This and the next stand until an input goes to the back office. */
    long earliestNs();

    long latestNs();

    /** For a fill from before {@link #earliestNs}: whether no later dated input concerns its account, its name or its instrument. */
    boolean clearsEarlier(int account, int spelling, int instrument, long timeNs);

    /** Returns the first of these rows whose price is not cleared, or else {@code to}. They are cleared in every other way. */
    int clearPrices(FillRows rows, int from, int to);
}
