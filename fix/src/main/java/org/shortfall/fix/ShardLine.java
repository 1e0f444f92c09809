package org.shortfall.fix;

import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.shortfall.fix.reports.Booker;
import org.shortfall.model.Input;
import org.shortfall.model.Outcome;
import org.shortfall.model.SessionProgress;
import org.shortfall.model.SessionProgress.State;
import org.shortfall.protocol.Records;

/**
 * Carries a session's reports to one shard, one at a time and each until it is saved. Of those that wait, only each
 * connection's latest is kept, so a shard that is down costs no memory and holds up no other.
 */
final class ShardLine implements AutoCloseable {
    private static final Duration RETRY_PAUSE = Duration.ofMillis(100);

    private record Waiting(Status status, CompletableFuture<Boolean> saved) {}

    private record Acknowledged(Status status, long atNs) {}

    private final String source;
    private final String session;
    private final String node;
    private final int shard;
    private final Shards shards;
    private final SequencedMap<Long, Waiting> waiting = new LinkedHashMap<>();
    private final Scheduler scheduler;
    private final Runnable stop;

    // These are the thread's own.
    private final Map<Long, Acknowledged> acknowledged = new HashMap<>();

    ShardLine(String source, String session, String node, int shard, Shards shards, Scheduler scheduler) {
        this.scheduler = scheduler;
        this.source = source;
        this.session = session;
        this.node = node;
        this.shard = shard;
        this.shards = shards;
        stop = scheduler.repeat(
                new Scheduler.Job("fix-" + session + "-shard-" + shard, this::hasWaiting, this::carryNext, () -> {}));
    }

    synchronized CompletableFuture<?> add(Status status) {
        Waiting replaced = waiting.get(status.connection());
        Waiting latest = new Waiting(status, replaced == null ? new CompletableFuture<>() : replaced.saved);
        waiting.put(status.connection(), latest);
        notifyAll();
        return latest.saved;
    }

    private synchronized Waiting take() throws InterruptedException {
        while (waiting.isEmpty()) {
            wait();
        }
        return waiting.pollFirstEntry().getValue();
    }

    private synchronized boolean hasWaiting() {
        return !waiting.isEmpty();
    }

    private void carryNext() throws InterruptedException {
        Waiting next = take();
        carry(next.status);
        next.saved.complete(true);
    }

    private void carry(Status status) throws InterruptedException {
        Acknowledged before = acknowledged.remove(status.connection());
        if (before == null && status.state() == State.ABANDONED && status.logonNumber() == 0) {
            return;
        }
        SessionProgress.Timing timing = before == null
                ? null
                : new SessionProgress.Timing(
                        before.status.serial(),
                        status.madeNs() - before.atNs,
                        status.heardNs() - before.atNs,
                        status.provedNs().isPresent() ? status.provedNs().getAsLong() - before.atNs : null);
        save(reportOf(status, timing));
        if (!status.isLast()) {
            acknowledged.put(status.connection(), new Acknowledged(status, scheduler.monotonicNs()));
        }
    }

    private SessionProgress reportOf(Status status, SessionProgress.@Nullable Timing timing) {
        return new SessionProgress(
                source,
                session,
                node,
                status.connection(),
                status.serial(),
                status.state(),
                status.bookmark(),
                status.continues(),
                timing,
                status.logonNumber(),
                null,
                status.logonSentNs());
    }

    /** On any thread. It passes those that wait. */
    void sendAhead(Status status, List<Long> follows, Runnable onSaved) {
        Records body = new Records(
                ThreadLocalRandom.current().nextLong(),
                List.of(reportOf(status, null).ahead(follows)));
        var _ = shards.sendBehindFills(shard, body).thenAccept(receipt -> {
            if (receipt.outcomes()[0] == Outcome.SAVED) {
                onSaved.run();
            }
        });
    }

    private void save(Input report) throws InterruptedException {
        Records body = new Records(ThreadLocalRandom.current().nextLong(), List.of(report));
        while (true) {
            try {
                shards.send(shard, body).get();
                return;
            } catch (ExecutionException e) {
                if (!Booker.isInvalid(e)) {
                    Thread.sleep(RETRY_PAUSE);
                    continue;
                }
                // During an upgrade, another shard's node may run an earlier release, which rejects a new field.
                Records older = body.neededVersion()
                        .previousAmongPeers()
                        .map(body::asIn)
                        .orElse(body);
                if (older.inputs().equals(body.inputs())) {
                    return;
                }
                body = older;
            }
        }
    }

    @Override
    public void close() {
        stop.run();
    }
}
