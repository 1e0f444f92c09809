package org.shortfall.ledger.backoffice.definitions;

import java.util.BitSet;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import org.shortfall.ledger.actions.RecentFills;
import org.shortfall.ledger.doubts.StoredReason;
import org.shortfall.ledger.doubts.Wording;
import org.shortfall.ledger.state.Sections;
import org.shortfall.margin.rules.Terms;
import org.shortfall.model.Reason;

/**
 * Flags the accounts that traded an instrument just before its kind, multiplier or currency changed. Such a change is
 * refused for anything held, but a first fill can come between that check and the change, and it paid by the old terms.
 */
public final class RedefinedHoldings {
    private record Holding(int account, int instrument) {}

    private final Sections state;
    /** It is empty between bodies. */
    private final BitSet redefined = new BitSet();

    public RedefinedHoldings(Sections state) {
        this.state = state;
    }

    public void defined(int instrument, Terms old) {
        Terms now = state.instruments.get(instrument).terms();
        if (old.kind() != now.kind()
                || !old.multiplier().equals(now.multiplier())
                || old.currency() != now.currency()) {
            redefined.set(instrument);
        }
    }

    /** Its adjustment has put its fills right. */
    public void converted(int instrument) {
        redefined.clear(instrument);
    }

    /** Ends a body, all of whose changes share one search of the fills. */
    public void flag() {
        if (redefined.isEmpty()) {
            return;
        }
        Map<Holding, Long> traded =
                new TreeMap<>(Comparator.comparingInt(Holding::account).thenComparingInt(Holding::instrument));
        for (RecentFills.Trade fill : state.recentFills.since(Long.MIN_VALUE, redefined)) {
            traded.merge(new Holding(fill.account(), fill.instrument()), fill.millionths(), Long::sum);
        }
        redefined.clear();
        traded.forEach((holding, millionths) -> {
            if (millionths != 0) {
                state.doubts.raise(
                        holding.account,
                        StoredReason.of(Reason.Cause.CHANGED_TERMS)
                                .withInstrument(state.names.instruments().name(holding.instrument))
                                .withDetail(Wording.RECONCILE_CASH));
            }
        });
    }
}
