package org.shortfall.gateway;

import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.shortfall.client.Consistency;
import org.shortfall.client.ShortfallClient;
import org.shortfall.model.Grant;
import org.shortfall.model.IssueToken;
import org.shortfall.protocol.service.Query;

/**
 * A gateway reaches other nodes in its own name. So while its node may have missed a revocation, it asks the shards about
 * a caller's token before it passes anything on.
 */
record Revocations(ShortfallClient anySite) {
    /** A shard that says nothing for this long is not waited for, as it could not serve the call either. */
    private static final long PATIENCE_MS = 1000;

    /** Fails if any shard has revoked the token. It may also need some shard's leader to have said that it has not. */
    CompletableFuture<?> check(String apiToken, boolean needsLeader) {
        Query.Revoked query = new Query.Revoked(IssueToken.hashOf(apiToken));
        Consistency consistency = needsLeader ? Consistency.CONFIRMED : Consistency.STALE_OK;
        CompletableFuture<Boolean> cleared = new CompletableFuture<>();
        CompletableFuture<Boolean> heard =
                needsLeader ? new CompletableFuture<>() : CompletableFuture.completedFuture(true);
        CompletableFuture<?>[] replies = IntStream.rangeClosed(
                        1, anySite.cluster().shardCount())
                .mapToObj(shard -> anySite.query(shard, query, consistency).thenAccept(revoked -> {
                    if (revoked.value()) {
                        cleared.completeExceptionally(HttpFailure.of(Objects.requireNonNull(Grant.REVOKED.refusal())));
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
