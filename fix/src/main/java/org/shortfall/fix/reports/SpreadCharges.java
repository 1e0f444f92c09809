package org.shortfall.fix.reports;

import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.shortfall.model.Charge;
import org.shortfall.model.ExecutionAlias;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.Side;

/**
 * A summary's charges are the total of its legs'. So an order's commission, its fees and its interest are each booked from
 * whichever form states them first. That choice is saved as an alias of the leg that bears them.
 */
record SpreadCharges(Sightings sightings) {
    /** Those that this form is to book on {@code leg}. */
    List<Charge> ofThisForm(
            List<Charge> stated, ExecutionId leg, String order, boolean isSummary, Consumer<ExecutionAlias> save) {
        List<Charge> taken = stated.stream()
                .filter(charge -> sightings
                        .among(Stream.of(Side.values())
                                .map(side -> choice(leg, side, order, charge, !isSummary))
                                .toList())
                        .isEmpty())
                .toList();
        taken.stream()
                .map(charge -> choice(leg, leg.side(), order, charge, isSummary))
                .distinct()
                .forEach(id -> {
                    ExecutionAlias alias = new ExecutionAlias(id, leg.execId());
                    // One that is on its way goes again, since this may be the batch that failed to save it.
                    if (!sightings.has(id)
                            || sightings.onItsWay(id).filter(alias::equals).isPresent()) {
                        save.accept(alias);
                    }
                });
        return taken;
    }

    private static ExecutionId choice(ExecutionId leg, Side side, String order, Charge charge, boolean isSummary) {
        String kind = charge.kind().startsWith(Charge.FEE) ? Charge.FEE : charge.kind();
        return new ExecutionId(leg.source(), leg.tradeDate(), order, leg.account(), side)
                .derived(kind + (isSummary ? " in summaries of " : " in legs of "));
    }
}
