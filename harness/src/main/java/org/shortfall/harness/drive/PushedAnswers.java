package org.shortfall.harness.drive;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import org.shortfall.client.AnswerListener;
import org.shortfall.client.AnswerUpdate;
import org.shortfall.client.Consistency;
import org.shortfall.client.ShortfallClient;
import org.shortfall.client.ShortfallException;
import org.shortfall.harness.results.Meter;
import org.shortfall.harness.workload.WorkloadAccounts;
import org.shortfall.model.Answer;
import org.shortfall.model.Token;

/**
 * One load process's subscription to accounts' answers. It checks every answer, and remembers when its cursor passed each position.
 * A gateway later says by which position it had saved a fill, and that tells when the fill's answer had come.
 */
final class PushedAnswers implements AnswerListener, AutoCloseable {
    /** About a minute of updates at the peak. A receipt that comes later than that is timed by the oldest that is kept. */
    private static final int MOST_REMEMBERED = 1 << 16;

    /** Another site's copy of a fill can be answered before this one is due, as the load hosts' clocks differ. */
    private static final long LEEWAY_NS = 50_000_000;

    private static final CompletionStage<?> READY = CompletableFuture.completedStage(true);

    private final Stage stage;
    private final WorkloadAccounts accounts;
    private final ShortfallClient client;
    private final AnswerCheck check;
    private final AtomicLongArray answeredNs;
    private final AtomicLongArray staleNs;
    private final long[] positions;
    private final List<Passes> passesByShard;
    private volatile boolean isClosed;

    /** What came of a fill's wait. */
    enum Result {
        FRESH,
        STALE,
        MISSING
    }

    PushedAnswers(Stage stage) {
        this.stage = stage;
        accounts = stage.workload().accounts();
        check = new AnswerCheck(stage);
        answeredNs = never(accounts.count());
        staleNs = never(accounts.count());
        positions = new long[accounts.count()];
        client = stage.openClient();
        passesByShard = IntStream.range(0, client.cluster().shardCount())
                .mapToObj(_ -> new Passes())
                .toList();
        var _ = client.subscribeToAnswers(client.token(), Consistency.SESSION, this);
    }

    private static AtomicLongArray never(int count) {
        AtomicLongArray times = new AtomicLongArray(count);
        IntStream.range(0, count).forEach(account -> times.set(account, Long.MIN_VALUE));
        return times;
    }

    /** Complete once this is closed. */
    Meter meter() {
        return check.meter();
    }

    /** Gives the time at which this shard's cursor first reached the token. */
    CompletableFuture<Long> whenDelivered(int shard, Token token) {
        return passesByShard.get(shard - 1).when(token.position(shard));
    }

    /** For a fill whose position has been delivered. Any stale answer since it was due counts, although a later one may be fresh. */
    Result resultOf(int account, long scheduledNs) {
        if (answeredNs.get(account) < scheduledNs - LEEWAY_NS) {
            return Result.MISSING;
        }
        return staleNs.get(account) >= scheduledNs - LEEWAY_NS ? Result.STALE : Result.FRESH;
    }

    @Override
    public CompletionStage<?> onUpdate(AnswerUpdate update) {
        long nowNs = stage.clock().nowNs();
        for (Answer answer : update.answers()) {
            int account = accounts.indexOf(answer.account());
            if (account >= 0) {
                take(account, answer, nowNs);
            }
        }
        passesByShard.get(update.shard() - 1).onCursor(update.cursor().position(update.shard()), nowNs);
        return READY;
    }

    private void take(int account, Answer answer, long nowNs) {
        if (answer.tag().position() < positions[account]) {
            check.meter().wrongs().add("position " + positions[account] + " was pushed, and then " + answer);
        }
        positions[account] = answer.tag().position();
        // The subscription begins with every account, before the feeds have started.
        if (nowNs >= 0) {
            check.countFirst(answer, nowNs);
            if (check.checkAndTellIfStale(account, answer, nowNs)) {
                staleNs.lazySet(account, nowNs);
            }
        } else if (answer.stale()) {
            staleNs.lazySet(account, nowNs);
        }
        answeredNs.lazySet(account, nowNs);
    }

    @Override
    public void onFailure(ShortfallException failure) {
        if (!isClosed) {
            passesByShard.forEach(passes -> passes.fail(failure));
        }
    }

    @Override
    public void close() {
        isClosed = true;
        client.close();
    }

    /** When one shard's cursor reached each position. */
    private static final class Passes {
        private record Waiter(long position, CompletableFuture<Long> timeNs) {}

        private final NavigableMap<Long, Long> timesNs = new TreeMap<>();
        private final List<Waiter> waiting = new ArrayList<>();
        private final CompletableFuture<Long> failed = new CompletableFuture<>();

        synchronized CompletableFuture<Long> when(long position) {
            Map.Entry<Long, Long> reached = timesNs.ceilingEntry(position);
            if (reached != null) {
                return CompletableFuture.completedFuture(reached.getValue());
            } else if (failed.isDone()) {
                return failed;
            }
            waiting.add(new Waiter(position, new CompletableFuture<>()));
            return waiting.getLast().timeNs;
        }

        synchronized void onCursor(long position, long nowNs) {
            timesNs.putIfAbsent(position, nowNs);
            if (timesNs.size() > MOST_REMEMBERED) {
                timesNs.pollFirstEntry();
            }
            waiting.removeIf(waiter -> waiter.position <= position && waiter.timeNs.complete(nowNs));
        }

        synchronized void fail(ShortfallException failure) {
            failed.completeExceptionally(failure);
            waiting.forEach(waiter -> waiter.timeNs.completeExceptionally(failure));
        }
    }
}
