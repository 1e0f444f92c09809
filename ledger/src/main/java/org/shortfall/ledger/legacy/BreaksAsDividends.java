package org.shortfall.ledger.legacy;

import java.math.BigDecimal;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.backoffice.statements.StatementHistory.CashBreak;
import org.shortfall.ledger.backoffice.statements.StatementHistory.Shown;
import org.shortfall.ledger.effects.AccountEffect;
import org.shortfall.ledger.effects.BookEffect.LackedDividend;
import org.shortfall.ledger.effects.BookEffect.LackedDividend.Finding;
import org.shortfall.ledger.effects.BookEffect.LackedDividend.Lack;
import org.shortfall.ledger.snapshot.ByAccount;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.Accrual;
import org.shortfall.model.Reason;
import org.shortfall.model.StatementAdjustment;
import org.shortfall.model.StatementAdjustment.OfCash;

/** Up to version 5: tells from the sizes of an account's cash breaks whether its statements included a dividend. */
public record BreaksAsDividends(Sections state) {
    /** For a dividend that comes after some statements that cover it, or null if no account has had one. */
    public LackedDividend.@Nullable Judge judgeOf(long exTimeNs, int currency) {
        if (!state.history.isKept()) {
            Map<Integer, BigDecimal> sizes = state.bookedBreaks.ofCashSince(exTimeNs, currency);
            state.statedActions.voidComparisons(sizes.keySet().stream().mapToInt(Integer::intValue));
            return sizes.isEmpty()
                    ? null
                    : (account, amount, _) -> sizes.containsKey(account)
                                    && sizes.get(account)
                                                    .multiply(BigDecimal.TWO)
                                                    .compareTo(amount.abs())
                                            < 0
                            ? Lack.LACKED
                            : Lack.HAS_IT;
        }
        BitSet stated = state.statedActions.accounts(account -> state.cutOffs.coversCash(account, exTimeNs)
                && state.history.of(account).openedNs() < exTimeNs);
        state.statedActions.voidComparisons(stated.stream());
        ByAccount<Shown> history = state.history.accounts.copy();
        return stated.isEmpty()
                ? null
                : (account, amount, isTaken) -> {
                    Shown shown = history.get(account);
                    return stated.get(account) && shown != null
                            ? find(shown, exTimeNs, currency, amount, isTaken)
                            : Lack.HAS_IT;
                };
    }

    private static Finding find(Shown shown, long exTimeNs, int currency, BigDecimal amount, LongPredicate isTaken) {
        List<CashBreak> since = shown.cashBreaksSince(exTimeNs, currency);
        return since.stream()
                .filter(found -> found.isOf(amount) && !isTaken.test(found.position()))
                .<Finding>map(found -> new LackedDividend.AsBreak(found.position()))
                .findFirst()
                .orElse(since.isEmpty() && shown.offsetNs() < exTimeNs ? Lack.LACKED : Lack.UNKNOWN);
    }

    /**
     * Goes before a statement's cash breaks are recorded. Dividends that it is taken to include may be unpaid, and hidden by other
     * money of nearly their size. A break like that of the statement before or after is the account's running interest or fee.
     */
    public void cashBroke(int account, StatementAdjustment adjustment) {
        List<Accrual> paid = Objects.requireNonNullElse(adjustment.paidDividends(), List.of());
        Shown shown = state.history.of(account);
        for (OfCash line : state.history.isKept() ? adjustment.cash() : List.<OfCash>of()) {
            int currency = state.instruments.currencyId(line.currency());
            List<CashBreak> alike = shown.cashBreaks().stream()
                    .filter(earlier ->
                            earlier.cutOffNs() == shown.checkedNs() && earlier.isLike(currency, line.change()))
                    .toList();
            alike.forEach(earlier -> state.statedActions
                    .effects()
                    .toAccount(account, new AccountEffect.BreakExplained(earlier.position())));
            List<Accrual> included = paid.stream()
                    .filter(accrual -> state.instruments.isListed(accrual.instrument())
                            && state.instruments
                                            .get(accrual.instrument())
                                            .terms()
                                            .currency()
                                    == currency)
                    .toList();
            // A custodian rounds each dividend to the cent.
            if (alike.isEmpty() && line.change().abs().compareTo(BigDecimal.valueOf(included.size() + 1, 2)) > 0) {
                included.forEach(accrual -> state.statedActions.note(account, Reason.Cause.DIVIDEND_IN_BREAK, accrual));
            }
        }
    }
}
