package org.shortfall.fix;

/** What became of a message. Each is counted. */
public enum Result {
    SAVED,
    DUPLICATE,
    /** It reports no trade. */
    IGNORED,
    /** It sums up a multi-leg trade, whose legs are booked from their own reports. */
    SUMMARY,
    /** The counterparty was sent a Reject or a BusinessMessageReject. */
    REJECTED
}
