package org.shortfall.ledger.state;

/** Knows one kind of identity, for the rows of the batch that the {@link TradingCore} is taking. Each row's position is counted already. */
interface FillJudge {
    enum Sight {
        /** Its identity has been saved, and the core is to book it. */
        FIRST,
        /** It says the same as its original. */
        REPEAT,
        /** Nothing has been changed, and the row is to be referred. */
        UNSURE
    }

    /** For a row that the back office has cleared. It has every id, and its instrument is the one in {@link FillRows#instruments}. */
    Sight identify(int row);

    /** Takes any other row by all the rules. It has every id, and its account is this shard's. */
    Verdict refer(int row);
}
