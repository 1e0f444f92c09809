package org.shortfall.client;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.shortfall.model.IssueToken;
import org.shortfall.protocol.service.Query;

/**
 * An HTTP or FIX gateway reaches other nodes in its own name. So while its node may have missed a revocation, it asks the shards about
 * a caller's token.
 */
public record Revocations(ShortfallClient anySite) {
    /** A shard that says nothing for this long is not waited for, as it could not serve the call either. */
    private static final long PATIENCE_MS = 1000;

    /** False if any shard has revoked the token. With {@code needsLeader}, it fails unless some shard's leader has answered. */
    public CompletableFuture<Boolean> isCleared(String apiToken, boolean needsLeader) {
        Query.Revoked query = new Query.Revoked(IssueToken.hashOf(apiToken));
        Consistency consistency = needsLeader ? Consistency.CONFIRMED : Consistency.STALE_OK;
        CompletableFuture<Boolean> cleared = new CompletableFuture<>();
        CompletableFuture<Boolean> heard =
                needsLeader ? new CompletableFuture<>() : CompletableFuture.completedFuture(true);
        CompletableFuture<?>[] replies = IntStream.rangeClosed(
                        1, anySite.cluster().shardCount())
                .mapToObj(shard -> anySite.query(shard, query, consistency).thenAccept(revoked -> {
                    if (revoked.value()) {
                        cleared.complete(false);
                    }
                    heard.complete(true);
                }))
                .toArray(CompletableFuture<?>[]::new);
        var _ = CompletableFuture.allOf(replies).whenComplete((_, failure) -> {
            if (heard.isDone()) {
                cleared.complete(true);
            } else {
                cleared.completeExceptionally(failure);
            }
        });
        CompletableFuture.delayedExecutor(PATIENCE_MS, TimeUnit.MILLISECONDS).execute(() -> {
            var _ = heard.thenAccept(cleared::complete);
        });
        return cleared;
    }
}
