package org.shortfall.replica.inputs;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.shortfall.ledger.Ledger;
import org.shortfall.ledger.Redefinitions;
import org.shortfall.model.Dividend;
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

    private final Queries queries;
    private volatile Function<Query.Vet, List<CompletableFuture<Objections>>> otherShards = _ -> List.of();

    public Vetting(Queries queries) {
        this.queries = queries;
    }

    public void reachOtherShardsBy(Function<Query.Vet, List<CompletableFuture<Objections>>> ask) {
        otherShards = ask;
    }

    /** Runs {@code admit} unless a shard objects or can't be asked: at once for nearly all bodies, or else on any thread. */
    public void vet(Body body, Ledger ledger, Reply<?> reply, Runnable admit) {
        List<Input> doubtful = body instanceof Records records
                ? records.inputs().stream()
                        .filter(input -> needsVetting(input, ledger))
                        .toList()
                : List.of();
        if (doubtful.isEmpty()) {
            admit.run();
            return;
        }
        Query.Vet query = new Query.Vet(doubtful);
        queries.answer(query, Gate.CONFIRMED, reply.after(own -> {
            CompletableFuture<List<String>> all = CompletableFuture.completedFuture(((Objections) own).reasons());
            for (CompletableFuture<Objections> other : otherShards.apply(query)) {
                all = all.thenCombine(
                        other,
                        (so, more) -> Stream.concat(so.stream(), more.reasons().stream())
                                .toList());
            }
            var _ = all.whenComplete((reasons, failure) -> {
                if (failure != null) {
                    reply.fail(Failure.unavailable(
                            "every shard must be asked before this change: " + failure.getMessage()));
                } else if (reasons.isEmpty()) {
                    admit.run();
                } else {
                    reply.fail(
                            Failure.invalid(reasons.stream().limit(MOST_NAMED).collect(Collectors.joining("; "))));
                }
            });
        }));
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
