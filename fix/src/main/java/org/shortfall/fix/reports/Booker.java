package org.shortfall.fix.reports;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.shortfall.client.Ack;
import org.shortfall.client.ClusterDirectory;
import org.shortfall.client.ShortfallClient;
import org.shortfall.client.ShortfallException;
import org.shortfall.cluster.FixSession;
import org.shortfall.fix.Result;
import org.shortfall.fix.reports.Planner.Plan;
import org.shortfall.model.Execution;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.Input;
import org.shortfall.model.OrderSummary;
import org.shortfall.model.Outcome;
import org.shortfall.model.Report;
import org.shortfall.model.SourceGap;
import org.shortfall.model.UnbookedAmendment;
import org.shortfall.model.UnbookedReport;

/** Books one session's messages. Whatever reports a trade and is not booked leaves a doubt on its account. */
public final class Booker {
    /**
     * What became of a message.
     *
     * @param refId its ExecID or TradeReportID, or empty
     * @param reason why it is rejected; otherwise empty
     */
    public record Settled(Result result, String msgType, String refId, String reason) {}

    private record Judged(Outcome outcome, String reason) {}

    private final String source;
    private final ShortfallClient client;
    private final Unsaved unsaved = new Unsaved();
    private final Planner planner;

    public Booker(FixSession session, ShortfallClient client, ClusterDirectory directory) {
        source = session.source();
        this.client = client;
        planner = new Planner(session, directory, client, unsaved);
    }

    /**
     * Takes the text of application messages, in the order received, and may wait for look-ups. It completes once all their fills
     * and doubts are saved. If it fails, call again with the same messages.
     *
     * @param cameNs the {@link System#nanoTime} by which all had come
     * @throws CompletionException if a look-up fails. No later message may then be given before these, as it would be read
     *     without them
     */
    public CompletableFuture<List<Settled>> book(List<String> messages, long cameNs) {
        return save(planner.plan(messages, cameNs));
    }

    /** The same, for messages that have just come. */
    public CompletableFuture<List<Settled>> book(List<String> messages) {
        return book(messages, System.nanoTime());
    }

    private CompletableFuture<List<Settled>> save(Planner.Planned planned) {
        return submit(planned.batch().inputs)
                .thenComposeAsync(outcomes -> settle(planned, outcomes.iterator()), Thread::startVirtualThread)
                .whenComplete((_, failure) -> {
                    if (failure == null) {
                        unsaved.answered(planned.batch());
                    } else {
                        unsaved.failed(planned.batch());
                    }
                });
    }

    private CompletableFuture<List<Settled>> settle(Planner.Planned planned, Iterator<Judged> outcomes) {
        List<Settled> settled = new ArrayList<>(planned.plans().size());
        List<Input> doubts = new ArrayList<>();
        for (Plan plan : planned.plans()) {
            settled.add(settle(plan, outcomes, doubts));
        }
        return doubts.isEmpty()
                ? completedFuture(settled)
                : submitDoubts(doubts).thenApply(_ -> settled);
    }

    private CompletableFuture<?> submitDoubts(List<Input> doubts) {
        return submit(doubts)
                .thenComposeAsync(
                        outcomes -> {
                            Iterator<Judged> each = outcomes.iterator();
                            return submit(doubts.stream()
                                    .flatMap(doubt -> asBeforeVersion5(doubt, each.next()).stream())
                                    .toList());
                        },
                        Thread::startVirtualThread);
    }

    /** What a cluster in the middle of an upgrade takes in the place of a doubt that it has refused. */
    private static Optional<Input> asBeforeVersion5(Input note, Judged judged) {
        return judged.outcome == Outcome.REFUSED && note instanceof UnbookedAmendment amendment
                ? Optional.of(amendment.report())
                : Optional.empty();
    }

    /** Flags every account, since messages that are missing may be any account's. */
    public CompletableFuture<?> openGap(String gap, String cause) {
        // Until version 3 takes effect, the doubt can only be listed.
        return submit(List.of(new SourceGap(source, gap, cause)))
                .thenCompose(judged -> judged.getFirst().outcome == Outcome.REFUSED
                        ? submit(List.of(new UnbookedReport(source, null, gap, "", null, "", cause)))
                        : completedFuture(judged));
    }

    /** A shard raises the doubt about a conflict itself. A refusal may leave no trace there, so its doubt is sent. */
    private static Settled settle(Plan plan, Iterator<Judged> outcomes, List<Input> doubts) {
        String reason = plan.refusal();
        boolean saved = false;
        plan.before().forEach(_ -> outcomes.next());
        for (Input input : plan.reports()) {
            Report report = (Report) Unsaved.withoutOrder(input);
            Judged judged = outcomes.next();
            saved |= judged.outcome == Outcome.SAVED;
            if (judged.outcome == Outcome.CONFLICT) {
                reason = report.id() + " was saved before with other content";
            } else if (judged.outcome == Outcome.REFUSED) {
                reason = judged.reason;
                doubts.add(plan.meaning().journaled(Step.unbooked(report, reason)));
            }
        }
        plan.notes().forEach(note -> asBeforeVersion5(note, outcomes.next()).ifPresent(doubts::add));
        Meaning meaning = plan.meaning();
        Result result = !reason.isEmpty() ? Result.REJECTED : resultOf(plan, saved);
        return new Settled(result, meaning.type(), meaning.givenId(), reason);
    }

    private static Result resultOf(Plan plan, boolean isSaved) {
        List<Notice> notices = plan.meaning().notices();
        if (notices.isEmpty()) {
            return Result.IGNORED;
        }
        boolean booksNoLeg = notices.getFirst() instanceof Notice.Spread
                && plan.reports().stream()
                        .allMatch(report -> report instanceof Execution fill && OrderSummary.is(fill));
        return booksNoLeg ? Result.SUMMARY : isSaved ? Result.SAVED : Result.DUPLICATE;
    }

    /** A node refuses a batch whole, and only the report at fault may be rejected. */
    private CompletableFuture<List<Judged>> submit(List<Input> inputs) {
        return client.submitAll(inputs)
                .thenApply(acks -> acks.stream().map(Booker::judged).toList())
                .exceptionallyComposeAsync(failure -> isolate(inputs, failure), Thread::startVirtualThread);
    }

    private CompletableFuture<List<Judged>> isolate(List<Input> inputs, Throwable failure) {
        if (!isInvalid(failure)) {
            return CompletableFuture.failedFuture(failure);
        }
        if (inputs.size() == 1) {
            String cause = String.valueOf(requireNonNull(failure.getCause()).getMessage());
            return completedFuture(List.of(new Judged(Outcome.REFUSED, cause)));
        }
        int half = inputs.size() / 2;
        return submit(inputs.subList(0, half))
                .thenCombine(
                        submit(inputs.subList(half, inputs.size())),
                        (first, second) ->
                                Stream.concat(first.stream(), second.stream()).toList());
    }

    /** Whether the cluster has refused the call that failed so, as a node of an older release does with what it does not know. */
    public static boolean isInvalid(Throwable wrapped) {
        return wrapped.getCause() instanceof ShortfallException refusal
                && refusal.reason() == ShortfallException.Reason.INVALID;
    }

    private static Judged judged(Ack ack) {
        return new Judged(
                ack.reason().endsWith(ExecutionId.SAVED_BEFORE) ? Outcome.DUPLICATE : ack.outcome(), ack.reason());
    }
}
