package org.shortfall.fix.reports;

import static org.shortfall.model.OrderFill.firstFill;
import static org.shortfall.model.OrderFill.fromReports;
import static org.shortfall.model.OrderFill.fromSummaries;
import static org.shortfall.model.OrderFill.signsOfReports;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Charge;
import org.shortfall.model.Execution;
import org.shortfall.model.ExecutionAlias;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.FillTrace;
import org.shortfall.model.FillTrace.Form;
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
 *
 * <p>All that it remembers is made of {@link FillTrace}s, which the shard keeps too, and of pairs, which are aliases there. It never
 * pairs a leg without asking whether that is paired already.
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

    /** How often the session has turned to another order, at any shard. */
    private final AtomicLong sessionTurns;

    /** The same in this shard's traces, which say nothing of the other shards' orders. */
    private long recalledTurns;

    private boolean isRecalling;

    Spreads(Sightings sightings, AtomicLong sessionTurns) {
        this.sessionTurns = sessionTurns;
        this.sightings = sightings;
        booked = new BookedLegs(sightings);
    }

    /** Whether {@link #fill} will ask the cluster about it, as far as earlier batches show. */
    boolean asksAbout(Notice.Traded traded) {
        return traded.isLeg()
                || orderOf(traded.execution().id(), traded.order()).isPresent();
    }

    /** Empty unless the order is known to be a spread, or may be one. */
    Optional<SpreadOrder> orderOf(ExecutionId report, String order) {
        return order.isEmpty() || recent.isEmpty()
                ? Optional.empty()
                : Optional.ofNullable(recent.get(new Key(report, order)));
    }

    /** The names that pairing this leg will ask for, as far as earlier batches show. */
    List<ExecutionId> toLookUp(Execution leg, String order, boolean isInSummary) {
        SpreadOrder known = recent.get(new Key(leg.id(), order));
        Stream<ExecutionId> others = known == null
                ? Stream.of()
                : known.possibleTwinsOf(leg, isInSummary).stream().limit(1);
        return Stream.concat(
                        Stream.concat(Stream.of(leg.id()), others).flatMap(BookedLegs::signsOfPair),
                        BookedLegs.toLookUp(leg, isInSummary).stream())
                .toList();
    }

    /** Takes in what other nodes have read, as if it had been read here. */
    void recall(List<FillTrace> traces) {
        Set<ExecutionId> plainIds =
                traces.isEmpty() ? Set.of() : plain.ids(traces.getFirst().id().source());
        isRecalling = true;
        for (FillTrace trace : traces) {
            SpreadOrder known = recent.get(new Key(trace.id(), trace.order()));
            boolean isPlain = trace.form() == Form.PLAIN;
            boolean isKnown = (known != null && known.has(trace)) || (isPlain && plainIds.contains(trace.id()));
            if (!isKnown && !(isPlain && addIfPlain(trace.fills().getFirst(), trace.order()))) {
                withOrder(trace.id(), trace.order(), order -> remember(trace, order));
            }
        }
        isRecalling = false;
    }

    private long turns() {
        return sessionTurns.get() + recalledTurns;
    }

    private long nextTurn() {
        if (isRecalling) {
            recalledTurns++;
        } else {
            sessionTurns.incrementAndGet();
        }
        return turns();
    }

    /** Reads a fill again that was booked before {@link #recall}. Returns a doubt if it would have been rejected. */
    Optional<UnbookedReport> readAgain(Notice.Traded traded) {
        Execution fill = traded.execution();
        ExecutionId id = fill.id();
        if (!isLikeASummarysLeg(fill, traded.order())) {
            var _ = addIfPlain(fill, traded.order());
            return Optional.empty();
        }
        String cause = "execution %s is booked, and may be a summary's leg under another %s"
                .formatted(id.execId(), Field.ORDER_ID);
        return Optional.of(
                new UnbookedReport(id.source(), id.tradeDate(), "", id.account(), id.side(), fill.instrument(), cause));
    }

    /** Returns false, and adds nothing, if its order may be a spread. */
    private boolean addIfPlain(Execution fill, String order) {
        if (order.isEmpty()) {
            plain.add(fill, NO_ORDER, nextTurn());
            return true;
        }
        List<Execution> last = plain.of(fill.id(), order, 1);
        if (orderOf(fill.id(), order).isPresent()
                || (!last.isEmpty() && !last.getFirst().instrument().equals(fill.instrument()))) {
            return false;
        }
        plain.add(fill, order, last.isEmpty() ? nextTurn() : turns());
        return true;
    }

    /**
     * Some venues don't mark a leg's report as one, so any fill of an order may be a leg. A second instrument shows that it is.
     *
     * @param wasRefused the shard has refused it as an {@link OrderFill}, so it is not to be left to the shard again
     */
    Step fill(Notice.Traded traded, boolean wasRefused) {
        Execution fill = traded.execution();
        if (!traded.isLeg() && isLikeASummarysLeg(fill, traded.order()) && !sightings.has(fill.id())) {
            return leftInDoubt(List.of(fill));
        }
        if (!traded.isLeg() && !wasRefused && addIfPlain(fill, traded.order())) {
            return traded.order().isEmpty()
                    ? Step.of(List.of(fill)).and(List.of(FillTrace.of(fill, "", Form.PLAIN, true)))
                    : Step.of(List.of(new OrderFill(fill, traded.order())));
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
        boolean isSpread = traded.isLeg()
                || !books
                || order.hasSummary
                || order.anyReported()
                        .filter(first -> !first.instrument().equals(fill.instrument()))
                        .isPresent();
        Form form = traded.isLeg() ? Form.MARKED_LEG : isSpread ? Form.UNMARKED_LEG : Form.PLAIN;
        Step step = take(order, FillTrace.of(fill, traded.order(), form, books, order.isLaterLeg(fill)));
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

    Step summary(Notice.Spread spread, List<Charge> charges) {
        ExecutionId fromReports = fromReports(spread.id(), spread.order());
        ExecutionId fromSummaries = fromSummaries(spread.id(), spread.order());
        List<Execution> legs = spread.legs();
        Function<Boolean, FillTrace> trace = isBooked -> new FillTrace(
                spread.id(),
                spread.order(),
                Form.SUMMARY,
                spread.timeNs(),
                legs,
                isBooked,
                false,
                legs.isEmpty() ? charges : List.of());
        return withOrder(spread.id(), spread.order(), order -> {
                    order.hasSummary = true;
                    Optional<Execution> reported = order.anyReported();
                    boolean isChosen = sightings.has(fromSummaries);
                    if (!isChosen
                            && (reported.isPresent()
                                    || !sightings
                                            .among(signsOfReports(spread.id(), spread.order()))
                                            .isEmpty())) {
                        return take(order, trace.apply(false))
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
                        return take(order, trace.apply(true)).and(choose(fromSummaries, legs.getFirst()));
                    }
                    String firstLeg = ExecutionId.ofLeg(spread.id().execId(), 1);
                    UnbookedReport doubt = isChosen
                            ? unbooked(spread, spread.id().account(), firstLeg, null)
                            : unbooked(spread, spread.id().account(), fromReports.execId(), FROM_REPORTS);
                    return new Step(List.of(), List.of(doubt, remember(trace.apply(false), order)), spread.flaw());
                })
                .and(spread.legAccounts().stream()
                        .map(account -> unbooked(spread, account, fromReports.execId(), FROM_REPORTS))
                        .toList());
    }

    /** Whether a leg of this summary may still be booked from a report of its own. */
    boolean awaitsLegOf(ExecutionId leg, String summary) {
        return recent.entrySet().stream()
                .filter(order -> order.getKey().account().equals(leg.account())
                        && order.getKey().tradeDate.equals(leg.tradeDate()))
                .flatMap(order -> order.getValue().legsOf(summary).stream())
                .anyMatch(each -> !sightings.has(each));
    }

    /** Some venues give the legs other OrderIDs than their summary, and then nothing certain ties the two. */
    private boolean mayBeAnotherOrders(List<Execution> legs, boolean isSummary) {
        return recent.reversed().values().stream()
                .takeWhile(order -> turns() - order.turn < NEARBY_ORDERS)
                .anyMatch(order -> legs.stream().anyMatch(leg -> order.lacks(leg, isSummary)));
    }

    private FillTrace remember(FillTrace trace, SpreadOrder order) {
        order.add(trace);
        if (trace.isBooked() && trace.form() == Form.SUMMARY) {
            trace.fills().forEach(leg -> summaries.putLast(new Figures(leg), new Summary(order, trace.fills())));
        } else if (trace.isBooked() && trace.form() != Form.MARKED_LEG) {
            plain.add(trace.fills().getFirst(), trace.order(), turns());
        }
        while (summaries.size() > MOST_RECENT_FILLS) {
            summaries.pollFirstEntry();
        }
        return trace;
    }

    /** With no mark either, a fill is tied to a summary only by its time, or by being the last of all its legs. This is on the hot path. */
    private boolean isLikeASummarysLeg(Execution fill, String order) {
        Summary summary = summaries.isEmpty() ? null : summaries.get(new Figures(fill));
        if (summary == null
                || turns() - summary.order.turn >= NEARBY_ORDERS
                || summary.order.hasReport()
                || hasSummary(fill.id(), order)) {
            return false;
        }
        return SpreadOrder.isSameTime(summary.legs.getFirst().timeNs(), fill.timeNs())
                || (summary.legs.size() > 1
                        && summary.legs.stream()
                                .allMatch(
                                        leg -> new Figures(leg).equals(new Figures(fill)) || isPlainFill(leg, false)));
    }

    private boolean areAllPlainFills(List<Execution> legs) {
        return !legs.isEmpty() && legs.stream().allMatch(leg -> isPlainFill(leg, legs.size() == 1));
    }

    /** The legs of an order that has a summary of its own are accounted for. */
    private boolean isPlainFill(Execution leg, boolean isAtItsTime) {
        return plain.hasTwin(leg, isAtItsTime, turns() - NEARBY_ORDERS, order -> !hasSummary(leg.id(), order));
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

    private Step take(SpreadOrder order, FillTrace trace) {
        remember(trace, order);
        boolean isSummary = trace.form() == Form.SUMMARY;
        boolean books = trace.isBooked();
        List<Input> notes = new ArrayList<>();
        for (Execution leg : trace.fills()) {
            ExecutionId id = leg.id();
            ExecutionId twin = order.twinOf(id)
                    .or(() -> findTwin(order, leg, isSummary, books))
                    .orElse(null);
            if (twin != null) {
                order.pair(id, twin);
            }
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
        notes.add(trace);
        return new Step(books ? trace.fills() : List.of(), notes, "");
    }

    /** The one that it is paired with at the shard, or else the oldest with its figures that is not paired there. */
    private Optional<ExecutionId> findTwin(SpreadOrder order, Execution leg, boolean isSummary, boolean books) {
        ExecutionId id = leg.id();
        List<ExecutionId> others = order.possibleTwinsOf(leg, isSummary);
        Predicate<ExecutionId> isFree =
                other -> books ? booked.namedBy(other).orElse(id).equals(id) : !booked.isPaired(other);
        if (!others.isEmpty() && !isFree.test(others.getFirst())) {
            // Another copy may have paired it with this very leg since that was looked up.
            sightings.refresh(Stream.concat(Stream.of(id), others.stream())
                    .flatMap(BookedLegs::signsOfPair)
                    .toList());
        }
        Optional<ExecutionId> saved = books ? Optional.empty() : booked.namedBy(id);
        if (saved.isPresent()) {
            return saved;
        }
        if (books && booked.isPaired(id)) {
            if (!others.isEmpty() && booked.namedBy(others.getFirst()).isEmpty()) {
                sightings.refresh(others);
            }
            return others.stream()
                    .filter(other -> booked.namedBy(other).equals(Optional.of(id)))
                    .findFirst();
        }
        for (ExecutionId other : others) {
            if (isFree.test(other)) {
                return Optional.of(other);
            }
            order.pair(other, other);
        }
        return books ? Optional.empty() : booked.twinOf(leg, isSummary).map(Execution::id);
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
    private <T> T withOrder(ExecutionId report, String name, Function<SpreadOrder, T> action) {
        Key key = new Key(report, name);
        SpreadOrder known = recent.get(key);
        SpreadOrder order = known == null ? new SpreadOrder() : known;
        if (known == null) {
            plain.of(report, name, Integer.MAX_VALUE).forEach(fill -> order.addReported(fill, order.isLaterLeg(fill)));
        }
        recentFills -= known == null ? 0 : known.size();
        order.turn = known != null && known.turn == turns() ? turns() : nextTurn();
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
