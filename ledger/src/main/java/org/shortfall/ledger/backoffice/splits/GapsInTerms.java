package org.shortfall.ledger.backoffice.splits;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.shortfall.ledger.actions.Adjustment;
import org.shortfall.ledger.doubts.StoredReason;
import org.shortfall.ledger.doubts.Wording;
import org.shortfall.ledger.snapshot.Items;
import org.shortfall.ledger.snapshot.Section;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.Instrument;
import org.shortfall.model.Reason;
import org.shortfall.protocol.ByteReader;

/**
 * The spans between an action and an adjustment that is dated after it. The market had the new terms then, and the shard has the old.
 * So a delivery in one flags its account, and so does a fill if the multiplier or a future's carried price changed, whenever they come.
 */
public final class GapsInTerms implements Section {
    private record Gap(int option, long fromNs, long untilNs) {}

    private final Sections state;
    private final Map<Integer, List<Gap>> byOption = new TreeMap<>();

    public GapsInTerms(Sections state) {
        this.state = state;
    }

    void add(int option, long actionNs, long effectiveNs) {
        if (actionNs == effectiveNs) {
            return;
        }
        keep(new Gap(option, actionNs, effectiveNs));
        BitSet only = new BitSet();
        only.set(option);
        state.recentFills
                .since(actionNs, only)
                .forEach(trade -> traded(trade.account(), option, trade.price(), trade.timeNs()));
        // Their trades may be too old to have been kept.
        state.delivered.since(option, actionNs).forEach(booked -> traded(booked.account(), option, 0, booked.timeNs()));
    }

    private void keep(Gap gap) {
        byOption.computeIfAbsent(gap.option, _ -> new ArrayList<>()).add(gap);
    }

    /** Follows each trade that is booked. A delivery is a trade at no price. */
    public void traded(int account, int option, long price, long timeNs) {
        if (byOption.isEmpty()) {
            return;
        }
        for (Gap gap : byOption.getOrDefault(option, List.of())) {
            if (timeNs >= gap.fromNs && timeNs < gap.untilNs && (price == 0 || isResized(option, timeNs, gap))) {
                state.doubts.raise(
                        account,
                        StoredReason.of(Reason.Cause.LATE_SPLIT)
                                .withInstrument(state.names.instruments().name(option))
                                .withDetail(Wording.TRADED_BEFORE_ITS_TERMS));
            }
        }
    }

    public boolean hasAny(int option) {
        return !byOption.isEmpty() && byOption.containsKey(option);
    }

    private boolean isResized(int option, long timeNs, Gap gap) {
        Adjustment history = state.adjustments.of(option);
        Instrument present = state.instruments.given(option);
        return !history.termsAt(timeNs, present)
                        .exactMultiplier()
                        .equals(history.termsAt(gap.untilNs, present).exactMultiplier())
                || history.conversions().stream()
                        .anyMatch(each -> each.effectiveNs() == gap.untilNs
                                && each.ratio().priceCut() != 0);
    }

    public void forget(int option) {
        byOption.remove(option);
    }

    @Override
    public Items freeze() {
        return Items.of(
                byOption.values().stream().flatMap(List::stream).toList(),
                (gap, out) -> out.varint(gap.option).i64(gap.fromNs).i64(gap.untilNs));
    }

    @Override
    public void restore(ByteReader item) {
        keep(new Gap((int) item.varint(), item.i64(), item.i64()));
    }
}
