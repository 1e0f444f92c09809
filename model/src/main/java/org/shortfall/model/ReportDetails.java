package org.shortfall.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a FIX report states besides its fill, bust or correction. It follows a fill, and comes before the others.
 *
 * @param id that of the report
 * @param namesNoKind its instrument has only a name, which may be the root of the contract that was traded
 * @param busted what a bust says of its trade
 * @param order the one that it names; null if it names none and is no part of a spread
 * @param isOfSummary its charges are those of all the legs of a spread, and lie on this one
 * @param subject the instrument and side of an order's total, as some venues number their orders by instrument
 * @param legs how many fills of this account a summary stands for, if each is reported by itself; otherwise zero
 */
public record ReportDetails(
        ExecutionId id,
        boolean isOfTrade,
        List<Charge> charges,
        boolean namesNoKind,
        @Nullable Busted busted,
        @Nullable String order,
        boolean isOfSummary,

        @Added(since = Version.V7, dispensable = true) @Nullable
        ReportedFigures subject,

        @Added(since = Version.V7, dispensable = true) int legs)
        implements Input.ForAccount {
    public static final int MOST_CHARGES = 32;

    /** Whatever is not stated is empty or zero. */
    public record Busted(String instrument, Quantity size, long price) {}

    public ReportDetails {
        Limits.whole("the number of charges", charges.size(), 0, MOST_CHARGES);
        charges = List.copyOf(charges);
        Limits.whole("the number of legs", legs, 0, ExecutionId.MOST_LEGS);
        Limits.whole("the length of an order's id", order == null ? 0 : order.length(), 0, OrderFill.MAX_ORDER_LENGTH);
    }

    public ReportDetails(
            ExecutionId id,
            boolean isOfTrade,
            List<Charge> charges,
            boolean namesNoKind,
            @Nullable Busted busted,
            @Nullable String order,
            boolean isOfSummary) {
        this(id, isOfTrade, charges, namesNoKind, busted, order, isOfSummary, null, 0);
    }

    /** For a report that names no order. */
    public ReportDetails(
            ExecutionId id, boolean isOfTrade, List<Charge> charges, boolean namesNoKind, @Nullable Busted busted) {
        this(id, isOfTrade, charges, namesNoKind, busted, null, false);
    }

    @Override
    public String account() {
        return id.account();
    }
}
