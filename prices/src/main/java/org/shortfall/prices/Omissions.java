package org.shortfall.prices;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.shortfall.model.Timing;
import org.shortfall.prices.PeerMessage.Omitted;
import org.shortfall.protocol.Mentions;

/**
 * Finds the instruments that the journal takes for named, and that no site's latest image of their feed has. A site that
 * lacks some tells its peers, who answer with their own lists, so an ordinary day sends nothing. Only a site whose copy of the
 * feed is live and keeps up with the journal has a say, since only its watermarks could vouch for the instrument.
 *
 * <p>A lost or late message can only drop too much. The site that has the instrument then mentions it again.
 */
final class Omissions {
    private static final long BETWEEN_REVIEWS_NS = 25 * Durations.MS;

    /** A peer that has not answered in this time is taken to be dark. */
    private static final long PATIENCE_NS = 6 * BETWEEN_REVIEWS_NS;

    /** A copy that is this far behind the journal's watermark loses its say, in time for a drop before its prices are old. */
    private static final long MOST_BEHIND_NS = 2 * Timing.ROUND_NS;

    private record Heard(Omitted omitted, long atNs) {}

    private final DeskState desk;
    private final FeedIntake intake;
    private final Map<Integer, Heard> byPeer = new HashMap<>();
    private long reviewedAtNs;
    private long askingSinceNs;
    private List<Mentions> drops = List.of();

    Omissions(DeskState desk, FeedIntake intake, long nowNs) {
        this.desk = desk;
        this.intake = intake;
        reviewedAtNs = nowNs;
        askingSinceNs = nowNs;
    }

    void heard(int peer, Omitted omitted, long nowNs) {
        byPeer.put(peer, new Heard(omitted, nowNs));
    }

    void tick(long nowNs) {
        if (nowNs - reviewedAtNs < BETWEEN_REVIEWS_NS) {
            return;
        }
        boolean wasPaused = nowNs - reviewedAtNs >= PATIENCE_NS;
        reviewedAtNs = nowNs;
        byPeer.values().removeIf(heard -> nowNs - heard.atNs >= PATIENCE_NS);
        Omitted own = own(nowNs);
        List<Omitted> all = new ArrayList<>(List.of(own));
        byPeer.values().forEach(heard -> all.add(heard.omitted));
        BitSet anywhere = new BitSet();
        all.forEach(each -> anywhere.or(each.instruments()));
        if (anywhere.isEmpty() || wasPaused) {
            askingSinceNs = nowNs;
        }
        if (!anywhere.isEmpty()) {
            byte[] message = own.encode();
            IntStream.range(0, desk.options.members())
                    .filter(peer -> peer != desk.options.self())
                    .forEach(peer -> desk.output.send(peer, message));
        }
        boolean hasHeardAll = all.size() == desk.options.members() || nowNs - askingSinceNs >= PATIENCE_NS;
        drops = hasHeardAll && !anywhere.isEmpty() && desk.isLeading() ? everywhere(anywhere, all) : List.of();
    }

    /** What the next epoch should drop. */
    List<Mentions> take() {
        List<Mentions> taken = drops;
        drops = List.of();
        return taken;
    }

    /** A site that awaits an image, or is in the middle of one, can't tell yet that it lacks anything. */
    private Omitted own(long nowNs) {
        long liveFeeds = 0;
        long liveOnlyElsewhere = 0;
        BitSet lacked = new BitSet();
        for (Map.Entry<String, Integer> feed : desk.catalogue.feeds().entrySet()) {
            LocalFeed local = intake.feeds().get(feed.getKey());
            if (local != null
                    && local.isLive(nowNs)
                    && !desk.journaled.covers(feed.getValue(), local.watermarkNs() + MOST_BEHIND_NS)) {
                liveFeeds |= 1L << feed.getValue();
                if (local.isComplete()) {
                    desk.mentions.addOmittedTo(lacked, feed.getKey(), feed.getValue());
                }
            } else if (desk.freshness.areLive(1L << feed.getValue())) {
                liveOnlyElsewhere |= 1L << feed.getValue();
            }
        }
        desk.mentions.mute(liveOnlyElsewhere);
        return new Omitted(liveFeeds, lacked);
    }

    private List<Mentions> everywhere(BitSet anywhere, List<Omitted> bySite) {
        List<Mentions> found = new ArrayList<>();
        desk.catalogue.feeds().forEach((name, feed) -> {
            BitSet ids = desk.catalogue.assignments.among(anywhere, feed);
            bySite.stream().filter(site -> site.isLive(feed)).forEach(site -> ids.and(site.instruments()));
            List<Integer> dropped = ids.stream()
                    .filter(id -> !desk.mentions.isAwaited(id))
                    .limit(MentionTracker.MOST_AT_ONCE)
                    .boxed()
                    .toList();
            if (!dropped.isEmpty()) {
                found.add(new Mentions(name, dropped));
            }
        });
        return found;
    }
}
