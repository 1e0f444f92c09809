package org.shortfall.transport.bundle;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides which parities to send. A quiet link gets a copy of each segment, as does a short one while the copies are small
 * enough to share packets. Otherwise bytes cost more and a few milliseconds matter less, so segments are grouped.
 * A path that is full gets none, at whatever rate that is, since they would only lengthen its queue.
 *
 * <p>A packet costs more than its bytes, so a small parity waits a little for the next segment, and goes with it.
 */
final class Redundancy {
    static final int GROUP_SEGMENTS = 4;
    private static final long GROUP_WAIT_NS = 4_000_000;
    private static final long QUIET_NS = 5_000_000;

    private final Shape shape;
    private final Lanes lanes;
    private final List<Payload> group = new ArrayList<>();
    private int longestBytes;
    private long rideWaitNs;
    private long completeNs = Bundle.NEVER;
    private long addedNs;

    Redundancy(Shape shape, Lanes lanes) {
        this.shape = shape;
        this.lanes = lanes;
    }

    /** Notes a segment's first sending. Call {@link #takeComplete} first. */
    void add(Payload segment, long nowNs) {
        // On a quiet link no segment is likely to follow, and waiting would only cost a wake-up at each end.
        boolean quiet = nowNs - addedNs >= QUIET_NS;
        rideWaitNs = quiet ? 0 : shape.copyWaitNs();
        addedNs = nowNs;
        group.add(segment);
        longestBytes = Math.max(longestBytes, segment.bytes().length);
        boolean isShort = lanes.isShort();
        boolean copies = !shape.ordered() || quiet || (isShort && canRide());
        if (copies || group.size() == GROUP_SEGMENTS) {
            completeNs = nowNs;
        } else if (group.size() == 1) {
            completeNs = nowNs + (isShort ? shape.copyWaitNs() : GROUP_WAIT_NS);
        }
    }

    /** Whether the group's parity is small enough to share a lane with a segment. */
    boolean canRide() {
        return longestBytes <= lanes.promptBytes() / 2;
    }

    /** When the group's parity must go alone. */
    long dueNs() {
        return group.isEmpty() ? Bundle.NEVER : completeNs + (canRide() ? rideWaitNs : 0);
    }

    /** Ends the group if it is complete, and returns its parity if the path has room for one. */
    @Nullable
    Payload takeComplete(long nowNs) {
        if (nowNs < completeNs) {
            return null;
        }
        Payload parity = lanes.isCongested() ? null : Payload.parity(group);
        dropGroup();
        return parity;
    }

    void dropGroup() {
        group.clear();
        longestBytes = 0;
        completeNs = Bundle.NEVER;
    }
}
