package org.shortfall.client;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.shortfall.protocol.FeedMessage;
import org.shortfall.protocol.FeedOutcome;
import org.shortfall.protocol.NameSpace;

/** A message that its feed has numbered itself. It goes in parts to every shard's node at the home site. */
record RawFeedMessage(FeedMessage header, TickColumns ticks) {
    /**
     * While some node answers, the outcome waits for no other. Otherwise one that is frozen or down would hold up a feed that waits
     * for each outcome, and turn the other shards stale.
     */
    void send(List<ShardRouter> routers, Handler<FeedOutcome> handler) {
        int parts = Math.max(1, Math.ceilDiv(ticks.size(), PublishCall.MAX_TICKS));
        FeedMessage[] messages = new FeedMessage[parts];
        Arrays.setAll(
                messages,
                part -> part(part, part == parts - 1, routers.getFirst().dictionary()));
        boolean someAnswer =
                routers.stream().anyMatch(router -> router.choice().home().isAnswering());
        List<CompletableFuture<FeedOutcome>> awaited = new ArrayList<>();
        List<ShardRouter> silent = new ArrayList<>();
        for (ShardRouter router : routers) {
            NodeLink home = router.choice().home();
            if (!someAnswer || home.isAnswering() || home.isOpeningForTheFirstTime()) {
                awaited.add(sendTo(router, messages));
            } else {
                silent.add(router);
            }
        }
        var _ = CompletableFuture.allOf(awaited.toArray(CompletableFuture<?>[]::new))
                .whenComplete((_, _) -> conclude(awaited, silent, messages, handler));
    }

    /**
     * A refusal says that no price changed. So a silent node gets the message only if no other has refused it, as a tick that
     * is in the future now may not be when that node wakes.
     */
    private static void conclude(
            List<CompletableFuture<FeedOutcome>> awaited,
            List<ShardRouter> silent,
            FeedMessage[] messages,
            Handler<FeedOutcome> handler) {
        FeedOutcome gravest = FeedOutcome.ACCEPTED;
        ShortfallException failure = null;
        boolean isTaken = false;
        for (CompletableFuture<FeedOutcome> each : awaited) {
            if (!each.isCompletedExceptionally()) {
                gravest = graver(gravest, each.resultNow());
                isTaken |= each.resultNow().status() == FeedOutcome.Status.ACCEPTED;
            } else if (failure == null || failure.reason() != ShortfallException.Reason.UNAVAILABLE) {
                failure = (ShortfallException) each.exceptionNow();
            }
        }
        if (gravest.status() != FeedOutcome.Status.REFUSED) {
            for (ShardRouter router : silent) {
                if (router.choice().home().isOpen()) {
                    // It reports any gap to a later message.
                    var _ = sendTo(router, messages);
                } else {
                    failure = ShortfallException.unavailable(
                            router.choice().home().describe());
                }
            }
        } else if (isTaken) {
            failure = ShortfallException.unavailable(
                    gravest.cause() + "; another shard has taken the message, so send an image");
        }
        // A shard that needs an image takes nothing until it gets one, however long another is down.
        if (failure == null || gravest.status() == FeedOutcome.Status.GAP) {
            handler.onResult(0, gravest);
        } else {
            handler.onFailure(0, isTaken ? failure.despite("another shard has taken it") : failure);
        }
    }

    private static CompletableFuture<FeedOutcome> sendTo(ShardRouter router, FeedMessage[] messages) {
        CompletableFuture<FeedOutcome> outcome = new CompletableFuture<>();
        Handler<FeedOutcome> everyPart =
                new EveryShard<>(messages.length, RawFeedMessage::graver, Gathered.into(outcome));
        for (FeedMessage message : messages) {
            router.start(new PublishCall(router, message, everyPart));
        }
        return outcome;
    }

    private FeedMessage part(int part, boolean last, Dictionary dictionary) {
        int from = part * PublishCall.MAX_TICKS;
        int to = Math.min(ticks.size(), from + PublishCall.MAX_TICKS);
        int[] refs = new int[to - from];
        for (int row = from; row < to; row++) {
            if ((row - from) % Window.MAX_RUN == 0) {
                dictionary.expect(NameSpace.INSTRUMENT, ticks.instruments, row, Math.min(to, row + Window.MAX_RUN));
            }
            refs[row - from] = dictionary.instrumentRef(ticks.instruments, row);
        }
        FeedMessage.Ticks columns = PublishCall.ticks(
                refs,
                row -> ticks.instruments.get(from + row),
                Arrays.copyOfRange(ticks.prices, from, to),
                Arrays.copyOfRange(ticks.timesNs, from, to));
        return new FeedMessage(
                header.feed(),
                header.sequence(),
                header.image(),
                part,
                last,
                header.watermarkNs(),
                columns,
                false,
                header.scope());
    }

    /** A refusal explains the gaps that follow it. */
    private static FeedOutcome graver(FeedOutcome first, FeedOutcome second) {
        return first.status() == FeedOutcome.Status.REFUSED || second.status() == FeedOutcome.Status.ACCEPTED
                ? first
                : second;
    }
}
