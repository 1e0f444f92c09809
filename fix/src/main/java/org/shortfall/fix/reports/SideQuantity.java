package org.shortfall.fix.reports;

import java.math.BigDecimal;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.InvalidInputException;

/** Reads how much of a trade is one account's. LastQty is the whole trade's, and each side of a capture may state its own part. */
record SideQuantity(Heading heading) {
    /** It never refuses. */
    boolean isStated() {
        return isOwn() || heading.report().states(Field.LAST_QTY);
    }

    BigDecimal read() {
        return isOwn()
                ? heading.own().number(Field.SIDE_LAST_QTY)
                : heading.report().number(Field.LAST_QTY);
    }

    /** Whether the side has another quantity than the whole trade. */
    boolean isPart() {
        Tags report = heading.report();
        return isOwn() && report.states(Field.LAST_QTY) && read().compareTo(report.number(Field.LAST_QTY)) != 0;
    }

    private boolean isOwn() {
        return heading.own().states(Field.SIDE_LAST_QTY);
    }

    /** Refuses a report whose sides can't each be booked with their own quantity. */
    static void requireBookable(List<Heading> sides, boolean isSummary) {
        Tags report = sides.getFirst().report();
        if (sides.getFirst().event() == Event.ORDER_TOTAL) {
            return;
        }
        Tags outside = sides.getFirst().form() == Heading.Form.TRADE_CAPTURE && !report.has(Field.NO_SIDES)
                ? report.before(Field.SIDE)
                : sides.getFirst().shared();
        if (outside.states(Field.SIDE_LAST_QTY)
                && outside.number(Field.SIDE_LAST_QTY).compareTo(report.number(Field.LAST_QTY)) != 0) {
            throw outside.invalid(Field.SIDE_LAST_QTY, Field.LAST_QTY + ", and belongs to no side of a capture");
        }
        Set<ExecutionId> identities = new HashSet<>();
        for (Heading side : sides) {
            SideQuantity quantity = new SideQuantity(side);
            if (quantity.isPart() && isSummary) {
                throw side.own().invalid(Field.SIDE_LAST_QTY, "the whole spread's, for which its legs are stated");
            }
            if (quantity.isPart() && quantity.read().compareTo(report.number(Field.LAST_QTY)) > 0) {
                throw side.own().invalid(Field.SIDE_LAST_QTY, "a part of " + Field.LAST_QTY);
            }
            if (side.event() == Event.CORRECTION
                    && side.own().has(Field.SIDE_LAST_QTY)
                    && !quantity.isOwn()
                    && quantity.isStated()) {
                throw new InvalidInputException(
                        Field.SIDE_LAST_QTY + " is zero, which may mean either no quantity or the whole trade's");
            }
            if (!isSummary && !identities.add(side.id())) {
                throw new InvalidInputException("two sides with their own " + Field.SIDE_LAST_QTY
                        + " have one account and direction, so the second would pass for a repeat");
            }
        }
    }
}
