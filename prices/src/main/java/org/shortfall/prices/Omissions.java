package org.shortfall.prices;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.shortfall.model.Timing;
import org.shortfall.prices.PeerMessage.Omitted;
import org.shortfall.protocol.Watermark;

/**
 * Which of the instruments that the journal takes for named each site's copy of their feed lacks. A site that lacks some
 * tells its peers, who answer with their own lists, so an ordinary day sends nothing. The leader's {@link Coverage} acts on
 * the lists.
 */
final class Omissions {
    private static final long BETWEEN_REVIEWS_NS = 25 * Durations.MS;

    /** A peer that has been silent for this long is dark, or has nothing more to report. */
    private static final long PATIENCE_NS = 6 * BETWEEN_REVIEWS_NS;

    private record Heard(Omitted omitted, long atNs) {}

    private final DeskState desk;
    private final FeedIntake intake;
    private final Map<Integer, Heard> byPeer = new HashMap<>();

    /** A silent peer's last report goes with the watermarks that it relayed, so it is kept for as long as they could be fresh. */
    private final Map<Integer, Heard> lastByPeer = new HashMap<>();

    private Omitted own = new Omitted(0, new BitSet());
    private long reviewedAtNs;
    private long lateFeeds;
    private long lackingFeeds;
    private long suppliedFeeds;

    /** Those that this site has ceased to lack, by a tick that the leader may have yet to get. */
    private final BitSet regained = new BitSet();

    private long regainedAtNs;

    /** The feeds of which the latest report is the first to list some instrument. */
    private long newlyLackingFeeds;

    private List<Watermark> atLatestReport = List.of();
    private List<Watermark> atReportBefore = List.of();
    private long epochAtLatestReport;
    private long reportedEpoch;

    Omissions(DeskState desk, FeedIntake intake, long nowNs) {
        this.desk = desk;
        this.intake = intake;
        reviewedAtNs = nowNs;
    }

    /** A new question is answered at once, because the feed's watermark waits for the answer. */
    void heard(int peer, Omitted omitted, long nowNs) {
        Heard heard = new Heard(omitted, nowNs);
        lastByPeer.put(peer, heard);
        Heard before = byPeer.put(peer, heard);
        if (!omitted.instruments().isEmpty()
                && (before == null || before.omitted.instruments().isEmpty())) {
            review(nowNs);
        }
    }

    /** Call before this site's watermarks or mentions are used, so that neither gets ahead of what its copies have. */
    void update(long nowNs) {
        if (desk.mentions.takeMayLackMore() || nowNs - reviewedAtNs >= BETWEEN_REVIEWS_NS) {
            review(nowNs);
        }
        desk.mentions.mute(lateFeeds | intake.unsettledFeeds());
        if (newlyLackingFeeds == 0) {
            reportedEpoch = desk.appliedEpoch();
        }
    }

    /** This site has reported all that its copies lack by this epoch, and has repeated that report in case it was lost. */
    long reportedEpoch() {
        return reportedEpoch;
    }

    boolean isEmpty() {
        return lastByPeer.isEmpty() && own.instruments().isEmpty();
    }

    /** The feed's instruments that a site, which may be this one, is known to lack. */
    BitSet lackedAt(int site, int feed) {
        BitSet reported = reportedBy(site);
        return reported.isEmpty() ? new BitSet() : desk.mentions.namedAmong(reported, feed);
    }

    /** All that a site last said it lacks, which includes the mentions that it has withdrawn. The caller must not change it. */
    BitSet reportedBy(int site) {
        Heard heard = lastByPeer.get(site);
        Omitted omitted = site == desk.options.self() ? own : heard == null ? null : heard.omitted;
        return omitted == null ? new BitSet() : omitted.instruments();
    }

    /** Whether every site has reported, and no live copy has any of these. */
    boolean areLackedEverywhere(BitSet ids, int feed) {
        return byPeer.size() == desk.options.members() - 1
                && IntStream.range(0, desk.options.members())
                        .allMatch(site -> unvouchedAt(site, ids, feed).equals(ids));
    }

    /** A mask of the feeds whose watermarks wait for this site's ticks, because it has what the leader's copy lacks. */
    long suppliedFeeds() {
        return suppliedFeeds;
    }

    /**
     * Those of this site's watermarks that the leader may have. It takes a site that has reported nothing to lack nothing.
     * A report may be lost or overtaken, so a watermark that depends on a new one waits until that has been repeated.
     */
    List<Watermark> relayable(List<Watermark> watermarks) {
        if (lackingFeeds == 0) {
            return watermarks;
        }
        return byPeer.containsKey(desk.leader())
                ? watermarks.stream()
                        .flatMap(each -> each.isAmong(newlyLackingFeeds)
                                ? atReportBefore.stream().filter(earlier -> earlier.feed() == each.feed())
                                : Stream.of(each))
                        .toList()
                : watermarks.stream()
                        .filter(each -> !each.isAmong(lackingFeeds))
                        .toList();
    }

    private BitSet unvouchedAt(int site, BitSet ids, int feed) {
        Heard heard = byPeer.get(site);
        BitSet rest = (BitSet) ids.clone();
        if (site == desk.options.self() ? own.isLive(feed) : heard != null && heard.omitted.isLive(feed)) {
            rest.and(lackedAt(site, feed));
        }
        return rest;
    }

    private void review(long nowNs) {
        reviewedAtNs = nowNs;
        byPeer.values().removeIf(heard -> nowNs - heard.atNs >= PATIENCE_NS);
        lastByPeer.values().removeIf(heard -> nowNs - heard.atNs >= 2 * Timing.FRESH_NS);
        boolean wasLacking = lackingFeeds != 0;
        reviewOwn(nowNs);
        BitSet anywhere = (BitSet) own.instruments().clone();
        byPeer.values().forEach(heard -> anywhere.or(heard.omitted.instruments()));
        if (wasLacking || !anywhere.isEmpty()) {
            desk.sendToPeers(own);
        }
        suppliedFeeds = 0;
        if (!anywhere.isEmpty() && byPeer.containsKey(desk.leader())) {
            for (int feed : desk.catalogue.feeds().values()) {
                BitSet needed = unvouchedAt(desk.leader(), desk.mentions.namedAmong(anywhere, feed), feed);
                suppliedFeeds |= unvouchedAt(desk.options.self(), needed, feed).equals(needed) ? 0 : 1L << feed;
            }
        }
    }

    private void reviewOwn(long nowNs) {
        long liveFeeds = 0;
        long unsettledFeeds = intake.unsettledFeeds();
        lateFeeds = 0;
        lackingFeeds = 0;
        newlyLackingFeeds = 0;
        reportedEpoch = Math.max(reportedEpoch, epochAtLatestReport);
        epochAtLatestReport = desk.appliedEpoch();
        atReportBefore = atLatestReport;
        atLatestReport = intake.watermarks();
        BitSet lacked = new BitSet();
        for (Map.Entry<String, Integer> feed : desk.catalogue.feeds().entrySet()) {
            LocalFeed local = intake.feeds().get(feed.getKey());
            if (local == null) {
                continue;
            }
            int bit = feed.getValue();
            if (desk.reached.covers(bit, Math.min(local.watermarkNs(), local.reachedNs()) + Coverage.MOST_BEHIND_NS)) {
                lateFeeds |= 1L << bit;
            } else if (local.isLive(nowNs)) {
                liveFeeds |= 1L << bit;
            } else if (desk.freshness.areLive(1L << bit)) {
                lateFeeds |= 1L << bit;
            }
            // During an image, a replay or a dispute, the watermark is still the one that the last list went with.
            BitSet ofFeed = local.isInImage() ? new BitSet() : desk.mentions.omittedBy(feed.getKey(), bit);
            if (local.isInImage() || (unsettledFeeds & 1L << bit) != 0) {
                ofFeed.or(lackedAt(desk.options.self(), bit));
            }
            keepRegained(ofFeed, bit, nowNs);
            lacked.or(ofFeed);
            lackingFeeds |= ofFeed.isEmpty() ? 0 : 1L << bit;
            ofFeed.andNot(own.instruments());
            newlyLackingFeeds |= ofFeed.isEmpty() ? 0 : 1L << bit;
        }
        desk.mentions.mute(lateFeeds);
        own = new Omitted(liveFeeds, lacked);
        regained.and(lacked);
    }

    /** A report can overtake the tick that ended a lack. The watermarks from before that tick would then seem to cover it. */
    private void keepRegained(BitSet lacked, int feed, long nowNs) {
        if (desk.isLeading() || own.instruments().isEmpty()) {
            return;
        }
        BitSet ended = lackedAt(desk.options.self(), feed);
        ended.andNot(lacked);
        regained.andNot(lacked);
        for (int id = ended.nextSetBit(0); id >= 0; id = ended.nextSetBit(id + 1)) {
            if (!desk.table.isOfferJournaled(id)) {
                regainedAtNs = regained.get(id) ? regainedAtNs : nowNs;
                regained.set(id);
                lacked.set(id, nowNs - regainedAtNs < PATIENCE_NS);
            }
        }
    }
}
