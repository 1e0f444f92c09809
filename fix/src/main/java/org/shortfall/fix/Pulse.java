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

    /** A counterparty that has never answered one, and ignores this many, is left to its heartbeats. */
    private static final int MOST_FIRST_PROBES = 5;

    /** A probe's TestReqID goes on with the milliseconds from the Logon to its sending. */
    private static final String PREFIX = "alive-";

    private final long startNs;
    private long heardNs;
    private long probedNs;
    private int probes;
    private boolean answersProbes;
    private OptionalLong answeredNs = OptionalLong.empty();

    Pulse(long nowNs, boolean answersProbes) {
        this.answersProbes = answersProbes;
        startNs = nowNs;
        heardNs = nowNs;
        probedNs = nowNs - PROBE_AFTER_NS;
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
        if (nowNs - probedNs < PROBE_AFTER_NS || (!answersProbes && probes >= MOST_FIRST_PROBES)) {
            return Optional.empty();
        }
        probedNs = nowNs;
        probes++;
        return Optional.of(PREFIX + Duration.ofNanos(nowNs - startNs).toMillis());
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

    /** All that was sent before this time has come, or shows as a gap. */
    OptionalLong provedNs(long nowNs) {
        return answersProbes ? answeredNs : OptionalLong.of(nowNs);
    }

    Duration unprovedFor(long nowNs) {
        return Duration.ofNanos(nowNs - provedNs(nowNs).orElse(startNs));
    }
}
