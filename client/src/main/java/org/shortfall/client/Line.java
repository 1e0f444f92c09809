package org.shortfall.client;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Timing;

/**
 * One shard's calls that must be journaled in order. They all go to one node, so when it declines one they all move, or
 * rest, and are sent again from the oldest.
 */
final class Line {
    private final SequencedSet<Call> calls = new LinkedHashSet<>();

    /** The links that have just turned one down, as a mask. */
    private int declined;

    private long declinedNs;

    /** Where they go meanwhile. It changes only in a review, which sends them all again in order. */
    private @Nullable NodeLink detour;

    void add(Call call) {
        if (call.isInLine()) {
            calls.add(call);
        }
    }

    void remove(Call call) {
        calls.remove(call);
    }

    Call oldest() {
        return calls.getFirst();
    }

    boolean isDiverted() {
        return declined != 0;
    }

    /** Null while they rest. */
    @Nullable
    NodeLink link(SiteChoice choice) {
        return isDiverted() ? detour : choice.current();
    }

    /** Returns whether that is news, which needs a review. */
    boolean onDeclined(NodeLink link, long nowNs) {
        boolean isNews = (declined & link.bit()) == 0;
        declined |= link.bit();
        declinedNs = nowNs;
        return isNews;
    }

    void review(SiteChoice choice, long nowNs) {
        detour = choice.avoiding(declined);
        boolean isServed = detour != null && !calls.isEmpty() && nowNs - declinedNs < Timing.PROBATION_NS;
        if (!isServed && choice.hasRested(nowNs - declinedNs)) {
            declined = 0;
        }
    }
}
