package org.shortfall.ledger.effects;

import java.math.BigDecimal;
import java.util.List;
import org.shortfall.ledger.actions.PaidDividends;
import org.shortfall.margin.engine.Book;
import org.shortfall.model.Accrual;
import org.shortfall.model.Dividend;

/**
 * What one instrument's holders are paid, or give back.
 *
 * @param movesCash false for dividends that were paid before accounts kept accruals
 */
public record DividendPayment(
        int instrument,
        List<Dividend> dividends,
        PaidDividends terms,
        int currency,
        boolean reversed,
        boolean accrues,
        boolean movesCash) {
    void make(Book book, int account, Closed closed, BigDecimal quantity, long sinceNs) {
        BigDecimal total = BigDecimal.ZERO;
        for (Dividend dividend : dividends) {
            if (sinceNs >= dividend.exTimeNs() && !closed.coversCash(dividend.exTimeNs())) {
                BigDecimal amount = terms.worth(dividend, reversed ? quantity.negate() : quantity, sinceNs);
                total = total.add(amount);
                if (accrues) {
                    book.history()
                            .accrue(account, new Accrual(dividend.exTimeNs(), instrument), amount, terms.keptNs());
                }
            }
        }
        if (movesCash) {
            book.addCash(account, currency, total);
        }
    }
}
