package org.shortfall.gateway;

import io.netty.channel.Channel;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.TimeUnit;
import org.shortfall.client.Caller;
import org.shortfall.model.Timing;

/**
 * The other end of a request, which was first read at {@code readNs} and may have arrived at {@code arrivedNs}. One that times out
 * closes its connection.
 */
record HttpCaller(Channel channel, long sinceNs, long arrivedNs, long readNs) implements Caller {
    /** Less than this is a busy machine, and callers wait longer. */
    private static final long LONG_PAUSE_NS = TimeUnit.SECONDS.toNanos(1) + Timing.SLACK_NS;

    /** A row with no time is dated when it is read, which must be close to when it was sent. */
    CompletionStage<Boolean> requireJustSent() {
        return isWaiting().thenApply(waiting -> {
            if (!waiting || readNs - arrivedNs >= LONG_PAUSE_NS) {
                throw HttpFailure.busy(
                        "this request may have waited while the node was paused, so none of it was taken");
            }
            return true;
        });
    }

    /** It looks after the loop's next poll, which reads a close that came behind the request. */
    @Override
    public CompletionStage<Boolean> isWaiting() {
        CompletableFuture<Boolean> waiting = new CompletableFuture<>();
        var _ = channel.eventLoop().schedule(() -> waiting.complete(channel.isActive()), 0, TimeUnit.NANOSECONDS);
        return waiting;
    }
}
