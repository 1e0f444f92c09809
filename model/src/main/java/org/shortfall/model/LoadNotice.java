package org.shortfall.model;

/**
 * Goes before or after an account's opening positions. Between the two notices the account's answers are incomplete.
 *
 * @param startedNs when the load began, the same in both notices. It orders them, and the notices of other loads
 * @param endsOpening the account's whole opening has been sent, in however many loads
 */
public record LoadNotice(
        String account,
        long startedNs,
        boolean ended,
        @Added(since = Version.V6) boolean endsOpening) implements Input.ForAccount {
    public LoadNotice {
        Limits.name("account", account);
        Limits.whole("the start of a load", startedNs, 1, Long.MAX_VALUE);
    }

    public LoadNotice(String account, long startedNs, boolean ended) {
        this(account, startedNs, ended, false);
    }

    /**
     * Says that all of an account's opening cash and positions have been acknowledged. It belongs to no one load, so it has the
     * earliest start, and does nothing during an upgrade from a version that needs no such notice.
     */
    public static LoadNotice endOfOpening(String account) {
        return new LoadNotice(account, 1, true, true);
    }
}
