package org.shortfall.gateway;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.shortfall.client.Consistency;
import org.shortfall.client.ShortfallClient;
import org.shortfall.model.Token;
import org.shortfall.protocol.service.Query;

/**
 * Makes an acknowledgement's token, which covers all that anyone had saved when its call began. The call's own shards
 * say how far that is. For another, the old position in an {@code after} would let the next read skip its check with the
 * leader, so that shard is asked.
 */
final class AckTokens {
    /** An input must not wait long for a shard that it does not go to. */
    private static final long PATIENCE_MS = 250;

    private static final CompletableFuture<Long> NOT_ASKED = CompletableFuture.completedFuture(0L);

    private final ShortfallClient client;
    private final List<Shard> shards;

    AckTokens(ShortfallClient client) {
        this.client = client;
        shards = IntStream.rangeClosed(1, client.cluster().shardCount())
                .mapToObj(Shard::new)
                .toList();
    }

    /**
     * Call it as the inputs are sent. What it returns takes a token that covers their acknowledgements. A shard that is not asked, or
     * does not say in time, keeps the position of the {@code after}, marked so that the next read checks with its leader.
     */
    Function<Token, CompletableFuture<Token>> covering(Token after) {
        if (shards.size() == 1) {
            return acked -> CompletableFuture.completedFuture(after.merge(acked));
        }
        Map<Integer, CompletableFuture<Long>> asked = new HashMap<>();
        shards.stream()
                .filter(shard -> after.position(shard.number) > 0)
                .forEach(shard -> asked.put(shard.number, shard.position()));
        return acked -> {
            CompletableFuture<Token> token = CompletableFuture.completedFuture(after.merge(acked));
            for (Shard each : shards) {
                int shard = each.number;
                if (acked.position(shard) == 0) {
                    token = token.thenCombine(
                            asked.getOrDefault(shard, NOT_ASKED)
                                    .copy()
                                    .completeOnTimeout(0L, PATIENCE_MS, TimeUnit.MILLISECONDS),
                            (so, position) -> position == 0
                                    ? so.unconfirmed(shard)
                                    : so.confirmed(shard).including(shard, position));
                } else {
                    token = token.thenApply(so -> so.confirmed(shard));
                }
            }
            return token;
        };
    }

    /** One question at a time serves all the calls that began before it was asked. */
    private final class Shard {
        private final int number;
        private boolean asking;
        private @Nullable CompletableFuture<Long> next;

        Shard(int number) {
            this.number = number;
        }

        synchronized CompletableFuture<Long> position() {
            CompletableFuture<Long> position = Objects.requireNonNullElseGet(next, CompletableFuture::new);
            next = position;
            if (!asking) {
                askNext();
            }
            return position;
        }

        private synchronized void askNext() {
            CompletableFuture<Long> position = next;
            next = null;
            asking = position != null;
            if (position != null) {
                var _ = client.query(number, new Query.Terms(List.of()), Consistency.CONFIRMED)
                        .whenComplete((seen, failure) -> {
                            askNext();
                            position.complete(failure == null ? seen.token().position(number) : 0);
                        });
            }
        }
    }
}
