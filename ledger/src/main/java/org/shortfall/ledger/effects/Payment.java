package org.shortfall.ledger.effects;

import java.math.BigDecimal;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.shortfall.margin.engine.Book;
import org.shortfall.model.Accrual;

/**
 * A cash movement that may pay dividends which its account has had since their ex times.
 *
 * @param isStated its sender says that it pays some dividend
 */
public record Payment(int account, int currency, BigDecimal amount, long timeNs, boolean isStated) {
    /** Those that it may pay: alone, with others of the same sign, or in the net of them all. */
    List<Accrual> mayPay(Book book) {
        Map<Accrual, BigDecimal> unpaid = new TreeMap<>(book.history().accruals(account));
        unpaid.keySet()
                .removeIf(each -> !each.mayBeUnpaidAt(timeNs)
                        || book.market().listing(each.instrument()).terms().currency() != currency);
        if (!isStated && !isMostly(sum(unpaid.values()))) {
            unpaid.values().removeIf(each -> !isOverHalfOf(each));
            if (amount.abs().compareTo(sum(unpaid.values()).abs()) > 0) {
                unpaid.values().removeIf(each -> !isMostly(each));
            }
        }
        return List.copyOf(unpaid.keySet());
    }

    /** Whether what would be left over, as tax, a fee or another item, is smaller than both the dividend and the cash. */
    private boolean isMostly(BigDecimal dividend) {
        return isOverHalfOf(dividend) && amount.abs().compareTo(dividend.abs().multiply(BigDecimal.TWO)) < 0;
    }

    private boolean isOverHalfOf(BigDecimal dividend) {
        return amount.signum() == dividend.signum()
                && amount.abs().multiply(BigDecimal.TWO).compareTo(dividend.abs()) > 0;
    }

    private static BigDecimal sum(Collection<BigDecimal> amounts) {
        return amounts.stream().reduce(BigDecimal.ZERO, BigDecimal::add);
    }
}
