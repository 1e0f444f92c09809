package org.shortfall.client;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.shortfall.model.IssueToken;
import org.shortfall.protocol.service.Query;

/**
 * An HTTP or FIX gateway reaches other nodes in its own name. So while its node may have missed a revocation, it asks the shards about
 * a caller's token.
 */
public final class Revocations {
    /** A shard that says nothing for this long is not waited for, as it could not serve the call either. */
    private static final long PATIENCE_MS = 1000;

    private final ShortfallClient anySite;
    private final Map<Integer, ShardSilence> silences = new ConcurrentHashMap<>();

    public Revocations(ShortfallClient anySite) {
        this.anySite = anySite;
    }

    /** False if any shard has revoked the token. With {@code needsLeader}, it fails unless some shard's leader has answered. */
    public CompletableFuture<Boolean> isCleared(String apiToken, boolean needsLeader) {
        Query.Revoked query = new Query.Revoked(IssueToken.hashOf(apiToken));
        Consistency consistency = needsLeader ? Consistency.CONFIRMED : Consistency.STALE_OK;
        CompletableFuture<Boolean> cleared = new CompletableFuture<>();
        CompletableFuture<Boolean> heard =
                needsLeader ? new CompletableFuture<>() : CompletableFuture.completedFuture(true);
        int shards = anySite.cluster().shardCount();
        boolean mayGoOn = needsLeader
                && IntStream.rangeClosed(1, shards)
                        .anyMatch(shard -> !silenceOf(shard).hasLasted(System.nanoTime()));
        CompletableFuture<?>[] replies = IntStream.rangeClosed(1, shards)
                .mapToObj(shard -> ask(shard, query, consistency, mayGoOn, isRevoked -> {
                    if (isRevoked) {
                        cleared.complete(false);
                    }
                    heard.complete(true);
                }))
                .toArray(CompletableFuture<?>[]::new);
        var _ = CompletableFuture.allOf(replies).whenComplete((_, failure) -> {
            if (heard.isDone()) {
                cleared.complete(true);
            } else if (failure != null) {
                cleared.completeExceptionally(failure);
            }
        });
        CompletableFuture.delayedExecutor(PATIENCE_MS, TimeUnit.MILLISECONDS).execute(() -> {
            var _ = heard.thenAccept(cleared::complete);
        });
        return cleared;
    }

    /** Whether no shard's leader has answered of late. They are then asked again, so that the first to return is noticed. */
    public boolean isEveryLeaderSilent(String apiToken) {
        int shards = anySite.cluster().shardCount();
        if (!IntStream.rangeClosed(1, shards).allMatch(shard -> silenceOf(shard).hasLasted(System.nanoTime()))) {
            return false;
        }
        Query.Revoked query = new Query.Revoked(IssueToken.hashOf(apiToken));
        for (int shard = 1; shard <= shards; shard++) {
            var _ = ask(shard, query, Consistency.CONFIRMED, true, _ -> {});
        }
        return true;
    }

    /**
     * Completes once the shard need no longer be waited for. One that has long been silent would otherwise delay every message of
     * a feed, and so make the other shards stale.
     */
    private CompletableFuture<?> ask(
            int shard, Query.Revoked query, Consistency consistency, boolean mayGoOn, Consumer<Boolean> word) {
        ShardSilence silence = silenceOf(shard);
        long nowNs = System.nanoTime();
        boolean isAwaited = !mayGoOn || !silence.hasLasted(nowNs);
        if ((!consistency.isStaleOk() && silence.ask(nowNs)) || isAwaited) {
            CompletableFuture<?> reply = anySite.query(shard, query, consistency)
                    .thenAccept(revoked -> {
                        // A node with no leader answers a stale question, and its shard is silent all the same.
                        if (!consistency.isStaleOk()) {
                            silence.answered();
                        }
                        word.accept(revoked.value());
                    });
            if (isAwaited) {
                return reply;
            }
        }
        return CompletableFuture.completedFuture(true);
    }

    private ShardSilence silenceOf(int shard) {
        return silences.computeIfAbsent(shard, _ -> new ShardSilence(TimeUnit.MILLISECONDS.toNanos(PATIENCE_MS)));
    }
}
