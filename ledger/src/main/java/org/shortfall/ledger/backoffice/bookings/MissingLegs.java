package org.shortfall.ledger.backoffice.bookings;

import static java.util.Objects.requireNonNullElseGet;

import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import org.shortfall.ledger.doubts.Phrase;
import org.shortfall.ledger.doubts.StoredReason;
import org.shortfall.ledger.doubts.Wording;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.Execution;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.OrderFill;
import org.shortfall.model.OrderSummary;
import org.shortfall.model.Reason;
import org.shortfall.model.ReportDetails.DueLeg;
import org.shortfall.model.Side;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;

/**
 * Checks a source that says each leg of a spread comes by itself too. An order's fills must reach its summaries' {@link FillAmounts}. Some
 * venues give the legs other OrderIDs, so an order with no fill of its own may count any from about its summary's time.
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

    record Due(List<DueLeg> legs) {}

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

    MissingLegs(Sections state) {
        this.state = state;
        orders = new Notes<>(state.reports, "fills in ", Order::encode, Order::decode);
        seconds = new Notes<>(state.reports, "fills at ", Second::encode, Second::decode);
        dueBySummary = new Notes<>(state.reports, "due for ", Due.class);
    }

    /** @param order empty if it names none, as a row of a file does */
    void addFill(Execution fill, String order) {
        ExecutionId id = fill.id();
        FillAmounts spare = new FillAmounts().add(symbolOf(fill.instrument()), fill.exactSize(), 1);
        if (!order.isEmpty()) {
            Order own = order(id, order);
            own.surplus.addAll(spare);
            save(id, order, new Order(own.surplus, true, own.summary));
            if (!own.summary.isEmpty()) {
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

    void addSummary(Execution summary, String named, List<DueLeg> legs) {
        ExecutionId id = summary.id();
        String order = named.isEmpty() ? OrderFill.NO_ORDER : named;
        Order before = order(id, order);
        if (before.hasOwnFills && before.summary.isEmpty()) {
            withdraw(before.surplus, summary);
        }
        dueBySummary.put(id, new Due(legs));
        FillAmounts surplus = before.surplus;
        legs.forEach(leg -> surplus.add(symbolOf(leg.instrument()), leg.size(), -1));
        for (int offset : NEAR_SECONDS) {
            if (surplus.isShort()) {
                ExecutionId name = secondOf(summary, offset);
                Second second = requireNonNullElseGet(seconds.of(name), Second::new);
                surplus.takeFrom(second.withNoOrder);
                if (!before.hasOwnFills) {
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
        if (surplus.isShort()) {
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

    /** Returns how many of the summary's legs a correction gives another quantity or instrument. */
    int correct(Execution summary, List<DueLeg> legs) {
        Due before = dueBySummary.of(summary.id());
        if (before == null || before.legs.contains(DueLeg.UNKNOWN) || legs.contains(DueLeg.UNKNOWN)) {
            return 0;
        }
        dueBySummary.put(summary.id(), new Due(legs));
        return (int) legs.stream().filter(leg -> !before.legs.contains(leg)).count();
    }

    /** A file may give a leg under another of its instrument's names. */
    private String symbolOf(String instrument) {
        return instrument.isEmpty() ? "" : state.names.instruments().symbol(instrument);
    }

    private void save(ExecutionId report, String order, Order after) {
        ExecutionId id = OrderCharges.idOf(report, order);
        orders.put(id, after);
        if (!after.surplus.isShort() && !after.summary.isEmpty()) {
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
                            .withDetail(Wording.LEGS_ARE_MISSING, order.summary));
        }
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
