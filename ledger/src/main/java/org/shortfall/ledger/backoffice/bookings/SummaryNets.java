package org.shortfall.ledger.backoffice.bookings;

import static java.util.Objects.requireNonNullElse;

import java.math.BigDecimal;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.doubts.Phrase;
import org.shortfall.ledger.doubts.StoredReason;
import org.shortfall.ledger.doubts.Wording;
import org.shortfall.ledger.reports.Rank;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.Charge;
import org.shortfall.model.Decimals;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.Reason;
import org.shortfall.model.Side;

/**
 * A summary's NetMoney may include charges that only its legs state. If a summary's own charges don't explain it, the totals that all
 * of its order's summaries imply must make what is booked for that order. The legs have a moment to come. This changes no figure.
 */
final class SummaryNets {
    /** Goes before an OrderID, in the name under which its charges are awaited. */
    private static final String ORDER = "net of order ";

    /**
     * @param total null if no report of the summary has implied one
     * @param isUnexplained the charges that the same report states don't make it
     */
    record Implied(Rank rank, @Nullable BigDecimal total, boolean isUnexplained) {}

    /** What is known of an order's summaries that stand. */
    record Order(BigDecimal implied, int unexplained, int withNoTotal, BigDecimal booked) {
        static final Order NONE = new Order(BigDecimal.ZERO, 0, 0, BigDecimal.ZERO);

        Order {
            implied = implied.setScale(Decimals.PLACES);
            booked = booked.setScale(Decimals.PLACES);
        }

        Order plus(@Nullable Implied summary, int sign) {
            return summary == null
                    ? this
                    : new Order(
                            implied.add(requireNonNullElse(summary.total, BigDecimal.ZERO)
                                    .multiply(BigDecimal.valueOf(sign))),
                            unexplained + (summary.isUnexplained ? sign : 0),
                            withNoTotal + (summary.total == null ? sign : 0),
                            booked);
        }

        Order withBooked(BigDecimal sum) {
            return new Order(implied, unexplained, withNoTotal, sum);
        }

        /** A net amount has no sign that can be trusted. */
        boolean agrees() {
            return unexplained == 0 || (withNoTotal == 0 && !differ(implied.abs(), booked.abs()));
        }
    }

    private final Sections state;
    private final Notes<Implied> bySummary;
    private final Notes<Order> orders;

    SummaryNets(Sections state) {
        this.state = state;
        bySummary = new Notes<>(state.reports, "implied by ", Implied.class);
        orders = new Notes<>(state.reports, "implied in ", Order.class);
    }

    /**
     * Follows a report of a summary that stands, and returns whether its order's charges must be compared from now on.
     *
     * @param booked the sum of those
     */
    boolean take(ExecutionId summary, String order, Rank rank, List<Charge> stated, BigDecimal booked) {
        BigDecimal total = null;
        BigDecimal own = BigDecimal.ZERO;
        for (Charge charge : stated) {
            if (charge.kind().equals(Charge.TOTAL)) {
                total = charge.amount();
            } else {
                own = own.add(charge.amount());
            }
        }
        Implied next = new Implied(rank, total, total != null && differ(total, own));
        Implied known = bySummary.of(summary);
        if (known != null && !replaces(next, known)) {
            if (total != null && known.total != null && rank.equals(known.rank) && differ(total, known.total)) {
                raise(summary, Phrase.of(Wording.CHARGES, summary), total, known.total);
            }
            return false;
        }
        bySummary.put(summary, next);
        change(idOf(summary, order), all -> all.plus(known, -1).plus(next, 1).withBooked(booked));
        return next.isUnexplained;
    }

    private static boolean replaces(Implied next, Implied known) {
        return next.total != null && (known.total == null || next.rank.isAbove(known.rank));
    }

    void charged(ExecutionId report, String order, BigDecimal booked) {
        change(idOf(report, order), all -> all.withBooked(booked));
    }

    /** Follows the first bust of a summary. */
    void busted(ExecutionId summary, String order) {
        change(idOf(summary, order), all -> all.plus(bySummary.of(summary), -1));
    }

    private void change(ExecutionId id, UnaryOperator<Order> change) {
        Order before = requireNonNullElse(orders.of(id), Order.NONE);
        Order after = change.apply(before);
        if (after.equals(before)) {
            return;
        }
        orders.put(id, after);
        if (!after.agrees()) {
            state.sessions.awaitLegs(id);
        } else if (!before.agrees()) {
            state.sessions.declared.awaitedLegs.remove(id);
            end(id);
        }
    }

    static boolean isAwaitedAs(ExecutionId id) {
        return id.execId().startsWith(ORDER);
    }

    /** The order's legs have had their time to come. */
    void doubt(ExecutionId id) {
        Order order = state.ownership.owns(id.account()) ? orders.of(id) : null;
        if (order != null) {
            end(id);
            raise(id, inputOf(id), order.implied, order.booked);
        }
    }

    private void raise(ExecutionId report, Phrase input, BigDecimal implied, BigDecimal other) {
        state.doubts.raise(
                state.names.accounts().id(report.account()),
                StoredReason.of(Reason.Cause.REJECTED_REPORT)
                        .withInput(input)
                        .withDetail(
                                Wording.NET_IMPLIES_OTHER_CHARGES,
                                implied.stripTrailingZeros().toPlainString(),
                                other.stripTrailingZeros().toPlainString()));
    }

    private void end(ExecutionId id) {
        state.doubts.end(state.names.accounts().id(id.account()), Reason.Cause.REJECTED_REPORT, inputOf(id));
    }

    private static Phrase inputOf(ExecutionId id) {
        return Phrase.of(Wording.NETS_OF_ORDER, id.execId().substring(ORDER.length()), id.source(), id.tradeDate());
    }

    private static boolean differ(BigDecimal one, BigDecimal other) {
        return one.subtract(other).abs().compareTo(Charge.ROUNDING) > 0;
    }

    private static ExecutionId idOf(ExecutionId report, String order) {
        return report.withExecId(ORDER + order).onSide(Side.BUY);
    }
}
