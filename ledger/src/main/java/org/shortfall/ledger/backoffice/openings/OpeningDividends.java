package org.shortfall.ledger.backoffice.openings;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.shortfall.ledger.actions.PaidDividends;
import org.shortfall.ledger.actions.PayDates;
import org.shortfall.ledger.effects.AccountEffect;
import org.shortfall.ledger.effects.BookEffect;
import org.shortfall.ledger.effects.BookEffect.LackedDividend.Lack;
import org.shortfall.ledger.effects.Effects;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.Accrual;
import org.shortfall.model.Dividend;
import org.shortfall.model.Reason;
import org.shortfall.model.RuleChange;

/**
 * The dividends that had gone ex and were unpaid when an account opened. They accrue on the opening's positions, so that a statement
 * neither takes them out of its cash nor leaves them out. Nothing shows what the account held at the ex time, so it is flagged too.
 */
public record OpeningDividends(Sections state, Effects effects) {
    /** What must follow the booking of a position that the account opens with. */
    public List<AccountEffect> onPosition(int account, int instrument, long millionths) {
        long openedNs = state.history.of(account).openedNs();
        if (millionths == 0 || openedNs == 0 || !state.dividends.anyOf(instrument) || !applies()) {
            return List.of();
        }
        PayDates payDates = state.dividends.payDatesOf(instrument);
        List<Dividend> unpaid = state.dividends.paid(instrument).stream()
                .filter(row -> row.exTimeNs() >= openedNs - state.dividends.keptNs()
                        && isUnpaid(account, row.exTimeNs(), payDates.paidNs(new Accrual(row.exTimeNs(), instrument))))
                .toList();
        List<AccountEffect> sequel = new ArrayList<>();
        sequel.add(new AccountEffect.Accrued(
                instrument, unpaid, state.dividends.paidOn(instrument), millionths, openedNs, false));
        unpaid.forEach(row -> sequel.add(new AccountEffect.Noted(
                state.statedActions.doubt(Reason.Cause.DIVIDEND_IN_OPENING, instrument, row.exTimeNs()))));
        return sequel;
    }

    /** The same for a dividend that comes after such openings. */
    public void wentEx(int instrument, Dividend dividend, long paidNs, PaidDividends terms) {
        long exTimeNs = dividend.exTimeNs();
        if (!applies() || !state.cutOffs.coversAny(exTimeNs)) {
            return;
        }
        BitSet opened = state.statedActions.accounts(account -> isUnpaid(account, exTimeNs, paidNs));
        if (opened.isEmpty()) {
            return;
        }
        state.statedActions.voidComparisons(opened.stream());
        BitSet paying = new BitSet();
        paying.set(instrument);
        effects.toHolders(new BookEffect.LackedDividend(
                instrument,
                dividend,
                terms,
                state.instruments.get(instrument).terms().currency(),
                (account, _, _) -> opened.get(account) ? Lack.MAY_BE_STATED : Lack.HAS_IT,
                state.statedActions.doubt(Reason.Cause.DIVIDEND_IN_OPENING, instrument, exTimeNs),
                // A statement that opens an account books its positions as fills at no price.
                state.recentFills.since(exTimeNs, paying).stream()
                        .filter(fill -> fill.price() != 0
                                || fill.timeNs()
                                        != state.history.of(fill.account()).openedNs())
                        .toList()));
    }

    private boolean isUnpaid(int account, long exTimeNs, long paidNs) {
        return exTimeNs <= state.history.of(account).openedNs() && !state.cutOffs.coversCash(account, paidNs);
    }

    private boolean applies() {
        return state.versions.has(RuleChange.OPENINGS_ACCRUE_DIVIDENDS);
    }
}
