package org.shortfall.fix.reports;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.shortfall.client.ClusterDirectory;
import org.shortfall.client.ShortfallClient;
import org.shortfall.cluster.FixSession;
import org.shortfall.model.Execution;
import org.shortfall.model.ExecutionAlias;
import org.shortfall.model.ExecutionCorrection;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.FillTrace;
import org.shortfall.model.Input;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.OrderFill;
import org.shortfall.model.Report;
import org.shortfall.model.ReportDetails;
import org.shortfall.model.StatedTerms;
import org.shortfall.model.UnbookedReport;
import org.shortfall.model.naming.Directory;

/** Decides what to journal for each message of a batch. It waits for whatever it must ask the cluster. */
final class Planner {
    /**
     * A message, and all that is to be journaled for it.
     *
     * @param before what its reports must find
     * @param later what may wait for the batch's end. Records between fills would cut a run of fills into single ones
     */
    record Plan(
            Meaning meaning,
            List<Input> before,
            List<Input> reports,
            List<Input> notes,
            List<Input> later,
            String refusal) {
        Plan(Meaning meaning) {
            this(
                    meaning,
                    new ArrayList<>(),
                    new ArrayList<>(1),
                    new ArrayList<>(),
                    new ArrayList<>(),
                    meaning.refusal());
        }

        Plan refused(String cause) {
            return refusal.isEmpty() && !cause.isEmpty()
                    ? new Plan(meaning, before, reports, notes, later, cause)
                    : this;
        }
    }

    /** The batch has each plan's inputs in the order above, but those for later come after all the rest. */
    record Planned(List<Plan> plans, Unsaved.Batch batch, Set<Integer> lateShards) {}

    final SpreadsByShard spreads;
    final Sendings sendings;

    private final FixSession session;
    private final ClusterDirectory directory;
    private final Unsaved unsaved;
    private final Sightings sightings;
    private final Targets targets;
    private final Namesakes namesakes;
    private final UnpricedCharges unpriced;
    private ReportReader reader;

    /** Whether a correction in this batch states charges, which must not pass those of its trade. */
    private boolean correctsCharges;

    Planner(FixSession session, ClusterDirectory directory, ShortfallClient client, Unsaved unsaved) {
        this.session = session;
        this.directory = directory;
        this.unsaved = unsaved;
        sightings = new Sightings(client, unsaved);
        reader = new ReportReader(session, Directory.of(List.of()));
        spreads = new SpreadsByShard(session.source(), client, sightings);
        unpriced = new UnpricedCharges(sightings);
        namesakes = new Namesakes(sightings);
        sendings = new Sendings(session.senderCompId());
        targets = new Targets(sightings, spreads, sendings);
    }

    synchronized Planned plan(List<String> messages, long cameNs) {
        sendings.beginBatch(messages, reader);
        return plan(read(messages, directory.asOf(cameNs)), false);
    }

    /** For messages whose {@link OrderFill}s were refused. */
    synchronized Planned planAgain(List<Meaning> meanings) {
        return plan(meanings, true);
    }

    /** See {@link SpreadsByShard#recallFor}. */
    synchronized void recall(int shard) {
        spreads.recall(shard);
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
        Set<Integer> lateShards = spreads.recallFor(meanings);
        correctsCharges = targets.holdsAny()
                || meanings.stream()
                        .anyMatch(meaning -> meaning.amends() != null
                                && meaning.extras().stream()
                                        .anyMatch(extras -> !extras.charges().isEmpty()));
        List<ExecutionId> wanted = new ArrayList<>();
        for (Meaning meaning : meanings) {
            meaning.refused().forEach(trade -> wanted.add(trade.id()));
            for (int i = 0; i < meaning.notices().size(); i++) {
                addLookUps(meaning.notices().get(i), wereRefused, wanted);
                wanted.addAll(Namesakes.toLookUp(
                        meaning.notices().get(i), meaning.extras().get(i)));
            }
        }
        if (!wanted.isEmpty()) {
            sightings.fetch(wanted);
        }
        Planned planned = new Planned(new ArrayList<>(meanings.size()), unsaved.begin(), lateShards);
        List<Input> inputs = planned.batch.inputs;
        Set<Meaning> released = new HashSet<>();
        try {
            for (Meaning meaning : meanings) {
                Plan plan = plan(meaning, wereRefused);
                int first = inputs.size();
                add(plan, planned);
                plan.notes.addAll(addHeld(inputs, first, released));
            }
            int firstLater = inputs.size();
            planned.plans.forEach(plan -> plan.later.forEach(inputs::add));
            addHeld(inputs, firstLater, released);
        } catch (RuntimeException e) {
            unsaved.failed(planned.batch);
            throw e;
        }
        return planned;
    }

    private static void add(Plan plan, Planned planned) {
        planned.plans.add(plan);
        plan.before.forEach(planned.batch.inputs::add);
        plan.reports.forEach(planned.batch.inputs::add);
        plan.notes.forEach(planned.batch.inputs::add);
    }

    /**
     * Adds the corrections that were held for the trades from {@code first} on, and then those that were held for them, and returns
     * what it has added. They have had their answers.
     */
    private List<Input> addHeld(List<Input> inputs, int first, Set<Meaning> added) {
        if (!targets.holdsAny()) {
            return List.of();
        }
        int end = inputs.size();
        for (int i = first; i < inputs.size(); i++) {
            ExecutionId name = switch (Unsaved.withoutOrder(inputs.get(i))) {
                case Report report -> (ExecutionId) report.id();
                case ExecutionAlias alias -> alias.id();
                default -> null;
            };
            for (Meaning held : name == null ? List.<Meaning>of() : targets.heldFor(name)) {
                if (added.add(held)) {
                    Plan plan = plan(held, false);
                    Stream.of(plan.before, plan.reports, plan.notes, plan.later).forEach(inputs::addAll);
                }
            }
        }
        return List.copyOf(inputs.subList(end, inputs.size()));
    }

    /** Those of the common notices. The rest are rare enough to ask for themselves. */
    private void addLookUps(Notice notice, boolean wasRefused, List<ExecutionId> wanted) {
        switch (notice) {
            case Notice.Traded traded
            when wasRefused || spreads.of(notice.account()).asksAbout(traded) -> {
                wanted.addAll(Spreads.signs(traded.execution().id(), traded.order()));
                wanted.addAll(UnpricedCharges.toLookUp(traded));
                wanted.addAll(spreads.of(notice.account()).toLookUp(traded.execution(), traded.order(), false));
            }
            case Notice.Spread spread -> {
                wanted.addAll(Spreads.signs(spread.id(), spread.order()));
                wanted.addAll(Spreads.namesInAFile(spread));
                wanted.addAll(UnpricedCharges.toLookUp(spread));
                for (Execution leg : spread.legs()) {
                    wanted.addAll(spreads.of(notice.account()).toLookUp(leg, spread.order(), true));
                }
            }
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

    /** A bust or correction that names no contract is read again in its trade's terms, if that has come. */
    private Meaning inItsTradesTerms(Meaning meaning) {
        return meaning.text().isEmpty()
                        || meaning.notices().isEmpty()
                        || !(meaning.notices().getFirst() instanceof Notice.Amended amended)
                ? meaning
                : targets.tradeOf(amended.target())
                        .map(trade -> reader.translate(meaning.text(), trade.instrument()))
                        .orElse(meaning);
    }

    private Plan plan(Meaning read, boolean wasRefused) {
        Meaning meaning = inItsTradesTerms(read);
        Plan plan = new Plan(meaning);
        meaning.doubts().forEach(plan.notes::add);
        for (Meaning.Refused trade : meaning.refused()) {
            plan.notes.addAll(namesakes.underBookedId(trade, meaning.refusal()));
        }
        meaning.unknownTimes().forEach(plan.notes::add);
        if (!meaning.refs().isEmpty() && !meaning.doubts().isEmpty()) {
            plan.notes.addAll(targets.forHolders(meaning.doubts().getFirst(), meaning.refs(), meaning));
        }
        for (int i = 0; i < meaning.notices().size(); i++) {
            plan = add(meaning.notices().get(i), meaning.extras().get(i), wasRefused, plan);
        }
        plan.notes.replaceAll(meaning::journaled);
        if (!meaning.claims().isEmpty()) {
            for (Input report : plan.reports) {
                addClaims(Unsaved.withoutOrder(report), meaning, plan.before);
            }
        }
        return plan;
    }

    private Plan add(Notice read, Extras extras, boolean wasRefused, Plan plan) {
        Notice notice = read instanceof Notice.Traded traded ? namesakes.asSaved(traded, extras) : read;
        if (notice instanceof Notice.Traded traded && extras.isPossResend()) {
            plan.notes.addAll(namesakes.inOtherAccounts(traded.execution()));
        } else if (notice instanceof Notice.Spread spread
                && extras.isPossResend()
                && !spread.legs().isEmpty()) {
            plan.notes.addAll(namesakes.inOtherAccounts(spread.legs().getFirst()));
        }
        Step step = step(notice, extras, wasRefused, plan.meaning);
        step.reports().forEach(plan.reports::add);
        step.notes().forEach(note -> addNote(note, plan));
        if (notice instanceof Notice.Spread spread
                && spread.legs().isEmpty()
                && !extras.charges().isEmpty()) {
            unpriced.ofSummary(
                    spread,
                    spreads.of(notice.account()).orderOf(spread.id(), spread.order()),
                    note -> addNote(note, plan));
            return plan.refused(step.refusal());
        }
        if (!step.refusal().isEmpty()) {
            return plan.refused(step.refusal());
        }
        ExecutionId charged = switch (notice) {
            case Notice.Traded traded -> {
                ExecutionId id = traded.execution().id();
                ExecutionId asRead = ((Notice.Traded) read).execution().id();
                plan.later.addAll(Namesakes.otherName(asRead, id, extras));
                yield id;
            }
            case Notice.Spread spread -> {
                plan.later.addAll(Namesakes.namesOfSummary(spread));

                yield spread.legs().isEmpty()
                        ? spread.id()
                        : spread.legs().getFirst().id();
            }
            case Notice.Amended _, Notice.SpreadAmended _ ->
                (ExecutionId) ((Report) step.reports().getFirst()).id();
        };
        extras.details(charged, notice).forEach(details -> addNote(details, plan));
        if (notice instanceof Notice.Traded traded) {
            spreads.of(charged.account()).orderOf(charged, traded.order()).ifPresent(order -> {
                unpriced.ofLeg(traded.execution(), order, note -> addNote(note, plan));
                if (step.reports().isEmpty()
                        && !extras.charges().isEmpty()
                        && order.hasNamesakeOf(traded.execution())) {
                    plan.notes.add(aboutCharges(
                            charged, "two legs have this ExecID and side, so the charges of one may be missing"));
                }
            });
        }
        if (extras.flaw().isEmpty()) {
            return plan;
        }
        plan.notes.add(aboutCharges(charged, extras.flaw()));
        return plan.refused(extras.flaw());
    }

    /** It has no ExecID, as a shard passes over a doubt about an identity that is booked. */
    private static UnbookedReport aboutCharges(ExecutionId trade, String cause) {
        return new UnbookedReport(
                trade.source(),
                trade.tradeDate(),
                "",
                trade.account(),
                trade.side(),
                "",
                trade.execId() + ": " + cause);
    }

    private void addNote(Input note, Plan plan) {
        List<Input> place = switch (note) {
            case ReportDetails details ->
                !details.isOfTrade() ? plan.before : correctsCharges ? plan.notes : plan.later;
            case FillTrace trace when trace.form() == FillTrace.Form.PLAIN -> plan.later;
            default -> plan.notes;
        };
        place.add(note);
    }

    private static void addClaims(Input report, Meaning meaning, List<Input> before) {
        String instrument = switch (report) {
            case Execution fill -> fill.instrument();
            case ExecutionCorrection correction -> correction.instrument();
            default -> "";
        };
        String claims = meaning.claims().get(instrument);
        if (claims != null) {
            before.add(new StatedTerms((ExecutionId) ((Report) report).id(), instrument, claims));
        }
    }

    private Step step(Notice notice, Extras extras, boolean wasRefused, Meaning meaning) {
        List<CapturedFill> captured = notice.captured();
        try {
            captured.forEach(fill -> fill.requireCertain(sightings));
        } catch (InvalidInputException e) {
            String cause = String.valueOf(e.getMessage());
            return new Step(List.of(), List.of(Step.unbooked(captured.getFirst().fill(), cause)), cause);
        }
        Step step = switch (notice) {
            case Notice.Traded traded -> spreads.of(notice.account()).fill(traded, wasRefused);
            case Notice.Spread spread -> spreads.of(notice.account()).summary(spread, extras.charges());
            case Notice.Amended amended -> targets.amendment(amended, meaning, extras);
            case Notice.SpreadAmended amended -> targets.amendment(amended, meaning, extras);
        };
        return captured.isEmpty()
                ? step
                : step.and(captured.stream().flatMap(CapturedFill::aliases).toList());
    }
}
