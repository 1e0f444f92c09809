package org.shortfall.client;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.shortfall.model.Input;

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

    static <T> CompletableFuture<List<T>> all(List<CompletableFuture<T>> parts) {
        return CompletableFuture.allOf(parts.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> parts.stream().map(CompletableFuture::join).toList());
    }
}
