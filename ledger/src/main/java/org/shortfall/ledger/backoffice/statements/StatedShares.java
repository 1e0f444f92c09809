package org.shortfall.ledger.backoffice.statements;

import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.shortfall.ledger.backoffice.statements.DatedPostings.Amended;
import org.shortfall.ledger.backoffice.statements.DatedPostings.Traded;
import org.shortfall.ledger.backoffice.statements.StatementHistory.Dismissed;
import org.shortfall.ledger.backoffice.statements.StatementHistory.Shown;
import org.shortfall.ledger.legacy.StatedMoney;
import org.shortfall.ledger.names.InstrumentNames;
import org.shortfall.ledger.state.Sections;
import org.shortfall.margin.rules.Terms;
import org.shortfall.model.Accrual;
import org.shortfall.model.Reason;
import org.shortfall.model.RuleChange;

/**
 * Shares that only a statement reports. Nothing says when they came, so the account may be owed a dividend on them, which its
 * statements lack until the pay date.
 */
public record StatedShares(Sections state) {
    /** Follows a statement's change to a holding, which may be from any time since the account was last checked. */
    void changed(int account, int instrument, long cutOffNs) {
        Shown shown = state.history.of(account);
        long knownNs = shown.checkedNs();
        // A bust or correction that has come since may have changed the holding a second time, from its trade's time
        // on.
        if (shown.amendedNs() != 0 && state.dividends.anyPaidAfter(shown.openedNs())) {
            InstrumentNames names = state.names.instruments();
            knownNs = state.postings
                    .of(account)
                    .filter(each -> each instanceof Amended && each.isAfter(shown.checkedNs()))
                    .map(each -> ((Amended) each).trade())
                    .filter(trade ->
                            trade.millionths() != 0 && names.survivor(trade.instrument()) == names.survivor(instrument))
                    .mapToLong(Traded::timeNs)
                    .reduce(knownNs, Math::min);
        }
        doubtDividends(account, instrument, knownNs, cutOffNs, _ -> true);
    }

    /**
     * Follows the dismissal of a trade or a delivery that a statement has.
     *
     * @param sign that of its change to the holding, or zero if that is not known
     */
    void dismissed(int account, int instrument, int sign, long timeNs) {
        if (!state.versions.has(RuleChange.PAY_DATES)) {
            state.statedActions.dismissed(account, instrument, timeNs);
            new StatedMoney(state).dismissed(account, instrument, sign, timeNs);
        } else if (state.instruments.isListed(instrument)) {
            state.history.keepDismissed(account, new Dismissed(instrument, sign, timeNs));
            reviewDismissed(account, instrument, _ -> true);
        }
    }

    /** Follows each dividend that has gone ex. If it came late, trades from before it may have been dismissed already. */
    public void wentEx(int instrument, long exTimeNs) {
        if (state.versions.has(RuleChange.PAY_DATES) && state.cutOffs.coversAny(exTimeNs)) {
            state
                    .statedActions
                    .accounts(account ->
                            !state.history.of(account).dismissed().isEmpty() && state.accounts.isDefined(account))
                    .stream()
                    .forEach(account -> reviewDismissed(account, instrument, timeNs -> timeNs == exTimeNs));
        }
    }

    /**
     * A dismissed trade is a second copy if its statements agreed with the account, unless another undid it after the ex time.
     * Otherwise it may be a trade that was never booked, and so was never paid its dividends.
     */
    private void reviewDismissed(int account, int instrument, LongPredicate ofExTime) {
        InstrumentNames names = state.names.instruments();
        Shown shown = state.history.of(account);
        long cutOffNs = state.cutOffs.of(account).tradesNs();
        int currency = state.instruments.get(names.survivor(instrument)).terms().currency();
        List<Dismissed> trades = shown.dismissed().stream()
                .filter(trade -> trade.instrument() != Terms.USD
                        && names.survivor(trade.instrument()) == names.survivor(instrument))
                .toList();
        for (Dismissed trade : trades) {
            boolean mayBeNew = state.bookedBreaks.moved(account, instrument, trade.timeNs())
                    || !shown.cashBreaksSince(trade.timeNs(), currency).isEmpty()
                    || !state.cutOffs.coversCash(account, trade.timeNs());
            long undoneNs = trades.stream()
                    .filter(other -> other.sign() * trade.sign() <= 0)
                    .mapToLong(Dismissed::timeNs)
                    .reduce(0, Math::max);
            // The statement that followed the trade has put the holding right for any later ex time.
            long untilNs = trade.timeNs() <= shown.checkedNs() ? shown.checkedNs() : cutOffNs;
            doubtDividends(
                    account,
                    trade.instrument(),
                    trade.timeNs(),
                    untilNs,
                    exTimeNs -> ofExTime.test(exTimeNs) && (mayBeNew || exTimeNs <= undoneNs));
        }
    }

    /** Nobody is paid for shares that come as a break, and the statement's cash may lack their dividends until the pay date. */
    void doubtDividends(int account, int instrument, long afterNs, long cutOffNs, LongPredicate ofExTime) {
        if (!state.history.isKept() || !state.dividends.anyPaidAfter(afterNs)) {
            return;
        }
        InstrumentNames names = state.names.instruments();
        int survivor = names.survivor(instrument);
        long fromNs = Math.max(afterNs, state.history.of(account).openedNs());
        Stream<Integer> payers = names.hasBoughtSince(survivor, fromNs)
                ? state.dividends.payers().keySet().stream()
                        .filter(id -> names.survivor(id) == survivor)
                        .sorted()
                : Stream.of(instrument);
        payers.forEach(payer -> state.dividends.paid(payer).stream()
                .filter(dividend -> state.dividends.stands(payer, dividend))
                .map(dividend -> new Accrual(dividend.exTimeNs(), payer))
                .filter(accrual -> accrual.exTimeNs() > fromNs
                        && ofExTime.test(accrual.exTimeNs())
                        && mayBeLacked(account, accrual, cutOffNs))
                .forEach(
                        accrual -> state.statedActions.note(account, Reason.Cause.DIVIDEND_ON_STATED_SHARES, accrual)));
    }

    private boolean mayBeLacked(int account, Accrual accrual, long cutOffNs) {
        if (!state.versions.has(RuleChange.PAY_DATES)) {
            return accrual.mayBeUnpaidAt(cutOffNs);
        }
        return accrual.exTimeNs() <= cutOffNs
                && !state.cutOffs.coversCash(
                        account,
                        state.dividends.payDatesOf(accrual.instrument()).paidNs(accrual));
    }
}
