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

    /** The earliest time that a fill may have. This and the next stand until an input goes to the back office. */
    long earliestNs();

    long latestNs();

    /** Returns the first of these rows whose price is not cleared, or else {@code to}. They are cleared in every other way. */
    int clearPrices(FillRows rows, int from, int to);
}
