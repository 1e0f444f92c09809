package org.shortfall.fix;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.fix.ModelTrades.Report;

/** What a venue has really done, and its reports of that. */
interface VenueTrades {
    Report next();

    /** The reports that it still owes of what it has done. They count as given. */
    List<Report> rest();

    /** Whether a report's meaning follows from itself, so that it can be given again as a new message, or out of turn. */
    boolean reportsStandAlone();

    /** Its cash and each holding, where that is not zero. */
    Map<String, Long> figures(String account);

    /** Whether the manual says that its reports flag the account, even when all have come. */
    boolean mayFlag(String account);

    /** The ExecIDs of the trades that have different corrections, which neither a reference nor TransactTime puts in order. */
    default Stream<String> unorderedTrades() {
        return Stream.of();
    }

    /** The tag that its session must name for its spreads, or null if the OrderID serves. */
    default @Nullable Integer spreadTag() {
        return null;
    }

    /** Whether its corrections repeat their trade's TransactTime, so that only the order of sending can rank them. */
    default boolean repeatsTradeTimes() {
        return false;
    }
}
