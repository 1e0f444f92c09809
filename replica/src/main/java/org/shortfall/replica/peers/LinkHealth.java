package org.shortfall.replica.peers;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import org.shortfall.model.Timing;

/**
 * Judges the direct link to one peer. The link is broken only on evidence: the third member reports beacons from that peer
 * which never arrive here. Silence proves nothing, since it is also what a dead or paused peer sends, and a detour to such
 * a peer would only load the far link just when commits depend on it.
 */
final class LinkHealth {
    /** A direct link may be this much slower than the way round, as the far one is now and then. */
    private static final long OVERDUE_NS = MILLISECONDS.toNanos(15);

    /** Several beacons of an idle node. */
    private static final long SILENT_NS = MILLISECONDS.toNanos(100);

    private static final long DETOUR_GONE_NS = MILLISECONDS.toNanos(300);

    /** A serial further back than this is from another boot. */
    private static final long RECENT_SERIALS = 1 << 16;

    private long serial;
    private long heardAtNs;
    private long steadySinceNs;
    private long reportedSerial;
    private long reportedAtNs;
    private boolean overdue;
    private long overdueSinceNs;
    private boolean deaf;
    private long deafSinceNs;
    private boolean peerIsDeaf;

    LinkHealth(long nowNs) {
        heardAtNs = nowNs - SILENT_NS;
        reportedAtNs = nowNs;
    }

    void onBeacon(Beacon beacon, long nowNs) {
        if (hasCome(beacon.serial())) {
            return;
        }
        if (nowNs - heardAtNs >= SILENT_NS || isLongOverdue(nowNs)) {
            steadySinceNs = nowNs;
        }
        serial = beacon.serial();
        heardAtNs = nowNs;
        overdue = false;
        peerIsDeaf = beacon.deaf();
        // A link that was down only briefly need be steady only for as long.
        deaf &= nowNs - steadySinceNs < Math.min(Timing.PROBATION_NS, steadySinceNs - deafSinceNs);
    }

    /**
     * Any traffic shows that a working link is not cut, however late its beacons are. A link that has been judged
     * broken is cleared only by its beacons.
     */
    void onTraffic() {
        overdue &= deaf;
    }

    /** The third member has had this beacon from the peer. */
    void onReport(long reported, long nowNs) {
        if (reported == reportedSerial) {
            return;
        }
        reportedSerial = reported;
        reportedAtNs = nowNs;
        if (hasCome(reported)) {
            return;
        }
        if (!overdue) {
            overdue = true;
            overdueSinceNs = nowNs;
        } else if (!deaf && isLongOverdue(nowNs)) {
            deaf = true;
            deafSinceNs = nowNs;
        }
    }

    /**
     * Goes back to the direct link once the third member has stopped hearing the peer too, since the detour can't work
     * then.
     */
    void expire(long nowNs) {
        if (nowNs - reportedAtNs >= DETOUR_GONE_NS) {
            overdue = false;
            deaf = false;
            peerIsDeaf = false;
        }
    }

    /** The serial of the latest beacon that came over this link. */
    long serial() {
        return serial;
    }

    boolean isDeaf() {
        return deaf;
    }

    /** A link that fails one way counts as broken both ways, since TCP soon stops on it in both. */
    boolean isBroken() {
        return deaf || peerIsDeaf;
    }

    private boolean isLongOverdue(long nowNs) {
        return overdue && nowNs - overdueSinceNs >= OVERDUE_NS;
    }

    private boolean hasCome(long beaconSerial) {
        return Long.compareUnsigned(serial - beaconSerial, RECENT_SERIALS) < 0;
    }
}
