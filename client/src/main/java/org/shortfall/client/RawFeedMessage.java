package org.shortfall.client;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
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
        Handler<List<FeedOutcome>> everyShard = new EveryShard<>(
                routers.size(),
                (first, next) -> Stream.concat(first.stream(), next.stream()).toList(),
                concluding(handler));
        for (ShardRouter router : routers) {
            NodeLink home = router.choice().home();
            CompletableFuture<FeedOutcome> outcome = new CompletableFuture<>();
            if (!someAnswer || home.isAnswering() || home.isOpeningForTheFirstTime()) {
                var _ = outcome.whenComplete((taken, failure) -> {
                    if (failure instanceof ShortfallException known) {
                        everyShard.onFailure(0, known);
                    } else {
                        everyShard.onResult(0, List.of(taken));
                    }
                });
            } else if (home.isOpen()) {
                // It gets the message when it wakes, and reports any gap to a later one.
                everyShard.onResult(0, List.of());
            } else {
                everyShard.onFailure(0, ShortfallException.unavailable(home.describe()));
                continue;
            }
            Handler<FeedOutcome> everyPart = new EveryShard<>(parts, RawFeedMessage::graver, Gathered.into(outcome));
            for (FeedMessage message : messages) {
                router.start(new PublishCall(router, message, everyPart));
            }
        }
    }

    /** A refusal says that no price changed, which is untrue if another shard has taken the message. */
    private static Handler<List<FeedOutcome>> concluding(Handler<FeedOutcome> handler) {
        return new Handler<>() {
            @Override
            public void onResult(int index, List<FeedOutcome> shards) {
                FeedOutcome gravest =
                        shards.stream().reduce(RawFeedMessage::graver).orElseThrow();
                if (gravest.status() == FeedOutcome.Status.REFUSED
                        && shards.stream().anyMatch(shard -> shard.status() == FeedOutcome.Status.ACCEPTED)) {
                    handler.onFailure(
                            index,
                            ShortfallException.unavailable(
                                    gravest.cause() + "; another shard has taken the message, so send an image"));
                } else {
                    handler.onResult(index, gravest);
                }
            }

            @Override
            public void onFailure(int index, ShortfallException failure) {
                handler.onFailure(index, failure);
            }
        };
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
