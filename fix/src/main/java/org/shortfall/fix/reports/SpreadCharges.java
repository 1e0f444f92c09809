package org.shortfall.fix.reports;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.stream.Stream;
import org.shortfall.model.Charge;
import org.shortfall.model.Execution;
import org.shortfall.model.ExecutionAlias;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.Input;
import org.shortfall.model.OrderFill;
import org.shortfall.model.ReportDetails;
import org.shortfall.model.Side;
import org.shortfall.model.UnbookedReport;

/**
 * A summary's charges are the total of its legs'. So an order's commission, its fees and its interest are each booked from
 * whichever form states them first. That choice is saved as an alias of the leg that bears them. Each method adds what
 * is to be saved to its message's {@code notes}.
 */
final class SpreadCharges {
    private static final List<String> SORTS = List.of(ChargeFields.COMMISSION, Charge.FEE, ChargeFields.INTEREST);

    /** A name of a leg that bears a summary's charges, and so must not be given another's. */
    private static final String BEARER = "bearer ";

    private final Sightings sightings;
    private final Spreads spreads;

    /** The choices that recent fills have made, should their orders turn out to be spreads. */
    private final SequencedMap<ExecutionId, ExecutionAlias> ofPlainFills = new LinkedHashMap<>();

    SpreadCharges(Sightings sightings, Spreads spreads) {
        this.sightings = sightings;
        this.spreads = spreads;
    }

    /** Those of a fill's own that are to be booked. It may also be the leg that a summary's have waited for. */
    List<Charge> ofFill(Notice.Traded traded, List<Charge> stated, List<Input> notes) {
        Execution fill = traded.execution();
        if (spreads.asksAbout(traded)) {
            spreads.orderOf(fill.id(), traded.order())
                    .ifPresent(
                            order -> order.unpricedFor(fill).ifPresent(summary -> giveToALeg(order, summary, notes)));
            return ofThisForm(stated, fill.id(), traded.order(), false, notes);
        }
        for (Charge charge : stated) {
            ExecutionId choice = choice(fill.id(), fill.id().side(), traded.order(), sortOf(charge), false);
            ofPlainFills.putIfAbsent(
                    choice, new ExecutionAlias(choice, fill.id().execId()));
            if (ofPlainFills.size() > PlainFills.MOST) {
                ofPlainFills.pollFirstEntry();
            }
        }
        return stated;
    }

    /** A summary with no leg prices books no leg, so its charges wait for one that is reported by itself. */
    void ofUnpriced(Notice.Spread spread, List<Charge> stated, List<Input> notes) {
        ExecutionId id = spread.id();
        boolean isGiven = spreads.orderOf(id, spread.order())
                .map(order -> giveToALeg(order, order.addUnpriced(spread, stated), notes))
                .orElse(false);
        if (!isGiven) {
            notes.add(new UnbookedReport(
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
    private boolean giveToALeg(SpreadOrder order, SpreadOrder.Unpriced summary, List<Input> notes) {
        List<ExecutionId> names = onEitherSide(summary.spread().id().derived(OrderFill.SUMMARY));
        List<ExecutionId> legs = order.freeLegsFor(summary);
        sightings.fetch(Stream.concat(names.stream(), legs.stream().map(leg -> leg.derived(BEARER)))
                .toList());
        ExecutionId bearer = sightings.among(names).stream()
                .flatMap(seen -> sightings.tradeOf(seen).stream())
                .map(trade -> trade.id().onDay(summary.spread().id().tradeDate().toEpochDay()))
                .findFirst()
                .or(() -> legs.stream()
                        .filter(leg -> !isSaved(leg.derived(BEARER), notes))
                        .findFirst())
                .orElse(null);
        if (bearer == null) {
            return false;
        }
        order.give(summary, bearer);
        ExecutionId name = bearer.withExecId(names.getFirst().execId());
        notes.add(new ExecutionAlias(name, bearer.execId()));
        notes.add(new ExecutionAlias(bearer.derived(BEARER), bearer.execId()));
        List<Charge> taken =
                ofThisForm(summary.charges(), bearer, summary.spread().order(), true, notes);
        notes.add(new ReportDetails(name, true, taken, false, null));
        return true;
    }

    /** Those that this form is to book on {@code leg}. */
    List<Charge> ofThisForm(List<Charge> stated, ExecutionId leg, String order, boolean isSummary, List<Input> notes) {
        List<Charge> taken = stated.stream()
                .filter(charge -> !isChosen(leg, order, sortOf(charge), !isSummary, notes))
                .toList();
        for (Charge charge : taken) {
            save(new ExecutionAlias(choice(leg, leg.side(), order, sortOf(charge), isSummary), leg.execId()), notes);
        }
        return taken;
    }

    /** A correction replaces all the charges of its trade, which can't be done if some are the other form's. */
    boolean hasOtherForm(ExecutionId correction, String order, boolean isSummary, List<Input> notes) {
        return SORTS.stream().anyMatch(sort -> isChosen(correction, order, sort, !isSummary, notes));
    }

    private boolean isChosen(ExecutionId leg, String order, String sort, boolean isSummary, List<Input> notes) {
        List<ExecutionId> choices = onEitherSide(choice(leg, leg.side(), order, sort, isSummary));
        sightings.fetch(choices);
        if (choices.stream().anyMatch(choice -> isSaved(choice, notes))) {
            return true;
        }
        List<ExecutionAlias> made = isSummary
                ? List.of()
                : choices.stream()
                        .flatMap(choice -> Stream.ofNullable(ofPlainFills.get(choice)))
                        .toList();
        if (made.isEmpty() || isChosen(leg, order, sort, true, notes)) {
            return false;
        }
        made.forEach(choice -> save(choice, notes));
        return true;
    }

    private boolean isSaved(ExecutionId name, List<Input> notes) {
        return sightings.has(name) || isAmong(name, notes);
    }

    private static boolean isAmong(ExecutionId name, List<Input> notes) {
        return notes.stream()
                .anyMatch(note ->
                        note instanceof ExecutionAlias alias && alias.id().equals(name));
    }

    private void save(ExecutionAlias choice, List<Input> notes) {
        if (!isAmong(choice.id(), notes)) {
            notes.addAll(sightings.toSave(choice));
        }
    }

    private static List<ExecutionId> onEitherSide(ExecutionId id) {
        return Stream.of(Side.values())
                .map(side -> new ExecutionId(id.source(), id.tradeDate(), id.execId(), id.account(), side))
                .toList();
    }

    private static String sortOf(Charge charge) {
        return charge.kind().startsWith(Charge.FEE) ? Charge.FEE : charge.kind();
    }

    private static ExecutionId choice(ExecutionId leg, Side side, String order, String sort, boolean isSummary) {
        return new ExecutionId(leg.source(), leg.tradeDate(), order, leg.account(), side)
                .derived(sort + (isSummary ? OrderFill.IN_SUMMARIES : OrderFill.IN_LEGS));
    }
}
