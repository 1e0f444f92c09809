package org.shortfall.transport;

import java.util.Arrays;
import java.util.List;
import org.shortfall.model.Timing;
import org.shortfall.transport.bundle.Outgoing;

/**
 * Finds a link whose peer is heard while its bulk data stands still, as when a path drops only large packets. Such a link must
 * pass nothing, or its beacons would keep the replica from going round it. Time is counted in ticks, so a pause here is no evidence.
 */
final class Choke {
    /** Longer than a frozen peer can seem to be heard, and than a lane takes to be replaced. */
    private static final long CHOKED_NS = 8 * Timing.FRESH_NS;

    /** What is stuck is then dropped, so that it does not arrive long after its copies that went round. */
    private static final long STALE_NS = 2 * Timing.DEAD_NS;

    /** Fills the largest segment. No replica sends these bytes. */
    private static final byte[] PROBE = new byte[256 << 10];

    static {
        Arrays.fill(PROBE, (byte) 0xff);
    }

    private long lastConfirmed;
    private long stuckNs;
    private boolean probing;

    static boolean isProbe(byte[] message) {
        return Arrays.equals(message, PROBE);
    }

    void onTick(long confirmedSegments, boolean hasBacklog, boolean peerIsHeard) {
        if (!hasBacklog || confirmedSegments != lastConfirmed) {
            stuckNs = 0;
        } else if (peerIsHeard && !probing) {
            stuckNs += PeerMesh.TICK_NS;
        }
        lastConfirmed = confirmedSegments;
        probing &= hasBacklog;
    }

    boolean isChoked() {
        return probing || stuckNs >= CHOKED_NS;
    }

    boolean holdsStaleData() {
        return stuckNs >= STALE_NS;
    }

    /** A link that was choked stays so until the new session has carried a probe. */
    void onNewSession(SocketBundle bulk) {
        probing = isChoked();
        stuckNs = 0;
        lastConfirmed = 0;
        if (probing) {
            var _ = bulk.send(Outgoing.of(List.of(PROBE)));
        }
    }
}
