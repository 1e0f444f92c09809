package org.shortfall.fix.reports;

import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Charge;
import org.shortfall.model.CorrectionSent;
import org.shortfall.model.Decimals;
import org.shortfall.model.Execution;
import org.shortfall.model.ExecutionAlias;
import org.shortfall.model.ExecutionBust;
import org.shortfall.model.ExecutionCorrection;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Limits;
import org.shortfall.model.Quantity;
import org.shortfall.model.Report;
import org.shortfall.model.ReportDetails;
import org.shortfall.model.Side;
import org.shortfall.model.Sighting;
import org.shortfall.model.StrayAmendment;
import org.shortfall.model.UnbookedAmendment;
import org.shortfall.model.UnbookedReport;
import org.shortfall.protocol.service.Query;

/** Finds the trade that a bust or correction is about. One that gives no TradeDate takes its trade's. */
final class Targets {

    /** Of trades that are older than this, the latest is no likelier to be meant than the others. */
    private static final long RECENT_NS = Duration.ofDays(1).toNanos();

    /** A bust may repeat its trade's time, cut to the second. */
    private static final long SAME_TIME_NS = Duration.ofSeconds(1).toNanos();

    private static final int MOST_HELD = 10_000;

    private record Name(String account, String execId) {}

    private final Sightings sightings;

    /** Corrections that can be read only in their trade's terms, by its name, oldest first. */
    private final SequencedMap<Name, Map<ExecutionId, Meaning>> held = new LinkedHashMap<>();

    Targets(Sightings sightings) {
        this.sightings = sightings;
    }

    Step amendment(Notice.Amended amended, Meaning meaning, Extras extras) {
        Notice.Target target = amended.target();
        ExecutionId own = target.id();
        List<Sighting> seen = find(target, target.refs(), List.of(own.side()));
        if (seen.isEmpty()) {
            ExecutionId awaited = own.withExecId(target.refs().getFirst());
            UnbookedReport doubt = doubt(target, own.execId(), "its trade is not in account " + own.account());
            Step step = amended.needsItsTrade()
                    ? hold(target, meaning)
                    : amendment(
                            amend(awaited, own.execId(), amended.figures(), target, 0), target, 0, extras.charges());
            return step.and(forHolders(doubt, target.refs(), meaning));
        }
        ExecutionId trade = seen.getFirst().id();
        List<ExecutionId> found = seen.stream().map(Sighting::id).toList();
        List<Sighting> ofDate = seen.stream()
                .filter(each -> each.id().tradeDate().equals(trade.tradeDate()))
                .toList();
        long tradeNs = ofDate.stream()
                .flatMap(each -> sightings.tradeOf(each).stream())
                .mapToLong(Execution::timeNs)
                .findFirst()
                .orElse(0);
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
        String givenExecId = extras.execId();
        if (!givenExecId.isEmpty() && !found.contains(trade.withExecId(givenExecId))) {
            aliases.add(new ExecutionAlias(trade.withExecId(givenExecId), id.execId()));
        }
        Report report = amend(trade, id.execId(), amended.figures(), target, tradeNs);
        return amendment(report, target, tradeNs, extras.charges()).and(aliases);
    }

    private static Step amendment(Report report, Notice.Target target, long tradeNs, List<Charge> charges) {
        return Step.of(List.of(report)).and(ifUntimed(report, target, tradeNs, charges));
    }

    /** The shard must know if a correction's time is only that of its sending. */
    private static List<CorrectionSent> ifUntimed(
            Report report, Notice.Target target, long tradeNs, List<Charge> charges) {
        return report instanceof ExecutionCorrection correction && !target.hasOwnTime(tradeNs)
                ? List.of(new CorrectionSent(correction.id(), target.sentNs(), charges))
                : List.of();
    }

    /** If this session does not bring the trade, the doubt stays. */
    private Step hold(Notice.Target target, Meaning meaning) {
        for (String ref : target.refs()) {
            held.computeIfAbsent(new Name(target.id().account(), ref), _ -> new LinkedHashMap<>())
                    .put(target.id(), meaning);
        }
        while (held.size() > MOST_HELD) {
            held.pollFirstEntry();
        }
        String cause = "it names no contract, and its figures have no units until its trade has come";
        return new Step(List.of(), List.of(doubt(target, target.id().execId(), cause)), cause);
    }

    boolean holdsAny() {
        return !held.isEmpty();
    }

    /** The corrections that were held for a trade of this name. They stay, since the batch that books them may fail. */
    List<Meaning> heldFor(ExecutionId trade) {
        return List.copyOf(held.getOrDefault(new Name(trade.account(), trade.execId()), Map.of())
                .values());
    }

    /** The trade that it amends, or a spread's first leg. Empty if that has not come. */
    Optional<Execution> tradeOf(Notice notice) {
        List<Sighting> seen = switch (notice) {
            case Notice.Amended it ->
                find(it.target(), it.target().refs(), List.of(it.target().id().side()));
            case Notice.SpreadAmended it -> find(it.target(), firstLegsOf(it.target()), List.of(Side.values()));
            default -> List.of();
        };
        return seen.stream().findFirst().flatMap(sightings::tradeOf);
    }

    private static List<String> firstLegsOf(Notice.Target target) {
        return target.refs().stream().map(name -> ExecutionId.ofLeg(name, 1)).toList();
    }

    /** The same doubt for each other account that has a trade of these names, or a leg of such a summary. */
    List<UnbookedReport> forHolders(UnbookedReport doubt, List<String> refs, Meaning meaning) {
        List<String> names = refs.stream()
                .flatMap(ref -> Stream.of(ref, ExecutionId.ofLeg(ref, 0), ExecutionId.ofLeg(ref, 1)))
                .filter(name -> name.length() <= Limits.MAX_NAME_LENGTH)
                .toList();
        // Each trade is saved either before the search, or after its shard has heard of this.
        if (!names.isEmpty() && meaning.journaled(doubt) instanceof UnbookedAmendment amendment) {
            sightings.announce(new StrayAmendment(amendment, names));
        }
        return sightings.forAnyone(new Query.ReportedForAnyone(doubt.source(), doubt.tradeDate(), names)).stream()
                .map(Sighting::id)
                .filter(id -> !id.account().equals(doubt.account()))
                .map(doubt::forHolderOf)
                .toList();
    }

    private static UnbookedReport doubt(Notice.Target target, String execId, String cause) {
        ExecutionId id = target.id();
        return new UnbookedReport(
                id.source(), target.isDated() ? id.tradeDate() : null, execId, id.account(), null, "", cause);
    }

    /** @param legsComeApart the session reports each leg by itself too, so the summary has only its charges to give back */
    Step amendment(Notice.SpreadAmended amended, Meaning meaning, Extras extras, boolean legsComeApart) {
        Notice.Target target = amended.target();
        try {
            List<String> names =
                    target.refs().stream().map(ref -> ExecutionId.ofLeg(ref, 0)).toList();
            List<Sighting> summaries = find(target, names, List.of(Side.BUY));
            if (summaries.isEmpty()) {
                return ofLegs(amended, extras);
            }
            Sighting summary = summaries.getFirst();
            long tradeNs = sightings.tradeOf(summary).map(Execution::timeNs).orElse(0L);
            Notice.Figures figures = amended.isBust() ? null : new Notice.Figures("", Quantity.ZERO, Decimals.ONE);
            Report report = amend(summary.id(), ExecutionId.ofLeg(target.id().execId(), 0), figures, target, tradeNs);
            return amendment(report, target, tradeNs, extras.charges());
        } catch (InvalidInputException e) {
            UnbookedReport doubt = doubt(
                    target,
                    ExecutionId.ofLeg(target.id().execId(), legsComeApart ? 0 : 1),
                    String.valueOf(e.getMessage()));
            return new Step(List.of(), List.of(doubt), doubt.cause()).and(forHolders(doubt, target.refs(), meaning));
        }
    }

    /** For a summary whose legs were booked from it. */
    private Step ofLegs(Notice.SpreadAmended amended, Extras extras) {
        Notice.Target target = amended.target();
        List<String> firstLegs = firstLegsOf(target);
        ExecutionId first = find(target, firstLegs, List.of(Side.values())).stream()
                .map(Sighting::id)
                .findFirst()
                .orElseThrow(() -> new InvalidInputException("the summary that it names is not booked"));
        String summary = target.refs().get(firstLegs.indexOf(first.execId()));
        List<Sighting> legs = sightings.among(IntStream.rangeClosed(1, ExecutionId.MOST_LEGS)
                .boxed()
                .flatMap(leg -> Stream.of(Side.values())
                        .map(side -> id(target, first.tradeDate(), ExecutionId.ofLeg(summary, leg), side)))
                .toList());
        List<Report> reports = new ArrayList<>();
        List<CorrectionSent> sent = new ArrayList<>();
        for (Sighting leg : legs) {
            Notice.Figures figures = amended.isBust() ? null : figures(amended, legs, reports.size());
            reports.add(amend(
                    leg.id(),
                    ExecutionId.ofLeg(target.id().execId(), reports.size() + 1),
                    figures,
                    target,
                    leg.timeNs()));
            sent.addAll(ifUntimed(
                    reports.getLast(), target, leg.timeNs(), reports.size() == 1 ? extras.charges() : List.of()));
        }
        List<Execution> standing =
                legs.stream().flatMap(leg -> sightings.tradeOf(leg).stream()).toList();
        List<ReportDetails.Busted> busted = amended.isBust() && standing.size() == legs.size()
                ? BustedLegs.of(amended, standing, sightings::has)
                : List.of();
        return Step.of(reports)
                .and(sent)
                .and(amended.isBust() ? List.of() : BustedLegs.nameByLots(first, amended.legs(), amended.lots()))
                .and(IntStream.range(0, amended.isBust() ? reports.size() : 0)
                        .mapToObj(leg -> new ReportDetails(
                                (ExecutionId) reports.get(leg).id(),
                                false,
                                List.of(),
                                false,
                                busted.isEmpty() ? BustedLegs.NOTHING : busted.get(leg),
                                null,
                                true,
                                extras.ofSummary(),
                                null,
                                null))
                        .toList());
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

    /** An amendment may be sent long after it was made, so one with no time of its own is undated for a statement. */
    private static Report amend(
            ExecutionId trade, String execId, Notice.@Nullable Figures figures, Notice.Target target, long tradeNs) {
        boolean isUndated = !target.hasOwnTime(tradeNs);
        long madeNs = target.madeNs(tradeNs);
        ExecutionId id = trade.withExecId(execId);
        return figures == null
                ? new ExecutionBust(id, trade.execId(), isUndated ? 0 : madeNs)
                : new ExecutionCorrection(
                        id, trade.execId(), figures.instrument(), figures.size(), figures.price(), madeNs, isUndated);
    }
}
