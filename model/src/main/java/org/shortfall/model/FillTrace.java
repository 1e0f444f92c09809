package org.shortfall.model;

import java.util.List;

/**
 * What a drop copy of version 5 remembers of a report to tie a spread's two forms together. A shard keeps each source's latest, for the
 * node that takes the session up. An {@link OrderFill} leaves its own.
 *
 * @param order empty if it names none
 * @param fills the one that it reports, or a summary's legs if that gives their prices
 * @param isBooked false if its order is booked from the other form
 * @param isLaterLeg its instrument is not that of its order's first fill
 * @param charges those of a summary that gives no leg a price
 */
public record FillTrace(
        ExecutionId id,
        String order,
        Form form,
        long timeNs,
        List<Execution> fills,
        boolean isBooked,
        boolean isLaterLeg,
        List<Charge> charges)
        implements Input.ForAccount {
    /** Journals hold these names. */
    public enum Form {
        /** Nothing shows yet that it is a leg. */
        PLAIN,
        UNMARKED_LEG,
        MARKED_LEG,
        SUMMARY
    }

    public FillTrace {
        Limits.whole("the length of an order's id", order.length(), 0, OrderFill.MAX_ORDER_LENGTH);
        boolean isSummary = form == Form.SUMMARY;
        Limits.whole("the number of fills", fills.size(), isSummary ? 0 : 1, isSummary ? ExecutionId.MOST_LEGS : 1);
        Limits.whole("the number of charges", charges.size(), 0, ReportDetails.MOST_CHARGES);
        for (Execution fill : fills) {
            if (!fill.account().equals(id.account()) || !fill.id().source().equals(id.source())) {
                throw new InvalidInputException(fill.id() + " is of another account or source than its report");
            }
        }
        fills = List.copyOf(fills);
        charges = List.copyOf(charges);
    }

    public static FillTrace of(Execution fill, String order, Form form, boolean isBooked) {
        return of(fill, order, form, isBooked, false);
    }

    public static FillTrace of(Execution fill, String order, Form form, boolean isBooked, boolean isLaterLeg) {
        return new FillTrace(fill.id(), order, form, fill.timeNs(), List.of(fill), isBooked, isLaterLeg, List.of());
    }

    @Override
    public String account() {
        return id.account();
    }
}
