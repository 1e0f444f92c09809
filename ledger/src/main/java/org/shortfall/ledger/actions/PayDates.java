package org.shortfall.ledger.actions;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Accrual;
import org.shortfall.model.Dividend;

/**
 * When the dividends that have gone ex reach a custodian's statements. A statement includes one exactly when its cut-off is
 * past the pay time. One with no pay time may be in any statement for 90 days, and is in all later ones. Any thread may ask.
 */
public final class PayDates {
    /** Before version 6 no dividend had a pay time. */
    public static final PayDates NOT_KEPT = new PayDates(null);

    private static final long UNKNOWN = 0;

    private final @Nullable Map<Integer, List<Dividend>> byInstrument;

    /** It keeps the map and its lists, which must never change. A row that takes a dividend back has that one's pay time. */
    public PayDates(@Nullable Map<Integer, List<Dividend>> byInstrument) {
        this.byInstrument = byInstrument;
    }

    /** From when statements have all of it. That is its ex time if it has been taken back. */
    public long paidNs(Accrual accrual) {
        return amountsByPayTime(accrual).keySet().stream()
                .mapToLong(payNs -> latestNs(accrual, payNs))
                .reduce(accrual.exTimeNs(), Math::max);
    }

    public boolean mayBeUnpaidAt(Accrual accrual, long cutOffNs) {
        return byInstrument == null
                ? accrual.mayBeUnpaidAt(cutOffNs)
                : accrual.exTimeNs() <= cutOffNs && cutOffNs < paidNs(accrual);
    }

    /** Whether it is the lack of a pay time that leaves open what a statement with this cut-off has. */
    public boolean isUnknownAt(Accrual accrual, long cutOffNs) {
        return accrual.mayBeUnpaidAt(cutOffNs)
                && (byInstrument == null || amountsByPayTime(accrual).containsKey(UNKNOWN));
    }

    /** Whether cash of this time could be its payment, which may come early or up to 90 days late. */
    public boolean mayBeCreditedAt(Accrual accrual, long timeNs) {
        return accrual.exTimeNs() <= timeNs
                && amountsByPayTime(accrual).keySet().stream()
                        .anyMatch(payNs -> timeNs - Math.max(payNs, accrual.exTimeNs()) <= Accrual.LONGEST_NS);
    }

    /** How much a statement is sure to lack, of the amount that one ex time's dividends have paid an account. */
    public BigDecimal unpaidAt(Accrual accrual, BigDecimal amount, long cutOffNs) {
        long total = 0;
        long unpaid = 0;
        for (Map.Entry<Long, Long> part : amountsByPayTime(accrual).entrySet()) {
            total += part.getValue();
            unpaid += part.getKey() > cutOffNs ? part.getValue() : 0;
        }
        if (unpaid == 0 || total == 0 || cutOffNs < accrual.exTimeNs()) {
            return BigDecimal.ZERO;
        }
        return amount.multiply(BigDecimal.valueOf(unpaid))
                .divide(BigDecimal.valueOf(total), amount.scale(), RoundingMode.HALF_EVEN);
    }

    /** The instrument's dividends that went ex after one time and by another. */
    public Stream<Dividend> exBetween(int instrument, long afterNs, long byNs) {
        return byInstrument == null
                ? Stream.empty()
                : byInstrument.getOrDefault(instrument, List.of()).stream()
                        .filter(row -> afterNs < row.exTimeNs() && row.exTimeNs() <= byNs);
    }

    /** The name under which it was sent. */
    public String payerOf(Accrual accrual) {
        return rowsOf(accrual).getFirst().instrument();
    }

    private static long latestNs(Accrual accrual, long payNs) {
        return payNs == UNKNOWN ? accrual.exTimeNs() + Accrual.LONGEST_NS + 1 : payNs;
    }

    /** What each unit is paid, less what was taken back. A regular and a special dividend may share an ex time and no pay time. */
    private Map<Long, Long> amountsByPayTime(Accrual accrual) {
        List<Dividend> rows = rowsOf(accrual);
        Map<Long, Long> amounts = new TreeMap<>();
        rows.forEach(row -> amounts.merge(row.payTimeNs(), row.amount(), Long::sum));
        amounts.values().removeIf(amount -> amount == 0);
        return amounts;
    }

    private List<Dividend> rowsOf(Accrual accrual) {
        return byInstrument == null
                ? List.of()
                : byInstrument.getOrDefault(accrual.instrument(), List.of()).stream()
                        .filter(row -> row.exTimeNs() == accrual.exTimeNs())
                        .toList();
    }
}
