package org.shortfall.ledger.backoffice.bookings;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.shortfall.ledger.reports.Kept;
import org.shortfall.ledger.reports.KeptReports;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.Limits;
import org.shortfall.model.OrderFill;
import org.shortfall.model.RuleChange;
import org.shortfall.model.Side;
import org.shortfall.model.Trade;

/** Finds the trades that a report may repeat although they are saved under another identity. */
record OtherNames(Sections state) {
    private static final long DAY_NS = TimeUnit.DAYS.toNanos(1);

    /** A file may give a trade's time cut to the second. */
    private static final long SAME_TIME_NS = TimeUnit.SECONDS.toNanos(1);

    boolean areKnown() {
        return state.versions.has(RuleChange.EVERY_NAME_OF_A_TRADE);
    }

    /**
     * An evening's trade is dated by its time in one report, and by the next session in another. This is on the hot path,
     * and is false for a trade that is dated by its time, unless a later date is open or it is still yesterday somewhere.
     */
    boolean mayHaveOtherDate(long tradeDay, long timeNs) {
        for (long day : state.reports.days()) {
            if (isOtherDate(day, tradeDay, timeNs)) {
                return areKnown();
            }
        }
        return false;
    }

    static boolean isOtherDate(long day, long tradeDay, long timeNs) {
        long ownDay = Math.floorDiv(timeNs, DAY_NS);
        return day != tradeDay && day >= earliestDay(timeNs) && day <= ownDay + ExecutionId.MOST_DAYS_AHEAD;
    }

    private static long earliestDay(long timeNs) {
        return Math.floorDiv(timeNs - DAY_NS / 2, DAY_NS);
    }

    /** Whether a trade of this time could have been saved under a date that can no longer be searched. */
    boolean mayBeOfDroppedDate(long timeNs) {
        return state.reports.isDropped(earliestDay(timeNs))
                && state.versions.has(RuleChange.TRADES_NEAR_A_DROPPED_DATE);
    }

    /** The trades that have this ExecID as any of their names, and this account, side and time, under other dates. */
    List<Kept.Root> onOtherDates(ExecutionId id, long timeNs) {
        List<Kept.Root> found = new ArrayList<>();
        for (long day : state.reports.days()) {
            Kept.Root root = areKnown() && isOtherDate(day, id.tradeDate().toEpochDay(), timeNs)
                    ? state.reports.rootOf(id.onDay(day))
                    : null;
            if (root != null && isSameTime(root.original().timeNs(), timeNs)) {
                found.add(root);
            }
        }
        return found;
    }

    /** Whether a name that is to be given to this trade is that of another of its time that stands, which is then likely the same. */
    boolean isAnothersOnOtherDate(ExecutionId name, Kept.Link trade) {
        return !OrderFill.isMadeUp(name.execId())
                && state.reports.get(trade.root()) instanceof Kept.Root own
                && onOtherDates(name, own.original().timeNs()).stream()
                        .anyMatch(other -> other.booked() != null
                                && !other.original().id().equals(own.original().id()));
    }

    static boolean isSameTime(long oneNs, long otherNs) {
        return Math.abs(oneNs - otherNs) < SAME_TIME_NS;
    }

    /** The trades that an alias stands for: one, or each leg on its side if it is a summary's. */
    List<Trade> behind(ExecutionId id, Kept.Link alias) {
        List<Trade> legs = legsOf(id);
        return legs.isEmpty() && state.reports.get(alias.root()) instanceof Kept.Root root
                ? root.booked() == null ? List.of(root.original()) : List.of(root.original(), root.booked())
                : legs;
    }

    /** Whether it stands for all a spread's legs on its side, though it is kept as a name of one. */
    boolean isOfSummary(ExecutionId id) {
        return areKnown()
                && state.reports.get(id) instanceof Kept.Link link
                && link.isAlias()
                && !legsOf(id).isEmpty();
    }

    private List<Trade> legsOf(ExecutionId summary) {
        KeptReports kept = state.reports;
        List<Trade> legs = new ArrayList<>();
        for (int leg = 1; leg <= ExecutionId.MOST_LEGS; leg++) {
            String name = ExecutionId.ofLeg(summary.execId(), leg);
            Kept found = name.length() > Limits.MAX_NAME_LENGTH ? null : kept.get(summary.withExecId(name));
            if ((found instanceof Kept.Link link ? kept.get(link.root()) : found) instanceof Kept.Root root) {
                legs.add(root.original());
            }
        }
        return legs;
    }

    /**
     * Whether this identity, just saved, shows that an order is booked both from summaries and from its legs' own reports.
     * Two sessions can each find that it has no form yet, or give a summary's charges to legs on different sides.
     */
    boolean showsBothForms(ExecutionId id) {
        String name = id.execId();
        if (areKnown() && name.startsWith(OrderFill.SUMMARY)) {
            return Stream.of(Side.values())
                    .allMatch(side -> has(new ExecutionId(id.source(), id.tradeDate(), name, id.account(), side)));
        }
        String prefix = name.startsWith(OrderFill.LEGS) ? OrderFill.LEGS : OrderFill.FIRST_FILL;
        if (!areKnown() || !name.startsWith(prefix) || name.length() - prefix.length() > OrderFill.MAX_ORDER_LENGTH) {
            return false;
        }
        String order = name.substring(prefix.length());
        return has(OrderFill.fromSummaries(id, order))
                && OrderFill.signsOfReports(id, order).stream().anyMatch(this::has);
    }

    private boolean has(ExecutionId id) {
        return state.reports.get(id) != null;
    }
}
