package org.shortfall.ledger.legacy;

import java.math.BigDecimal;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.backoffice.statements.StatementHistory.CashBreak;
import org.shortfall.ledger.backoffice.statements.StatementHistory.Dismissed;
import org.shortfall.ledger.backoffice.statements.StatementHistory.Included;
import org.shortfall.ledger.backoffice.statements.StatementHistory.Shown;
import org.shortfall.ledger.effects.AccountEffect;
import org.shortfall.ledger.effects.Payment;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.CashMovement;
import org.shortfall.model.Reason;
import org.shortfall.model.Times;

/**
 * Up to version 5: money that a statement proves to have had, though the shard lacked it then. If it was in a break, that break is no late dividend.
 * If there was none, it may have passed for a dividend's payment, or for its lack.
 */
public record StatedMoney(Sections state) {
    public void dismissed(int account, CashMovement cash) {
        int currency = state.instruments.currencyId(cash.currency());
        if (dismissedWithNoBreak(account, currency, cash.amount(), cash.timeNs())) {
            // It may be a part of a sweep, or be netted with other cash, so only the amount of one that is alone tells.
            Dismissed change = new Dismissed(currency, 0, cash.timeNs());
            doubtUnpaid(account, currency, cash.amount().negate(), meetsAnother(account, change));
            state.history.hadDismissed(account, change);
        }
    }

    /**
     * Follows the dismissal of a trade or a delivery. What a future gained up to a statement is not kept, so no amount is known.
     *
     * @param sign that of its change to the holding, or zero if that is not known
     */
    public void dismissed(int account, int instrument, int sign, long timeNs) {
        if (!state.instruments.isListed(instrument) || !state.cutOffs.coversCash(account, timeNs)) {
            return;
        }
        int currency = state.instruments.get(instrument).terms().currency();
        if (!dismissedWithNoBreak(account, currency, null, timeNs)) {
            return;
        }
        Dismissed change = new Dismissed(instrument, sign, timeNs);
        // Any other with no break is a second copy of a trade, and most accounts have some unpaid dividend.
        if (state.bookedBreaks.moved(account, instrument, timeNs) || mayBeUndone(account, change)) {
            doubtUnpaid(account, currency, BigDecimal.ZERO, true);
        }
        state.history.hadDismissed(account, change);
    }

    /** Whether the holding may have been as before by the statement: the instrument has ended, or a dismissed trade went the other way. */
    private boolean mayBeUndone(int account, Dismissed change) {
        return state.adjustments.isSettled(change.instrument())
                || state.unadjusted.expiredBefore(
                        change.instrument(), state.cutOffs.of(account).cashNs() + Times.NS_PER_DAY)
                || meetsAnother(account, change);
    }

    /** Whether its statement may have had another dismissed change of the same thing, which may have gone the other way. */
    private boolean meetsAnother(int account, Dismissed change) {
        Shown shown = state.history.of(account);
        long sinceNs = change.timeNs() > shown.checkedNs() ? shown.checkedNs() : 0;
        IntUnaryOperator survivor = state.names.instruments()::survivor;
        return shown.dismissed().stream()
                .anyMatch(other -> other.timeNs() > sinceNs
                        && other.sign() * change.sign() <= 0
                        && survivor.applyAsInt(other.instrument()) == survivor.applyAsInt(change.instrument()));
    }

    /** The break can't stand for a late dividend too, whether that has come already or is still to come. */
    public void explain(int account, CashBreak found, int currency) {
        state.history.forgetAmount(account, found);
        state.statedActions
                .effects()
                .toAccount(
                        account,
                        new AccountEffect.BreakOfOtherMoney(
                                found.position(), currency, state.dividends.payers(), state.progress.position()));
    }

    /** Doubts the dividends that the money may have passed for, and says whether its statements had no break in its currency. */
    private boolean dismissedWithNoBreak(int account, int currency, @Nullable BigDecimal amount, long timeNs) {
        Shown shown = state.history.of(account);
        if (timeNs <= shown.openedNs()) {
            return false;
        }
        List<CashBreak> since = shown.cashBreaksSince(timeNs, currency);
        if (!since.isEmpty()) {
            CashBreak holder = since.stream()
                    .filter(found -> amount != null && found.isOf(amount))
                    .findFirst()
                    .orElse(since.getFirst());
            explain(account, holder, currency);
        }
        if (!shown.isReconciled() || since.stream().anyMatch(found -> found.currency() == currency)) {
            return false;
        }
        Included included = shown.included();
        if (included != null && included.cutOffNs() >= timeNs) {
            state.statedActions.note(account, Reason.Cause.DIVIDEND_IN_BREAK, included.first());
        }
        return true;
    }

    /** The statement may have had a dividend that the money offset, whether that is unpaid here or has yet to come. */
    private void doubtUnpaid(int account, int currency, BigDecimal amount, boolean isAnyAmount) {
        state.history.hadOffsetMoney(account);
        Payment opposite =
                new Payment(account, currency, amount, state.cutOffs.of(account).cashNs(), isAnyAmount);
        state.statedActions
                .effects()
                .toAccount(
                        account,
                        new AccountEffect.MayPayDividend(
                                opposite,
                                Reason.Cause.DIVIDEND_IN_BREAK,
                                state.dividends.payers(),
                                state.progress.position()));
    }
}
