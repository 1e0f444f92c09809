package org.shortfall.fix.reports;

import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Execution;
import org.shortfall.model.ExecutionAlias;
import org.shortfall.model.ExecutionBust;
import org.shortfall.model.ExecutionCorrection;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.Input;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Limits;
import org.shortfall.model.Report;
import org.shortfall.model.Side;
import org.shortfall.model.Sighting;
import org.shortfall.model.UnbookedReport;
import org.shortfall.protocol.service.Query;

/** Finds the trade that a bust or correction is about. One that gives no TradeDate takes its trade's. */
final class Targets {
    private static final int MOST_STRAYS = 10_000;

    /** Of trades that are older than this, the latest is no likelier to be meant than the others. */
    private static final long RECENT_NS = Duration.ofDays(1).toNanos();

    /** A bust may repeat its trade's time, cut to the second. */
    private static final long SAME_TIME_NS = Duration.ofSeconds(1).toNanos();

    /** An amendment whose trade was in no account yet. */
    private record Stray(UnbookedReport doubt, Meaning meaning) {}

    private final Sightings sightings;
    private final Spreads spreads;

    /** By the name of the trade, oldest first. */
    private final SequencedMap<String, Stray> strays = new LinkedHashMap<>();

    Targets(Sightings sightings, Spreads spreads) {
        this.sightings = sightings;
        this.spreads = spreads;
    }

    Step amendment(Notice.Amended amended, Meaning meaning, String givenExecId) {
        Notice.Target target = amended.target();
        ExecutionId own = target.id();
        List<Sighting> seen = find(target, target.refs(), List.of(own.side()));
        if (seen.isEmpty()) {
            ExecutionId awaited = own.withExecId(target.refs().getFirst());
            UnbookedReport doubt = doubt(target, own.execId(), "its trade is not in account " + own.account());
            return Step.of(List.of(amend(awaited, own.execId(), amended.figures(), target.madeNs(0))))
                    .and(forHolders(doubt, target.refs(), meaning));
        }
        ExecutionId trade = seen.getFirst().id();
        List<ExecutionId> found = seen.stream().map(Sighting::id).toList();
        List<Sighting> ofDate = seen.stream()
                .filter(each -> each.id().tradeDate().equals(trade.tradeDate()))
                .toList();
        long tradeNs = ofDate.stream().mapToLong(Sighting::timeNs).max().orElse(0);
        List<Execution> meant = target.isDated()
                ? List.of()
                : seen.stream()
                        .flatMap(each -> sightings.tradeOf(each).stream())
                        .toList();
        if (!meant.isEmpty()
                && target.timeNs() - meant.getFirst().timeNs() > RECENT_NS
                && meant.stream()
                        .anyMatch(other -> other.id()
                                .tradeDate()
                                .isBefore(meant.getFirst().id().tradeDate()))) {
            String cause = "it has no " + Field.TRADE_DATE + ", and fits trades of several earlier dates";
            return new Step(List.of(), List.of(doubt(target, own.execId(), cause)), cause);
        }
        // If its names are those of two trades, the shard finds a conflict here.
        List<ExecutionAlias> aliases = ofDate.stream()
                .map(Sighting::id)
                .filter(other -> !other.equals(trade))
                .map(other -> new ExecutionAlias(other, trade.execId()))
                .collect(Collectors.toCollection(ArrayList::new));
        long madeNs = target.madeNs(tradeNs);
        ExecutionId id = trade.withExecId(own.execId());
        if (target.isNamedByContent()
                && sightings.among(List.of(id)).stream()
                        .anyMatch(earlier -> earlier.correctedNs() != 0 && earlier.correctedNs() < madeNs)) {
            id = id.derived("again at " + madeNs + " ");
        }
        if (!givenExecId.isEmpty() && !found.contains(trade.withExecId(givenExecId))) {
            aliases.add(new ExecutionAlias(trade.withExecId(givenExecId), id.execId()));
        }
        return Step.of(List.of(amend(trade, id.execId(), amended.figures(), madeNs)))
                .and(aliases);
    }

    /** Empty if the trade has not come. */
    Optional<Execution> tradeOf(Notice.Target target) {
        return find(target, target.refs(), List.of(target.id().side())).stream()
                .findFirst()
                .flatMap(sightings::tradeOf);
    }

    /** The doubt of an earlier amendment that names this trade, and another account or none. */
    List<Input> forLateTrade(ExecutionId id) {
        Stray stray = strays.isEmpty() ? null : strays.get(id.execId());
        Meaning.Amends amends = stray == null ? null : stray.meaning.amends();
        if (stray == null || amends == null || id.account().equals(stray.doubt.account())) {
            return List.of();
        }
        LocalDate madeOn = amends.madeOn();
        boolean mayBeIt = stray.doubt.tradeDate() == null
                ? madeOn == null || !id.tradeDate().isAfter(madeOn)
                : id.tradeDate().equals(stray.doubt.tradeDate());
        return mayBeIt ? List.of(stray.meaning.journaled(forHolder(stray.doubt, id))) : List.of();
    }

    /** The same doubt for each other account that has a trade of these names, or a leg of such a summary. */
    List<UnbookedReport> forHolders(UnbookedReport doubt, List<String> refs, Meaning meaning) {
        List<String> names = refs.stream()
                .flatMap(ref -> Stream.of(ref, ExecutionId.ofLeg(ref, 1)))
                .filter(name -> name.length() <= Limits.MAX_NAME_LENGTH)
                .toList();
        names.forEach(name -> strays.putLast(name, new Stray(doubt, meaning)));
        while (strays.size() > MOST_STRAYS) {
            strays.pollFirstEntry();
        }
        return sightings.forAnyone(new Query.ReportedForAnyone(doubt.source(), doubt.tradeDate(), names)).stream()
                .map(Sighting::id)
                .filter(id -> !id.account().equals(doubt.account()))
                .map(id -> forHolder(doubt, id))
                .toList();
    }

    private static UnbookedReport forHolder(UnbookedReport doubt, ExecutionId trade) {
        return new UnbookedReport(
                trade.source(), trade.tradeDate(), doubt.execId(), trade.account(), trade.side(), "", doubt.cause());
    }

    private static UnbookedReport doubt(Notice.Target target, String execId, String cause) {
        ExecutionId id = target.id();
        return new UnbookedReport(
                id.source(), target.isDated() ? id.tradeDate() : null, execId, id.account(), null, "", cause);
    }

    Step amendment(Notice.SpreadAmended amended, Meaning meaning) {
        Notice.Target target = amended.target();
        try {
            return ofLegs(amended);
        } catch (InvalidInputException e) {
            UnbookedReport doubt =
                    doubt(target, ExecutionId.ofLeg(target.id().execId(), 1), String.valueOf(e.getMessage()));
            return new Step(List.of(), List.of(doubt), doubt.cause()).and(forHolders(doubt, target.refs(), meaning));
        }
    }

    /** Each leg is found under the summary's name, whichever form it was booked from. */
    private Step ofLegs(Notice.SpreadAmended amended) {
        Notice.Target target = amended.target();
        List<String> firstLegs =
                target.refs().stream().map(ref -> ExecutionId.ofLeg(ref, 1)).toList();
        ExecutionId first = find(target, firstLegs, List.of(Side.values())).stream()
                .map(Sighting::id)
                .findFirst()
                .orElseThrow(() -> new InvalidInputException("no leg is known by the summary that it names"));
        String summary = target.refs().get(firstLegs.indexOf(first.execId()));
        if (target.refs().stream().anyMatch(ref -> spreads.awaitsLegOf(first, ref))) {
            throw new InvalidInputException("not every leg of the summary that it names is booked");
        }
        List<Sighting> legs = sightings.among(IntStream.rangeClosed(1, ExecutionId.MOST_LEGS)
                .boxed()
                .flatMap(leg -> Stream.of(Side.values())
                        .map(side -> id(target, first.tradeDate(), ExecutionId.ofLeg(summary, leg), side)))
                .toList());
        List<Report> reports = new ArrayList<>();
        for (Sighting leg : legs) {
            Notice.Figures figures = amended.isBust() ? null : figures(amended, legs, reports.size());
            reports.add(amend(
                    leg.id(),
                    ExecutionId.ofLeg(target.id().execId(), reports.size() + 1),
                    figures,
                    target.madeNs(leg.timeNs())));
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
    private List<Sighting> find(Notice.Target target, List<String> refs, List<Side> sides) {
        LocalDate date = target.id().tradeDate();
        List<LocalDate> dates = target.isDated()
                ? List.of(date)
                : date.minusDays(ExecutionId.MOST_DAYS_BACK)
                        .datesUntil(date.plusDays(ExecutionId.MOST_DAYS_AHEAD + 1))
                        .toList()
                        .reversed();
        List<ExecutionId> candidates = refs.stream()
                .filter(ref -> !ref.equals(target.id().execId()))
                .flatMap(ref -> dates.stream().flatMap(day -> sides.stream().map(side -> id(target, day, ref, side))))
                .toList();
        return sightings.among(candidates).stream()
                .filter(seen -> target.isDated()
                        || sightings.tradeOf(seen).map(Execution::timeNs).orElse(0L) < target.timeNs() + SAME_TIME_NS)
                .toList();
    }

    private static ExecutionId id(Notice.Target target, LocalDate date, String execId, Side side) {
        return new ExecutionId(target.id().source(), date, execId, target.id().account(), side);
    }

    private static Report amend(ExecutionId trade, String execId, Notice.@Nullable Figures figures, long madeNs) {
        ExecutionId id = trade.withExecId(execId);
        return figures == null
                ? new ExecutionBust(id, trade.execId())
                : new ExecutionCorrection(
                        id, trade.execId(), figures.instrument(), figures.size(), figures.price(), madeNs);
    }
}
