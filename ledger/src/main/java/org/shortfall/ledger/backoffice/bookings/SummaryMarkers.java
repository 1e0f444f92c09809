package org.shortfall.ledger.backoffice.bookings;

import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.backoffice.flags.Unbooked;
import org.shortfall.ledger.doubts.StoredReason;
import org.shortfall.ledger.doubts.Wording;
import org.shortfall.ledger.reports.Kept;
import org.shortfall.ledger.reports.Rank;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.Execution;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.OrderSummary;
import org.shortfall.model.Outcome;
import org.shortfall.model.Reason;
import org.shortfall.model.RuleChange;
import org.shortfall.model.Side;

/**
 * A venue's file may give a spread's legs under their summary's ExecID, although its drop copy gave each leg its own. So the shard keeps a
 * {@linkplain OrderSummary#marker marker} under that ExecID on both sides, with which such a row conflicts. A drop copy's own leg replaces it.
 */
record SummaryMarkers(Sections state, TradeCharges charges) {
    /** Follows the first sight of a summary. */
    void mark(Execution summary) {
        for (Side side : Side.values()) {
            Execution marker = OrderSummary.marker(summary, side);
            ExecutionId id = marker.id();
            Stream.concat(
                            Stream.ofNullable(state.reports.rootOf(id)),
                            new OtherNames(state).onOtherDates(id, summary.timeNs()).stream())
                    .filter(root -> root.booked() != null && !charges.hasOrder(root))
                    .forEach(root -> state.doubts.raise(
                            state.names.accounts().id(id.account()),
                            StoredReason.of(Reason.Cause.BOOKED_TWICE)
                                    .withInput(root.original().id())
                                    .withInstrument(root.original().instrument())
                                    .withDetail(Wording.ROW_OF_A_SUMMARY)));
            if (state.reports.get(id) == null) {
                state.reports.put(id, new Kept.Root(marker, null, Rank.ORIGINAL));
            }
            // The summary may have been rejected before its session stated its form.
            new Unbooked(state).judged(id, id.account(), Outcome.SAVED);
        }
    }

    boolean isMarker(@Nullable Kept kept) {
        return kept instanceof Kept.Root root
                && root.booked() == null
                && OrderSummary.isMarker(root.original())
                && state.versions.has(RuleChange.DECLARED_SPREADS);
    }
}
