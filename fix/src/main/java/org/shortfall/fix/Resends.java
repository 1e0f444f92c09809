package org.shortfall.fix;

import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.shortfall.fix.InboundSequence.Request;

/** When to send a ResendRequest: one at a time, and again, less and less often, while its answer does not advance. */
final class Resends {
    static final Duration PATIENCE = Duration.ofSeconds(2);
    private static final int MOST_DOUBLINGS = 5;

    private @Nullable Request asked;
    private int firstWanted;
    private long progressNs;
    private long askedNs;
    private int repeats;

    /** Returns the request to send now, if any. */
    Optional<Request> due(Optional<Request> wanted, long nowNs) {
        int first = wanted.map(Request::first).orElse(0);
        if (first != firstWanted) {
            firstWanted = first;
            progressNs = nowNs;
            askedNs = nowNs;
            repeats = 0;
        }
        if (asked != null && asked.first() <= first && first <= asked.last()) {
            if (nowNs - askedNs < PATIENCE.toNanos() << Math.min(repeats, MOST_DOUBLINGS)) {
                return Optional.empty();
            }
            repeats++;
        }
        asked = wanted.orElse(null);
        askedNs = nowNs;
        return wanted;
    }

    /** How long the first message that was asked for has failed to come. */
    Duration unansweredFor(long nowNs) {
        return firstWanted == 0 ? Duration.ZERO : Duration.ofNanos(nowNs - progressNs);
    }
}
