package org.shortfall.client;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.shortfall.model.Answer;
import org.shortfall.model.Reason;
import org.shortfall.model.Tag;
import org.shortfall.model.Token;
import org.shortfall.protocol.service.Listing;
import org.shortfall.protocol.service.Query;
import org.shortfall.protocol.service.Valued;

/** Asks every shard for its part of a list. A caller that takes stale answers also takes a list that lacks a shard. */
final class FirmQuery {
    private record Part<R>(Seen<R> seen, long cameAtNs) {}

    private FirmQuery() {}

    /** See {@link ShortfallClient#queryEveryShard(Query, Consistency, Function)}. */
    static <R> CompletableFuture<Seen<List<R>>> ask(
            ShortfallClient client, Query<R> query, Consistency consistency, Function<Listing, R> standIn) {
        List<CompletableFuture<Part<R>>> parts = IntStream.rangeClosed(
                        1, client.cluster().shardCount())
                .mapToObj(shard ->
                        client.query(shard, query, consistency).thenApply(seen -> new Part<>(seen, System.nanoTime())))
                .toList();
        return Gathered.all(parts).handle((_, failure) -> {
            List<Throwable> failures = parts.stream()
                    .filter(CompletableFuture::isCompletedExceptionally)
                    .map(CompletableFuture::exceptionNow)
                    .toList();
            if (failure != null
                    && (!consistency.isStaleOk()
                            || failures.size() == parts.size()
                            || !failures.stream().allMatch(FirmQuery::isUnavailable))) {
                throw new CompletionException(failures.getFirst());
            }
            return new Seen<>(
                    IntStream.range(0, parts.size())
                            .mapToObj(index -> parts.get(index).isCompletedExceptionally()
                                    ? standIn.apply(missing(index + 1))
                                    : aged(parts.get(index).join(), query))
                            .toList(),
                    parts.stream()
                            .filter(part -> !part.isCompletedExceptionally())
                            .map(part -> part.join().seen().token())
                            .reduce(Token::merge)
                            .orElseThrow());
        });
    }

    static boolean isMissing(Stream<Reason> ofShard) {
        return ofShard.anyMatch(reason -> reason.cause() == Reason.Cause.SHARD_SILENT);
    }

    private static Listing missing(int shard) {
        Reason reason =
                Reason.of(Reason.Cause.SHARD_SILENT).withDetail("every account of shard " + shard + " is left out");
        return Listing.of(new Tag(shard, 0, 0), List.of(), 0, Answer.UNKNOWN_AGE, List.of(reason));
    }

    /** Its prices have grown older while the other shards were awaited. */
    private static <R> R aged(Part<R> part, Query<R> query) {
        return part.seen().value() instanceof Valued valued
                ? query.resultType().cast(valued.agedBy(Call.toMs(System.nanoTime() - part.cameAtNs())))
                : part.seen().value();
    }

    private static boolean isUnavailable(Throwable failure) {
        return ShortfallException.is(ShortfallException.Reason.UNAVAILABLE, failure);
    }
}
