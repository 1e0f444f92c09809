package org.shortfall.fix.reports;

import java.util.ArrayList;
import java.util.List;
import org.shortfall.client.ShortfallClient;
import org.shortfall.cluster.FixSession;
import org.shortfall.model.Execution;
import org.shortfall.model.ExecutionCorrection;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.Input;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.OrderFill;
import org.shortfall.model.Report;
import org.shortfall.model.StatedTerms;
import org.shortfall.model.naming.Directory;

/** Decides what to journal for each message of a batch. It waits for whatever it must ask the cluster. */
final class Planner {
    /** A message, and all that is to be journaled for it. */
    record Plan(Meaning meaning, List<Input> reports, List<Input> notes, String refusal) {}

    /** The batch has each plan's reports, and then its notes. */
    record Planned(List<Plan> plans, Unsaved.Batch batch) {}

    private final FixSession session;
    private final ClusterDirectory directory;
    private final Unsaved unsaved;
    private final Sightings sightings;
    private final Spreads spreads;
    private final Targets targets;
    private ReportReader reader;

    Planner(FixSession session, ClusterDirectory directory, ShortfallClient client, Unsaved unsaved) {
        this.session = session;
        this.directory = directory;
        this.unsaved = unsaved;
        sightings = new Sightings(client, unsaved);
        reader = new ReportReader(session, Directory.of(List.of()));
        spreads = new Spreads(sightings);
        targets = new Targets(sightings, spreads);
    }

    synchronized Planned plan(List<String> messages) {
        return plan(translate(messages), false);
    }

    /** For messages whose {@link OrderFill}s were refused. */
    synchronized Planned planAgain(List<Meaning> meanings) {
        return plan(meanings, true);
    }

    /** The leader is asked only before a report is refused, or left to wait for its instrument. */
    private List<Meaning> translate(List<String> messages) {
        List<Meaning> meanings = read(messages, directory.present());
        if (meanings.stream().noneMatch(Meaning::isTentative)) {
            return meanings;
        }
        Directory confirmed = directory.confirmed();
        return reader.uses(confirmed) ? meanings : read(messages, confirmed);
    }

    private List<Meaning> read(List<String> messages, Directory instruments) {
        if (!reader.uses(instruments)) {
            reader = new ReportReader(session, instruments);
        }
        List<Meaning> meanings = new ArrayList<>(messages.size());
        for (String message : messages) {
            meanings.add(reader.translate(message));
        }
        return meanings;
    }

    private Planned plan(List<Meaning> meanings, boolean wereRefused) {
        sightings.beginBatch();
        List<ExecutionId> wanted = new ArrayList<>();
        for (Meaning meaning : meanings) {
            for (Notice notice : meaning.notices()) {
                addLookUps(notice, wereRefused, wanted);
            }
        }
        if (!wanted.isEmpty()) {
            sightings.fetch(wanted);
        }
        Planned planned = new Planned(new ArrayList<>(meanings.size()), unsaved.begin());
        try {
            for (Meaning meaning : meanings) {
                Plan plan = plan(meaning, wereRefused);
                planned.plans.add(plan);
                plan.reports.forEach(planned.batch.inputs::add);
                plan.notes.forEach(planned.batch.inputs::add);
            }
        } catch (RuntimeException e) {
            unsaved.failed(planned.batch);
            throw e;
        }
        return planned;
    }

    /** Those of the common notices. The rest are rare enough to ask for themselves. */
    private void addLookUps(Notice notice, boolean wasRefused, List<ExecutionId> wanted) {
        switch (notice) {
            case Notice.Traded traded
            when wasRefused || spreads.asksAbout(traded) ->
                wanted.addAll(Spreads.signs(traded.execution().id(), traded.order()));
            case Notice.Spread spread -> wanted.addAll(Spreads.signs(spread.id(), spread.order()));
            case Notice.Amended amended ->
                amended.target()
                        .refs()
                        .forEach(ref -> wanted.add(amended.target().id().withExecId(ref)));
            default -> {}
        }
        for (CapturedFill fill : notice.captured()) {
            wanted.addAll(fill.toLookUp());
        }
    }

    private Plan plan(Meaning meaning, boolean wasRefused) {
        List<Input> reports = new ArrayList<>(1);
        List<Input> notes = new ArrayList<>();
        meaning.doubts().forEach(notes::add);
        meaning.unknownTimes().forEach(notes::add);
        String refusal = meaning.refusal();
        if (!meaning.refs().isEmpty() && !meaning.doubts().isEmpty()) {
            notes.addAll(targets.forHolders(meaning.doubts().getFirst(), meaning.refs()));
        }
        for (Notice notice : meaning.notices()) {
            Step step = step(notice, wasRefused);
            step.reports().forEach(reports::add);
            step.notes().forEach(notes::add);
            refusal = refusal.isEmpty() ? step.refusal() : refusal;
        }
        if (!meaning.claims().isEmpty()) {
            reports.forEach(report -> addClaims(Unsaved.withoutOrder(report), meaning, notes));
        }
        return new Plan(meaning, reports, notes, refusal);
    }

    private static void addClaims(Input report, Meaning meaning, List<Input> notes) {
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

    private Step step(Notice notice, boolean wasRefused) {
        List<CapturedFill> captured = notice.captured();
        try {
            captured.forEach(fill -> fill.requireCertain(sightings));
        } catch (InvalidInputException e) {
            String cause = String.valueOf(e.getMessage());
            return new Step(List.of(), List.of(Step.unbooked(captured.getFirst().fill(), cause)), cause);
        }
        Step step = switch (notice) {
            case Notice.Traded traded -> spreads.fill(traded, wasRefused);
            case Notice.Spread spread -> spreads.summary(spread);
            case Notice.Amended amended -> targets.amendment(amended);
            case Notice.SpreadAmended amended -> targets.amendment(amended);
        };
        return captured.isEmpty()
                ? step
                : step.and(captured.stream().flatMap(CapturedFill::aliases).toList());
    }
}
