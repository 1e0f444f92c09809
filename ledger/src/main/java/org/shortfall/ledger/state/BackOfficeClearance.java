package org.shortfall.ledger.state;

/** Every way in which {@link Bookings} and {@link Trades} would do more with a fill than book it. */
record BackOfficeClearance(Sections state, SuspectFills suspectFills) implements Clearance {
    BackOfficeClearance(Sections state) {
        this(state, new SuspectFills(state));
    }

    @Override
    public boolean clearsAccount(int account) {
        return state.accounts.isDefined(account)
                && state.ownership.owns(account)
                && !state.newAccounts.contains(account);
    }

    @Override
    public boolean clearsInstrument(int instrument) {
        return state.instruments.isListed(instrument)
                && !state.instruments.isIndex(instrument)
                && !state.adjustments.isSettled(instrument)
                && !state.unadjusted.holdsBack(instrument, Long.MAX_VALUE);
    }

    @Override
    public ClearedIds accounts() {
        return state.accounts.cleared;
    }

    @Override
    public ClearedIds instruments() {
        return state.instruments.cleared;
    }

    /** A live fill is later than every statement, opening, dividend, split and renaming so far. */
    @Override
    public long earliestNs() {
        long ofAccountsNs = Math.max(state.cutOffs.latestNs() + 1, state.undated.latestLoadNs());
        long ofActionsNs = Math.max(state.dividends.latestPaidNs(), state.adjustments.latestConversionNs());
        return Math.max(
                Math.max(ofAccountsNs, ofActionsNs),
                state.names.instruments().formerOwners.latestNs());
    }

    /** A later fill may show that a split's time has come. A replay that follows the postings must hear of every fill. */
    @Override
    public long latestNs() {
        if (state.postings.isFollowed()) {
            return Long.MIN_VALUE;
        }
        return state.splits.anyToCome() ? state.calendar.toCome().getFirst().effectiveNs() - 1 : Long.MAX_VALUE;
    }

    @Override
    public boolean clearsPrice(int instrument, long price, long timeNs) {
        return !state.instruments.refusesPrice(instrument, price) && !suspectFills.isSuspect(instrument, price, timeNs);
    }

    @Override
    public long prefetchPrice(int instrument) {
        return suspectFills.touch(instrument);
    }
}
