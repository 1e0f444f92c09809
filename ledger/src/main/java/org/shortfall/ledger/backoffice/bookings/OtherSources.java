package org.shortfall.ledger.backoffice.bookings;

import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.doubts.StoredReason;
import org.shortfall.ledger.doubts.Wording;
import org.shortfall.ledger.reports.Kept;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.OrderFill;
import org.shortfall.model.Reason;
import org.shortfall.model.RuleChange;
import org.shortfall.model.Trade;

/**
 * Finds a trade that is booked under two sources. Two venues may number their executions alike, and even fill the halves of an order
 * alike, so both stay booked, and an operator decides.
 */
record OtherSources(Sections state) {
    boolean areCompared() {
        return state.versions.has(RuleChange.TRADES_UNDER_TWO_SOURCES);
    }

    /** Follows the saving of one of a trade's names. */
    void doubtIfBookedTwice(ExecutionId id) {
        if (!areCompared() || OrderFill.isMadeUp(id.execId())) {
            return;
        }
        int account = state.names.accounts().id(id.account());
        for (int each : state.reports.sourcesOf(id.tradeDate().toEpochDay(), account)) {
            String source = state.names.sources().name(each);
            Kept.Root other = source.equals(id.source())
                    ? null
                    : rootOf(new ExecutionId(source, id.tradeDate(), id.execId(), id.account(), id.side()));
            Kept.Root own = other == null ? null : rootOf(id);
            if (other != null && own != null && areOne(own, other)) {
                state.doubts.raise(
                        account,
                        StoredReason.of(Reason.Cause.BOOKED_TWICE)
                                .withInput(own.original().id())
                                .withInstrument(own.original().instrument())
                                .withDetail(Wording.UNDER_OTHER_SOURCE, source));
            }
        }
    }

    private Kept.@Nullable Root rootOf(ExecutionId id) {
        Kept kept = state.reports.get(id);
        return (kept instanceof Kept.Link link ? state.reports.get(link.root()) : kept) instanceof Kept.Root root
                ? root
                : null;
    }

    /** A file may give a trade as a correction has left it. One that is busted there has been moved to its new source. */
    private static boolean areOne(Kept.Root own, Kept.Root other) {
        Trade trade = own.original();
        Trade booked = other.booked();
        return booked != null
                && own.booked() != null
                && trade.exactQuantity().signum() != 0
                && OtherNames.isSameTime(trade.timeNs(), booked.timeNs())
                && (haveSameFigures(trade, other.original()) || haveSameFigures(trade, booked));
    }

    private static boolean haveSameFigures(Trade one, Trade other) {
        return one.instrument().equals(other.instrument())
                && one.exactQuantity().equals(other.exactQuantity())
                && one.price() == other.price();
    }
}
