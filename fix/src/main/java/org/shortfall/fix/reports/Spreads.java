package org.shortfall.fix.reports;

import static org.shortfall.model.OrderFill.firstFill;
import static org.shortfall.model.OrderFill.fromReports;
import static org.shortfall.model.OrderFill.fromSummaries;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Execution;
import org.shortfall.model.ExecutionAlias;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.Input;
import org.shortfall.model.OrderFill;
import org.shortfall.model.Quantity;
import org.shortfall.model.Side;
import org.shortfall.model.UnbookedReport;

/**
 * Books each leg of a spread once, whether the venue gives it in a summary, in a report of its own, or in both. An order
 * is booked from whichever form comes first. That choice is saved as a fill of quantity 0, whose side stands for the
 * form, so it holds after a restart and for the copy at another site. A leg in the other form becomes an alias of the
 * booked one with its figures, and is a doubt for as long as there is none.
 */
final class Spreads {
    private static final Side FROM_REPORTS = Side.BUY;
    private static final int MOST_RECENT_FILLS = 50_000;
    private static final int NEARBY_ORDERS = 100;

    /** No report has this order, so fills that name none are not taken for the legs of one. */
    private static final String NO_ORDER = "\1";

    private record Key(String order, String account, LocalDate tradeDate) {
        Key(ExecutionId report, String order) {
            this(order, report.account(), report.tradeDate());
        }
    }

    private record Figures(String account, String instrument, Quantity quantity, long price) {
        Figures(Execution leg) {
            this(leg.account(), leg.instrument(), leg.exactQuantity(), leg.price());
        }
    }

    private record Summary(SpreadOrder order, List<Execution> legs) {}

    private final Sightings sightings;
    private final SequencedMap<Key, SpreadOrder> recent = new LinkedHashMap<>();
    private final BookedLegs booked;
    private final PlainFills plain = new PlainFills();

    /** For the figures of each leg that was lately booked from a summary, that summary. */
    private final SequencedMap<Figures, Summary> summaries = new LinkedHashMap<>();

    private int recentFills;
    private long turns;

    Spreads(Sightings sightings) {
        this.sightings = sightings;
        booked = new BookedLegs(sightings);
    }

    /** Whether {@link #fill} will ask the cluster about it, as far as earlier batches show. */
    boolean asksAbout(Notice.Traded traded) {
        return traded.isLeg() || (!traded.order().isEmpty() && isTracked(traded));
    }

    /** Empty unless the order is known to be a spread, or may be one. */
    Optional<SpreadOrder> orderOf(ExecutionId report, String order) {
        return order.isEmpty() ? Optional.empty() : Optional.ofNullable(recent.get(new Key(report, order)));
    }

    private boolean isTracked(Notice.Traded traded) {
        return !recent.isEmpty()
                && recent.containsKey(new Key(traded.execution().id(), traded.order()));
    }

    /**
     * Some venues don't mark a leg's report as one, so any fill of an order may be a leg. A second instrument shows that it is.
     *
     * @param wasRefused the shard has refused it as an {@link OrderFill}, so it is not to be left to the shard again
     */
    Step fill(Notice.Traded traded, boolean wasRefused) {
        Execution fill = traded.execution();
        if (!traded.isLeg() && mayBeUnmarkedLeg(fill, traded.order())) {
            return leftInDoubt(List.of(fill));
        }
        if (traded.order().isEmpty() && !traded.isLeg()) {
            plain.add(fill, NO_ORDER, ++turns);
            return Step.of(List.of(fill));
        }
        if (!traded.isLeg() && !wasRefused && !isTracked(traded)) {
            List<Execution> last = plain.of(fill.id(), traded.order(), 1);
            if (last.isEmpty() || last.getFirst().instrument().equals(fill.instrument())) {
                turns += last.isEmpty() ? 1 : 0;
                plain.add(fill, traded.order(), turns);
                return Step.of(List.of(new OrderFill(fill, traded.order())));
            }
        }
        return withOrder(fill.id(), traded.order(), order -> possibleLeg(traded, order));
    }

    private Step possibleLeg(Notice.Traded traded, SpreadOrder order) {
        Execution fill = traded.execution();
        sightings.fetch(signs(fill.id(), traded.order()));
        boolean books = !sightings.has(fromSummaries(fill.id(), traded.order()));
        if (books
                && traded.isLeg()
                && !order.hasSummary
                && (mayBeAnotherOrders(List.of(fill), false)
                        || (!sightings.has(fromReports(fill.id(), traded.order()))
                                && booked.twinOf(fill, false).isPresent()))) {
            return leftInDoubt(List.of(fill));
        }
        order.hasMarkedLeg |= traded.isLeg();
        if (books && !traded.isLeg()) {
            plain.add(fill, traded.order(), turns);
        }
        boolean isSpread = traded.isLeg()
                || order.hasSummary
                || order.anyReported()
                        .filter(first -> !first.instrument().equals(fill.instrument()))
                        .isPresent();
        Step step = take(order, List.of(fill), false, books);
        if (!books) {
            return step;
        }
        return step.and(
                isSpread ? choose(fromReports(fill.id(), traded.order()), fill) : markIfFirst(fill, traded.order()));
    }

    /** All that may be saved of the form from which an order is booked. */
    static List<ExecutionId> signs(ExecutionId report, String order) {
        return Stream.concat(signsOfReports(report, order).stream(), Stream.of(fromSummaries(report, order)))
                .toList();
    }

    /** Unlike a choice, an alias stays out of the account's activity and of suspense, so any plain order can have one. */
    private List<ExecutionAlias> markIfFirst(Execution fill, String order) {
        ExecutionId id = firstFill(fill.id(), order, fill.id().side());
        return sightings.toSave(new ExecutionAlias(id, fill.id().execId()));
    }

    /** What is saved, one or another, once a fill of the order has been booked from a report of its own. */
    private static List<ExecutionId> signsOfReports(ExecutionId report, String order) {
        return List.of(
                fromReports(report, order), firstFill(report, order, Side.BUY), firstFill(report, order, Side.SELL));
    }

    Step summary(Notice.Spread spread) {
        ExecutionId fromReports = fromReports(spread.id(), spread.order());
        ExecutionId fromSummaries = fromSummaries(spread.id(), spread.order());
        List<Execution> legs = spread.legs();

        return withOrder(spread.id(), spread.order(), order -> {
                    order.hasSummary = true;
                    Optional<Execution> reported = order.anyReported();
                    boolean isChosen = sightings.has(fromSummaries);
                    if (!isChosen
                            && (reported.isPresent()
                                    || !sightings
                                            .among(signsOfReports(spread.id(), spread.order()))
                                            .isEmpty())) {
                        return take(order, legs, true, false)
                                .and(reported.map(leg -> choose(fromReports, leg))
                                        .orElse(List.of()));
                    }
                    if (!isChosen
                            && (mayBeAnotherOrders(legs, true)
                                    || areAllPlainFills(legs)
                                    || legs.stream()
                                            .anyMatch(leg ->
                                                    booked.twinOf(leg, true).isPresent()))) {
                        return leftInDoubt(legs);
                    }
                    if (isInAFile(spread)) {
                        return leftInDoubt(legs, "a trade is booked under the summary's own " + Field.EXEC_ID);
                    }
                    if (!legs.isEmpty()) {
                        remember(new Summary(order, legs));
                        return take(order, legs, true, true).and(choose(fromSummaries, legs.getFirst()));
                    }
                    String firstLeg = ExecutionId.ofLeg(spread.id().execId(), 1);
                    UnbookedReport doubt = isChosen
                            ? unbooked(spread, spread.id().account(), firstLeg, null)
                            : unbooked(spread, spread.id().account(), fromReports.execId(), FROM_REPORTS);
                    return new Step(List.of(), List.of(doubt), spread.flaw());
                })
                .and(spread.legAccounts().stream()
                        .map(account -> unbooked(spread, account, fromReports.execId(), FROM_REPORTS))
                        .toList());
    }

    /** Whether a leg of this summary may still be booked from a report of its own. */
    boolean awaitsLegOf(ExecutionId leg, String summary) {
        return recent.entrySet().stream()
                .anyMatch(order -> order.getKey().account().equals(leg.account())
                        && order.getValue().awaitsLegOf(summary)
                        && !sightings.has(fromSummaries(
                                new ExecutionId(
                                        leg.source(),
                                        order.getKey().tradeDate,
                                        leg.execId(),
                                        leg.account(),
                                        leg.side()),
                                order.getKey().order)));
    }

    /** Some venues give the legs other OrderIDs than their summary, and then nothing certain ties the two. */
    private boolean mayBeAnotherOrders(List<Execution> legs, boolean isSummary) {
        return recent.reversed().values().stream()
                .takeWhile(order -> turns - order.turn < NEARBY_ORDERS)
                .anyMatch(order -> legs.stream().anyMatch(leg -> order.lacks(leg, isSummary)));
    }

    private void remember(Summary summary) {
        summary.legs.forEach(leg -> summaries.putLast(new Figures(leg), summary));
        while (summaries.size() > MOST_RECENT_FILLS) {
            summaries.pollFirstEntry();
        }
    }

    /** With no mark either, a fill is tied to a summary only by its time, or by being the last of all its legs. This is on the hot path. */
    private boolean mayBeUnmarkedLeg(Execution fill, String order) {
        Summary summary = summaries.isEmpty() ? null : summaries.get(new Figures(fill));
        if (summary == null
                || turns - summary.order.turn >= NEARBY_ORDERS
                || summary.order.anyReported().isPresent()
                || hasSummary(fill.id(), order)) {
            return false;
        }
        boolean isTied = SpreadOrder.isSameTime(summary.legs.getFirst().timeNs(), fill.timeNs())
                || (summary.legs.size() > 1
                        && summary.legs.stream()
                                .allMatch(
                                        leg -> new Figures(leg).equals(new Figures(fill)) || isPlainFill(leg, false)));
        return isTied && !sightings.has(fill.id());
    }

    private boolean areAllPlainFills(List<Execution> legs) {
        return !legs.isEmpty() && legs.stream().allMatch(leg -> isPlainFill(leg, legs.size() == 1));
    }

    /** The legs of an order that has a summary of its own are accounted for. */
    private boolean isPlainFill(Execution leg, boolean isAtItsTime) {
        return plain.hasTwin(leg, isAtItsTime, turns - NEARBY_ORDERS, order -> !hasSummary(leg.id(), order));
    }

    private boolean hasSummary(ExecutionId report, String order) {
        return orderOf(report, order).filter(known -> known.hasSummary).isPresent();
    }

    private static Step leftInDoubt(List<Execution> legs) {
        return leftInDoubt(legs, "a leg of its figures is booked under another " + Field.ORDER_ID);
    }

    /** A venue's file gives the legs under their summary's ExecID. */
    static List<ExecutionId> namesInAFile(Notice.Spread spread) {
        return spread.legs().stream()
                .map(leg -> leg.id().withExecId(spread.id().execId()))
                .toList();
    }

    private boolean isInAFile(Notice.Spread spread) {
        return sightings.among(namesInAFile(spread)).stream().anyMatch(seen -> seen.timeNs() != 0)
                && !sightings.has(spread.legs().getFirst().id());
    }

    private static Step leftInDoubt(List<Execution> legs, String finding) {
        String cause = finding + ", and may be the same";
        return new Step(
                List.of(), legs.stream().map(leg -> Step.unbooked(leg, cause)).toList(), cause);
    }

    private Step take(SpreadOrder order, List<Execution> legs, boolean isSummary, boolean books) {
        List<Input> notes = new ArrayList<>();
        for (Execution leg : legs) {
            ExecutionId id = leg.id();
            if (order.pair(leg, isSummary).isEmpty() && !books) {
                booked.twinOf(leg, isSummary).ifPresent(earlier -> order.pair(earlier, !isSummary));
            }
            ExecutionId twin = order.pair(leg, isSummary).orElse(null);
            if (books && (isSummary || order.hasMarkedLeg)) {
                notes.addAll(booked.hintOf(leg, isSummary));
            }
            if (twin != null && !twin.equals(id)) {
                notes.add(books ? new ExecutionAlias(twin, id.execId()) : new ExecutionAlias(id, twin.execId()));
                notes.add(BookedLegs.paired(books ? id : twin));
            } else if (twin == null && !books) {
                notes.add(Step.unbooked(
                        leg,
                        "its order is booked from %s, and none is known to match it"
                                .formatted(isSummary ? "the reports of its legs" : "summaries")));
            }
        }
        return new Step(books ? legs : List.of(), notes, "");
    }

    /** A choice that is still on its way goes again, since this may be the batch that failed to save it. */
    private List<? extends Input> choose(ExecutionId choice, Execution leg) {
        return sightings.has(choice)
                ? sightings.onItsWay(choice).stream().toList()
                : List.of(
                        new Execution(choice, leg.book(), leg.instrument(), Quantity.ZERO, leg.price(), leg.timeNs()));
    }

    /** The account is in doubt until a fill is saved under {@code awaited}. */
    private static UnbookedReport unbooked(Notice.Spread spread, String account, String awaited, @Nullable Side side) {
        ExecutionId id = spread.id();
        String cause = spread.flaw().isEmpty()
                ? "summary " + id.execId() + " of a spread gives no leg a price, and no leg has been reported"
                : "summary " + id.execId() + ": " + spread.flaw();
        return new UnbookedReport(id.source(), id.tradeDate(), awaited, account, side, "", cause);
    }

    /** From here on the order is tracked, with whatever fills of it had passed for plain ones. */
    private Step withOrder(ExecutionId report, String name, Function<SpreadOrder, Step> action) {
        Key key = new Key(report, name);
        SpreadOrder known = recent.get(key);
        SpreadOrder order = known == null ? new SpreadOrder() : known;
        if (known == null) {
            plain.of(report, name, Integer.MAX_VALUE).forEach(fill -> order.pair(fill, false));
        }
        recentFills -= known == null ? 0 : known.size();
        order.turn = known != null && known.turn == turns ? turns : ++turns;
        recent.putLast(key, order);
        try {
            return action.apply(order);
        } finally {
            recentFills += order.size();
            while (recentFills > MOST_RECENT_FILLS) {
                recentFills -= recent.pollFirstEntry().getValue().size();
            }
        }
    }
}
