package org.shortfall.client;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.shortfall.cluster.ClusterConfig;
import org.shortfall.model.Input;
import org.shortfall.model.Token;

/** Joins many results into one future. */
final class Gathered {
    private Gathered() {}

    static CompletableFuture<List<Ack>> acks(ShortfallClient client, List<? extends Input> inputs, boolean answers) {
        return ListAcks.of(client.cluster(), inputs, handler -> client.submitAll(inputs, answers, handler));
    }

    static <T> Handler<T> into(CompletableFuture<T> future) {
        return new Handler<>() {
            @Override
            public void onResult(int index, T result) {
                future.complete(result);
            }

            @Override
            public void onFailure(int index, ShortfallException failure) {
                future.completeExceptionally(failure);
            }
        };
    }

    static <R> CompletableFuture<Seen<List<R>>> fromEveryShard(
            ClusterConfig cluster, IntFunction<CompletableFuture<Seen<R>>> ask) {
        return all(IntStream.rangeClosed(1, cluster.shardCount()).mapToObj(ask).toList())
                .thenApply(parts -> new Seen<>(
                        parts.stream().map(Seen::value).toList(),
                        parts.stream().map(Seen::token).reduce(Token::merge).orElseThrow()));
    }

    static <T> CompletableFuture<List<T>> all(List<CompletableFuture<T>> parts) {
        return CompletableFuture.allOf(parts.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> parts.stream().map(CompletableFuture::join).toList());
    }
}
