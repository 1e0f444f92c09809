package org.shortfall.replica.applying;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import org.shortfall.model.Clock;
import org.shortfall.model.Limits;
import org.shortfall.model.Timing;
import org.shortfall.prices.Freshness;
import org.shortfall.protocol.Epoch;
import org.shortfall.protocol.Watermark;
import org.shortfall.replica.ReplicaState;

/**
 * Keeps a replica that has just caught up from inviting clients before it can answer them freshly: it must first learn
 * its peers' clocks, and value every account once. A feed that is dead everywhere holds nothing up.
 */
public final class WarmUp {
    private static final long LIVE_WITHIN_NS = TimeUnit.SECONDS.toNanos(1);
    // A feed can be live and always late, and then no site does better.
    private static final long PATIENCE_NS = TimeUnit.SECONDS.toNanos(10);

    private final Freshness freshness;
    private final ReplicaState progress;
    private final Clock clock;
    private final AtomicLongArray watermarksNs = new AtomicLongArray(Limits.MAX_FEEDS);
    private volatile long sweptEpoch;
    private boolean caughtUp;
    private long reviewedAtNs;

    /** Only time in touch counts. A stall does not reset it, or a node that stalls often would never be ready. */
    private long waitedNs;

    private long steadySinceNs;

    public WarmUp(Freshness freshness, ReplicaState progress, Clock clock) {
        this.freshness = freshness;
        this.progress = progress;
        this.clock = clock;
    }

    /** On the ledger's apply thread. */
    void onEpoch(Epoch epoch) {
        for (Watermark watermark : epoch.watermarks()) {
            watermarksNs.set(watermark.feed(), watermark.timeNs());
        }
    }

    /** On the ledger's apply thread. */
    void onSwept(long epoch) {
        sweptEpoch = epoch;
    }

    /** On the sequencer's thread. */
    public void review(long nowNs) {
        if (progress.isWarm()) {
            return;
        }
        if (!progress.isCurrent(nowNs)) {
            caughtUp = false;
            return;
        }
        if (caughtUp) {
            waitedNs += nowNs - reviewedAtNs;
        } else {
            caughtUp = true;
            steadySinceNs = nowNs;
        }
        reviewedAtNs = nowNs;
        if (freshness.ageMs(sweptEpoch, liveFeeds()) > Limits.FRESH_MS) {
            steadySinceNs = nowNs;
        }
        // Code that has never run stalls often, so one fresh moment says little.
        if (nowNs - steadySinceNs >= Timing.FRESH_NS || waitedNs >= PATIENCE_NS) {
            progress.setWarm();
        }
    }

    private long liveFeeds() {
        long sinceNs = clock.wallNs() - LIVE_WITHIN_NS;
        long feeds = 0;
        for (int feed = 0; feed < Limits.MAX_FEEDS; feed++) {
            feeds |= watermarksNs.get(feed) > sinceNs ? 1L << feed : 0;
        }
        return feeds;
    }
}
