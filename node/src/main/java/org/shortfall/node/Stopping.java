package org.shortfall.node;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.LoggerFactory;

/** Bounds a planned stop. A voter may crash at any moment, so it is safe for its process to end without a thread that a disk holds up. */
final class Stopping {
    /** Far longer than a sound stop takes, and less than supervisors usually wait before they kill. */
    private static final long PATIENCE_S = 20;

    private Stopping() {}

    static void await(String voter, Runnable stop) {
        boolean hasStopped = CompletableFuture.runAsync(
                        stop, Thread.ofPlatform().daemon().name(voter + "-stop")::start)
                .thenApply(_ -> true)
                .completeOnTimeout(false, PATIENCE_S, TimeUnit.SECONDS)
                .join();
        if (!hasStopped) {
            LoggerFactory.getLogger(Node.class)
                    .warn("{} stops without a task that has not ended in {} s: its disk may hang", voter, PATIENCE_S);
        }
    }
}
