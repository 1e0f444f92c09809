package org.shortfall.fix.reports;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.shortfall.client.Consistency;
import org.shortfall.client.ShortfallClient;
import org.shortfall.model.FillTrace;
import org.shortfall.model.Input;
import org.shortfall.protocol.service.Query;

/**
 * A session's {@link Spreads}, one for each shard's accounts. After each Logon they are given that shard's {@link FillTrace}s, so
 * a report means the same whichever node read those before it. Only {@link #takeUp} and {@link #lateDoubts} are safe on any thread.
 */
final class SpreadsByShard {
    /** A plain fill waits this long for its shard's traces, since one that is down must not hold up the others' fills. */
    private static final long PATIENCE_MS = 1000;

    private final class Shard {
        final Spreads spreads = new Spreads(sightings, turns);
        int askedAt;
        int recalledAt;

        @Nullable
        CompletableFuture<List<FillTrace>> answer;

        /** Those that have been read without the traces. */
        final Set<Notice.Traded> lateFills = new LinkedHashSet<>();
    }

    private final String source;
    private final ShortfallClient client;
    private final Sightings sightings;
    private final Map<Integer, Shard> shards = new HashMap<>();
    private final AtomicLong turns = new AtomicLong();
    private final AtomicInteger logons = new AtomicInteger(1);
    private final Set<Input> lateDoubts = ConcurrentHashMap.newKeySet();

    SpreadsByShard(String source, ShortfallClient client, Sightings sightings) {
        this.source = source;
        this.client = client;
        this.sightings = sightings;
    }

    /** Another node may have had the session since this one last did. */
    void takeUp() {
        logons.incrementAndGet();
    }

    Spreads of(String account) {
        return shard(client.cluster().shardOf(account)).spreads;
    }

    private Shard shard(int number) {
        return shards.computeIfAbsent(number, _ -> new Shard());
    }

    /** Precedes the planning of a batch. Returns the shards that must be {@linkplain #recall recalled} once it is saved. */
    Set<Integer> recallFor(List<Meaning> meanings) {
        Set<Integer> late = new HashSet<>();
        for (Meaning meaning : meanings) {
            for (Notice notice : meaning.notices()) {
                int number = client.cluster().shardOf(notice.account());
                if (!(notice instanceof Notice.Traded traded) || traded.isLeg() || answersInTime(number)) {
                    recall(number);
                } else {
                    shard(number).lateFills.add(traded);
                    late.add(number);
                }
            }
        }
        return late;
    }

    private boolean answersInTime(int number) {
        Shard shard = shard(number);
        if (shard.recalledAt == logons.get()) {
            return true;
        }
        CompletableFuture<Boolean> isAnswered = ask(number).handle((_, failure) -> failure == null);
        return !shard.lateFills.isEmpty()
                ? isAnswered.getNow(false)
                : isAnswered.completeOnTimeout(false, PATIENCE_MS, MILLISECONDS).join();
    }

    /** It waits for the shard, unless that has answered since the last Logon. */
    void recall(int number) {
        Shard shard = shard(number);
        if (shard.recalledAt != logons.get()) {
            shard.spreads.recall(ask(number).join());
            shard.lateFills.forEach(fill -> shard.spreads.readAgain(fill).ifPresent(lateDoubts::add));
            shard.recalledAt = shard.askedAt;
            shard.answer = null;
            shard.lateFills.clear();
        }
    }

    /** Those about fills that were read without the traces. The caller removes each once it is saved. */
    Set<Input> lateDoubts() {
        return lateDoubts;
    }

    /** A node of an older release refuses the question, and has none. */
    private CompletableFuture<List<FillTrace>> ask(int number) {
        Shard shard = shard(number);
        CompletableFuture<List<FillTrace>> answer = shard.answer;
        if (answer == null || answer.isCompletedExceptionally() || shard.askedAt != logons.get()) {
            shard.askedAt = logons.get();
            answer = client.query(number, new Query.FillTraces(source), Consistency.CONFIRMED)
                    .thenApply(seen -> seen.value().traces())
                    .exceptionallyCompose(failure -> Booker.isInvalid(failure)
                            ? completedFuture(List.of())
                            : CompletableFuture.failedFuture(failure));
            shard.answer = answer;
        }
        return answer;
    }
}
