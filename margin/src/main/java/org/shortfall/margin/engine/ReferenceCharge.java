package org.shortfall.margin.engine;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.shortfall.margin.rules.Breakdown;
import org.shortfall.margin.rules.Holdings;
import org.shortfall.margin.rules.Lot;
import org.shortfall.margin.rules.Reference;

/** What the {@link Reference} makes of one net, less what {@link Positions} counts for its legs, as it stands in the totals. */
final class ReferenceCharge {
    private final Map<Integer, BigDecimal> byCell = new HashMap<>();

    /** Adds it to the totals. */
    ReferenceCharge(Exposure owner, int[] instruments, ByInstrument index) {
        List<Lot> lots = new ArrayList<>(instruments.length);
        for (int instrument : instruments) {
            lots.add(new Lot(instrument, 0, owner.quantity(instrument)));
            index.positions(instrument)
                    .describe(
                            owner.entries().positionSlot(instrument),
                            index.scratchTotals(),
                            (cell, amount) -> add(cell, amount.negate()));
        }
        Holdings alone = new Holdings(owner.method(), false, Map.of(), lots);
        for (Breakdown.Currency currency :
                Reference.explain(alone, index.instruments()).currencies()) {
            int sleeve = owner.sleeve(currency.currency());
            add(Totals.equityCell(sleeve), currency.equity());
            add(Totals.requirementCell(sleeve), currency.requirement());
            if (index.totals().exemptCell(sleeve) != Totals.NO_CELL) {
                add(index.totals().exemptCell(sleeve), currency.exempt());
            }
        }
        byCell.values().removeIf(amount -> amount.signum() == 0);
        byCell.forEach(index.totals()::add);
    }

    void withdraw(Totals totals) {
        byCell.forEach((cell, amount) -> totals.add(cell, amount.negate()));
    }

    private void add(int cell, BigDecimal amount) {
        byCell.merge(cell, amount, BigDecimal::add);
    }
}
