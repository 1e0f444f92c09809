package org.shortfall.ledger.backoffice.bookings;

import java.math.BigDecimal;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.shortfall.ledger.doubts.Wording;
import org.shortfall.ledger.reports.KeptReports;
import org.shortfall.model.Charge;
import org.shortfall.model.ExecutionId;

/** Remembers the charges that a report stated and another form of its order had booked already, to tell if a correction changes them. */
public final class RestatedCharges {
    /** The sum for each {@linkplain Charge#sort sort}. */
    record PassedOver(SortedMap<String, BigDecimal> sums) {}

    private final Notes<PassedOver> passedOver;
    private final Charges charges;

    public RestatedCharges(KeptReports kept, Charges charges) {
        passedOver = new Notes<>(kept, "passed over for ", PassedOver.class);
        this.charges = charges;
    }

    /** Returns those that the trade had not stated before. */
    public List<Charge> passOver(ExecutionId trade, List<Charge> stated, boolean isCorrection) {
        PassedOver known = passedOver.of(trade);
        SortedMap<String, BigDecimal> before = known == null ? new TreeMap<>() : known.sums;
        SortedMap<String, BigDecimal> now = new TreeMap<>();
        stated.forEach(charge -> now.merge(charge.sort(), charge.amount(), BigDecimal::add));
        if (isCorrection) {
            stated.stream()
                    .filter(charge -> before.getOrDefault(charge.sort(), BigDecimal.ZERO)
                                    .compareTo(now.getOrDefault(charge.sort(), BigDecimal.ZERO))
                            != 0)
                    .forEach(charge -> charges.doubt(trade, charge, Wording.CHARGED_IN_OTHER_FORM));
        } else if (!before.keySet().containsAll(now.keySet())) {
            now.putAll(before);
            passedOver.put(trade, new PassedOver(now));
            return stated.stream()
                    .filter(charge -> !before.containsKey(charge.sort()))
                    .toList();
        }
        return List.of();
    }
}
