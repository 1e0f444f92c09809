package org.shortfall.ledger.backoffice.bookings;

import static java.util.Objects.requireNonNullElse;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.reports.Kept;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.Execution;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.OrderFill;
import org.shortfall.model.OrderSummary;
import org.shortfall.model.ReportDetails;
import org.shortfall.model.RuleChange;
import org.shortfall.model.SessionDeclarations.Declaration;
import org.shortfall.model.Trade;

/** Compares a source's reports with the form that its sessions declare for spreads. It changes no figure. */
public final class SpreadChecks {
    /** A spread has at least this many legs. */
    private static final int LEAST_LEGS = 2;

    private final Sections state;
    private final DoubledLegs doubled;
    private final MissingLegs missing;

    /** Marks a new summary until its details have named its order, so that no repeat is counted. */
    private final Notes<Boolean> uncounted;

    /** The key of each fill and summary of a source that ties them by one. */
    private final Notes<String> keys;

    public SpreadChecks(Sections state) {
        this.state = state;
        doubled = new DoubledLegs(state);
        missing = new MissingLegs(state);
        keys = new Notes<>(state.reports, "key of ", ChargeCodec::encodeOrderId, ChargeCodec::readOrderId);
        uncounted = new Notes<>(state.reports, "uncounted ", _ -> new byte[1], _ -> true);
    }

    boolean applyTo(String source) {
        return state.sessions.declared.spreadsOf(source) != null;
    }

    /** Follows an execution's first sight. A leg that is booked from its summary has no order. */
    void saved(Execution trade, String named) {
        String form = state.sessions.declared.spreadsOf(trade.id().source());
        if (form == null || OrderSummary.isTotal(trade)) {
            return;
        }
        String order = named.equals(OrderFill.NO_ORDER) ? "" : named;
        if (OrderSummary.is(trade)) {
            uncounted.put(trade.id(), true);
        } else if (form.equals(Declaration.BOTH)) {
            boolean hasKey = !named.isEmpty() && tiesByKey(trade.id());
            if (hasKey) {
                keys.put(trade.id(), named);
            }
            // A drop copy's fill that names no order is no summary's leg, and must not pass for a row of a file.
            if (!hasKey || !order.isEmpty()) {
                missing.addFill(trade, order);
            }
        } else if (!order.isEmpty() || !SummaryLegs.namesALeg(trade.id().execId())) {
            doubled.add(trade, order, false);
        } else if (trade.id().execId().endsWith(ExecutionId.ofLeg("", 1))) {
            uncounted.put(trade.id(), true);
        }
    }

    /** @param first what bears the summary's details: itself, or its first leg */
    void detailed(Execution first, ReportDetails details) {
        ExecutionId id = first.id();
        String order = details.order();
        if (!details.isOfSummary() || order == null || !applyTo(id.source()) || uncounted.of(id) == null) {
            return;
        }
        uncounted.forget(id);
        if (OrderSummary.is(first)) {
            if (tiesByKey(id) && !order.isEmpty()) {
                keys.put(id, order);
            }
            boolean isCorrected = state.reports.get(id) instanceof Kept.Root root
                    && root.rank().depth() > 0;
            missing.addSummary(first, order, requireNonNullElse(details.legs(), List.of()), isCorrected);
        } else {
            new SummaryLegs(state.reports)
                    .of(id, SummaryLegs.summaryOf(id.execId()))
                    .toList()
                    .forEach(leg -> doubled.add((Execution) leg.original(), order, true));
        }
    }

    private boolean tiesByKey(ExecutionId report) {
        return state.sessions.declared.tiesLegsByKey(report.source());
    }

    /** Null for a row of a file, and for a trade that came while its source tied legs by time. */
    @Nullable
    String keyOf(ExecutionId trade) {
        return tiesByKey(trade) ? keys.of(trade) : null;
    }

    /** The instrument of each bust in the other form that must answer this one, or an empty name where any will do. */
    List<String> answersToBust(Trade booked) {
        boolean comparesLegs = state.versions.has(RuleChange.TOTALS_ARE_CHECKED);
        if (!OrderSummary.is(booked)) {
            return List.of(comparesLegs ? missing.symbolOf(booked.instrument()) : "");
        }
        List<ReportDetails.DueLeg> legs = comparesLegs ? missing.legsOf((Execution) booked) : List.of();
        // A leg with no name must not take the bust that a named one needs.
        return Stream.concat(
                        legs.stream()
                                .map(leg -> missing.symbolOf(leg.instrument()))
                                .filter(name -> !name.isEmpty()),
                        Stream.generate(() -> ""))
                .limit(Math.max(LEAST_LEGS, legs.size()))
                .toList();
    }

    /** The same for a correction, which needs one for each leg that it is known to change. It precedes {@link #resizeLegs}. */
    List<String> answersToCorrection(Execution trade, Trade corrected, @Nullable ReportDetails details) {
        boolean namesLegs = tiesByKey(trade.id());
        if (namesLegs && !OrderSummary.is(trade)) {
            return List.of(missing.symbolOf(corrected.instrument()));
        }
        List<ReportDetails.DueLeg> legs = details == null ? null : details.legs();
        List<ReportDetails.DueLeg> before = legs == null ? List.of() : missing.legsOf(trade);
        if (legs == null
                || before.isEmpty()
                || before.contains(ReportDetails.DueLeg.UNKNOWN)
                || legs.contains(ReportDetails.DueLeg.UNKNOWN)) {
            return List.of("");
        }
        // A leg with no name must not take the correction that a named one needs.
        List<String> changed = legs.stream()
                .filter(leg -> before.stream().noneMatch(leg::mayBe))
                .map(leg -> namesLegs ? missing.symbolOf(leg.instrument()) : "")
                .sorted(Comparator.comparing(String::isEmpty))
                .toList();
        return changed.isEmpty() ? List.of("") : changed;
    }

    /** Takes a trade's correction. If that is a summary, this returns the legs that get another quantity or instrument. */
    List<ReportDetails.DueLeg> resizeLegs(Execution trade, @Nullable ReportDetails details) {
        return OrderSummary.is(trade) && state.versions.has(RuleChange.TOTALS_ARE_CHECKED)
                ? missing.correct(trade, details == null ? null : details.legs())
                : List.of();
    }

    /** Follows a correction of a fill whose order is known. */
    void corrected(Execution original, Execution booked, String order) {
        if (!OrderSummary.is(original)
                && Declaration.BOTH.equals(
                        state.sessions.declared.spreadsOf(original.id().source()))) {
            missing.correctFill(original, booked, order);
        }
    }

    public void doubtLegsOf(ExecutionId order) {
        if (SummaryNets.isAwaitedAs(order)) {
            new SummaryNets(state).doubt(order);
        } else {
            missing.doubt(order);
        }
    }
}
