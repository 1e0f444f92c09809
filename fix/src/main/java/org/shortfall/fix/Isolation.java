package org.shortfall.fix;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Finds out that a node can reach no shard's leader, so that it should leave a counterparty's only connection to another node. */
final class Isolation {
    /** Several elections' time, since a counterparty that does not resend loses reports at each reconnection. */
    private static final long PATIENCE_NS = Duration.ofSeconds(10).toNanos();

    private static final long ASK_AFTER_NS = Duration.ofSeconds(1).toNanos();

    private final Reporter reporter;
    private CompletableFuture<Boolean> isAnswered = completedFuture(true);
    private long askedNs;
    private long unansweredSinceNs;

    Isolation(Reporter reporter, long nowNs) {
        this.reporter = reporter;
        askedNs = nowNs;
    }

    /** Called many times a second. */
    boolean isCutOff(long nowNs) {
        boolean isInTouch = isAnswered.getNow(false);
        unansweredSinceNs = isInTouch ? nowNs : unansweredSinceNs;
        if (isAnswered.isDone() && nowNs - askedNs >= ASK_AFTER_NS) {
            askedNs = nowNs;
            isAnswered = reporter.copies(Handshake.PATIENCE).thenApply(Optional::isPresent);
        }
        return nowNs - unansweredSinceNs > PATIENCE_NS;
    }
}
