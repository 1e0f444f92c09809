package org.shortfall.ledger.backoffice.statements;

import org.shortfall.ledger.backoffice.statements.StatementHistory.Shown;
import org.shortfall.ledger.effects.AccountEffect;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.Accrual;
import org.shortfall.model.Reason;
import org.shortfall.model.RuleChange;

/**
 * Shares that came and went between two statements, in trades that nobody sent or by a cash merger, leave only a cash break. If they
 * were held at an ex time, the account is owed a dividend that its statements lack until the pay date.
 */
public record HiddenShares(Sections state) {
    /** One doubt stands for all the dividends since the last statement. It names the last to be paid, whose pay date ends it. */
    void cashBroke(int account, int currency, long cutOffNs) {
        Shown shown = state.history.of(account);
        if (!applies() || cutOffNs <= shown.openedNs()) {
            return;
        }
        // An opening's cash may have the dividend of shares that were sold before it, which its first statement takes
        // out.
        long afterNs =
                shown.checkedNs() > shown.openedNs() ? shown.checkedNs() : shown.openedNs() - state.dividends.keptNs();
        state.dividends
                .unpaid(afterNs, cutOffNs)
                .filter(dividend -> currencyOf(dividend) == currency)
                .findFirst()
                .ifPresent(dividend ->
                        state.statedActions.note(account, Reason.Cause.DIVIDEND_ON_STATED_SHARES, dividend));
    }

    /** Follows each dividend that has gone ex. If it came late, such a break may be booked already. */
    public void wentEx(Accrual dividend) {
        if (!applies() || !state.cutOffs.coversAny(dividend.exTimeNs())) {
            return;
        }
        long paidNs = state.dividends.payDatesOf(dividend.instrument()).paidNs(dividend);
        state
                .statedActions
                .accounts(account -> state.accounts.isDefined(account)
                        && state.ownership.owns(account)
                        && !state.cutOffs.coversCash(account, paidNs)
                        && mayHide(state.history.of(account), dividend))
                .stream()
                .forEach(
                        account -> state.statedActions.note(account, Reason.Cause.DIVIDEND_ON_STATED_SHARES, dividend));
    }

    /** Follows a take-back, or the news of a pay date. A doubt that names this dividend passes to the one that is now paid last. */
    public void mayBePaidSooner(Accrual dividend) {
        if (!applies() || !state.cutOffs.coversAny(dividend.exTimeNs())) {
            return;
        }
        StatedActions actions = state.statedActions;
        actions
                .accounts(account -> state.accounts.isDefined(account)
                        && state.ownership.owns(account)
                        && mayHide(state.history.of(account), dividend))
                .stream()
                .forEach(account -> state.dividends
                        .unpaid(0, state.cutOffs.of(account).cashNs())
                        .filter(other -> currencyOf(other) == currencyOf(dividend)
                                && mayShareABreak(state.history.of(account), dividend, other))
                        .findFirst()
                        .filter(last -> !last.equals(dividend))
                        .ifPresent(last -> actions.effects()
                                .toAccount(
                                        account,
                                        new AccountEffect.NotedBeside(
                                                dividend,
                                                actions.doubt(
                                                        Reason.Cause.DIVIDEND_ON_STATED_SHARES,
                                                        last.instrument(),
                                                        last.exTimeNs())))));
    }

    private boolean mayShareABreak(Shown shown, Accrual hidden, Accrual other) {
        boolean hasStatementBetween = shown.checkedNs() > shown.openedNs()
                && (hidden.exTimeNs() > shown.checkedNs()) != (other.exTimeNs() > shown.checkedNs());
        return !hasStatementBetween && mayHide(shown, other);
    }

    /** Only the first statement after the ex time counts, but of those before the latest two it is not known which that was. */
    private boolean mayHide(Shown shown, Accrual dividend) {
        long exTimeNs = Math.max(dividend.exTimeNs(), shown.openedNs() + 1);
        return shown.brokenNs() >= exTimeNs
                && shown.cashBreaksSince(exTimeNs, currencyOf(dividend)).stream()
                        .anyMatch(found -> shown.checkedNs() < exTimeNs || found.cutOffNs() <= shown.checkedNs());
    }

    private int currencyOf(Accrual dividend) {
        return state.instruments
                .get(state.names.instruments().survivor(dividend.instrument()))
                .terms()
                .currency();
    }

    private boolean applies() {
        return state.versions.has(RuleChange.CASH_BREAKS_MAY_HIDE_DIVIDENDS);
    }
}
