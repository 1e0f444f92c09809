package org.shortfall.ledger.backoffice.statements;

import java.math.BigDecimal;
import java.util.List;
import org.shortfall.ledger.backoffice.statements.StatementHistory.CashBreak;
import org.shortfall.ledger.doubts.Phrase;
import org.shortfall.ledger.doubts.StoredReason;
import org.shortfall.ledger.doubts.Wording;
import org.shortfall.ledger.legacy.StatedMoney;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.Reason;
import org.shortfall.model.RuleChange;
import org.shortfall.model.Trade;

/** Judges charges that are first stated after a statement whose cash covers their trade. It can have had them only as a break. */
public record StatedCharges(Sections state) {
    /** Whether to book this cash, which a trade's charges add. The account is flagged if it may have them. They are from {@code fromNs} or later. */
    public boolean isLacked(Trade trade, long fromNs, String currency, BigDecimal cash) {
        int account = state.names.accounts().id(trade.account());
        long earliestNs = state.tradeDates.placedByCutOffs(account, fromNs, state.tradeDates.dayOf(trade));
        long tradeNs = state.tradeDates.placedByCutOffs(account, trade);
        if (!state.cutOffs.coversCash(account, earliestNs)) {
            return true;
        }
        int currencyId = state.instruments.currencyId(currency);
        List<CashBreak> since = state.history.of(account).cashBreaksSince(earliestNs, currencyId);
        boolean mayBeInOpening =
                earliestNs < tradeNs && earliestNs <= state.history.of(account).openedNs();
        if ((since.isEmpty() && !mayBeInOpening) || cash.signum() == 0) {
            // A comparison that has yet to be booked may have found it as a break.
            state.cutOffs.pastChanged(account, state.progress.position());
            return true;
        }
        // Up to version 5, a single break of the same amount was taken to be these charges.
        if (!state.versions.has(RuleChange.CHARGES_MATCH_NO_BREAK)
                && since.size() == 1
                && since.getFirst().isOf(cash)) {
            new StatedMoney(state).explain(account, since.getFirst(), currencyId);
            return false;
        }
        // An order's total from after the cut-off is live money, unless a break was large enough to hold it.
        boolean isTaken = state.versions.has(RuleChange.TOTALS_SPAN_THEIR_DAY)
                && !state.cutOffs.coversCash(account, tradeNs)
                && since.stream().noneMatch(found -> found.holds(cash));
        if (isTaken) {
            state.cutOffs.pastChanged(account, state.progress.position());
        }
        state.history.setAmended(account, state.postings.presentNs());
        state.doubts.raise(
                account,
                StoredReason.of(isTaken ? Reason.Cause.CHARGED_TWICE : Reason.Cause.CHARGE_AFTER_STATEMENT)
                        .withInput(Phrase.of(Wording.CHARGES, trade.id()))
                        .withDetail(Wording.CASH, cash.stripTrailingZeros().toPlainString(), currency));
        return isTaken;
    }
}
