package org.shortfall.model;

import org.shortfall.model.rows.RowKind;

/**
 * Says that an opening or a statement includes all that happened to an account up to a time. A trade dated then or
 * earlier that arrives afterwards waits in suspense, and such a split leaves the account as it is. A cut-off never
 * moves back.
 *
 * @param timeNs see {@link Times}
 * @param withCash the same goes for the account's cash movements and dividends
 * @param opening no statement is booked with it, so it can't be later than an opening that the account already has
 * @param trial it is only judged, and changes nothing
 * @param ofAccounts it comes with the account's cash alone, so it says nothing of positions that came with no cut-off
 */
public record CutOff(
        String account,
        long timeNs,
        boolean withCash,
        @Added boolean opening,
        @Added boolean trial,
        @Added boolean ofAccounts)
        implements Input.ForAccount {
    public CutOff {
        Limits.name("account", account);
        Limits.whole("cut-off", timeNs, 1, Long.MAX_VALUE - 1);
    }

    public CutOff(String account, long timeNs, boolean withCash, boolean opening) {
        this(account, timeNs, withCash, opening, false, false);
    }

    /** The cut-off of a statement. */
    public CutOff(String account, long timeNs, boolean withCash) {
        this(account, timeNs, withCash, false);
    }

    /** The cut-off of an account's opening cash and positions. Send it before them. */
    public static CutOff ofOpening(String account, long timeNs) {
        return new CutOff(account, timeNs, true, true);
    }

    /** The same for rows of this kind, which are accounts or positions. */
    public static CutOff ofOpening(String account, long timeNs, RowKind rows) {
        return new CutOff(account, timeNs, true, true, false, rows == RowKind.ACCOUNTS);
    }

    public CutOff asTrial() {
        return new CutOff(account, timeNs, withCash, opening, true, ofAccounts);
    }
}
