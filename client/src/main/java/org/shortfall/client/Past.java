package org.shortfall.client;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.shortfall.model.Activity;
import org.shortfall.model.Answer;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Limits;
import org.shortfall.model.Moment;
import org.shortfall.model.Movement;
import org.shortfall.model.Reason;
import org.shortfall.model.Tag;
import org.shortfall.model.Token;
import org.shortfall.protocol.service.AccountAt;
import org.shortfall.protocol.service.Forecast;
import org.shortfall.protocol.service.Listing;
import org.shortfall.protocol.service.Query;
import org.shortfall.protocol.service.Supposition;

/**
 * Questions about earlier moments, which a node answers by replaying its files. Answers are marked stale. A call fails if
 * the moment is in the future, or older than the node's history.
 */
public final class Past {
    private final ShortfallClient client;
    private final Consistency consistency;

    Past(ShortfallClient client, Consistency consistency) {
        this.client = client;
        this.consistency = consistency;
    }

    public CompletableFuture<Seen<Answer>> read(String account, Moment at) {
        return askAt(shardOf(account), at, position -> new Query.AsOf(List.of(new AccountAt(account, position))))
                .thenApply(
                        seen -> seen.map(listing -> listing.answers().getFirst().staleFor(seen.staleReasons())));
    }

    public CompletableFuture<Seen<Forecast>> whatIf(String account, Moment at, Supposition supposition) {
        return askAt(shardOf(account), at, position -> new Query.WhatIf(account, position, supposition))
                .thenApply(seen -> seen.map(forecast ->
                        new Forecast(forecast.actual().staleFor(seen.staleReasons()), forecast.supposed())));
    }

    public CompletableFuture<Seen<Movement>> why(String account, Moment from, Moment to) {
        return askBetween(account, from, to, (first, last) -> new Query.Why(account, first, last));
    }

    /** The latest {@code limit} fills and cash movements that were journaled after one moment and up to the other. */
    public CompletableFuture<Seen<Activity>> activity(String account, Moment from, Moment to, int limit) {
        return askBetween(account, from, to, (first, last) -> new Query.ActivityOf(account, first, last, limit));
    }

    /** Every account's answer: a listing for each shard. With several shards, the moment must be a time. */
    public CompletableFuture<Seen<List<Listing>>> export(Moment at) {
        if (at instanceof Moment.AtPosition && client.cluster().shardCount() > 1) {
            throw new InvalidInputException("each shard counts its own positions, so give a time");
        }
        return FirmQuery.ask(
                client.cluster(),
                shard -> askAt(shard, at, Query.ExportAt::new)
                        .thenApply(seen -> seen.map(all -> ownedBy(shard, all, seen.staleReasons()))),
                null);
    }

    /**
     * Keeps only the accounts that the shard owns now. Before a fork, a parent and its child had the same accounts,
     * which would otherwise be listed twice.
     */
    private Listing ownedBy(int shard, Listing all, List<Reason> ofNode) {
        List<Answer> own = all.answers().stream()
                .filter(answer -> shardOf(answer.account()) == shard)
                .map(answer -> answer.staleFor(ofNode))
                .toList();
        return Listing.of(
                all.tag(),
                own,
                own.size(),
                all.priceAgeMs(),
                Reason.summary(Stream.concat(all.reasons().stream(), ofNode.stream())));
    }

    private <R> CompletableFuture<Seen<R>> askBetween(
            String account, Moment from, Moment to, BiFunction<Long, Long, Query<R>> query) {
        if (from instanceof Moment.AtTime(long first) && to instanceof Moment.AtTime(long last) && first > last) {
            throw new InvalidInputException("from is after to");
        }
        int shard = shardOf(account);
        return position(shard, from)
                .thenCompose(first -> askAt(shard, to, last -> query.apply(first.value(), last))
                        .thenApply(seen -> seen.after(first)));
    }

    /** A node that is out of touch may give too early a position for a time, whichever node answers for that. */
    private <R> CompletableFuture<Seen<R>> askAt(int shard, Moment at, LongFunction<Query<R>> query) {
        return position(shard, at)
                .thenCompose(position -> client.query(shard, query.apply(position.value()), consistency)
                        .thenApply(seen -> seen.after(position)));
    }

    private CompletableFuture<Seen<Long>> position(int shard, Moment at) {
        return switch (at) {
            case Moment.AtPosition(long position) ->
                CompletableFuture.completedFuture(new Seen<>(
                        position,
                        Token.empty(
                                client.cluster().id().toString(),
                                client.cluster().shardCount())));
            case Moment.AtTime(long timeNs) ->
                client.query(shard, new Query.PositionAt(timeNs), consistency)
                        .thenApply(seen -> seen.map(Tag::position));
        };
    }

    private int shardOf(String account) {
        return client.cluster().shardOf(Limits.name("the account", account));
    }
}
