package org.shortfall.ledger.backoffice.bookings;

import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.shortfall.ledger.reports.Rank;
import org.shortfall.model.Charge;

/**
 * The rank of the report from which each {@linkplain Charge#sort sort} of a trade's charges stands.
 *
 * @param ofOthers that of every sort which is not listed
 */
record ChargeRanks(Rank ofOthers, SortedMap<String, Rank> bySort) {
    static ChargeRanks all(Rank rank) {
        return new ChargeRanks(rank, Collections.emptySortedMap());
    }

    Rank of(Charge charge) {
        return bySort.getOrDefault(charge.sort(), ofOthers);
    }

    ChargeRanks with(List<Charge> stated, Rank rank) {
        SortedMap<String, Rank> after = new TreeMap<>(bySort);
        stated.forEach(charge -> after.put(charge.sort(), rank));
        return new ChargeRanks(ofOthers, after);
    }
}
