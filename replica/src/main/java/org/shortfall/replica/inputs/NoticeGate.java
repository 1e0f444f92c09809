package org.shortfall.replica.inputs;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import org.shortfall.model.Clock;
import org.shortfall.model.Timing;
import org.shortfall.protocol.Notice;
import org.shortfall.protocol.service.Failure;
import org.shortfall.protocol.service.Reply;

/** At a node of the deciding shard, holds firm-wide inputs back until every shard has the {@link Notice}. Safe on any thread. */
public final class NoticeGate {
    static final Failure UNHEARD = Failure.unavailable(
            "every shard must be told before a firm-wide input is accepted, and one does not answer, so nothing has changed."
                    + " If that shard is down, `shortfall attest-down` lets the others go on without it");

    /** A request keeps the notice open for several times as long, so an input that passes now has time to reach the journal. */
    private static final long GOOD_FOR_NS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final long PATIENCE_NS = TimeUnit.SECONDS.toNanos(2) + Timing.SLACK_NS;
    private static final long GLANCE_NS = TimeUnit.MILLISECONDS.toNanos(2);

    private final BooleanSupplier isGiven;
    private final BiConsumer<Notice, Reply<Boolean>> journal;
    private final BiConsumer<Long, Runnable> after;
    private final Clock clock;
    private CompletableFuture<Boolean> latest = CompletableFuture.completedFuture(false);
    private long askedNs;

    /**
     * @param journal replies once this replica has applied the request
     * @param after runs a task after so many nanoseconds
     */
    public NoticeGate(
            BooleanSupplier isGiven,
            BiConsumer<Notice, Reply<Boolean>> journal,
            BiConsumer<Long, Runnable> after,
            Clock clock) {
        this.isGiven = isGiven;
        this.journal = journal;
        this.after = after;
        this.clock = clock;
    }

    /** Completes with true once inputs may be journaled, or with false if some shard has not taken the notice in time. */
    synchronized CompletableFuture<Boolean> pass() {
        long nowNs = clock.monotonicNs();
        if (latest.isDone() && !(latest.resultNow() && nowNs - askedNs < GOOD_FOR_NS)) {
            CompletableFuture<Boolean> result = new CompletableFuture<>();
            latest = result;
            askedNs = nowNs;
            // A request gets no reply if its replica loads a snapshot meanwhile.
            after.accept(PATIENCE_NS, () -> result.complete(false));
            journal.accept(Notice.OPEN, Reply.of(_ -> await(result), _ -> result.complete(false)));
        }
        return latest;
    }

    private void await(CompletableFuture<Boolean> result) {
        if (isGiven.getAsBoolean()) {
            result.complete(true);
        } else if (!result.isDone()) {
            after.accept(GLANCE_NS, () -> await(result));
        }
    }
}
