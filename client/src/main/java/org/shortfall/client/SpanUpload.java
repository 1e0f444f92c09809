package org.shortfall.client;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.shortfall.model.Outcome;
import org.shortfall.model.SpanPart;

/** Sends a SPAN file a few parts at a time, so that fills are not queued behind much of it. */
record SpanUpload(
        Function<List<SpanPart>, CompletableFuture<List<Ack>>> call,
        List<SpanPart> parts,
        CompletableFuture<Ack> outcome) {
    private static final int PARTS_IN_CALL = 4;

    /** Gives the first refusal, or else the last part's acknowledgement. */
    static CompletableFuture<Ack> send(
            List<SpanPart> parts, Function<List<SpanPart>, CompletableFuture<List<Ack>>> call) {
        SpanUpload upload = new SpanUpload(call, parts, new CompletableFuture<>());
        upload.sendFrom(0);
        return upload.outcome;
    }

    private void sendFrom(int first) {
        int end = Math.min(parts.size(), first + PARTS_IN_CALL);
        var _ = call.apply(parts.subList(first, end))
                .thenAcceptAsync(acks -> {
                    Ack ack = acks.stream()
                            .filter(each -> each.outcome() == Outcome.REFUSED)
                            .findFirst()
                            .orElse(acks.getLast());
                    if (end == parts.size() || ack.outcome() == Outcome.REFUSED) {
                        outcome.complete(ack);
                    } else {
                        sendFrom(end);
                    }
                })
                .whenComplete((_, failure) -> {
                    if (failure != null && failure.getCause() instanceof ShortfallException known) {
                        fail(known, first > 0, end == parts.size());
                    } else if (failure != null) {
                        outcome.completeExceptionally(failure);
                    }
                });
    }

    /** The parts so far may be what fills the heap, or those of an earlier load whose sender died, so they are dropped. */
    private void fail(ShortfallException cause, boolean hasBegun, boolean isAllSent) {
        boolean isFull = cause.reason() == ShortfallException.Reason.OVERLOADED;
        ShortfallException failure = isAllSent ? cause : cause.adding("The file was not loaded whole: load it again");
        if (isFull || hasBegun) {
            var _ = call.apply(List.of(SpanPart.abandoning(parts.getFirst().header())))
                    .whenComplete((_, _) -> outcome.completeExceptionally(failure));
        } else {
            outcome.completeExceptionally(failure);
        }
    }
}
