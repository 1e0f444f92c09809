package org.shortfall.prices;

import java.util.Arrays;
import java.util.List;
import org.shortfall.model.Limits;
import org.shortfall.prices.PeerMessage.Relay;
import org.shortfall.protocol.Watermark;

/** What the peers' relays vouch for, and which peer is supplying each feed. */
final class Relays {
    /** The latest unbroken run of relays from one peer, which tells whether a relay's watermarks can be believed. */
    private static final class Run {
        long boot;
        long first;
        long next;
    }

    private final Timekeeper time;
    private final Watermarks best;
    private final Watermarks[] byPeer;
    private final Run[] runs;
    private final int[] supplierByFeed = new int[Limits.MAX_FEEDS];

    Relays(int members, FeedAssignments assignments, Timekeeper time) {
        this.time = time;
        best = new Watermarks(assignments, time);
        byPeer = new Watermarks[members];
        Arrays.setAll(byPeer, _ -> new Watermarks(assignments, time));
        runs = new Run[members];
        Arrays.setAll(runs, _ -> new Run());
    }

    /** Takes a relay whose marks are in the table, and returns whether all the relays that it needs are too. */
    boolean take(int peer, Relay relay, long nowNs) {
        Run run = runs[peer];
        if (relay.boot() != run.boot || relay.number() > run.next) {
            run.boot = relay.boot();
            run.first = relay.number();
            run.next = run.first;
        }
        if (relay.number() == run.next) {
            run.next++;
        }
        if (relay.needsFrom() < run.first) {
            return false;
        }
        for (Watermark each : time.localise(relay.boot(), relay.watermarks(), nowNs)) {
            byPeer[peer].offer(each, nowNs);
            if (best.offer(each, nowNs)) {
                supplierByFeed[each.feed()] = peer;
            }
        }
        return true;
    }

    /** A peer's new process reports only what its own copies lack, so the watermarks of its last process no longer count. */
    void heardFrom(int peer, long boot) {
        if (boot != runs[peer].boot) {
            byPeer[peer].clear();
        }
    }

    /** A mask of the offered feeds that neither this site's own watermarks nor another peer's have kept up with. */
    long wantedAmong(List<Watermark> offered, int peer, List<Watermark> own) {
        long wanted = 0;
        for (Watermark each : offered) {
            int feed = each.feed();
            boolean isCovered = own.stream().anyMatch(mine -> mine.feed() == feed && mine.timeNs() >= each.timeNs())
                    || (supplierByFeed[feed] != peer && best.covers(feed, each.timeNs()));
            wanted |= isCovered ? 0 : 1L << feed;
        }
        return wanted;
    }

    List<Watermark> watermarks() {
        return best.all();
    }

    List<Watermark> watermarksOf(int peer) {
        return byPeer[peer].all();
    }

    void dropWatermarks() {
        Arrays.stream(byPeer).forEach(Watermarks::clear);
        best.clear();
    }
}
