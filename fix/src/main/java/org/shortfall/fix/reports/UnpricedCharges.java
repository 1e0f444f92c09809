package org.shortfall.fix.reports;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.shortfall.model.Charge;
import org.shortfall.model.Execution;
import org.shortfall.model.ExecutionAlias;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.FillTrace;
import org.shortfall.model.Input;
import org.shortfall.model.OrderFill;
import org.shortfall.model.ReportDetails;
import org.shortfall.model.Side;
import org.shortfall.model.UnbookedReport;

/**
 * A summary with no leg prices books no leg, so its charges wait for one that is reported by itself. Each method gives what is to be
 * saved to {@code notes}.
 */
record UnpricedCharges(Sightings sightings) {
    /** A name of a leg that bears a summary's charges, and so must not be given another's. */
    private static final String BEARER = "bearer ";

    /** The names that a summary or a leg may ask for. */
    static List<ExecutionId> toLookUp(Notice notice) {
        return switch (notice) {
            case Notice.Spread spread
            when spread.legs().isEmpty() -> onEitherSide(spread.id().derived(OrderFill.SUMMARY));
            case Notice.Traded traded -> List.of(traded.execution().id().derived(BEARER));
            default -> List.of();
        };
    }

    /** It may be the leg that a summary's have waited for. */
    void ofLeg(Execution leg, SpreadOrder order, Consumer<Input> notes) {
        Optional<FillTrace> own =
                order.borneBy(leg).filter(summary -> !summary.charges().isEmpty());
        own.ifPresent(summary -> giveToALeg(order, summary, notes));
        // That summary may have had a leg which is forgotten.
        if (own.isPresent() && order.borneBy(leg).isEmpty()) {
            order.waitingFor(leg).findFirst().ifPresent(next -> {
                order.give(next, leg.id());
                ofLeg(leg, order, notes);
            });
        }
    }

    void ofSummary(Notice.Spread spread, Optional<SpreadOrder> known, Consumer<Input> notes) {
        ExecutionId id = spread.id();
        if (known.flatMap(order -> order.unpriced(id).filter(summary -> giveToALeg(order, summary, notes)))
                .isEmpty()) {
            notes.accept(new UnbookedReport(
                    id.source(),
                    id.tradeDate(),
                    id.derived(OrderFill.SUMMARY).derived(Charge.OF).execId(),
                    id.account(),
                    null,
                    "",
                    "the summary gives no leg a price, and no leg of its order and time has come to bear its charges"));
        }
    }

    /** Returns false if there is none yet. Another copy of the session, or this one before a restart, may have chosen one. */
    private boolean giveToALeg(SpreadOrder order, FillTrace summary, Consumer<Input> notes) {
        List<ExecutionId> names = onEitherSide(summary.id().derived(OrderFill.SUMMARY));
        List<ExecutionId> legs = order.legsFor(summary).toList();
        if (!legs.isEmpty()
                && sightings.has(legs.getFirst().derived(BEARER))
                && sightings.among(names).isEmpty()) {
            // Another copy may have given it this very summary since that was looked up.
            sightings.refresh(Stream.concat(names.stream(), legs.stream().map(leg -> leg.derived(BEARER)))
                    .toList());
        }
        ExecutionId bearer = sightings.among(names).stream()
                .flatMap(seen -> sightings.tradeOf(seen).stream())
                .map(trade -> trade.id().onDay(summary.id().tradeDate().toEpochDay()))
                .findFirst()
                .or(() -> legs.stream()
                        .filter(leg -> !sightings.has(leg.derived(BEARER)))
                        .findFirst())
                .orElse(null);
        if (bearer == null) {
            return false;
        }
        order.give(summary, bearer);
        ExecutionId name = bearer.withExecId(names.getFirst().execId());
        notes.accept(new ExecutionAlias(name, bearer.execId()));
        notes.accept(new ExecutionAlias(bearer.derived(BEARER), bearer.execId()));
        notes.accept(new ReportDetails(name, true, summary.charges(), false, null, summary.order(), true));
        return true;
    }

    private static List<ExecutionId> onEitherSide(ExecutionId id) {
        return Stream.of(Side.values())
                .map(side -> new ExecutionId(id.source(), id.tradeDate(), id.execId(), id.account(), side))
                .toList();
    }
}
