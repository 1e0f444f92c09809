package org.shortfall.fix.reports;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The messages that wait for a shard which has not answered a look-up. What a report means depends on the earlier ones of its
 * account, so all of that account's wait in order: see {@link Detours}. Safe on any thread.
 */
final class Backlogs implements AutoCloseable {
    private static final int MOST_IN_BATCH = 8192;
    private static final Duration PAUSE = Duration.ofMillis(200);

    private record Waiting(String message, CompletableFuture<Booker.Settled> settled) {}

    private record Backlog(Queue<Waiting> messages, Set<String> accounts, AtomicBoolean isAnswering, Thread thread) {}

    private final Map<Integer, Backlog> byShard = new ConcurrentHashMap<>();
    private final IntConsumer ask;
    private final Function<List<String>, CompletableFuture<List<Booker.Settled>>> book;
    private volatile boolean isClosed;

    /**
     * @param ask returns once a shard has answered a question, or throws {@link CompletionException}
     * @param book waits for its look-ups, and throws the same if one fails
     */
    Backlogs(IntConsumer ask, Function<List<String>, CompletableFuture<List<Booker.Settled>>> book) {
        this.ask = ask;
        this.book = book;
    }

    /** The accounts that have joined each backlog. It waits a moment for one that is being booked, which a busy session would otherwise never end. */
    Map<Integer, Set<String>> accountsByShard() {
        try {
            for (Backlog backlog : byShard.values()) {
                if (backlog.isAnswering.get()) {
                    var _ = backlog.thread.join(PAUSE);
                }
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        return byShard.entrySet().stream()
                .collect(Collectors.toMap(Map.Entry::getKey, each -> each.getValue().accounts));
    }

    synchronized CompletableFuture<Booker.Settled> add(int shard, String message, Set<String> accounts) {
        Waiting waiting = new Waiting(message, new CompletableFuture<>());
        Backlog backlog = byShard.computeIfAbsent(shard, this::open);
        backlog.messages.add(waiting);
        backlog.accounts.addAll(accounts);
        return waiting.settled;
    }

    private Backlog open(int shard) {
        Queue<Waiting> messages = new ArrayDeque<>();
        AtomicBoolean isAnswering = new AtomicBoolean();
        return new Backlog(
                messages,
                ConcurrentHashMap.newKeySet(),
                isAnswering,
                Thread.startVirtualThread(() -> drain(shard, messages, isAnswering)));
    }

    /** If the session stops, its bookmark is before these messages. */
    private void drain(int shard, Queue<Waiting> messages, AtomicBoolean isAnswering) {
        List<Waiting> batch = next(shard, messages);
        while (!batch.isEmpty() && !isClosed) {
            if (tryToBook(shard, batch, isAnswering)) {
                batch = next(shard, messages);
            } else {
                LockSupport.parkNanos(PAUSE.toNanos());
            }
        }
    }

    /** Ends the backlog if it is empty. */
    private synchronized List<Waiting> next(int shard, Queue<Waiting> messages) {
        if (messages.isEmpty()) {
            byShard.remove(shard);
        }
        return Stream.generate(messages::remove)
                .limit(Math.min(messages.size(), MOST_IN_BATCH))
                .toList();
    }

    /** It asks first, because a look-up that waits holds up the other shards' messages. */
    private boolean tryToBook(int shard, List<Waiting> batch, AtomicBoolean isAnswering) {
        CompletableFuture<List<Booker.Settled>> booked;
        try {
            if (!isAnswering.get()) {
                ask.accept(shard);
                isAnswering.set(true);
            }
            booked = book.apply(batch.stream().map(Waiting::message).toList());
        } catch (CompletionException lookUpFailed) {
            isAnswering.set(false);
            return false;
        } catch (RuntimeException e) {
            booked = CompletableFuture.failedFuture(e);
        }
        var _ = booked.whenComplete((results, failure) -> {
            for (int i = 0; i < batch.size(); i++) {
                if (failure == null) {
                    batch.get(i).settled.complete(results.get(i));
                } else {
                    batch.get(i).settled.completeExceptionally(failure);
                }
            }
        });
        return true;
    }

    @Override
    public void close() {
        isClosed = true;
    }
}
