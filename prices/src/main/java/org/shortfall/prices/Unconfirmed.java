package org.shortfall.prices;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.agrona.collections.Int2ObjectHashMap;
import org.shortfall.prices.PriceOrder.Tie;
import org.shortfall.protocol.Epoch;
import org.shortfall.protocol.Mentions;

/**
 * For each site, the instruments that the leader can't take its watermarks to cover, although it has not reported lacking them. A
 * peer can object to another site's mention, or to a price that has replaced another for the same time, only once it has applied
 * the epoch that has it. So its silence counts only from the epoch that its relays state.
 */
final class Unconfirmed {
    /** A peer that is further behind than this confirms nothing. */
    private static final int EPOCHS_KEPT = 4_096;

    /** One kind of change, and for each peer the instruments whose latest such change it has yet to confirm. */
    private static final class Changes {
        final BitSet[] bySite;

        /** By instrument, the time of the last cut before its latest change. */
        private long[] notedNs = {};

        private long latestNs = Long.MIN_VALUE;

        Changes(int members) {
            bySite = new BitSet[members];
            Arrays.setAll(bySite, _ -> new BitSet());
        }

        void note(int id, long atNs, IntPredicate mustConfirm) {
            if (id >= notedNs.length) {
                notedNs = Arrays.copyOf(notedNs, id + id / 4 + 16);
            }
            notedNs[id] = atNs;
            latestNs = Math.max(latestNs, atNs);
            for (int site = 0; site < bySite.length; site++) {
                if (mustConfirm.test(site)) {
                    bySite[site].set(id);
                }
            }
        }

        void confirm(int site, long beforeNs) {
            BitSet ids = bySite[site];
            if (latestNs < beforeNs) {
                ids.clear();
            }
            for (int id = ids.nextSetBit(0); id >= 0; id = ids.nextSetBit(id + 1)) {
                if (notedNs[id] < beforeNs) {
                    ids.clear(id);
                }
            }
        }
    }

    private static final class Site {
        final RecentIds mentionedItself = new RecentIds();

        /** Prices that have lost by their dates, although their positions are later than the winners'. */
        final Int2ObjectHashMap<Tie> contradictions = new Int2ObjectHashMap<>();

        /** Prices that will win by their dates, if the site's copy still has them at the standing prices' positions. */
        final Int2ObjectHashMap<Tie> waiting = new Int2ObjectHashMap<>();

        long confirmedUpToNs = Long.MIN_VALUE;
    }

    private final DeskState desk;
    private final Site[] sites;
    private final Changes mentions;
    private final Changes replacements;

    /** By epoch, a time on this node's clock. The epoch has every change that was noted before that time. */
    private final TreeMap<Long, Long> cutsNs = new TreeMap<>();

    private long ledSinceNs;
    private long lastCutNs;

    Unconfirmed(DeskState desk) {
        this.desk = desk;
        sites = new Site[desk.options.members()];
        Arrays.setAll(sites, _ -> new Site());
        mentions = new Changes(sites.length);
        replacements = new Changes(sites.length);
    }

    void beginTerm(long nowNs) {
        ledSinceNs = nowNs;
        lastCutNs = nowNs;
    }

    void tick(long nowNs) {
        for (Site site : sites) {
            site.mentionedItself.age(nowNs);
        }
    }

    void proposed(Epoch epoch) {
        noteMentions(epoch, lastCutNs);
        lastCutNs = epoch.cutAtNs();
    }

    /** A follower notes mentions too, since it may lead before its peers have applied them. */
    void committed(long number, Epoch epoch, long nowNs) {
        long cutNs = epoch.cutAtNs();
        if (!isOfThisTerm(epoch)) {
            cutNs = desk.isLeading() ? ledSinceNs : nowNs;
            noteMentions(epoch, cutNs - 1);
        }
        cutsNs.put(number, cutNs);
        if (cutsNs.size() > EPOCHS_KEPT) {
            cutsNs.pollFirstEntry();
        }
    }

    boolean isOfThisTerm(Epoch epoch) {
        return epoch.leaderBoot() == desk.options.bootId() && epoch.cutAtNs() >= ledSinceNs;
    }

    private void noteMentions(Epoch epoch, long atNs) {
        for (Mentions each : epoch.mentions()) {
            for (int id : each.instruments()) {
                mentions.note(
                        id,
                        atNs,
                        site -> site != desk.options.self()
                                && !sites[site].mentionedItself.all().get(id));
            }
        }
    }

    /** A peer that mentions an instrument reports at once if its copy ceases to have it. */
    void mentionedBy(int peer, Mentions named) {
        for (int id : named.instruments()) {
            sites[peer].mentionedItself.add(id);
            mentions.bySite[peer].clear(id);
        }
    }

    /** The site's price has replaced another for the same time. The leader's own copy needs no epoch to learn of that. */
    void replaced(int site, int id) {
        replacements.note(id, lastCutNs, each -> each != site && each != desk.options.self());
        agreed(site, id);
    }

    /** The same for a price that its own copy has since abandoned, so that every peer must confirm it. */
    void replacedAtNoCopy(int id) {
        replacements.note(id, lastCutNs, each -> each != desk.options.self());
    }

    /** The site's copy has given the standing price. */
    void agreed(int site, int id) {
        if (replacements.bySite[site].get(id)) {
            replacements.bySite[site].clear(id);
        }
        sites[site].contradictions.remove(id);
        sites[site].waiting.remove(id);
    }

    void contradicts(Tie tie) {
        sites[tie.site()].contradictions.put(tie.id(), tie);
    }

    void waits(Tie tie) {
        sites[tie.site()].waiting.put(tie.id(), tie);
    }

    /** The peer has applied this epoch, and has reported what its copies lack by then. */
    void confirmed(int peer, long epoch) {
        Site site = sites[peer];
        Map.Entry<Long, Long> cut = cutsNs.floorEntry(epoch);
        if (cut != null && cut.getValue() != site.confirmedUpToNs) {
            site.confirmedUpToNs = cut.getValue();
            mentions.confirm(peer, site.confirmedUpToNs);
            replacements.confirm(peer, site.confirmedUpToNs);
        }
    }

    /** Forgets the disagreements that have ended. Call before the three methods below. */
    void review(long nowNs) {
        PriceOrder order = desk.order;
        for (Site site : sites) {
            removeIf(
                    site.contradictions,
                    tie -> !desk.table.ties(tie.id(), tie.price(), tie.timeNs())
                            || order.isBehind(tie, nowNs)
                            || order.isRefuted(tie));
            removeIf(site.waiting, tie -> !order.replaces(tie));
        }
    }

    boolean isAnyAt(int site) {
        return !mentions.bySite[site].isEmpty()
                || !replacements.bySite[site].isEmpty()
                || !sites[site].contradictions.isEmpty()
                || !sites[site].waiting.isEmpty();
    }

    /** Adds the instruments that this watermark of the site's does not cover, among others of other feeds. */
    void addTo(BitSet ids, int site, long watermarkNs, long nowNs) {
        ids.or(mentions.bySite[site]);
        ids.or(replacements.bySite[site]);
        sites[site].contradictions.keySet().forEach(ids::set);
        for (Tie tie : sites[site].waiting.values()) {
            if (watermarkNs > desk.order.standingPositionNs(tie.id(), nowNs)) {
                ids.set(tie.id());
            }
        }
    }

    /** Whether the site's copy may have another price than the standing one, so that it must not name the instrument. */
    boolean mayDisagree(int site, int id) {
        return replacements.bySite[site].get(id)
                || sites[site].contradictions.containsKey(id)
                || sites[site].waiting.containsKey(id);
    }

    private static void removeIf(Int2ObjectHashMap<Tie> ties, Predicate<Tie> hasEnded) {
        if (!ties.isEmpty()) {
            ties.values().stream().filter(hasEnded).toList().forEach(tie -> ties.remove(tie.id()));
        }
    }
}
