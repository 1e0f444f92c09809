package org.shortfall.model;

/**
 * A report about several fills of an order that are each booked from a report of their own: a spread's summary, or an order's
 * total charges. It is saved as leg 0 of its ExecID, an {@link Execution} of no quantity that moves no position. That gives it
 * an identity, and lets it bear charges and be busted or corrected like any trade.
 */
public final class OrderSummary {
    private static final String SUFFIX = ExecutionId.ofLeg("", 0);
    private static final String TOTAL = "total of order ";

    private OrderSummary() {}

    /** The report may be on either side. */
    public static Execution ofSpread(ExecutionId report, long timeNs) {
        return empty(report.withExecId(report.execId() + SUFFIX).onSide(Side.BUY), timeNs);
    }

    /** An order has one total, however many reports state it. */
    public static Execution ofTotal(ExecutionId report, String order, long timeNs) {
        return ofSpread(report.withExecId(TOTAL + order), timeNs);
    }

    /** What a shard keeps under the ExecID of a spread's summary, to recognise a file that gives the legs under it. */
    public static Execution marker(Execution summary, Side side) {
        String name = summary.id().execId();
        return empty(
                summary.id()
                        .withExecId(name.substring(0, name.length() - SUFFIX.length()))
                        .onSide(side),
                summary.timeNs());
    }

    public static boolean is(Trade trade) {
        return isEmpty(trade)
                && trade.id() instanceof ExecutionId id
                && id.execId().endsWith(SUFFIX);
    }

    public static boolean isTotal(Trade trade) {
        return is(trade) && ((ExecutionId) trade.id()).execId().startsWith(TOTAL);
    }

    public static boolean isMarker(Trade trade) {
        return isEmpty(trade) && trade.id() instanceof ExecutionId && !is(trade);
    }

    private static Execution empty(ExecutionId id, long timeNs) {
        return new Execution(id, "", Instrument.BASE_CURRENCY, Quantity.ZERO, Decimals.ONE, timeNs);
    }

    private static boolean isEmpty(Trade trade) {
        return trade.exactQuantity().signum() == 0 && trade.instrument().equals(Instrument.BASE_CURRENCY);
    }
}
