package org.shortfall.ledger.backoffice.bookings;

import static java.util.Objects.requireNonNullElse;
import static java.util.Objects.requireNonNullElseGet;

import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.doubts.Phrase;
import org.shortfall.ledger.doubts.StoredReason;
import org.shortfall.ledger.doubts.Wording;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.Execution;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.OrderFill;
import org.shortfall.model.OrderSummary;
import org.shortfall.model.Quantity;
import org.shortfall.model.Reason;
import org.shortfall.model.ReportDetails.DueLeg;
import org.shortfall.model.Side;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;

/**
 * Checks a source that says each leg of a spread comes by itself too. An order's fills must reach its summaries' {@link FillAmounts}. An
 * order here is whatever key ties the two forms. A row of a file has none, so it counts for any summary of about its time. If the source
 * has no key, so does any fill, for an order that has none of its own.
 */
final class MissingLegs {
    private static final int MOST_WAITING = 256;
    private static final List<Integer> NEAR_SECONDS = List.of(0, -1, 1);

    /** @param summary the ExecID of its latest, or empty if it has had none */
    private record Order(FillAmounts surplus, boolean hasOwnFills, String summary) {
        byte[] encode() {
            return surplus.writeTo(new ByteWriter())
                    .bool(hasOwnFills)
                    .string(summary)
                    .toArray();
        }

        static Order decode(byte[] bytes) {
            ByteReader in = new ByteReader(bytes);
            return new Order(FillAmounts.read(in), in.bool(), in.string());
        }
    }

    record Due(String order, List<DueLeg> legs) {}

    /**
     * What corrections have added to the first quantities of an order's own fills.
     *
     * @param counts false once a summary may have been resized too, since the additions may then be no more than its own
     */
    private record Additions(boolean counts, FillAmounts amounts) {
        byte[] encode() {
            return amounts.writeTo(new ByteWriter().bool(counts)).toArray();
        }

        static Additions decode(byte[] bytes) {
            ByteReader in = new ByteReader(bytes);
            return new Additions(in.bool(), FillAmounts.read(in));
        }
    }

    /** The fills of one second that no summary has counted, and the orders that may lack one of them. */
    private record Second(FillAmounts withOrders, FillAmounts withNoOrder, SequencedSet<String> waiting) {
        Second() {
            this(new FillAmounts(), new FillAmounts(), new LinkedHashSet<>());
        }

        byte[] encode() {
            ByteWriter out = withNoOrder.writeTo(withOrders.writeTo(new ByteWriter()));
            waiting.forEach(out::string);
            return out.toArray();
        }

        static Second decode(byte[] bytes) {
            ByteReader in = new ByteReader(bytes);
            Second second = new Second(FillAmounts.read(in), FillAmounts.read(in), new LinkedHashSet<>());
            while (in.remaining() > 0) {
                second.waiting.add(in.string());
            }
            return second;
        }
    }

    private final Sections state;
    private final Notes<Order> orders;
    private final Notes<Second> seconds;
    private final Notes<Due> dueBySummary;
    private final Notes<Additions> additionsByOrder;
    private final Notes<DueLeg> additionByFill;

    MissingLegs(Sections state) {
        this.state = state;
        orders = new Notes<>(state.reports, "fills in ", Order::encode, Order::decode);
        seconds = new Notes<>(state.reports, "fills at ", Second::encode, Second::decode);
        dueBySummary = new Notes<>(state.reports, "due for ", Due.class);
        additionsByOrder = new Notes<>(state.reports, "additions in ", Additions::encode, Additions::decode);
        additionByFill = new Notes<>(state.reports, "added to ", DueLeg.class);
    }

    /** @param order empty if it names none, as a row of a file does */
    void addFill(Execution fill, String order) {
        ExecutionId id = fill.id();
        FillAmounts spare = new FillAmounts().add(symbolOf(fill.instrument()), fill.exactSize(), 1);
        if (!order.isEmpty()) {
            Order own = order(id, order);
            own.surplus.addAll(spare);
            save(id, order, new Order(own.surplus, true, own.summary));
            if (!own.summary.isEmpty() || isKeyed(id)) {
                return;
            }
        }
        ExecutionId name = secondOf(fill, 0);
        Second second = requireNonNullElseGet(seconds.of(name), Second::new);
        for (Iterator<String> waiting = second.waiting.iterator(); !spare.isEmpty() && waiting.hasNext(); ) {
            String other = waiting.next();
            Order its = order(id, other);
            if (!its.surplus.isShort()) {
                waiting.remove();
            } else if ((order.isEmpty() || !its.hasOwnFills) && its.surplus.takeFrom(spare)) {
                save(id, other, its);
            }
        }
        (order.isEmpty() ? second.withNoOrder : second.withOrders).addAll(spare);
        seconds.put(name, second);
    }

    /** @param isCorrected its correction has come first */
    void addSummary(Execution summary, String named, List<DueLeg> legs, boolean isCorrected) {
        ExecutionId id = summary.id();
        String order = named.isEmpty() ? OrderFill.NO_ORDER : named;
        if (isCorrected) {
            discountAdditions(id, order);
        }
        Order before = order(id, order);
        if (before.hasOwnFills && before.summary.isEmpty() && !isKeyed(id)) {
            withdraw(before.surplus, summary);
        }
        dueBySummary.put(id, new Due(order, legs));
        FillAmounts surplus = before.surplus;
        legs.forEach(leg -> surplus.add(symbolOf(leg.instrument()), leg.size(), -1));
        for (int offset : NEAR_SECONDS) {
            if (surplus.isShort()) {
                ExecutionId name = secondOf(summary, offset);
                Second second = requireNonNullElseGet(seconds.of(name), Second::new);
                surplus.takeFrom(second.withNoOrder);
                if (!before.hasOwnFills && !isKeyed(id)) {
                    surplus.takeFrom(second.withOrders);
                }
                if (surplus.isShort() && second.waiting.add(order) && second.waiting.size() > MOST_WAITING) {
                    second.waiting.removeFirst();
                }
                seconds.put(name, second);
            }
        }
        save(
                id,
                order,
                new Order(
                        surplus,
                        before.hasOwnFills,
                        OrderSummary.marker(summary, Side.BUY).id().execId()));
        if (lacksLegs(id, order, surplus)) {
            state.sessions.awaitLegs(OrderCharges.idOf(id, order));
        }
    }

    /** Fills that came before their order's first summary were offered to any other, which may no longer count them. */
    private void withdraw(FillAmounts own, Execution summary) {
        FillAmounts owed = own.negated();
        for (int offset : NEAR_SECONDS) {
            ExecutionId name = secondOf(summary, offset);
            Second second = owed.isShort() ? seconds.of(name) : null;
            if (second != null && owed.takeFrom(second.withOrders)) {
                seconds.put(name, second);
            }
        }
    }

    /** Returns those of the summary's legs that a correction is known to give another quantity or instrument. */
    List<DueLeg> correct(Execution summary, @Nullable List<DueLeg> legs) {
        Due before = dueBySummary.of(summary.id());
        if (before == null) {
            return List.of();
        }
        List<DueLeg> sizes = withoutPrices(before.legs);
        if (legs == null || !sizes.equals(withoutPrices(legs))) {
            discountAdditions(summary.id(), before.order);
        }
        if (legs == null || before.legs.contains(DueLeg.UNKNOWN) || legs.contains(DueLeg.UNKNOWN)) {
            return List.of();
        }
        dueBySummary.put(summary.id(), new Due(before.order, legs));
        return withoutPrices(legs).stream().filter(leg -> !sizes.contains(leg)).toList();
    }

    private static List<DueLeg> withoutPrices(List<DueLeg> legs) {
        return legs.stream().map(DueLeg::withoutPrice).toList();
    }

    /** A summary's legs as they were last stated. Empty if it has none in its own account, or has not been counted. */
    List<DueLeg> legsOf(Execution summary) {
        Due due = dueBySummary.of(summary.id());
        return due == null ? List.of() : due.legs;
    }

    /** A fill counts towards its own order's summaries with its first quantity, or with the one that stands if that is greater. */
    void correctFill(Execution original, Execution booked, String order) {
        String symbol = symbolOf(original.instrument());
        long more = booked.exactSize().millionths() - original.exactSize().millionths();
        DueLeg now = more > 0 && symbol.equals(symbolOf(booked.instrument()))
                ? new DueLeg(symbol, new Quantity(more))
                : DueLeg.UNKNOWN;
        ExecutionId id = original.id();
        DueLeg before = requireNonNullElse(additionByFill.of(id), DueLeg.UNKNOWN);
        Additions known = additions(id, order);
        if (!now.equals(before) && known.counts) {
            additionByFill.put(id, now);
            known.amounts.addQuantity(before.instrument(), before.size(), -1);
            known.amounts.addQuantity(now.instrument(), now.size(), 1);
            saveAdditions(id, order, known);
        }
    }

    private void discountAdditions(ExecutionId report, String order) {
        saveAdditions(report, order, new Additions(false, new FillAmounts()));
    }

    private void saveAdditions(ExecutionId report, String order, Additions after) {
        Order its = order(report, order);
        boolean lacked = lacksLegs(report, order, its.surplus);
        ExecutionId id = OrderCharges.idOf(report, order);
        additionsByOrder.put(id, after);
        if (!lacksLegs(report, order, its.surplus)) {
            save(report, order, its);
        } else if (!lacked) {
            state.sessions.awaitLegs(id);
        }
    }

    private Additions additions(ExecutionId report, String order) {
        return requireNonNullElseGet(
                additionsByOrder.of(OrderCharges.idOf(report, order)), () -> new Additions(true, new FillAmounts()));
    }

    private boolean lacksLegs(ExecutionId report, String order, FillAmounts surplus) {
        if (!surplus.isShort()) {
            return false;
        }
        FillAmounts corrected = new FillAmounts();
        corrected.addAll(surplus);
        corrected.takeFrom(additions(report, order).amounts);
        return corrected.isShort();
    }

    /** A file may give a leg under another of its instrument's names. */
    String symbolOf(String instrument) {
        return instrument.isEmpty() ? "" : state.names.instruments().symbol(instrument);
    }

    private void save(ExecutionId report, String order, Order after) {
        ExecutionId id = OrderCharges.idOf(report, order);
        orders.put(id, after);
        if (!after.summary.isEmpty() && !lacksLegs(report, order, after.surplus)) {
            state.sessions.declared.awaitedLegs.remove(id);
            state.doubts.end(state.names.accounts().id(id.account()), Reason.Cause.REJECTED_REPORT, spreadsOf(id));
        }
    }

    /** The order's legs have had their time to come. */
    void doubt(ExecutionId id) {
        Order order = state.ownership.owns(id.account()) ? orders.of(id) : null;
        if (order != null) {
            state.doubts.raise(
                    state.names.accounts().id(id.account()),
                    StoredReason.of(Reason.Cause.REJECTED_REPORT)
                            .withInput(spreadsOf(id))
                            .withDetail(
                                    isKeyed(id) && !order.hasOwnFills
                                            ? Wording.NO_LEG_HAS_THE_KEY
                                            : Wording.LEGS_ARE_MISSING,
                                    order.summary));
        }
    }

    private boolean isKeyed(ExecutionId report) {
        return state.sessions.declared.tiesLegsByKey(report.source());
    }

    private static Phrase spreadsOf(ExecutionId order) {
        return Phrase.of(
                Wording.SPREADS_OF_ORDER,
                order.execId().substring(OrderCharges.ORDER.length()),
                order.source(),
                order.tradeDate());
    }

    private Order order(ExecutionId report, String order) {
        return requireNonNullElseGet(
                orders.of(OrderCharges.idOf(report, order)), () -> new Order(new FillAmounts(), false, ""));
    }

    private static ExecutionId secondOf(Execution trade, int offset) {
        return trade.id()
                .withExecId(Long.toString(TimeUnit.NANOSECONDS.toSeconds(trade.timeNs()) + offset))
                .onSide(Side.BUY);
    }
}
