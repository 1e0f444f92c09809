package org.shortfall.model;

/**
 * Goes ahead of trades, deliveries or cash that were dated {@code givenNs} for want of a time, and may be as old as {@code earliestNs}.
 * The account is in doubt if it has a cut-off between the two, as its opening or statement may then include them.
 */
public record UnknownTime(String account, long earliestNs, long givenNs) implements Input.ForAccount {
    public UnknownTime {
        Limits.name("account", account);
        Limits.whole("time", Math.min(earliestNs, givenNs), 0, Long.MAX_VALUE);
    }
}
