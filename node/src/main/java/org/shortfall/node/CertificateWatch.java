package org.shortfall.node;

import java.time.Duration;
import java.time.Instant;
import java.util.Optional;

/** Says once a day, in its last three months, that a node's certificate or its authority's is about to expire. */
final class CertificateWatch {
    private static final Duration NOTICE = Duration.ofDays(90);

    private final Instant expiry;
    private Instant nextWarning;

    CertificateWatch(Instant expiry) {
        this.expiry = expiry;
        nextWarning = expiry.minus(NOTICE);
    }

    Optional<String> warningAt(Instant now) {
        if (now.isBefore(nextWarning)) {
            return Optional.empty();
        }
        nextWarning = now.plus(Duration.ofDays(1));
        return Optional.of("its certificates expire at " + expiry
                + ", after which no peer or client can connect. Run `shortfall renew-certificates`");
    }
}
