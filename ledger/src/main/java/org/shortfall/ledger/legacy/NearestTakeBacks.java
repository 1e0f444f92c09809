package org.shortfall.ledger.legacy;

import java.util.Comparator;
import java.util.List;
import org.shortfall.model.Dividend;

/** Up to version 6, a negative dividend was taken to undo the nearest row, even one that had been taken back before. */
public final class NearestTakeBacks {
    private NearestTakeBacks() {}

    /** The others are the instrument's rows that have gone ex. */
    public static long payTimeOf(Dividend row, List<Dividend> others) {
        return others.stream()
                .filter(other -> other.amount() > 0 && other.exTimeNs() == row.exTimeNs())
                .min(Comparator.comparing((Dividend other) -> other.amount() != -row.amount())
                        .thenComparingLong(
                                other -> row.payTimeNs() == 0 ? 0 : Math.abs(other.payTimeNs() - row.payTimeNs())))
                .orElse(row)
                .payTimeNs();
    }
}
