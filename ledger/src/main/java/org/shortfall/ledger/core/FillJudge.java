package org.shortfall.ledger.core;

import org.shortfall.model.TradeDays;

/** Knows one kind of identity, for the rows of the batch that the {@link TradingCore} is taking. */
public interface FillJudge {
    enum Sight {
        /** Its identity has been saved, and the core is to book it. */
        FIRST,
        /** It says the same as its original. */
        REPEAT,
        /** Nothing has been changed, and the row is to be referred. */
        UNSURE
    }

    /**
     * A quicker way through cleared rows, whose positions are not counted yet. It saves identities for as long as they are plainly new, and
     * returns the row at which it stopped.
     */
    default int saveFirsts(int from, int to) {
        return from;
    }

    /** For a row that the back office has cleared, and whose position is counted. It has every id, and its instrument is the one in {@link FillRows#instruments}. */
    Sight identify(int row);

    /** The trade date that the row states, or {@link TradeDays#NONE}. */
    default long tradeDay(int row) {
        return TradeDays.NONE;
    }

    /** Follows the booking of a row that {@link #identify} found to be a first sight. */
    default void booked(int row) {}

    /** Takes any other row by all the rules. It has every id, and its account is this shard's. */
    Verdict refer(int row);
}
