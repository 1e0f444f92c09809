package org.shortfall.model;

/** When an option settles on the day of its expiry. */
public enum SettlementTime {
    /** On the morning's opening prices, so it expires before that day's other options. */
    AM,
    /** At the close, which is the default. */
    PM
}
