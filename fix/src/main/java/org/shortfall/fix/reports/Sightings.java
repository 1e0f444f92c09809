package org.shortfall.fix.reports;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.shortfall.client.Consistency;
import org.shortfall.client.ShortfallClient;
import org.shortfall.model.Amendment;
import org.shortfall.model.Execution;
import org.shortfall.model.ExecutionAlias;
import org.shortfall.model.ExecutionCorrection;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.Input;
import org.shortfall.model.Sighting;
import org.shortfall.model.StrayAmendment;
import org.shortfall.protocol.service.Query;

/** Tells which reports came before: those that the cluster has, and those of this session that are on their way. */
final class Sightings {
    /** Even with the longest names, the question and its answer then fit in a message. */
    private static final int MOST_IN_QUERY = 2048;

    /** Longer than an election, and short enough that the session's other fills are saved before they count as late. */
    private static final Duration PATIENCE = Duration.ofSeconds(1);

    /** A shard has not answered in time, and nothing has been planned. */
    static final class Unanswered extends CompletionException {
        private static final long serialVersionUID = 1;

        final int shard;

        Unanswered(int shard) {
            super("shard " + shard + " has not answered a look-up");
            this.shard = shard;
        }
    }

    /** What a batch does about shards that may be down. */
    enum Patience {
        WAITS,
        /** It may throw {@link Unanswered}. */
        GIVES_UP,
        /** A shard is known to be down, so it throws {@link NeedsEveryShard} rather than ask them all. */
        AVOIDS_OTHER_SHARDS
    }

    /** Reports of these accounts must wait until every shard answers, and nothing has been planned. */
    static final class NeedsEveryShard extends CompletionException {
        private static final long serialVersionUID = 1;

        final transient Set<String> accounts;

        NeedsEveryShard(Set<String> accounts) {
            super("a report needs every shard");
            this.accounts = Set.copyOf(accounts);
        }
    }

    private final ShortfallClient client;
    private final Unsaved unsaved;
    private final Map<ExecutionId, Optional<Sighting>> known = new HashMap<>();
    private Patience patience = Patience.WAITS;

    Sightings(ShortfallClient client, Unsaved unsaved) {
        this.unsaved = unsaved;
        this.client = client;
    }

    void beginBatch(Patience patience) {
        known.clear();
        this.patience = patience;
    }

    /** Comes before whatever would wait for a shard that is down. */
    private void requireEveryShard() {
        if (patience == Patience.AVOIDS_OTHER_SHARDS) {
            throw new NeedsEveryShard(Set.of());
        }
        if (patience == Patience.GIVES_UP) {
            IntStream.rangeClosed(1, client.cluster().shardCount())
                    .mapToObj(shard -> ask(shard, List.of(), true))
                    .toList()
                    .forEach(CompletableFuture::join);
            patience = Patience.WAITS;
        }
    }

    private Optional<Input> onItsWay(ExecutionId id) {
        return unsaved.find(id);
    }

    /**
     * Looks them all up at once, for the rest of this batch.
     *
     * @param mayGiveUp it may throw {@link Unanswered}
     */
    void fetch(Collection<ExecutionId> ids, boolean mayGiveUp) {
        // In this order, a report that is acknowledged meanwhile is found in one place or the other.
        for (ExecutionId id : ids) {
            onItsWay(id).ifPresent(report -> known.put(id, Optional.of(sighting(id, report))));
        }
        List<ExecutionId> wanted =
                ids.stream().distinct().filter(id -> !known.containsKey(id)).toList();
        var calls = wanted.stream()
                .collect(Collectors.groupingBy(id -> client.cluster().shardOf(id.account())))
                .entrySet()
                .stream()
                .flatMap(shard -> shard.getValue().stream()
                        .gather(Gatherers.windowFixed(MOST_IN_QUERY))
                        .map(some -> ask(shard.getKey(), some, mayGiveUp)))
                .toList();
        calls.forEach(call -> call.join().forEach(each -> known.put(each.id(), Optional.of(each))));
        wanted.forEach(id -> known.putIfAbsent(id, Optional.empty()));
    }

    private CompletableFuture<List<Sighting>> ask(int shard, List<ExecutionId> ids, boolean mayGiveUp) {
        CompletableFuture<List<Sighting>> answer = client.query(shard, new Query.Reported(ids), Consistency.CONFIRMED)
                .thenApply(seen -> seen.value().sightings());
        return mayGiveUp
                ? answer.orTimeout(PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
                        .exceptionallyCompose(_ -> CompletableFuture.failedFuture(new Unanswered(shard)))
                : answer;
    }

    /** Returns once every shard has it. */
    void announce(StrayAmendment stray) {
        requireEveryShard();
        client.submitAll(List.of(stray)).join();
    }

    List<Sighting> forAnyone(Query.ReportedForAnyone query) {
        requireEveryShard();
        List<Sighting> found = new ArrayList<>();
        for (ExecutionId id : unsaved.matching(each -> query.execIds().contains(each.execId())
                && (query.tradeDate() == null || each.tradeDate().equals(query.tradeDate())))) {
            onItsWay(id).ifPresent(report -> found.add(sighting(id, report)));
        }
        client.queryEveryShard(query, Consistency.CONFIRMED)
                .join()
                .value()
                .forEach(shard -> found.addAll(shard.sightings()));
        return found;
    }

    /** Those that were seen, in the order given. */
    List<Sighting> among(List<ExecutionId> ids) {
        fetch(ids, false);
        return ids.stream()
                .flatMap(id -> known.getOrDefault(id, Optional.empty()).stream())
                .toList();
    }

    /** The trade that a report is, names or amends, even if some of the way there is not saved yet. */
    Optional<Execution> tradeOf(Sighting seen) {
        Set<ExecutionId> passed = new HashSet<>();
        Optional<Sighting> at = Optional.of(seen);
        while (at.isPresent() && at.get().trade() == null && passed.add(at.get().id())) {
            ExecutionId id = at.get().id();
            ExecutionId named = switch (onItsWay(id).orElse(null)) {
                case ExecutionAlias alias -> alias.target();
                case Amendment.OfExecution amendment -> amendment.target();
                // It may have been saved since it was seen.
                case null, default -> {
                    known.remove(id);
                    yield id;
                }
            };
            at = among(List.of(named)).stream().findFirst();
        }
        return at.map(Sighting::trade);
    }

    boolean has(ExecutionId id) {
        return !among(List.of(id)).isEmpty();
    }

    private static Sighting sighting(ExecutionId id, Input report) {
        return report instanceof Execution trade
                ? new Sighting(id, trade.timeNs(), trade, 0)
                : new Sighting(id, 0, null, report instanceof ExecutionCorrection correction ? correction.timeNs() : 0);
    }
}
