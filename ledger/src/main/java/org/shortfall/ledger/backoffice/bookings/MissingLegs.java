package org.shortfall.ledger.backoffice.bookings;

import static java.util.Objects.requireNonNullElse;
import static java.util.Objects.requireNonNullElseGet;

import java.util.Iterator;
import java.util.LinkedHashSet;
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
import org.shortfall.model.Side;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;

/**
 * Checks a source that says each leg of a spread comes by itself too. An order needs as many fills as its summaries have legs. Some
 * venues give the legs other OrderIDs, so an order with no fill of its own may count any from about its summary's time.
 */
final class MissingLegs {
    private static final int MOST_WAITING = 256;

    /** @param summary the ExecID of its latest, or empty if it has had none */
    private record Order(int surplus, boolean hasOwnFills, String summary) {
        static final Order NONE = new Order(0, false, "");

        Order plus(int fills) {
            return new Order(surplus + fills, hasOwnFills, summary);
        }

        byte[] encode() {
            return new ByteWriter()
                    .signed(surplus)
                    .bool(hasOwnFills)
                    .string(summary)
                    .toArray();
        }

        static Order decode(byte[] bytes) {
            ByteReader in = new ByteReader(bytes);
            return new Order((int) in.signed(), in.bool(), in.string());
        }
    }

    /** The fills of one second that no summary has counted, and the orders that may lack one of them. */
    private static final class Second {
        int withOrders;
        int withNoOrder;
        final SequencedSet<String> waiting = new LinkedHashSet<>();

        byte[] encode() {
            ByteWriter out = new ByteWriter().varint(withOrders).varint(withNoOrder);
            waiting.forEach(out::string);
            return out.toArray();
        }

        static Second decode(byte[] bytes) {
            ByteReader in = new ByteReader(bytes);
            Second second = new Second();
            second.withOrders = (int) in.varint();
            second.withNoOrder = (int) in.varint();
            while (in.remaining() > 0) {
                second.waiting.add(in.string());
            }
            return second;
        }
    }

    private final Sections state;
    private final Notes<Order> orders;
    private final Notes<Second> seconds;

    MissingLegs(Sections state) {
        this.state = state;
        orders = new Notes<>(state.reports, "fills in ", Order::encode, Order::decode);
        seconds = new Notes<>(state.reports, "fills at ", Second::encode, Second::decode);
    }

    /** @param order empty if it names none, as a row of a file does */
    void addFill(Execution fill, String order) {
        ExecutionId id = fill.id();
        if (!order.isEmpty()) {
            Order own = order(id, order);
            save(id, order, new Order(own.surplus + 1, true, own.summary));
            if (!own.summary.isEmpty()) {
                return;
            }
        }
        ExecutionId name = secondOf(fill, 0);
        Second second = requireNonNullElseGet(seconds.of(name), Second::new);
        boolean isCounted = false;
        for (Iterator<String> waiting = second.waiting.iterator(); !isCounted && waiting.hasNext(); ) {
            String other = waiting.next();
            Order its = order(id, other);
            if (its.surplus >= 0) {
                waiting.remove();
            } else if (order.isEmpty() || !its.hasOwnFills) {
                save(id, other, its.plus(1));
                isCounted = true;
            }
        }
        second.withNoOrder += !isCounted && order.isEmpty() ? 1 : 0;
        second.withOrders += !isCounted && !order.isEmpty() ? 1 : 0;
        seconds.put(name, second);
    }

    void addSummary(Execution summary, String named, int legs) {
        ExecutionId id = summary.id();
        String order = named.isEmpty() ? OrderFill.NO_ORDER : named;
        Order before = order(id, order);
        int surplus = before.surplus - legs;
        for (int offset : new int[] {0, -1, 1}) {
            if (surplus < 0) {
                ExecutionId name = secondOf(summary, offset);
                Second second = requireNonNullElseGet(seconds.of(name), Second::new);
                int withNoOrder = Math.min(-surplus, second.withNoOrder);
                int withOrders = before.hasOwnFills ? 0 : Math.min(-surplus - withNoOrder, second.withOrders);
                second.withNoOrder -= withNoOrder;
                second.withOrders -= withOrders;
                surplus += withNoOrder + withOrders;
                if (surplus < 0 && second.waiting.add(order) && second.waiting.size() > MOST_WAITING) {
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
        if (surplus < 0) {
            state.sessions.awaitLegs(OrderCharges.idOf(id, order));
        }
    }

    private void save(ExecutionId report, String order, Order after) {
        ExecutionId id = OrderCharges.idOf(report, order);
        orders.put(id, after);
        if (after.surplus >= 0 && !after.summary.isEmpty()) {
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
        return requireNonNullElse(orders.of(OrderCharges.idOf(report, order)), Order.NONE);
    }

    private static ExecutionId secondOf(Execution trade, int offset) {
        return trade.id()
                .withExecId(Long.toString(TimeUnit.NANOSECONDS.toSeconds(trade.timeNs()) + offset))
                .onSide(Side.BUY);
    }
}
