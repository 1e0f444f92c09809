package org.shortfall.ledger.backoffice.statements;

import java.math.BigDecimal;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.backoffice.bookings.Repeats;
import org.shortfall.ledger.backoffice.statements.DatedPostings.Amended;
import org.shortfall.ledger.backoffice.statements.DatedPostings.Traded;
import org.shortfall.ledger.doubts.AccountDoubts;
import org.shortfall.ledger.doubts.StoredReason;
import org.shortfall.ledger.doubts.Wording;
import org.shortfall.ledger.effects.Closed;
import org.shortfall.ledger.reports.Kept;
import org.shortfall.ledger.reports.Rank;
import org.shortfall.ledger.state.Sections;
import org.shortfall.margin.rules.Terms;
import org.shortfall.model.Amendment;
import org.shortfall.model.Decimals;
import org.shortfall.model.Reason;
import org.shortfall.model.RuleChange;
import org.shortfall.model.Trade;

/** Finds the busts and corrections that a statement may or may not have allowed for. Only the next one can tell. */
public record StatedTrades(Sections state) {
    /** Books an amendment so that a statement can place it against its cut-off. */
    public void atItsTime(Amendment amendment, Kept.Root root, Runnable book) {
        if (areDated()) {
            state.postings.amending(madeNs(amendment, root), book);
        } else {
            book.run();
        }
    }

    /** Zero if it states no credible time. Some venues repeat the trade's own time in its bust. */
    private long madeNs(Amendment amendment, Kept.Root root) {
        long statedNs = amendment.madeNs();
        return areDated() && statedNs > root.original().timeNs() && statedNs <= state.undated.latestCredibleNs()
                ? Math.min(statedNs, state.postings.presentNs())
                : 0;
    }

    private boolean areDated() {
        return state.versions.has(RuleChange.AMENDMENTS_HAVE_TIMES);
    }

    /**
     * Flags the account, and returns true, if the trade is from before its statement and the amendment must not be booked: it was made
     * before the cut-off too, the trade was never booked itself, or the statement had a break that it would explain. One that has no
     * time, or that any other break may include, is booked and flagged.
     *
     * @param corrected null for a bust
     */
    public boolean doubt(Amendment amendment, Kept.Root root, @Nullable Trade corrected) {
        int account = state.names.accounts().id(amendment.account());
        Trade booked = root.booked();
        long timeNs = state.tradeDates.placedByCutOffs(account, root.original());
        if (!state.cutOffs.coversTrade(account, timeNs)) {
            if (booked != null && state.suspense.holdsLike(booked)) {
                state.undated.amendedInSuspense(account, timeNs);
            }
            if (booked == null || state.suspense.holdsLike(booked)) {
                noteUnbooked(account, root.original());
            }
            return false;
        }
        long madeNs = madeNs(amendment, root);
        boolean isWithheld = booked == null
                || (madeNs != 0 && state.cutOffs.coversTrade(account, madeNs))
                || state.suspense.holdsLike(booked)
                || explainsABreak(account, booked, corrected);
        if (!isWithheld) {
            state.history.setAmended(account, state.postings.presentNs());
        }
        if (isWithheld
                || (areDated() && madeNs == 0)
                || mayBeInABreak(account, Objects.requireNonNull(booked), corrected, timeNs)) {
            StoredReason reason = Repeats.reason(
                    isWithheld ? Reason.Cause.UNCHECKED_BUST : Reason.Cause.BUST_AFTER_STATEMENT,
                    amendment.id(),
                    amendment);
            state.doubts.raise(account, reason.withDetail(Wording.MAY_BE_IN_STATEMENT, reason.detail()));
        }
        return isWithheld;
    }

    /** The trade waits, or has been busted, so its amendment books nothing. A statement or a dividend's payment may still have that state. */
    private void noteUnbooked(int account, Trade trade) {
        int instrument = instrumentOf(trade);
        if (state.history.isKept() && state.instruments.isListed(instrument)) {
            Traded nothing = new Traded(
                    account,
                    state.names.books().intern(trade.book()),
                    instrument,
                    0,
                    0,
                    state.tradeDates.timeOf(trade));
            Amended amended = state.postings.amendmentOf(nothing);
            state.postings.add(amended);
            state.payments.amended(amended);
        }
    }

    /**
     * An operator says that the statement has this trade. It may have it in place of a busted one, which leaves no break, or
     * without a correction that came while the trade waited.
     */
    void dismissing(int account, Trade trade) {
        if (state.reports.get(trade.id()) instanceof Kept.Root root
                && !root.rank().equals(Rank.ORIGINAL)) {
            state.history.setAmended(account, state.postings.presentNs());
        }
        dismissing(
                account,
                instrumentOf(trade),
                trade.exactQuantity().signum(),
                state.tradeDates.timeOf(trade).placedNs());
    }

    /** The same for any change to this holding. The comparison may have taken it for the trade of a bust that came since the cut-off. */
    void dismissing(int account, int instrument, int sign, long timeNs) {
        state.history.hadUnbookedTrade(account);
        new StatedShares(state).dismissed(account, instrument, sign, timeNs);
        if (state.history.of(account).amendedNs() != 0) {
            state.doubts.raise(
                    account,
                    StoredReason.of(Reason.Cause.BUST_AFTER_STATEMENT).withDetail(Wording.REBOOKED_IN_STATEMENT));
        }
    }

    /** A late split passes over an account whose statement covers it, and so over what was amended since in the old shares. */
    void split(int stock, BitSet family, long effectiveNs) {
        if (!state.history.isKept() || !state.cutOffs.coversAny(effectiveNs)) {
            return;
        }
        StoredReason doubt = StoredReason.of(Reason.Cause.BUST_AFTER_STATEMENT)
                .withDetail(
                        Wording.AMENDED_IN_OLD_SHARES, state.names.instruments().name(stock));
        for (int account = 0; account < state.names.accounts().size(); account++) {
            long cutOffNs = state.cutOffs.of(account).tradesNs();
            if (cutOffNs < effectiveNs || !state.accounts.isDefined(account)) {
                continue;
            }
            boolean mayBeForgotten =
                    state.history.of(account).amendedNs() != 0 && !state.postings.hasAllAfter(cutOffNs);
            if (mayBeForgotten
                    || state.postings
                            .of(account)
                            .anyMatch(each -> each instanceof Amended(Traded trade, long amendedNs, var _)
                                    && amendedNs > cutOffNs
                                    && trade.timeNs() < effectiveNs
                                    && trade.millionths() != 0
                                    && family.get(trade.instrument()))) {
                state.history.setAmended(account, state.postings.presentNs());
                state.doubts.raise(account, doubt);
            }
        }
    }

    /** Precedes a statement. It may or may not allow for an amendment with no time that came after its cut-off. */
    void closing(int account, long cutOffNs) {
        if (areDated()
                && state.doubts.onAccounts.allOf(account).stream()
                        .noneMatch(open -> open.stored().cause() == Reason.Cause.BUST_AFTER_STATEMENT)
                && state.postings
                        .of(account)
                        .anyMatch(each -> each instanceof Amended amended
                                && amended.dating() == DatedPostings.Dating.BY_ARRIVAL
                                && amended.isAfter(cutOffNs)
                                && amended.trade().millionths() != 0)) {
            state.doubts.raise(
                    account,
                    StoredReason.of(Reason.Cause.BUST_AFTER_STATEMENT).withDetail(Wording.AMENDED_WITH_NO_TIME));
        }
    }

    /** A statement from after the amendments has taken out whatever counted twice. */
    void reconciled(int account, Closed closed) {
        long amendedNs = state.history.of(account).amendedNs();
        if (amendedNs != 0 && closed.coversCash(amendedNs)) {
            state.history.setAmended(account, 0);
            List.copyOf(state.doubts.onAccounts.allOf(account)).stream()
                    .map(AccountDoubts.Open::stored)
                    .filter(doubt -> doubt.cause() == Reason.Cause.BUST_AFTER_STATEMENT
                            || doubt.cause() == Reason.Cause.CHARGE_AFTER_STATEMENT
                            || doubt.cause() == Reason.Cause.CHARGED_TWICE)
                    .forEach(doubt -> state.doubts.end(account, doubt.cause(), doubt.input()));
        }
    }

    private boolean explainsABreak(int account, Trade booked, @Nullable Trade corrected) {
        int instrument = instrumentOf(booked);
        return state.bookedBreaks.include(
                account,
                instrument,
                added(corrected, instrument) - added(booked, instrument),
                state.tradeDates.placedByCutOffs(account, booked));
    }

    /** A correction that changes the instrument takes one trade out and puts another in. */
    private boolean mayBeInABreak(int account, Trade booked, @Nullable Trade corrected, long timeNs) {
        if (state.history.isKept()) {
            return state.history.of(account).brokenNs() >= timeNs;
        }
        BigDecimal dollars = corrected == null ? costOf(booked) : costOf(booked).subtract(costOf(corrected));
        return Stream.of(booked, corrected == null ? booked : corrected)
                .map(this::instrumentOf)
                .anyMatch(instrument -> state.bookedBreaks.mayInclude(
                        account,
                        instrument,
                        added(corrected, instrument) - added(booked, instrument),
                        dollars,
                        timeNs));
    }

    private long added(@Nullable Trade trade, int instrument) {
        return trade != null && instrumentOf(trade) == instrument
                ? trade.exactQuantity().millionths()
                : 0;
    }

    private BigDecimal costOf(Trade trade) {
        int instrument = instrumentOf(trade);
        if (!state.instruments.isListed(instrument)) {
            return BigDecimal.ZERO;
        }
        Terms terms = state.instruments.get(instrument).terms();
        return state.bookedBreaks.inDollars(
                terms.currency(),
                trade.exactQuantity()
                        .toBigDecimal()
                        .multiply(terms.multiplier().toBigDecimal())
                        .multiply(Decimals.toBigDecimal(trade.price())));
    }

    private int instrumentOf(Trade trade) {
        return state.names.instruments().id(trade);
    }
}
