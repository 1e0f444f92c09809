package org.shortfall.ledger.backoffice.bookings;

import java.math.BigDecimal;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.doubts.Wording;
import org.shortfall.ledger.reports.Kept;
import org.shortfall.ledger.reports.KeptReports;
import org.shortfall.model.Charge;
import org.shortfall.model.Execution;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.OrderSummary;
import org.shortfall.model.ReportedFigures;
import org.shortfall.model.Side;

/** Only an OrderID ties an order's total to its fills. This flags an account where that may have taken a charge twice, or not at all. */
final class TotalChecks {
    /** How many of an account's totals, of one source and date, have booked charges and have no fill that is known to be theirs. */
    record Lone(int count) {}

    /** By sort, what an order's fills stated after its total had been booked. */
    record PassedOver(SortedMap<String, BigDecimal> sums) {}

    private final KeptReports kept;
    private final SummaryChecks flags;
    private final Notes<Lone> lone;
    private final Notes<PassedOver> passedOver;
    private final Notes<ReportedFigures> subjects;

    TotalChecks(KeptReports kept, SummaryChecks flags) {
        this.kept = kept;
        this.flags = flags;
        lone = new Notes<>(kept, "count of ", Lone.class);
        passedOver = new Notes<>(kept, "fills under ", PassedOver.class);
        subjects = new Notes<>(kept, "subject of ", ReportedFigures.class);
    }

    /** Two orders with one OrderID have totals with one identity. */
    void compareSubject(ExecutionId total, String order, @Nullable ReportedFigures subject) {
        ReportedFigures first = subjects.of(total);
        if (subject != null && first == null) {
            subjects.put(total, subject);
        } else if (subject != null && first != null && first.contradict(subject)) {
            flags.doubtOrder(total, order, Wording.TOTAL_OF_ANOTHER_ORDER, subject.inWords());
        }
    }

    /** A total with no fill may be that of fills under another OrderID, as after a replace. */
    void countLone(ExecutionId report, String order, int change) {
        if (change == 0) {
            return;
        }
        // The totals that version 6 booked were not counted.
        int count = Math.max(0, loneOn(report) + change);
        lone.put(idOfCount(report), new Lone(count));
        if (count == 0) {
            flags.endDoubtOfTotals(report);
        } else if (change > 0 && flags.hasChargedFills(report)) {
            flags.doubtTotals(report, order);
        }
    }

    /** The same in the other order of arrival. It follows the first charges of an order's fills. */
    void fillsCharged(ExecutionId fill, String order) {
        flags.onEveryDate(fill).filter(id -> loneOn(id) > 0).forEach(id -> flags.doubtTotals(id, order));
    }

    /** A total can't include a fill that was made after it, nor more than its own amount. */
    void passedOver(Execution fill, String order, List<Charge> charges, OrderCharges.Order booked) {
        ExecutionId total = OrderSummary.ofTotal(fill.id(), order, 0).id();
        if (charges.isEmpty() || !(kept.get(total) instanceof Kept.Root root)) {
            return;
        }
        PassedOver known = passedOver.of(total);
        SortedMap<String, BigDecimal> sums = known == null ? new TreeMap<>() : known.sums;
        charges.forEach(charge -> sums.merge(charge.sort(), charge.amount(), BigDecimal::add));
        passedOver.put(total, new PassedOver(sums));
        boolean isLater = fill.timeNs() > root.original().timeNs();
        if (charges.stream()
                .anyMatch(charge -> charge.amount().signum() != 0
                        && booked.bySort().get(charge.sort())
                                instanceof OrderCharges.Booked(OrderCharges.Form form, BigDecimal sum)
                        && form == OrderCharges.Form.TOTAL
                        && (isLater || exceeds(Objects.requireNonNull(sums.get(charge.sort())), sum)))) {
            flags.doubtOrder(total, order, Wording.CHARGED_PAST_TOTAL, fill.id().execId());
        }
    }

    private static boolean exceeds(BigDecimal part, BigDecimal whole) {
        return part.signum() * whole.signum() < 0
                || part.abs().subtract(whole.abs()).compareTo(Charge.ROUNDING) > 0;
    }

    boolean hasLone(ExecutionId report) {
        return flags.onEveryDate(report).anyMatch(id -> loneOn(id) > 0);
    }

    private int loneOn(ExecutionId report) {
        return lone.of(idOfCount(report)) instanceof Lone(int count) ? count : 0;
    }

    private static ExecutionId idOfCount(ExecutionId report) {
        return report.withExecId("totals with no fills").onSide(Side.BUY);
    }
}
