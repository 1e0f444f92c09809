package org.shortfall.prices;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Limits;
import org.shortfall.protocol.Watermark;

/** The best watermark of each feed among those offered. */
final class Watermarks {
    private final @Nullable Watermark[] byFeed = new Watermark[Limits.MAX_FEEDS];
    private final long[] furthestNs = new long[Limits.MAX_FEEDS];

    /** Whose each of those times is, since the bit of a feed with no instruments may pass to another. */
    private final @Nullable String[] names = new String[Limits.MAX_FEEDS];

    private final FeedAssignments assignments;
    private final Timekeeper time;

    Watermarks(FeedAssignments assignments, Timekeeper time) {
        this.assignments = assignments;
        this.time = time;
    }

    boolean isImprovedBy(Watermark watermark, long nowNs) {
        Watermark old = byFeed[watermark.feed()];
        return isUsable(watermark, nowNs)
                && (old == null || watermark.timeNs() > old.timeNs() || !isUsable(old, nowNs));
    }

    /** Returns whether it was kept. */
    boolean offer(Watermark watermark, long nowNs) {
        boolean improves = isImprovedBy(watermark, nowNs);
        if (improves) {
            int feed = watermark.feed();
            byFeed[feed] = watermark;
            furthestNs[feed] = Math.max(furthestNs(feed, nowNs), watermark.timeNs());
            names[feed] = assignments.name(feed);
        }
        return improves;
    }

    @Nullable
    Watermark of(int feed) {
        return byFeed[feed];
    }

    boolean covers(int feed, long timeNs) {
        Watermark watermark = byFeed[feed];
        return watermark != null && timeNs <= watermark.timeNs();
    }

    /** Zero if the feed has no watermark, or one from clocks that have since been set back, which any other replaces. */
    long timeNs(int feed, long nowNs) {
        Watermark watermark = byFeed[feed];
        return watermark == null || watermark.timeNs() > time.bounds().clearlyFutureNs(nowNs) ? 0 : watermark.timeNs();
    }

    /** The same, except that it does not go back when the feed's instruments change and an earlier watermark comes first. */
    long furthestNs(int feed, long nowNs) {
        boolean stands = assignments.name(feed).equals(names[feed])
                && furthestNs[feed] <= time.bounds().clearlyFutureNs(nowNs);
        return stands ? furthestNs[feed] : 0;
    }

    List<Watermark> all() {
        List<Watermark> all = new ArrayList<>();
        for (Watermark watermark : byFeed) {
            if (watermark != null) {
                all.add(watermark);
            }
        }
        return all;
    }

    /** Forgets the feed's watermark if the feed had other instruments then. */
    void dropIfOutdated(int feed) {
        Watermark old = byFeed[feed];
        if (old != null && old.instrumentsDigest() != assignments.digest(feed)) {
            byFeed[feed] = null;
        }
    }

    void clear() {
        Arrays.fill(byFeed, null);
        Arrays.fill(furthestNs, 0);
    }

    private boolean isUsable(Watermark watermark, long nowNs) {
        return watermark.instrumentsDigest() == assignments.digest(watermark.feed())
                && watermark.timeNs() <= time.bounds().clearlyFutureNs(nowNs);
    }
}
