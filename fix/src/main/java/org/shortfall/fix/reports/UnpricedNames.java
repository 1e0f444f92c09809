package org.shortfall.fix.reports;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.Side;

/**
 * A venue's file may give legs under the ExecID of a summary that had no leg prices. So on each side, an order's oldest such summary
 * goes with its oldest booked leg of the same time. A wrong pair makes a file's row a conflict, and changes no figure.
 */
final class UnpricedNames {
    /** Both identities have the leg's side. */
    record Pair(ExecutionId summary, ExecutionId leg) {}

    private record Slot(boolean isSummary, Side side, long second) {}

    private record Single(ExecutionId id, long timeNs) {}

    private final Map<Slot, List<Single>> singles = new HashMap<>();
    private final Map<ExecutionId, Pair> pairs = new HashMap<>();

    void addSummary(ExecutionId id, long timeNs) {
        UnpricedCharges.onEitherSide(id).forEach(name -> add(new Single(name, timeNs), true));
    }

    void addLeg(ExecutionId id, long timeNs) {
        add(new Single(id, timeNs), false);
    }

    /** The pair that this leg is in, or this summary on its identity's side. */
    Optional<Pair> of(ExecutionId id) {
        return Optional.ofNullable(pairs.get(id));
    }

    private void add(Single one, boolean isSummary) {
        Side side = one.id.side();
        for (long second : SpreadOrder.around(one.timeNs).toList()) {
            List<Single> others = singles.getOrDefault(new Slot(!isSummary, side, second), List.of());
            for (Iterator<Single> each = others.iterator(); each.hasNext(); ) {
                Single other = each.next();
                if (SpreadOrder.isSameTime(one.timeNs, other.timeNs)) {
                    each.remove();
                    Pair pair = isSummary ? new Pair(one.id, other.id) : new Pair(other.id, one.id);
                    pairs.put(pair.summary, pair);
                    pairs.put(pair.leg, pair);
                    return;
                }
            }
        }
        singles.computeIfAbsent(new Slot(isSummary, side, SpreadOrder.secondOf(one.timeNs)), _ -> new ArrayList<>(1))
                .add(one);
    }
}
