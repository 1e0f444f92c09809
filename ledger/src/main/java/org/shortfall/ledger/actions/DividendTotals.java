package org.shortfall.ledger.actions;

import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.shortfall.model.Decimals;
import org.shortfall.model.Dividend;

/** Running totals of one instrument's dividends, so that a late trade costs the same however many there have been. */
public final class DividendTotals {
    public static final DividendTotals NONE = new DividendTotals(List.of());

    /** By ex time, what a unit has been paid up to and including it. */
    private final NavigableMap<Long, BigDecimal> totals = new TreeMap<>();

    public DividendTotals(List<Dividend> dividends) {
        dividends.forEach(each -> totals.merge(each.exTimeNs(), Decimals.toBigDecimal(each.amount()), BigDecimal::add));
        BigDecimal total = BigDecimal.ZERO;
        for (Map.Entry<Long, BigDecimal> entry : totals.entrySet()) {
            total = total.add(entry.getValue());
            entry.setValue(total);
        }
    }

    /** The latest ex time, or zero. */
    public long latestNs() {
        return totals.isEmpty() ? 0 : totals.lastKey();
    }

    BigDecimal upTo(long timeNs) {
        Map.Entry<Long, BigDecimal> last = totals.floorEntry(timeNs);
        return last == null ? BigDecimal.ZERO : last.getValue();
    }
}
