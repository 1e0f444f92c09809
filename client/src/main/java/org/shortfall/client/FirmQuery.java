package org.shortfall.client;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.cluster.ClusterConfig;
import org.shortfall.model.Answer;
import org.shortfall.model.Reason;
import org.shortfall.model.Tag;
import org.shortfall.model.Token;
import org.shortfall.protocol.service.Listing;
import org.shortfall.protocol.service.Query;

/** Asks every shard for its part of a list. A caller that takes stale answers also takes a list that lacks a shard. */
final class FirmQuery {
    private FirmQuery() {}

    /** With no {@code standIn}, it fails if any shard does. See {@link ShortfallClient#queryEveryShard(Query, Consistency, Function)}. */
    static <R> CompletableFuture<Seen<List<R>>> ask(
            ClusterConfig cluster,
            IntFunction<CompletableFuture<Seen<R>>> ask,
            @Nullable Function<Listing, R> standIn) {
        List<CompletableFuture<Seen<R>>> parts =
                IntStream.rangeClosed(1, cluster.shardCount()).mapToObj(ask).toList();
        return Gathered.all(parts).handle((_, _) -> {
            List<Throwable> failures = parts.stream()
                    .filter(CompletableFuture::isCompletedExceptionally)
                    .map(CompletableFuture::exceptionNow)
                    .toList();
            if (!failures.isEmpty()
                    && (standIn == null
                            || failures.size() == parts.size()
                            || !failures.stream().allMatch(FirmQuery::isUnavailable))) {
                throw new CompletionException(failures.getFirst());
            }
            return join(parts, standIn);
        });
    }

    /** The early parts' prices have grown older while the others were awaited. */
    private static <R> Seen<List<R>> join(
            List<CompletableFuture<Seen<R>>> parts, @Nullable Function<Listing, R> standIn) {
        long nowNs = System.nanoTime();
        List<R> values = new ArrayList<>();
        List<Seen<R>> answered = new ArrayList<>();
        SortedMap<Integer, Reason> behind = new TreeMap<>();
        for (CompletableFuture<Seen<R>> part : parts) {
            if (part.isCompletedExceptionally()) {
                Listing none = missing(values.size() + 1);
                behind.put(none.tag().shard(), none.reasons().getFirst());
                values.add(Objects.requireNonNull(standIn).apply(none));
            } else {
                answered.add(part.join());
                behind.putAll(part.join().behind());
                values.add(part.join().now().value());
            }
        }
        List<Tag> tags = answered.stream().flatMap(part -> part.tags().stream()).toList();
        Token token = answered.stream().map(Seen::token).reduce(Token::merge).orElseThrow();
        for (Seen<R> part : answered) {
            for (Tag tag : part.tags()) {
                token = part.token().isUnconfirmed(tag.shard()) ? token : token.confirmed(tag.shard());
            }
        }
        return new Seen<>(List.copyOf(values), token, tags, behind, nowNs);
    }

    static boolean isMissing(Stream<Reason> ofShard) {
        return ofShard.anyMatch(reason -> reason.cause() == Reason.Cause.SHARD_SILENT);
    }

    private static Listing missing(int shard) {
        Reason reason =
                Reason.of(Reason.Cause.SHARD_SILENT).withDetail("every account of shard " + shard + " is left out");
        return Listing.of(new Tag(shard, 0, 0), List.of(), 0, Answer.UNKNOWN_AGE, List.of(reason));
    }

    private static boolean isUnavailable(Throwable failure) {
        return ShortfallException.is(ShortfallException.Reason.UNAVAILABLE, failure);
    }
}
