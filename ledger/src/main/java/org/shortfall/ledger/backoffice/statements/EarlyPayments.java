package org.shortfall.ledger.backoffice.statements;

import java.util.BitSet;
import org.shortfall.ledger.effects.BookEffect;
import org.shortfall.ledger.effects.Effects;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.Accrual;
import org.shortfall.model.Dividend;
import org.shortfall.model.Reason;
import org.shortfall.model.RuleChange;

/**
 * A dividend is booked at its ex time even if it was paid earlier. An opening or a statement's cash break from between the two times may
 * include the payment, so that the account has it twice. This flags such holders until a statement from after the ex time is booked.
 */
public record EarlyPayments(Sections state, Effects effects) {
    /** Follows a dividend that has gone ex, or has since been given its pay date. */
    public void wentEx(int instrument, Dividend dividend) {
        if (applies() && dividend.isCreditedBeforeExTime(dividend.payTimeNs())) {
            doubt(
                    new Accrual(dividend.exTimeNs(), instrument),
                    state.statedActions.accounts(account -> mayHaveItTwice(account, dividend)));
        }
    }

    private boolean mayHaveItTwice(int account, Dividend dividend) {
        return !state.cutOffs.coversCash(account, dividend.exTimeNs())
                && (dividend.isCreditedBeforeExTime(state.history.of(account).openedNs())
                        || state.history.of(account).cashBreaks().stream()
                                .anyMatch(found -> dividend.isCreditedBeforeExTime(found.cutOffNs())));
    }

    /** Follows a statement's cash break. */
    void cashBroke(int account, long cutOffNs) {
        if (applies()) {
            BitSet only = new BitSet();
            only.set(account);
            state.dividends.creditedBeforeExTime(cutOffNs).forEach(accrual -> doubt(accrual, only));
        }
    }

    /** Follows an opening position. */
    void opened(int account, int instrument, long cutOffNs) {
        if (applies()) {
            state.dividends.paid(instrument).stream()
                    .filter(dividend -> dividend.isCreditedBeforeExTime(cutOffNs))
                    .forEach(dividend -> state.statedActions.note(
                            account, Reason.Cause.UNCLEAR_ORDER, new Accrual(dividend.exTimeNs(), instrument)));
        }
    }

    private void doubt(Accrual accrual, BitSet accounts) {
        if (!accounts.isEmpty()) {
            BitSet held = new BitSet();
            held.set(accrual.instrument());
            effects.toHolders(new BookEffect.DoubtedHolders(
                    held,
                    accounts,
                    false,
                    state.statedActions.doubt(Reason.Cause.UNCLEAR_ORDER, accrual.instrument(), accrual.exTimeNs())));
        }
    }

    private boolean applies() {
        return state.versions.has(RuleChange.DIVIDENDS_PAID_EARLY);
    }
}
