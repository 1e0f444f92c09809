package org.shortfall.transport.bundle;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides which parities to send. A short link, or a thin stream, gets a copy of each segment at once. On a long link
 * bytes cost more and a few milliseconds matter less, so segments are grouped. A budget keeps parities from taking
 * capacity that a heavy stream needs.
 */
final class Redundancy {
    private static final long SHORT_ROUND_TRIP_NS = 10_000_000;
    private static final int GROUP_SEGMENTS = 4;
    private static final long GROUP_WAIT_NS = 3_000_000;
    private static final double BUDGET_BYTES_PER_NS = 16e6 / 1e9;
    private static final double BURST_BYTES = BUDGET_BYTES_PER_NS * 50_000_000;

    private final boolean alwaysCopies;
    private final List<Payload> group = new ArrayList<>();
    private long dueNs = Bundle.NEVER;
    private double budgetBytes;
    private long refilledNs;

    Redundancy(boolean alwaysCopies) {
        this.alwaysCopies = alwaysCopies;
    }

    /** Notes a segment's first sending. Call {@link #takeDue} before the next. */
    void add(Payload segment, long roundTripNs, long nowNs) {
        group.add(segment);
        if (alwaysCopies || roundTripNs < SHORT_ROUND_TRIP_NS || group.size() == GROUP_SEGMENTS) {
            dueNs = nowNs;
        } else if (group.size() == 1) {
            dueNs = nowNs + GROUP_WAIT_NS;
        }
    }

    long dueNs() {
        return dueNs;
    }

    @Nullable
    Payload takeDue(long nowNs) {
        if (nowNs < dueNs) {
            return null;
        }
        budgetBytes = Math.min(BURST_BYTES, budgetBytes + (nowNs - refilledNs) * BUDGET_BYTES_PER_NS);
        refilledNs = nowNs;
        Payload parity = budgetBytes > 0 ? Payload.parity(group) : null;
        budgetBytes -= parity == null ? 0 : parity.bytes().length;
        group.clear();
        dueNs = Bundle.NEVER;
        return parity;
    }
}
