package org.shortfall.prices;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Limits;
import org.shortfall.model.Timing;
import org.shortfall.protocol.Marks;
import org.shortfall.protocol.Mentions;
import org.shortfall.protocol.Watermark;

/**
 * Guards the moment at which a prompt copy of a feed takes over from a slow one at another site. Until both sites have seen that
 * in the journal, the slow copy's price can win a tie with the prompt one's, and would pass as fresh under the new watermark. So
 * the leader drops the instruments that have had two prices for one time, and a copy that agrees with the journal names them again.
 */
final class Handovers {
    /** The far site's relays are not this far behind on an ordinary day. */
    private static final long OVERTAKEN_NS = Coverage.MOST_BEHIND_NS / 2;

    /** @param peersGuardedUntilNs the guard against only those ties that a peer wins, which is never the shorter */
    private record Supply(Watermark watermark, boolean isOwn, long guardedUntilNs, long peersGuardedUntilNs) {}

    private final DeskState desk;
    private final Relays relays;
    private final List<RecentIds> wonByPeer;
    private final @Nullable Supply[] byFeed = new Supply[Limits.MAX_FEEDS];

    private final BitSet crossed = new BitSet();
    private final RecentIds dropped = new RecentIds();

    Handovers(DeskState desk, Relays relays) {
        this.desk = desk;
        this.relays = relays;
        wonByPeer =
                Stream.generate(RecentIds::new).limit(desk.options.members()).toList();
    }

    /** The last term's drops may have been lost with it, so they are made again. */
    void beginTerm() {
        crossed.or(dropped.all());
    }

    void tick(long nowNs) {
        dropped.age(nowNs);
        wonByPeer.forEach(won -> won.age(nowNs));
    }

    /** A peer's price has replaced another for the same time. */
    void won(int peer, int id) {
        wonByPeer.get(peer).add(id);
    }

    /**
     * One instrument is handed over when a prompt copy names what only a slow one had. That shows as a tie between a relayed price
     * and the standing one, which the slow copy wins. Call this before the marks are offered.
     */
    void noteCrossings(int peer, Marks relayed, long nowNs) {
        for (int row = 0; row < relayed.size(); row++) {
            int id = relayed.instrument(row);
            long timeNs = relayed.timeNs(row);
            if (!desk.mentions.wasLatelyAwaited(id) || !desk.table.ties(id, relayed.price(row), timeNs)) {
                continue;
            }
            int feed = desk.catalogue.assignments.feedOf(id);
            boolean isWonByASlowCopy = desk.table.wouldStand(id, relayed.price(row), timeNs)
                    ? desk.omissions.isSlowAt(peer, feed)
                    : desk.time.bounds().isSlow(LocalFeed.endOf(timeNs), nowNs)
                            && desk.omissions.isSlowAt(desk.options.self(), feed);
            if (isWonByASlowCopy) {
                crossed.set(id);
                desk.mentions.bar(id);
            }
        }
    }

    /**
     * What must be dropped no later than these watermarks are journaled.
     *
     * @param own this site's watermarks
     */
    List<Mentions> dropsFor(List<Watermark> claimed, List<Watermark> own, long nowNs) {
        List<Mentions> drops = new ArrayList<>(0);
        for (Watermark each : claimed) {
            Supply last = lastSupply(each.feed(), nowNs);
            long guardedUntilNs = last == null ? nowNs : last.guardedUntilNs;
            long peersGuardedUntilNs = last == null ? nowNs : last.peersGuardedUntilNs;
            if (last == null || !each.equals(last.watermark)) {
                boolean isOwn = own.contains(each);
                if (last != null
                        && each.timeNs() - last.watermark.timeNs() >= Coverage.MOST_BEHIND_NS
                        && mayHaveAdmittedSlowTicks(last.watermark, nowNs)) {
                    peersGuardedUntilNs = nowNs + Timing.FRESH_NS;
                    // This site has ordered its own copy's ticks, but a slow peer's may be on their way.
                    guardedUntilNs = isOwn && last.isOwn ? guardedUntilNs : peersGuardedUntilNs;
                }
                byFeed[each.feed()] = new Supply(each, isOwn, guardedUntilNs, peersGuardedUntilNs);
            }
            if (nowNs - peersGuardedUntilNs < 0) {
                RecentIds ties = nowNs - guardedUntilNs < 0 ? desk.table.recentTies : desk.table.wonByPeers;
                BitSet tied = desk.mentions.namedAmong(ties.all(), each.feed());
                desk.table.recentTies.remove(tied);
                desk.table.wonByPeers.remove(tied);
                crossed.or(tied);
            }
            crossOvertaken(each, nowNs);
            if (!crossed.isEmpty()) {
                addCrossed(drops, each.feed());
            }
        }
        return drops;
    }

    /** A price that a slow peer has put in holds only up to that peer's watermark, so it can't stay named under a much later one. */
    private void crossOvertaken(Watermark claimed, long nowNs) {
        for (int peer = 0; peer < wonByPeer.size(); peer++) {
            RecentIds won = wonByPeer.get(peer);
            if (!won.all().isEmpty()
                    && relays.watermarksOf(peer).stream().anyMatch(relayed -> isOvertaken(relayed, claimed, nowNs))) {
                BitSet tied = desk.catalogue.assignments.among(won.all(), claimed.feed());
                won.remove(tied);
                crossed.or(tied);
                tied.stream().forEach(desk.mentions::bar);
            }
        }
    }

    /** A peer relays its watermarks only while they are needed, so an old one says nothing of its copy now. */
    private boolean isOvertaken(Watermark relayed, Watermark claimed, long nowNs) {
        return relayed.feed() == claimed.feed()
                && claimed.timeNs() - relayed.timeNs() >= OVERTAKEN_NS
                && nowNs - relayed.heardAtNs() < Coverage.MOST_BEHIND_NS
                && desk.time.bounds().isNearlyStale(relayed.timeNs(), relayed.heardAtNs());
    }

    /** Beside a watermark that has stood still until it is stale, a slow copy does not look late either. */
    private boolean mayHaveAdmittedSlowTicks(Watermark watermark, long nowNs) {
        TimeBounds bounds = desk.time.bounds();
        return bounds.isSlow(watermark.timeNs(), watermark.heardAtNs()) || !bounds.isFresh(watermark, nowNs);
    }

    /** The journal's is the later one if another site has led since. */
    private @Nullable Supply lastSupply(int feed, long nowNs) {
        Supply last = byFeed[feed];
        Watermark journaled = desk.journaled.of(feed);
        return journaled != null && (last == null || journaled.timeNs() > last.watermark.timeNs())
                ? new Supply(journaled, false, nowNs, nowNs)
                : last;
    }

    private void addCrossed(List<Mentions> drops, int feed) {
        BitSet tied = desk.catalogue.assignments.among(crossed, feed);
        if (!tied.isEmpty()) {
            crossed.andNot(tied);
            dropped.addAll(tied);
            drops.add(new Mentions(
                    desk.catalogue.assignments.name(feed), tied.stream().boxed().toList()));
        }
    }
}
