package org.shortfall.client;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.shortfall.cluster.ClusterConfig;
import org.shortfall.model.Input;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Token;

/**
 * Joins the ends of a list's inputs into the end of its call. The call fails as invalid or overloaded only if none of
 * its inputs was taken, so such a failure waits for them all.
 */
final class ListAcks implements Handler<Ack> {
    private final CompletableFuture<List<Ack>> future = new CompletableFuture<>();
    private final @Nullable Ack[] acks;
    private final Token emptyToken;
    private int missing;
    private boolean isAnyTaken;
    private @Nullable ShortfallException invalid;
    private @Nullable ShortfallException turnedAway;

    private ListAcks(int count, Token emptyToken) {
        acks = new Ack[count];
        missing = count;
        this.emptyToken = emptyToken;
    }

    /** Gives {@code submit} a handler for the inputs, unless the list can't be sent. */
    static CompletableFuture<List<Ack>> of(
            ClusterConfig cluster, List<? extends Input> inputs, Consumer<Handler<Ack>> submit) {
        if (inputs.isEmpty()) {
            return CompletableFuture.completedFuture(List.of());
        }
        try {
            ListChecks.requireSendable(inputs);
        } catch (InvalidInputException e) {
            return CompletableFuture.failedFuture(ShortfallException.invalid(e));
        }
        ListAcks all = new ListAcks(inputs.size(), Token.empty(cluster.id().toString(), cluster.shardCount()));
        submit.accept(all);
        return all.future;
    }

    @Override
    public void onResult(int index, Ack ack) {
        if (isLastTaken(index, ack)) {
            end();
        }
    }

    @Override
    public void onFailure(int index, ShortfallException failure) {
        if (failure.reason() == ShortfallException.Reason.UNAVAILABLE) {
            future.completeExceptionally(failure);
        } else if (isLastFailed(index, failure)) {
            end();
        }
    }

    private synchronized boolean isLastTaken(int index, Ack ack) {
        acks[index] = ack;
        isAnyTaken = true;
        return --missing == 0;
    }

    private synchronized boolean isLastFailed(int index, ShortfallException failure) {
        if (failure.reason() == ShortfallException.Reason.INVALID) {
            invalid = Objects.requireNonNullElse(invalid, failure);
            acks[index] = Ack.refused(String.valueOf(failure.getMessage()), emptyToken);
        } else {
            turnedAway = Objects.requireNonNullElse(turnedAway, failure);
        }
        return --missing == 0;
    }

    private void end() {
        if (turnedAway != null) {
            future.completeExceptionally(isAnyTaken ? turnedAway.despite("part of the list is saved") : turnedAway);
        } else if (invalid != null && !isAnyTaken) {
            future.completeExceptionally(invalid);
        } else {
            future.complete(List.of(acks));
        }
    }
}
