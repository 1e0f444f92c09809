package org.shortfall.model;

/**
 * Goes ahead of trades, deliveries or cash that were dated {@code givenNs} for want of a time, and may be as old as {@code earliestNs}.
 * The account is in doubt if it has a cut-off between the two, as its opening or statement may then include them.
 *
 * @param ofPositions it goes ahead of opening positions that state no cut-off, and has no times
 */
public record UnknownTime(
        String account,
        long earliestNs,
        long givenNs,
        @Added boolean ofPositions) implements Input.ForAccount {
    public UnknownTime {
        Limits.name("account", account);
        Limits.whole("time", Math.min(earliestNs, givenNs), 0, Long.MAX_VALUE);
    }

    public UnknownTime(String account, long earliestNs, long givenNs) {
        this(account, earliestNs, givenNs, false);
    }

    /** Without it, such positions are taken to share any cut-off that the account has. */
    public static UnknownTime ofPositions(String account) {
        return new UnknownTime(account, 0, 0, true);
    }
}
