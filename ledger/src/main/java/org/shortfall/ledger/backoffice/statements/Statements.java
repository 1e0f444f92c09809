package org.shortfall.ledger.backoffice.statements;

import java.util.List;
import java.util.function.Function;
import org.shortfall.ledger.actions.SplitHistory;
import org.shortfall.ledger.backoffice.bookings.Suspense;
import org.shortfall.ledger.backoffice.bookings.Trades;
import org.shortfall.ledger.backoffice.definitions.DatedNames;
import org.shortfall.ledger.backoffice.flags.SuspectFills;
import org.shortfall.ledger.backoffice.flags.UnverifiedAccounts;
import org.shortfall.ledger.backoffice.openings.OpeningDividends;
import org.shortfall.ledger.core.Verdict;
import org.shortfall.ledger.doubts.Phrase;
import org.shortfall.ledger.doubts.StoredReason;
import org.shortfall.ledger.doubts.Wording;
import org.shortfall.ledger.effects.AccountEffect;
import org.shortfall.ledger.effects.Closed;
import org.shortfall.ledger.effects.ClosedPasts;
import org.shortfall.ledger.effects.Effects;
import org.shortfall.ledger.effects.Judgement;
import org.shortfall.ledger.legacy.StatedMoney;
import org.shortfall.ledger.names.InstrumentNames;
import org.shortfall.ledger.names.Names;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.Accrual;
import org.shortfall.model.CashMovement;
import org.shortfall.model.CutOff;
import org.shortfall.model.Delivery;
import org.shortfall.model.Dismissal;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Kind;
import org.shortfall.model.Outcome;
import org.shortfall.model.Reason;
import org.shortfall.model.RuleChange;
import org.shortfall.model.StatementAdjustment;
import org.shortfall.model.StatementAdjustment.OfCash;
import org.shortfall.model.StatementAdjustment.OfPosition;
import org.shortfall.model.Times;
import org.shortfall.model.Trade;
import org.shortfall.model.Validator;

/**
 * Takes cut-offs and adjustments. A cut-off closes an account's past to late fills, so breaks that are found after it
 * stay true until they are booked. The few things that can still change that past make the adjustment a conflict.
 */
public final class Statements {

    private static final Verdict OUTDATED =
            new Verdict(Outcome.CONFLICT, "the account has changed since it was compared: reconcile it again");
    private static final StoredReason HALF_ADJUSTED = StoredReason.of(Reason.Cause.HALF_LOADED)
            .withInput(Phrase.of(Wording.ADJUSTMENTS))
            .withDetail(Wording.RECONCILE_AGAIN);

    private final Sections state;
    private final Trades trades;
    private final Effects effects;

    public Statements(Sections state, Effects effects) {
        this.state = state;
        this.effects = effects;
        trades = new Trades(state, effects);
        state.versions.onActivation(
                RuleChange.OPENINGS_ACCRUE_DIVIDENDS, new OpeningDividends(state, effects)::noteEarlierOpenings);
    }

    public Verdict cutOff(CutOff cutOff) {
        long timeNs = cutOff.timeNs();
        // Live fills that are dated before a cut-off in the future would go into suspense.
        if (timeNs > state.calendar.bodyNs() + CutOffs.CLOCK_SKEW_NS) {
            return Verdict.refused("the cut-off " + Times.toInstant(timeNs) + " is in the future");
        }
        if (cutOff.trial() && state.names.accounts().id(cutOff.account()) == Names.UNKNOWN) {
            return Verdict.SAVED;
        }
        int account = state.names.accounts().intern(cutOff.account());
        Closed old = state.cutOffs.of(account);
        long openedNs = old.tradesNs() != 0 ? old.tradesNs() : state.undated.loadedNs(account);
        if (cutOff.opening() && openedNs != 0 && timeNs > openedNs && hasBegun(account)) {
            return Verdict.refused(
                    "account %s has positions from %s or earlier: use 'shortfall reconcile' for a later statement"
                            .formatted(cutOff.account(), Times.toInstant(openedNs)));
        } else if (cutOff.opening() && contradictsOpening(account, timeNs)) {
            return Verdict.refused(
                    "account %s opens as of %s: give its cash and positions that one cut-off, and use 'shortfall reconcile' for a later statement"
                            .formatted(cutOff.account(), Times.toInstant(old.tradesNs())));
        } else if (cutOff.trial()) {
            return Verdict.SAVED;
        }
        state.undated.stated(account, cutOff);
        long cashNs = cutOff.withCash() ? Math.max(timeNs, old.cashNs()) : old.cashNs();
        if (timeNs <= old.tradesNs() && cashNs == old.cashNs()) {
            // Another statement of this cut-off follows. It may send no adjustment, and must still void an earlier
            // one's.
            if (timeNs == old.tradesNs() && !cutOff.opening() && state.history.isKept()) {
                state.cutOffs.pastChanged(account, state.progress.position());
                if (cutOff.withCash() && hasBegun(account)) {
                    new OpeningDividends(state, effects).statedAgain(account, timeNs);
                }
                // A statement with no breaks sends no adjustment unless the account awaits one.
                if (cutOff.withCash() && new UnverifiedAccounts(state).awaitsStatement(account, timeNs)) {
                    state.doubts.raise(account, HALF_ADJUSTED);
                    state.cutOffs.set(account, new Closed(timeNs, cashNs, state.progress.position(), 0, 0, true));
                }
            }
            return Verdict.DUPLICATE;
        }
        state.bookedBreaks.closed(account, timeNs);
        state.history.closing(account, cutOff, hasBegun(account));
        if (!cutOff.opening()) {
            new StatedTrades(state).closing(account, timeNs);
        }
        state.lateDeliveries.remove(account);
        // From here on the account counts as having all that the statement has, though no break is booked yet.
        boolean awaitsBreaks = !cutOff.opening()
                && state.accounts.isDefined(account)
                && state.versions.has(RuleChange.STATEMENTS_FLAG_FROM_THEIR_CUT_OFF);
        if (awaitsBreaks) {
            state.doubts.end(account, HALF_ADJUSTED.cause(), HALF_ADJUSTED.input());
            state.doubts.raise(account, HALF_ADJUSTED);
        }
        state.cutOffs.set(
                account,
                new Closed(
                        Math.max(timeNs, old.tradesNs()),
                        cashNs,
                        state.progress.position(),
                        0,
                        0,
                        old.halfAdjusted() || awaitsBreaks));
        return Verdict.SAVED;
    }

    /** Whatever happened between the two would be in one part of the opening and not in the other. */
    private boolean contradictsOpening(int account, long timeNs) {
        long openedNs = state.cutOffs.of(account).tradesNs();
        return openedNs != 0
                && state.versions.has(RuleChange.ONE_CUT_OFF_FOR_AN_OPENING)
                && !state.history.of(account).isReconciled()
                && (timeNs < openedNs || (timeNs > openedNs && state.openingCash.hasAny(account)));
    }

    /** {@code others} ends whatever else the position raised. */
    public Verdict dismiss(Dismissal dismissal, Function<Dismissal, Verdict> others) {
        int account = state.names.accounts().id(dismissal.account());
        Suspense.Waiting waiting = state.suspense.at(account, dismissal.position());
        if (waiting != null && waiting.input() instanceof Trade trade && state.suspense.isHeldByCutOff(waiting)) {
            new StatedTrades(state).dismissing(account, trade);
            new OpeningDividends(state, effects).dismissed(account, trade);
        } else if (waiting != null
                && waiting.input() instanceof CashMovement cash
                && !state.versions.has(RuleChange.PAY_DATES)
                && state.suspense.isHeldByCutOff(waiting)) {
            new StatedMoney(state).dismissed(account, cash);
        } else if (waiting != null
                && waiting.input() instanceof Delivery delivery
                && state.suspense.isHeldByCutOff(waiting)) {
            int option = state.names.instruments().idAt(delivery.option(), delivery.timeNs());
            if (state.instruments.isListed(option) && state.instruments.isOption(option)) {
                new StatedTrades(state)
                        .dismissing(
                                account, state.instruments.get(option).terms().underlying(), 0, delivery.timeNs());
            }
        }
        Verdict verdict = others.apply(dismissal);
        if (verdict.holds()) {
            state.payments.unlabelled.dismissed(account, dismissal.position());
            state.unbookedRows.dismissed(account);
        }
        if (!verdict.holds() || !state.history.isKept() || !state.accounts.isDefined(account)) {
            return verdict;
        }
        effects.judged(account, new Judgement.Dismissed(dismissal.position(), verdict.outcome()));
        return Verdict.SAVED;
    }

    /** For a split or a dividend of this time: the cut-offs that may cover it. Any thread may ask the result. */
    public ClosedPasts cutOffsOver(long timeNs) {
        return state.versions.has(RuleChange.CUT_OFF_COVERS_ACTIONS)
                ? state.cutOffs.reaching(timeNs)
                : ClosedPasts.NONE;
    }

    private boolean hasBegun(int account) {
        return state.accounts.isDefined(account) && !state.newAccounts.contains(account);
    }

    public Verdict adjust(StatementAdjustment adjustment) {
        int account = state.names.accounts().id(adjustment.account());
        if (account == Names.UNKNOWN || !state.accounts.isDefined(account)) {
            return Verdict.refused("account " + adjustment.account() + " is not defined");
        }
        Closed closed = state.cutOffs.of(account);
        boolean sameRun = closed.parts() > 0 && closed.run() == adjustment.run();
        if (sameRun && adjustment.part() < closed.parts()) {
            return Verdict.DUPLICATE;
        }
        adjustment.positions().forEach(line -> check(line, adjustment.cutOffNs()));
        adjustment.cash().forEach(this::currencyOf);
        boolean isNext = sameRun
                ? adjustment.part() == closed.parts()
                : adjustment.part() == 0 && closed.changedAt() <= adjustment.comparedAt();
        if (!isNext
                || closed.tradesNs() == 0
                || closed.tradesNs() != adjustment.cutOffNs()
                || (!adjustment.cash().isEmpty() && closed.cashNs() != adjustment.cutOffNs())
                || adjustment.positions().stream().anyMatch(line -> isInOtherShares(line, adjustment))) {
            return OUTDATED;
        }
        adjustment.positions().forEach(line -> book(account, line, adjustment.cutOffNs()));
        state.bookedBreaks.booked(account, adjustment);
        state.statedActions.booked(account, adjustment);
        state.history.booked(account, adjustment);
        adjustment.cash().forEach(line -> effects.cash(account, currencyOf(line), line.change()));
        adjustment.cash().stream()
                .filter(line -> line.change().signum() != 0)
                .forEach(line -> new HiddenShares(state).cashBroke(account, currencyOf(line), adjustment.cutOffNs()));
        List<Accrual> paid = adjustment.paidDividends();
        if (paid != null) {
            effects.toAccount(account, new AccountEffect.AccrualsEnded(paid));
        }
        state.cutOffs.set(
                account,
                new Closed(
                        closed.tradesNs(),
                        closed.cashNs(),
                        state.progress.position(),
                        adjustment.run(),
                        adjustment.part() + 1,
                        !adjustment.last()));
        if (adjustment.last()) {
            state.doubts.end(account, HALF_ADJUSTED.cause(), HALF_ADJUSTED.input());
            state.loads.end(account);
            if (closed.coversCash(closed.tradesNs())) {
                state.unbookedRows.end(account);
                new UnverifiedAccounts(state).statementBooked(account, closed.cashNs());
            }
            state.newAccounts.stopWaiting(account);
            state.undated.reconciled(account, closed, adjustment);
            new StatedTrades(state).reconciled(account, closed);
            state.statedActions.reconciled(account, closed);
        } else {
            state.doubts.raise(account, HALF_ADJUSTED);
        }
        return Verdict.SAVED;
    }

    /** A future is traded at the price at which it is carried, so no notional is booked. Nothing else moves cash. */
    private void book(int account, OfPosition line, long cutOffNs) {
        int instrument = state.names.instruments().idAt(line.instrument(), cutOffNs);
        int book = state.names.books().intern(line.book());
        boolean isFuture = state.instruments.get(instrument).terms().kind() == Kind.FUTURE;
        if (line.change().signum() != 0) {
            trades.trade(account, book, instrument, line.change().millionths(), isFuture ? line.price() : 0, cutOffNs);
            state.statedActions.stated(account, instrument, cutOffNs, false);
            new StatedShares(state).changed(account, instrument, cutOffNs);
            if (cutOffNs == state.history.of(account).openedNs()) {
                new OpeningDividends(state, effects)
                        .onPosition(account, instrument, line.change().millionths())
                        .forEach(effect -> effects.toAccount(account, effect));
            }
        }
        if (isFuture) {
            new SuspectFills(state).carried(account, instrument, line.price(), cutOffNs);
            effects.toAccount(account, new AccountEffect.CarriedAt(book, instrument, line.price()));
        }
    }

    private void check(OfPosition line, long cutOffNs) {
        int instrument = state.names.instruments().idAt(line.instrument(), cutOffNs);
        if (!state.instruments.isListed(instrument)) {
            throw new InvalidInputException("instrument " + line.instrument() + " is not defined");
        }
        if (state.instruments.isIndex(instrument)) {
            throw new InvalidInputException(Validator.anIndex(line.instrument()));
        }
        InstrumentNames names = state.names.instruments();
        if (new DatedNames(state).isInUnknownShares(names.spellings().id(line.instrument()), cutOffNs)) {
            throw new InvalidInputException("%s has been merged into %s: state the holding in that stock's shares"
                    .formatted(line.instrument(), names.name(instrument)));
        }
        if (names.hasBoughtSince(names.survivor(instrument), cutOffNs)) {
            throw new InvalidInputException(line.instrument()
                    + " has been in a merger since the cut-off, so its break can't be trusted: use a later statement");
        }
    }

    /** Whether a split from before the cut-off had not taken effect when the account was compared. */
    private boolean isInOtherShares(OfPosition line, StatementAdjustment adjustment) {
        long cutOffNs = adjustment.cutOffNs();
        int instrument = state.names.instruments().idAt(line.instrument(), cutOffNs);
        SplitHistory splits = state.adjustments.of(instrument).splits();
        return (state.splits.isDue(instrument, cutOffNs) && !state.adjustments.isSettled(instrument))
                || (splits != null && splits.eraAtPosition(adjustment.comparedAt()) < splits.eraAt(cutOffNs));
    }

    private int currencyOf(OfCash line) {
        int currency = state.instruments.currencyId(line.currency());
        if (!state.instruments.isCurrency(currency)) {
            throw new InvalidInputException("currency " + line.currency() + " is not defined");
        }
        return currency;
    }
}
