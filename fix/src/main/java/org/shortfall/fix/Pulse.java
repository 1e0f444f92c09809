package org.shortfall.fix;

import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Up to when one connection's messages have all come. A connection can die with no sign at this end, or bring messages
 * long after they were sent, so the proof is the answer to a TestRequest: it follows all that was sent before that.
 */
final class Pulse {
    private static final long PROBE_AFTER_NS = Duration.ofSeconds(1).toNanos();

    /** A counterparty that has never answered one is made to speak in another way once it has been silent this long. */
    private static final Duration PROD_AFTER = Duration.ofMillis(2500);

    /** A probe's TestReqID goes on with the milliseconds from the Logon to its sending. */
    private static final String PREFIX = "alive-";

    private final long startNs;
    private long heardNs;
    private long probedNs;
    private long proddedNs;
    private boolean answersProbes;
    private OptionalLong answeredNs = OptionalLong.empty();

    Pulse(long nowNs, boolean answersProbes) {
        this.answersProbes = answersProbes;
        startNs = nowNs;
        heardNs = nowNs;
        probedNs = nowNs - PROBE_AFTER_NS;
        proddedNs = nowNs;
    }

    void onMessage(long nowNs) {
        heardNs = nowNs;
    }

    void onHeartbeat(String testReqId) {
        if (testReqId.matches(PREFIX + "\\d{1,12}")) {
            long sentNs = startNs
                    + Duration.ofMillis(Long.parseLong(testReqId.substring(PREFIX.length())))
                            .toNanos();
            answeredNs = OptionalLong.of(Math.min(sentNs, probedNs));
            answersProbes = true;
        }
    }

    /** The TestReqID to send now, if one is due. The first is due at once. */
    Optional<String> takeProbe(long nowNs) {
        if (nowNs - probedNs < PROBE_AFTER_NS) {
            return Optional.empty();
        }
        probedNs = nowNs;

        return Optional.of(PREFIX + Duration.ofNanos(nowNs - startNs).toMillis());
    }

    /** Whether to ask now for a message again, only to hear something. */
    boolean takeProd(long nowNs) {
        boolean isDue = !answersProbes && nowNs - Math.max(heardNs, proddedNs) > PROD_AFTER.toNanos();
        proddedNs = isDue ? nowNs : proddedNs;
        return isDue;
    }

    boolean answersProbes() {
        return answersProbes;
    }

    long heardNs() {
        return heardNs;
    }

    Duration silentFor(long nowNs) {
        return Duration.ofNanos(nowNs - heardNs);
    }

    /** All that was sent before this time has come, or shows as a gap. With no answer ever, any message must serve. */
    OptionalLong provedNs() {
        return answersProbes ? answeredNs : OptionalLong.of(heardNs);
    }

    Duration unprovedFor(long nowNs) {
        return Duration.ofNanos(nowNs - provedNs().orElse(startNs));
    }
}
