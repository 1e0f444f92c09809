package org.shortfall.ledger.backoffice.definitions;

import java.util.BitSet;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import org.shortfall.ledger.actions.RecentFills;
import org.shortfall.ledger.doubts.StoredReason;
import org.shortfall.ledger.doubts.Wording;
import org.shortfall.ledger.snapshot.Items;
import org.shortfall.ledger.snapshot.LongRows;
import org.shortfall.ledger.snapshot.Section;
import org.shortfall.ledger.state.Sections;
import org.shortfall.margin.rules.Terms;
import org.shortfall.model.Reason;
import org.shortfall.model.RuleChange;
import org.shortfall.protocol.ByteReader;

/**
 * Flags the accounts that hold an instrument when its kind, multiplier or currency changes. Such a change is
 * refused for anything held, but a first fill or an opening position can come between that check and the change, and it paid by the old terms.
 * So did a trade that had been closed, and a bust of that would repay it by the new. During a recovery the change is not refused, and
 * any holding or trade may have been meant for the new terms.
 */
public final class RedefinedHoldings implements Section {
    private record Holding(int account, int instrument) {}

    private final Sections state;
    /** It is empty between bodies. */
    private final BitSet redefined = new BitSet();

    /** For each instrument that has been traded under other terms, the latest time of such a trade. */
    private final LongRows lastTradeNs = new LongRows(1);

    public RedefinedHoldings(Sections state) {
        this.state = state;
    }

    public void defined(int instrument, Terms old) {
        Terms now = state.instruments.get(instrument).terms();
        if (old.kind() != now.kind()
                || !old.multiplier().equals(now.multiplier())
                || old.currency() != now.currency()) {
            redefined.set(instrument);
            state.disputes.redefined(instrument);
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
        redefined.stream().forEach(id -> noteTrade(id, state.recentFills.forgottenUntilNs(id)));
        for (RecentFills.Trade fill : state.recentFills.since(Long.MIN_VALUE, redefined)) {
            noteTrade(fill.instrument(), fill.timeNs());
            if (fill.millionths() != 0) {
                traded.merge(new Holding(fill.account(), fill.instrument()), fill.millionths(), Long::sum);
            }
        }
        boolean isRecovering = state.recoveries.isOpen();
        if (!isRecovering) {
            traded.values().removeIf(millionths -> millionths == 0);
        }
        if (isRecovering || state.versions.has(RuleChange.NEW_TERMS_FLAG_EVERY_HOLDER)) {
            redefined.stream()
                    .forEach(id -> state.doubts.raiseOnHolders(
                            id,
                            state.postings.presentNs(),
                            account -> !traded.containsKey(new Holding(account, id)),
                            false));
        }
        redefined.stream().forEach(state.postings::redefined);
        redefined.clear();
        traded.forEach((holding, _) -> raise(holding.account, holding.instrument));
    }

    private void noteTrade(int instrument, long timeNs) {
        if (timeNs > lastTradeNs.get(instrument, 0) && state.versions.has(RuleChange.AMENDMENTS_ACROSS_NEW_TERMS)) {
            lastTradeNs.set(instrument, 0, timeNs);
        }
    }

    /** Follows a bust or correction of a trade of this time. The terms may have changed earlier in the same body. */
    public void amended(int account, int instrument, long timeNs) {
        long lastNs = lastTradeNs.get(instrument, 0);
        if ((lastNs != 0 && timeNs <= lastNs)
                || (redefined.get(instrument) && state.versions.has(RuleChange.AMENDMENTS_ACROSS_NEW_TERMS))) {
            raise(account, instrument);
        }
    }

    private void raise(int account, int instrument) {
        state.doubts.raise(
                account,
                StoredReason.of(Reason.Cause.CHANGED_TERMS)
                        .withInstrument(state.names.instruments().name(instrument))
                        .withDetail(Wording.RECONCILE_CASH));
    }

    void forget(int instrument) {
        if (lastTradeNs.get(instrument, 0) != 0) {
            lastTradeNs.clear(instrument);
        }
    }

    @Override
    public Items freeze() {
        return lastTradeNs.freeze();
    }

    @Override
    public void restore(ByteReader item) {
        var _ = lastTradeNs.restore(item);
    }
}
