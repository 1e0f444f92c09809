package org.shortfall.model;

import java.util.List;

/**
 * An execution from a drop copy, with the order that it fills. Unlike a row of a file, it may have the ExecID of a spread's summary.
 *
 * <p>Before version 6, the shard also gave the order's {@linkplain #firstFill first fill} an alias, and refused this with
 * {@link #BOOKED_FROM_SUMMARIES} if the order was booked that way. The names here are those that such a shard saved.
 */
public record OrderFill(Execution execution, String order) implements Input.ForAccount {
    public static final String BOOKED_FROM_SUMMARIES = "its order is booked from summaries";

    /** Refuses fills that a gateway read before a change to the instruments. Nothing is saved, and the gateway reads them again. */
    public static final String INSTRUMENTS_CHANGED = "the instruments have changed since it was read";
    /** Refuses a fill with a new ExecID whose other names belong to a trade already. */
    public static final String FOLLOWS_EARLIER_REPORT = "it follows an earlier report, and no ExecID (17) ties the two";

    /** The order of a drop copy's fill that names none, where the shard must not take it for a row of a file. */
    public static final String NO_ORDER = "NONE";

    public static final String BEFORE_TRADE_ID = "trade ";
    public static final String AFTER_TRADE_ID = " in ";
    /** The order follows each of these in an ExecID. */
    public static final String FIRST_FILL = "fill of order ";

    public static final String LEGS = "legs of order ";

    /** What the name of either form's choice begins with, even if there is no order. */
    public static final String LEGS_OF = "legs of ";

    /** Goes before the ExecID of a summary with no leg prices, in a name of the leg that bears its charges. */
    public static final String SUMMARY = "charged summary ";

    /** Begins an alias that only helps to find a leg. If several legs are given the same one, the first keeps it. */
    public static final String HINT = "hint of ";

    /** Whether a name is made of an order's id or a trade's figures, so that two venues' trades can share it. */
    public static boolean isMadeUp(String execId) {
        return execId.startsWith(FIRST_FILL) || execId.startsWith(HINT);
    }

    public static final int MAX_ORDER_LENGTH = Limits.MAX_NAME_LENGTH - FIRST_FILL.length();

    public OrderFill {
        requireOrder(order);
    }

    public static String requireOrder(String order) {
        Limits.whole("the length of an order's id", order.length(), 1, MAX_ORDER_LENGTH);
        return order;
    }

    /** The alias that a TradeID gives a fill. The legs of a spread may share a TradeID, and some venues number each instrument's trades apart. */
    public static String ofTradeId(String tradeId, String instrument) {
        return BEFORE_TRADE_ID + tradeId + AFTER_TRADE_ID + instrument;
    }

    public static ExecutionAlias aliasByTradeId(Execution execution, String tradeId) {
        ExecutionId id = execution.id();
        return new ExecutionAlias(id.withExecId(ofTradeId(tradeId, execution.instrument())), id.execId());
    }

    /** The alias of the first fill of the report's order on this side. */
    public static ExecutionId firstFill(ExecutionId report, String order, Side side) {
        return new ExecutionId(report.source(), report.tradeDate(), FIRST_FILL + order, report.account(), side);
    }

    /** What is saved, as a fill of quantity 0, once the report's order is booked from its summaries. */
    public static ExecutionId fromSummaries(ExecutionId report, String order) {
        return choice(report, order, Side.SELL);
    }

    /** The same, once it is known to be a spread that is booked from the reports of its legs. */
    public static ExecutionId fromReports(ExecutionId report, String order) {
        return choice(report, order, Side.BUY);
    }

    /** What is saved, one or another, once a fill of the order has been booked from a report of its own. */
    public static List<ExecutionId> signsOfReports(ExecutionId report, String order) {
        return List.of(
                fromReports(report, order), firstFill(report, order, Side.BUY), firstFill(report, order, Side.SELL));
    }

    private static ExecutionId choice(ExecutionId report, String order, Side form) {
        String name = order.isEmpty() ? "legs of no order" : LEGS + order;
        return new ExecutionId(report.source(), report.tradeDate(), name, report.account(), form);
    }

    @Override
    public String account() {
        return execution.account();
    }
}
