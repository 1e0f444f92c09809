package org.shortfall.fix.reports;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.shortfall.client.Consistency;
import org.shortfall.cluster.FixSession;
import org.shortfall.model.Execution;
import org.shortfall.model.ExecutionCorrection;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.Input;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Report;
import org.shortfall.model.StatedTerms;

/** Decides what to journal for each message of a batch. It waits for whatever it must ask the cluster. */
final class Planner {
    /** A message, and all that is to be journaled for it. */
    record Plan(Meaning meaning, List<Input> reports, List<Input> notes, String refusal) {
        Stream<Input> inputs() {
            return Stream.concat(reports.stream(), notes.stream());
        }
    }

    private final ClusterDirectory directory;
    private final Sightings sightings;
    private final ReportReader translator;
    private final Spreads spreads;
    private final Targets targets;

    Planner(FixSession session, ClusterDirectory directory, Sightings sightings) {
        this.directory = directory;
        this.sightings = sightings;
        translator = new ReportReader(session, directory.present());
        spreads = new Spreads(sightings);
        targets = new Targets(sightings, spreads);
    }

    synchronized List<Plan> plan(List<String> messages) {
        List<Meaning> meanings = translate(messages);
        sightings.beginBatch();
        sightings.fetch(notices(meanings).flatMap(Planner::toLookUp).toList(), Consistency.CONFIRMED);
        // Nearly every fill has an order, and a round trip to the leader for each batch would slow them all.
        sightings.fetch(notices(meanings).flatMap(Planner::ofPlainFill).toList(), Consistency.SESSION);
        return meanings.stream().map(this::plan).toList();
    }

    private List<Meaning> translate(List<String> messages) {
        directory.beginBatch();
        List<Meaning> meanings;
        do {
            meanings = messages.stream().map(translator::translate).toList();
        } while (directory.refresh(
                meanings.stream().allMatch(meaning -> meaning.refusal().isEmpty()),
                notices(meanings).flatMap(Notice::instruments)));
        return meanings;
    }

    private static Stream<Notice> notices(List<Meaning> meanings) {
        return meanings.stream().flatMap(meaning -> meaning.notices().stream());
    }

    /** Those of the common notices. The rest are rare enough to ask for themselves. */
    private static Stream<ExecutionId> toLookUp(Notice notice) {
        Stream<ExecutionId> own = switch (notice) {
            case Notice.Traded traded
            when traded.isLeg() -> choices(traded.execution().id(), traded.order());
            case Notice.Spread spread -> choices(spread.id(), spread.order());
            case Notice.Amended amended ->
                amended.target().refs().stream().map(amended.target().id()::withExecId);
            default -> Stream.empty();
        };
        return Stream.concat(own, notice.captured().stream().flatMap(fill -> fill.toLookUp().stream()));
    }

    private static Stream<ExecutionId> choices(ExecutionId report, String order) {
        return Stream.concat(
                Spreads.signsOfReports(report, order).stream(), Stream.of(Spreads.fromSummaries(report, order)));
    }

    private static Stream<ExecutionId> ofPlainFill(Notice notice) {
        if (!(notice instanceof Notice.Traded traded) || traded.order().isEmpty()) {
            return Stream.empty();
        }
        ExecutionId id = traded.execution().id();
        return Stream.of(Spreads.fromSummaries(id, traded.order()), Spreads.firstFill(id, traded.order(), id.side()));
    }

    private Plan plan(Meaning meaning) {
        List<Input> reports = new ArrayList<>();
        List<Input> notes = new ArrayList<>(meaning.doubts());
        notes.addAll(meaning.unknownTimes());
        String refusal = meaning.refusal();
        if (!meaning.refs().isEmpty() && !meaning.doubts().isEmpty()) {
            notes.addAll(targets.forHolders(meaning.doubts().getFirst(), meaning.refs()));
        }
        for (Notice notice : meaning.notices()) {
            Step step = step(notice);
            reports.addAll(step.reports());
            notes.addAll(step.notes());
            refusal = refusal.isEmpty() ? step.refusal() : refusal;
        }
        for (Input report : reports) {
            String instrument = switch (report) {
                case Execution fill -> fill.instrument();
                case ExecutionCorrection correction -> correction.instrument();
                default -> "";
            };
            String claims = meaning.claims().get(instrument);
            if (claims != null) {
                notes.add(new StatedTerms((ExecutionId) ((Report) report).id(), instrument, claims));
            }
        }
        Plan plan = new Plan(meaning, reports, notes, refusal);
        plan.inputs().forEach(sightings::sending);
        return plan;
    }

    private Step step(Notice notice) {
        List<CapturedFill> captured = notice.captured();
        try {
            captured.forEach(fill -> fill.requireCertain(sightings));
        } catch (InvalidInputException e) {
            String cause = String.valueOf(e.getMessage());
            return new Step(List.of(), List.of(Step.unbooked(captured.getFirst().fill(), cause)), cause);
        }
        Step step = switch (notice) {
            case Notice.Traded traded -> spreads.fill(traded);
            case Notice.Spread spread -> spreads.summary(spread);
            case Notice.Amended amended -> targets.amendment(amended);
            case Notice.SpreadAmended amended -> targets.amendment(amended);
        };
        return step.and(captured.stream().flatMap(CapturedFill::aliases).toList());
    }
}
