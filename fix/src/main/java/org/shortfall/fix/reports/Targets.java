package org.shortfall.fix.reports;

import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Execution;
import org.shortfall.model.ExecutionAlias;
import org.shortfall.model.ExecutionBust;
import org.shortfall.model.ExecutionCorrection;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Limits;
import org.shortfall.model.Report;
import org.shortfall.model.Side;
import org.shortfall.model.Sighting;
import org.shortfall.model.UnbookedReport;
import org.shortfall.protocol.service.Query;

/** Finds the trade that a bust or correction is about. One that gives no TradeDate takes its trade's. */
record Targets(Sightings sightings, Spreads spreads) {
    /** The trade dates that a shard keeps span two weekends and a holiday at most. */
    private static final int MOST_DAYS_BACK = ExecutionId.KEPT_TRADE_DATES + 5;

    /** A bust may repeat its trade's time, cut to the second. */
    private static final long SAME_TIME_NS = Duration.ofSeconds(1).toNanos();

    Step amendment(Notice.Amended amended) {
        Notice.Target target = amended.target();
        ExecutionId own = target.id();
        List<ExecutionId> found = find(target, target.refs(), List.of(own.side()));
        ExecutionId trade = found.isEmpty() ? own.withExecId(target.refs().getFirst()) : found.getFirst();
        Step step = Step.of(List.of(amend(trade, own.execId(), amended.figures(), target)));
        if (found.isEmpty()) {
            return step.and(forHolders(
                    doubt(target, own.execId(), "its trade is not in account " + own.account()), target.refs()));
        }
        // If its names are those of two trades, the shard finds a conflict here.
        return step.and(found.stream()
                .filter(other -> !other.equals(trade) && other.tradeDate().equals(trade.tradeDate()))
                .map(other -> new ExecutionAlias(other, trade.execId()))
                .toList());
    }

    /** The same doubt for each other account that has a trade of these names, or a leg of such a summary. */
    List<UnbookedReport> forHolders(UnbookedReport doubt, List<String> refs) {
        List<String> names = refs.stream()
                .flatMap(ref -> Stream.of(ref, Legs.execId(ref, 1)))
                .filter(name -> name.length() <= Limits.MAX_NAME_LENGTH)
                .toList();
        return sightings.forAnyone(new Query.ReportedForAnyone(doubt.source(), doubt.tradeDate(), names)).stream()
                .filter(id -> !id.account().equals(doubt.account()))
                .map(id -> new UnbookedReport(
                        id.source(), id.tradeDate(), doubt.execId(), id.account(), id.side(), "", doubt.cause()))
                .toList();
    }

    private static UnbookedReport doubt(Notice.Target target, String execId, String cause) {
        ExecutionId id = target.id();
        return new UnbookedReport(
                id.source(), target.isDated() ? id.tradeDate() : null, execId, id.account(), null, "", cause);
    }

    Step amendment(Notice.SpreadAmended amended) {
        Notice.Target target = amended.target();
        try {
            return ofLegs(amended);
        } catch (InvalidInputException e) {
            UnbookedReport doubt = doubt(target, Legs.execId(target.id().execId(), 1), String.valueOf(e.getMessage()));
            return new Step(List.of(), List.of(doubt), doubt.cause()).and(forHolders(doubt, target.refs()));
        }
    }

    /** Each leg is found under the summary's name, whichever form it was booked from. */
    private Step ofLegs(Notice.SpreadAmended amended) {
        Notice.Target target = amended.target();
        List<String> firstLegs =
                target.refs().stream().map(ref -> Legs.execId(ref, 1)).toList();
        ExecutionId first = find(target, firstLegs, List.of(Side.values())).stream()
                .findFirst()
                .orElseThrow(() -> new InvalidInputException("no leg is known by the summary that it names"));
        String summary = target.refs().get(firstLegs.indexOf(first.execId()));
        if (target.refs().stream().anyMatch(ref -> spreads.awaitsLegOf(first, ref))) {
            throw new InvalidInputException("not every leg of the summary that it names is booked");
        }
        List<Sighting> legs = sightings.among(IntStream.rangeClosed(1, Legs.MOST)
                .boxed()
                .flatMap(leg -> Stream.of(Side.values())
                        .map(side -> id(target, first.tradeDate(), Legs.execId(summary, leg), side)))
                .toList());
        List<Report> reports = new ArrayList<>();
        for (Sighting leg : legs) {
            Notice.Figures figures = amended.isBust() ? null : figures(amended, legs, reports.size());
            reports.add(amend(leg.id(), Legs.execId(target.id().execId(), reports.size() + 1), figures, target));
        }
        return Step.of(reports);
    }

    private static Notice.Figures figures(Notice.SpreadAmended amended, List<Sighting> booked, int index) {
        List<Execution> legs = amended.legs();
        if (legs.size() != booked.size()
                || legs.get(index).id().side() != booked.get(index).id().side()) {
            throw new InvalidInputException("the correction of a spread must give its legs again, on the same sides");
        }
        Execution leg = legs.get(index);
        return new Notice.Figures(leg.instrument(), leg.exactSize(), leg.price());
    }

    /** ExecIDs come round again each day, so it gives the latest first of those made before the amendment. */
    private List<ExecutionId> find(Notice.Target target, List<String> refs, List<Side> sides) {
        LocalDate date = target.id().tradeDate();
        List<LocalDate> dates = target.isDated()
                ? List.of(date)
                : date.minusDays(MOST_DAYS_BACK)
                        .datesUntil(date.plusDays(ExecutionId.MOST_DAYS_AHEAD + 1))
                        .toList()
                        .reversed();
        List<ExecutionId> candidates = refs.stream()
                .filter(ref -> !ref.equals(target.id().execId()))
                .flatMap(ref -> dates.stream().flatMap(day -> sides.stream().map(side -> id(target, day, ref, side))))
                .toList();
        return sightings.among(candidates).stream()
                .filter(seen -> target.isDated() || seen.timeNs() < target.timeNs() + SAME_TIME_NS)
                .map(Sighting::id)
                .toList();
    }

    private static ExecutionId id(Notice.Target target, LocalDate date, String execId, Side side) {
        return new ExecutionId(target.id().source(), date, execId, target.id().account(), side);
    }

    private static Report amend(
            ExecutionId trade, String execId, Notice.@Nullable Figures figures, Notice.Target target) {
        ExecutionId id = trade.withExecId(execId);
        return figures == null
                ? new ExecutionBust(id, trade.execId())
                : new ExecutionCorrection(
                        id, trade.execId(), figures.instrument(), figures.size(), figures.price(), target.timeNs());
    }
}
