package org.shortfall.replica.inputs;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.shortfall.ledger.Ledger;
import org.shortfall.ledger.Redefinitions;
import org.shortfall.model.Dividend;
import org.shortfall.model.FirmOrder;
import org.shortfall.model.Input;
import org.shortfall.protocol.Body;
import org.shortfall.protocol.Records;
import org.shortfall.protocol.service.Failure;
import org.shortfall.protocol.service.Gate;
import org.shortfall.protocol.service.Objections;
import org.shortfall.protocol.service.Query;
import org.shortfall.protocol.service.Reply;
import org.shortfall.replica.queries.Queries;

/** Asks every shard about the few firm-wide inputs that one might have to turn down, before they enter the order. */
public final class Vetting {
    private static final int MOST_NAMED = 10;

    private static final CompletableFuture<Optional<Failure>> NO_REFUSAL =
            CompletableFuture.completedFuture(Optional.empty());

    /** The last body of a connection that is waiting. */
    private record Turn(CompletableFuture<?> ended, boolean asksOthers) {
        /**
         * Another shard may be down, and callers share connections, so fills must not wait for one. With several shards the
         * client keeps a list's fills behind its terms.
         */
        boolean isPassedBy(Body body) {
            return asksOthers
                    && !(body instanceof Records records
                            && records.inputs().stream().anyMatch(FirmOrder::isOrdered));
        }
    }

    private final Map<Long, Turn> turns = new ConcurrentHashMap<>();
    private final Queries queries;
    private final Executor executor;
    private volatile Function<Query.Vet, List<CompletableFuture<Objections>>> otherShards = _ -> List.of();

    /** {@code executor} admits the bodies that had to wait. */
    public Vetting(Queries queries, Executor executor) {
        this.executor = executor;
        this.queries = queries;
    }

    public void reachOtherShardsBy(Function<Query.Vet, List<CompletableFuture<Objections>>> ask) {
        otherShards = ask;
    }

    /**
     * Runs {@code admit} unless a shard objects or can't be asked: at once for nearly all bodies, or else on any thread. A
     * body waits for an earlier one of its connection that is being asked about. One thread makes all of a connection's calls.
     */
    public void vet(Body body, long connection, Ledger ledger, Reply<?> reply, Runnable admit) {
        CompletableFuture<Optional<Failure>> refusal = ask(body, ledger);
        Turn before = turns.get(connection);

        CompletableFuture<?> ended = (before != null && !before.isPassedBy(body)
                        ? after(before).thenCompose(_ -> refusal)
                        : refusal)
                .thenAccept(found -> found.ifPresentOrElse(reply::fail, admit));
        if (!ended.isDone()) {
            Turn turn = new Turn(ended, body instanceof Records records && records.toCarry());
            turns.put(connection, turn);
            var _ = ended.whenComplete((_, _) -> turns.remove(connection, turn));
        }
    }

    /** It goes by way of the executor, so that a long queue does not unwind on one stack. */
    private CompletableFuture<Boolean> after(Turn before) {
        CompletableFuture<Boolean> due = new CompletableFuture<>();
        var _ = before.ended.whenComplete((_, _) -> executor.execute(() -> due.complete(true)));
        return due;
    }

    private CompletableFuture<Optional<Failure>> ask(Body body, Ledger ledger) {
        List<Input> doubtful = body instanceof Records records
                ? records.inputs().stream()
                        .filter(input -> needsVetting(input, ledger))
                        .toList()
                : List.of();
        if (doubtful.isEmpty()) {
            return NO_REFUSAL;
        }
        Query.Vet query = new Query.Vet(doubtful);
        CompletableFuture<Optional<Failure>> refusal = new CompletableFuture<>();
        queries.answer(
                query,
                Gate.CONFIRMED,
                Reply.of(
                        own -> askOthers(query, (Objections) own, refusal),
                        failure -> refusal.complete(Optional.of(failure))));
        return refusal;
    }

    private void askOthers(Query.Vet query, Objections own, CompletableFuture<Optional<Failure>> refusal) {
        CompletableFuture<List<String>> all = CompletableFuture.completedFuture(own.reasons());
        for (CompletableFuture<Objections> other : otherShards.apply(query)) {
            all = all.thenCombine(
                    other,
                    (so, more) ->
                            Stream.concat(so.stream(), more.reasons().stream()).toList());
        }
        var _ = all.whenComplete((reasons, failure) -> {
            if (failure != null) {
                refusal.complete(Optional.of(
                        Failure.unavailable("every shard must be asked before this change: " + failure.getMessage())));
            } else if (reasons.isEmpty()) {
                refusal.complete(Optional.empty());
            } else {
                refusal.complete(Optional.of(
                        Failure.invalid(reasons.stream().limit(MOST_NAMED).collect(Collectors.joining("; ")))));
            }
        });
    }

    private static boolean needsVetting(Input input, Ledger ledger) {
        return input instanceof Dividend
                || Redefinitions.changedBy(
                                input,
                                name -> ledger.terms(
                                        ledger.names().instruments().id(name)),
                                (_, stated) -> stated)
                        != null;
    }
}
