package org.shortfall.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Timing;

/** Picks which of a shard's nodes to use: home while it is well, and otherwise the nearest that is. */
final class SiteChoice {

    /** How long a new client waits for home before it turns to a site that connected sooner. */
    private static final long HEAD_START_NS = SECONDS.toNanos(1);

    private static final long REST_NS = MILLISECONDS.toNanos(20);

    private final NodeLink home;
    private final List<NodeLink> candidates;
    private final Comparator<NodeLink> bestFirst;
    private final long startedNs = System.nanoTime();
    private @Nullable NodeLink current;
    private long homeUnwellNs = startedNs;

    SiteChoice(NodeLink home, List<NodeLink> candidates) {
        this.home = home;
        this.candidates = candidates;
        bestFirst = Comparator.comparing((NodeLink link) -> !link.isWell())
                .thenComparing(link -> !link.isAnswering())
                .thenComparing(link -> link != home)
                .thenComparingLong(link -> link.health().roundTripNs());
    }

    NodeLink home() {
        return home;
    }

    @Nullable
    NodeLink current() {
        return current;
    }

    /** Whether this link's health decides the next choice, and so should be known to within a few milliseconds. */
    boolean watches(NodeLink link) {
        return link == current || link == home || (candidates.contains(link) && (current == null || !current.isWell()));
    }

    void review(long nowNs) {
        if (!home.isWell()) {
            homeUnwellNs = nowNs;
        }
        if (home.isOpeningForTheFirstTime() && nowNs - startedNs < HEAD_START_NS) {
            return;
        }
        if (current == null || !current.isWell()) {
            current = best(0);
        } else if (nowNs - homeUnwellNs >= Timing.PROBATION_NS) {
            current = home;
        }
    }

    /** The link for a call that the links in the mask {@code declined} have just turned down. */
    @Nullable
    NodeLink avoiding(int declined) {
        if (declined == 0) {
            return current;
        }
        NodeLink other = best(declined);
        return other != null && other.isWell() ? other : null;
    }

    /**
     * Whether a call that every node has turned down may be tried again yet. The wait is longer while no node is
     * serving, because quick retries of many calls would take time that the nodes need to catch up.
     */
    boolean hasRested(long restedNs) {
        return restedNs >= (current != null && current.isWell() ? REST_NS : Timing.LEFT_BEHIND_NS);
    }

    /** Why a node turned this client away, if none has let it in. */
    @Nullable
    ShortfallException refusal() {
        for (NodeLink link : candidates) {
            if (current == null && link.refusal() != null) {
                return link.refusal();
            }
        }
        return null;
    }

    String describe() {
        return candidates.stream().map(NodeLink::describe).collect(Collectors.joining("; "));
    }

    private @Nullable NodeLink best(int excluded) {
        return candidates.stream()
                .filter(link -> link.isOpen() && (link.bit() & excluded) == 0)
                .min(bestFirst)
                .orElse(null);
    }
}
