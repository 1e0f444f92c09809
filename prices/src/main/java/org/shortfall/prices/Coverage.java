package org.shortfall.prices;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import org.shortfall.model.Timing;
import org.shortfall.protocol.Mentions;
import org.shortfall.protocol.Watermark;

/**
 * Keeps the leader from journaling a watermark that does not cover every instrument which the journal takes for named. A
 * site's watermark covers only what its copy has. So where the best copy lacks some, the feed goes by the watermark that has
 * come with the ticks of a copy that has them. If none keeps up, they are dropped, no later than the watermark moves on.
 *
 * <p>A lost or late message can only drop too much. The site that has the instrument then mentions it again.
 */
final class Coverage {
    /** The most that a feed's watermark waits for a copy, and so the most that its other instruments' ages suffer. */
    static final long MOST_BEHIND_NS = 2 * Timing.ROUND_NS;

    /** What the next epoch may say. The watermarks hold only together with the drops. */
    record Claim(List<Watermark> watermarks, List<Mentions> drops) {}

    private record Copy(int site, Watermark watermark) {}

    /** A site has named new instruments of a feed, and the others have had no time to say that they lack them. */
    private record Introduction(int site, int feed, long atNs, long reachedNs) {}

    private record Waiting(Introduction introduction, Mentions mentions) {}

    private final DeskState desk;
    private final Relays relays;
    private final Unconfirmed unconfirmed;
    private final List<Introduction> introductions = new ArrayList<>();
    private final List<Waiting> waiting = new ArrayList<>();

    /** By feed, the best watermark that this term has claimed. */
    private final Watermarks claimed;

    private long ledSinceNs;

    Coverage(DeskState desk, Relays relays, Watermarks claimed, Unconfirmed unconfirmed) {
        this.desk = desk;
        this.relays = relays;
        this.claimed = claimed;
        this.unconfirmed = unconfirmed;
    }

    void beginTerm(long nowNs) {
        ledSinceNs = nowNs;
        claimed.clear();
        unconfirmed.beginTerm(nowNs);
    }

    /** A peer's mentions count only if its ticks come in time. The feed's watermark then waits for that peer's. */
    void heard(int peer, Mentions mentions, List<Watermark> own, long nowNs) {
        unconfirmed.mentionedBy(peer, mentions);
        Integer feed = desk.catalogue.feeds().get(mentions.feed());
        if (feed == null || !desk.isLeading() || !keepsUp(peer, feed, own, nowNs)) {
            return;
        }
        if (desk.mentions.lacksAnyOf(mentions) || !keepsUp(desk.options.self(), feed, own, nowNs)) {
            Introduction introduction = new Introduction(peer, feed, nowNs, reachedNs(peer, feed, own));
            waiting.add(new Waiting(introduction, mentions));
            introductions.add(introduction);
        }
    }

    /** Lets a copy name instruments once it has reached the feed's watermark, which would cover them at once. */
    private void admitMentions(List<Watermark> own, long nowNs) {
        introductions.removeIf(each -> nowNs - each.atNs >= MOST_BEHIND_NS);
        waiting.removeIf(each -> nowNs - each.introduction.atNs >= MOST_BEHIND_NS);
        for (Iterator<Waiting> rest = waiting.iterator(); rest.hasNext(); ) {
            Waiting each = rest.next();
            if (hasCaughtUp(each.introduction.site, each.introduction.feed, own, nowNs)) {
                int site = each.introduction.site;
                BitSet reported = desk.omissions.reportedBy(site);
                desk.mentions.heard(each.mentions, id -> reported.get(id) || unconfirmed.mayDisagree(site, id));
                introductions.add(new Introduction(
                        each.introduction.site, each.introduction.feed, nowNs, each.introduction.reachedNs));
                rest.remove();
            }
        }
        int self = desk.options.self();
        for (int feed : desk.mentions.feedsToMention(nowNs)) {
            // What a copy far behind the best one names would be dropped again in the next epoch.
            boolean mayMention = hasCaughtUp(self, feed, own, nowNs)
                    && (keepsUp(self, feed, own, nowNs)
                            || timelyCopies(feed, own, nowNs).isEmpty());
            if (!mayMention) {
                desk.mentions.muteAlso(feed);
            }
            if (mayMention
                    || (keepsUp(self, feed, own, nowNs)
                            && introductions.stream().noneMatch(each -> each.feed == feed))) {
                introductions.add(new Introduction(self, feed, nowNs, reachedNs(self, feed, own)));
            }
        }
    }

    private boolean hasCaughtUp(int site, int feed, List<Watermark> own, long nowNs) {
        long neededNs = Math.max(claimed.furthestNs(feed, nowNs), desk.reached.furthestNs(feed, nowNs));
        return neededNs == 0
                || watermarksOf(site, own).stream().anyMatch(each -> each.feed() == feed && each.timeNs() >= neededNs);
    }

    /** Zero if the site has no watermark. */
    private long reachedNs(int site, int feed, List<Watermark> own) {
        return watermarksOf(site, own).stream()
                .filter(each -> each.feed() == feed)
                .mapToLong(Watermark::timeNs)
                .max()
                .orElse(0);
    }

    private boolean keepsUp(int site, int feed, List<Watermark> own, long nowNs) {
        return timelyCopies(feed, own, nowNs).stream().anyMatch(copy -> copy.site == site);
    }

    /** @param own this site's watermarks */
    Claim claim(List<Watermark> own, long nowNs) {
        desk.order.offerDeferred(nowNs);
        unconfirmed.review(nowNs);
        admitMentions(own, nowNs);
        Claim claim = new Claim(new ArrayList<>(), new ArrayList<>());
        long inQuestion = desk.omissions.isEmpty() ? feedsLedByUnconfirmedCopies(own) : FeedAssignments.ALL_FEEDS;
        claim.watermarks.addAll(own);
        claim.watermarks.addAll(relays.watermarks());
        if (inQuestion != 0) {
            claim.watermarks.removeIf(each -> each.isAmong(inQuestion));
            desk.catalogue.feeds().forEach((name, feed) -> {
                if ((inQuestion & 1L << feed) != 0) {
                    addTo(claim, name, feed, timelyCopies(feed, own, nowNs), nowNs);
                }
            });
        }
        introductions.forEach(each -> limit(claim.watermarks, each, own));
        claim.watermarks.forEach(each -> claimed.offer(each, nowNs));
        claim.drops.addAll(desk.order.takeDrops());
        claim.drops.forEach(desk.mentions::proposedToDrop);
        return claim;
    }

    /** A mask of the feeds whose best watermark may be that of a site with unconfirmed instruments. */
    private long feedsLedByUnconfirmedCopies(List<Watermark> own) {
        long feeds = 0;
        for (int site = 0; site < desk.options.members(); site++) {
            for (Watermark each : unconfirmed.isAnyAt(site) ? watermarksOf(site, own) : List.<Watermark>of()) {
                if (each.timeNs() >= reachedNs(desk.options.self(), each.feed(), own)) {
                    feeds |= 1L << each.feed();
                }
            }
        }
        return feeds;
    }

    /** The feed's named instruments that the copy's watermark does not cover. */
    private BitSet uncoveredBy(Copy copy, long nowNs) {
        BitSet ids = (BitSet) desk.omissions.reportedBy(copy.site).clone();
        unconfirmed.addTo(ids, copy.site, copy.watermark.timeNs(), nowNs);
        return ids.isEmpty() ? ids : desk.mentions.namedAmong(ids, copy.watermark.feed());
    }

    private void limit(List<Watermark> watermarks, Introduction introduction, List<Watermark> own) {
        long reachedNs = reachedNs(introduction.site, introduction.feed, own);
        // A watermark that has leapt may come with a new image, which lacks what was named a moment ago.
        if (reachedNs == 0
                || (introduction.reachedNs > 0 && reachedNs - introduction.reachedNs >= 2 * MOST_BEHIND_NS)) {
            watermarks.removeIf(each -> each.feed() == introduction.feed);
        }
        for (Watermark limit : watermarksOf(introduction.site, own)) {
            if (limit.feed() == introduction.feed) {
                watermarks.replaceAll(
                        each -> each.feed() == limit.feed() && each.timeNs() > limit.timeNs() ? limit : each);
            }
        }
    }

    private List<Watermark> watermarksOf(int site, List<Watermark> own) {
        return site == desk.options.self() ? own : relays.watermarksOf(site);
    }

    private void addTo(Claim claim, String name, int feed, List<Copy> copies, long nowNs) {
        if (copies.isEmpty()) {
            return;
        }
        Watermark best = copies.getFirst().watermark;
        Watermark covering = best;
        BitSet lacked = uncoveredBy(copies.getFirst(), nowNs);
        for (Copy copy : lacked.isEmpty() ? List.<Copy>of() : copies.subList(1, copies.size())) {
            int before = lacked.cardinality();
            lacked.and(uncoveredBy(copy, nowNs));
            covering = lacked.cardinality() < before ? copy.watermark : covering;
        }
        long safeNs = latestSafeNs(lacked, copies.getFirst(), nowNs);
        if (!lacked.isEmpty() && best.timeNs() - safeNs < MOST_BEHIND_NS) {
            long cutNs = Math.max(0, covering.timeNs() - safeNs);
            claim.watermarks.add(new Watermark(
                    feed, covering.timeNs() - cutNs, covering.heardAtNs() - cutNs, covering.instrumentsDigest()));
            return;
        }
        // A new leader has had no relays yet, however far the election has left the journal behind.
        boolean mayWait = nowNs - ledSinceNs < MOST_BEHIND_NS
                || best.timeNs() - desk.journaled.timeNs(feed, nowNs) <= MOST_BEHIND_NS;
        if (!lacked.isEmpty()) {
            if (mayWait && !desk.omissions.areLackedEverywhere(lacked, feed)) {
                return;
            }
            claim.drops.add(new Mentions(
                    name,
                    lacked.stream().limit(MentionTracker.MOST_AT_ONCE).boxed().toList()));
        }
        if (lacked.cardinality() <= MentionTracker.MOST_AT_ONCE) {
            claim.watermarks.add(covering);
        }
    }

    /**
     * If the copy may merely have other prices for these instruments, its watermark covers them up to the earliest position of their
     * standing prices. Zero if it may lack any of them altogether.
     */
    private long latestSafeNs(BitSet ids, Copy copy, long nowNs) {
        BitSet reported = desk.omissions.reportedBy(copy.site);
        long safeNs = Long.MAX_VALUE;
        for (int id = ids.nextSetBit(0); id >= 0 && safeNs > 0; id = ids.nextSetBit(id + 1)) {
            boolean isTied = !reported.get(id) && unconfirmed.mayDisagree(copy.site, id);
            safeNs = isTied ? Math.min(safeNs, desk.order.standingPositionNs(id, nowNs)) : 0;
        }
        return safeNs;
    }

    /** The copies whose ticks have reached the leader up to nearly the best watermark, best first. */
    private List<Copy> timelyCopies(int feed, List<Watermark> own, long nowNs) {
        List<Copy> copies = new ArrayList<>();
        for (int site = 0; site < desk.options.members(); site++) {
            for (Watermark each : watermarksOf(site, own)) {
                if (each.feed() == feed
                        && each.instrumentsDigest() == desk.catalogue.assignments.digest(feed)
                        && each.timeNs() <= desk.time.bounds().clearlyFutureNs(nowNs)
                        && desk.journaled.timeNs(feed, nowNs) - each.timeNs() < MOST_BEHIND_NS) {
                    copies.add(new Copy(site, each));
                }
            }
        }
        copies.sort(Comparator.comparingLong(copy -> -copy.watermark.timeNs()));
        return copies.stream()
                .filter(copy -> copies.getFirst().watermark.timeNs() - copy.watermark.timeNs() < MOST_BEHIND_NS)
                .toList();
    }
}
