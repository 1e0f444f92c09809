package org.shortfall.client;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.shortfall.model.Outcome;
import org.shortfall.model.SpanPart;
import org.shortfall.model.span.SpanFile;

/** Sends a SPAN file a few parts at a time, so that fills are not queued behind much of it. */
record SpanUpload(ShortfallClient client, List<SpanPart> parts, CompletableFuture<Ack> outcome) {
    private static final int PARTS_IN_CALL = 4;

    /** Gives the first refusal, or else the last part's acknowledgement. */
    static CompletableFuture<Ack> send(ShortfallClient client, SpanFile file) {
        SpanUpload upload = new SpanUpload(client, file.parts(), new CompletableFuture<>());
        upload.sendFrom(0);
        return upload.outcome;
    }

    private void sendFrom(int first) {
        int end = Math.min(parts.size(), first + PARTS_IN_CALL);
        var _ = client.submitAll(parts.subList(first, end))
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
                    if (failure != null) {
                        outcome.completeExceptionally(failure);
                    }
                });
    }
}
