package org.shortfall.prices;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.shortfall.model.Instrument;
import org.shortfall.model.Timing;
import org.shortfall.protocol.FeedMessage.Ticks;
import org.shortfall.protocol.Mentions;

/**
 * Which instruments each feed has named since its latest image began, and which of those the journal has yet to hear of. A feed is remembered to have
 * named even other feeds' instruments, since one of them may be moved to it and never tick again.
 */
final class MentionTracker {
    static final int MOST_AT_ONCE = 16_384;

    private static final int EPOCHS_FOR_ALL = 6;

    /** A report can be lost with a message or a term, so one that has had no effect by then is made again. */
    private static final long PATIENCE_NS = Timing.FRESH_NS;

    private final FeedInstruments catalogue;
    private final InstrumentRows rows;
    private final PriceDesk.Output output;
    private final IntPredicate isOutbid;

    /** The row of an instrument that its own feed has named holds that feed's key. */
    private final Map<String, Integer> routineKeys = new HashMap<>();

    private final Map<String, BitSet> byFeed = new HashMap<>();
    private final Map<String, BitSet> byPeers = new HashMap<>();
    /** By feed and instrument, the time of a tick that was refused, until the feed has sent a good one since. */
    private final Map<String, Map<Integer, Long>> refusedNs = new HashMap<>();

    /** By feed, where this site's copy has another price than the journal's for the same time, and may be right. */
    private final Map<String, BitSet> contestedByFeed = new HashMap<>();

    private final BitSet everNamed = new BitSet();
    private final BitSet unreported = new BitSet();
    private final BitSet reported = new BitSet();

    /** This site's mentions of these may be on their way to the journal, so its watermarks must cover them already. */
    private final RecentIds underWay = new RecentIds();

    /** This term has proposed to drop these, and the journal has yet to show that. */
    private final BitSet dropping = new BitSet();

    private BitSet awaited = new BitSet();
    private BitSet doubted = new BitSet();
    private BitSet settled = new BitSet();
    private long mutedFeeds;
    private boolean changed;
    private boolean mayLackMore;
    private long firstReportedAtNs;

    /** Working space. A new set for each feed and review would be 70 MB of garbage a second on a wide book. */
    private final BitSet omitted = new BitSet();

    private final BitSet unnamed = new BitSet();

    /** @param isOutbid whether the table is about to give the journal another price than this site's copy has for the same time */
    MentionTracker(FeedInstruments catalogue, InstrumentRows rows, PriceDesk.Output output, IntPredicate isOutbid) {
        this.output = output;
        this.isOutbid = isOutbid;
        this.rows = rows;
        this.catalogue = catalogue;
    }

    /** Takes over the sets of instruments that their own feeds have not mentioned in the journal, and that need no price. */
    void await(BitSet unmentioned, BitSet nowDoubted, BitSet nowSettled) {
        BitSet ended = (BitSet) awaited.clone();
        ended.andNot(unmentioned);
        underWay.remove(ended);
        dropping.andNot(unmentioned);
        awaited = unmentioned;
        doubted = nowDoubted;
        settled = nowSettled;
        byPeers.values().forEach(named -> named.and(awaited));
        reported.and(awaited);
        changed = true;
        mayLackMore = true;
    }

    void imageEnded() {
        mayLackMore = true;
    }

    /** Whether {@link #omittedBy} may have grown since the last call. */
    boolean takeMayLackMore() {
        boolean may = mayLackMore;
        mayLackMore = false;
        return may;
    }

    /** Those of the instruments that are on this feed, and that the journal takes for named or is about to. */
    BitSet namedAmong(BitSet ids, int feed) {
        BitSet named = catalogue.assignments.among(ids, feed);
        keepNamed(named);
        return named;
    }

    private void keepNamed(BitSet ids) {
        if (underWay.all().isEmpty()) {
            ids.andNot(awaited);
        } else {
            unnamed.clear();
            unnamed.or(awaited);
            unnamed.andNot(underWay.all());
            unnamed.or(doubted);
            ids.andNot(unnamed);
        }
        ids.andNot(settled);
    }

    void tick(long nowNs) {
        underWay.age(nowNs);
    }

    /** A peer that still has the instrument repeats its mention. */
    void forgetPeersMentions(int id) {
        byPeers.values().forEach(named -> named.clear(id));
        changed = true;
    }

    void proposedToDrop(Mentions drops) {
        drops.instruments().stream().filter(id -> !awaited.get(id)).forEach(dropping::set);
    }

    /** Whether the watermarks that the leader has claimed cover the instrument. */
    boolean isCovered(int id) {
        return awaited.get(id) ? underWay.all().get(id) : !dropping.get(id);
    }

    IntStream awaited() {
        return awaited.stream();
    }

    boolean isAnyAwaited() {
        return !awaited.isEmpty();
    }

    boolean isAwaited(int id) {
        return awaited.get(id);
    }

    /** Whether a doubt on the instrument's mark would be new to the journal, and could make its holders stale. */
    boolean mayBeDoubted(int id) {
        return !doubted.get(id)
                && !settled.get(id)
                && catalogue.isDefined(id)
                && !catalogue.assignments.name(catalogue.assignments.feedOf(id)).equals(Instrument.MANUAL_FEED);
    }

    boolean isNamedBy(String feed, int id) {
        return namedBy(feed).get(id);
    }

    /** Whether the feed has named each of these before, and each is its own. That is nearly every message. */
    boolean isRoutine(String feed, Ticks ticks) {
        int key = routineKeyOf(feed);
        for (int row = 0; row < ticks.size(); row++) {
            if (!rows.has(ticks.ref(row)) || rows.routineKey(ticks.ref(row)) != key) {
                return false;
            }
        }
        return true;
    }

    /** The ticks name defined instruments by id. An image may keep the last tick of a symbol's previous owner, which names nothing. */
    void heard(String feed, Ticks ticks) {
        BitSet named = namedBy(feed);
        int key = routineKeyOf(feed);
        int bit = catalogue.feeds().getOrDefault(feed, FeedAssignments.NO_FEED);
        Map<Integer, Long> refused = refusedNs.computeIfAbsent(feed, _ -> new HashMap<>());
        for (int row = 0; row < ticks.size(); row++) {
            int id = ticks.ref(row);
            if (rows.routineKey(id) != key
                    && (refused.isEmpty() || ticks.timeNs(row) >= refused.getOrDefault(id, Long.MIN_VALUE))
                    && (named.get(id) || !output.symbolMeantAnother(id, ticks.timeNs(row)))) {
                refused.remove(id);
                note(named, id);
                if (catalogue.assignments.feedOf(id) == bit) {
                    rows.setRoutineKey(id, key);
                }
            }
        }
    }

    /** The feed says that the price has changed, and not to what. So it no longer vouches for the instrument here. */
    void refused(String feed, int id, long timeNs) {
        refusedNs.computeIfAbsent(feed, _ -> new HashMap<>()).merge(id, timeNs, Math::max);
        unname(feed, id);
    }

    /** This site lacks the feed's latest tick of the instrument. */
    void unname(String feed, int id) {
        changed |= namedBy(feed).get(id);
        mayLackMore |= namedBy(feed).get(id);
        namedBy(feed).clear(id);
        endRoutine(id, routineKeyOf(feed));
    }

    /** Until the contest ends, this site's copy of the feed does not vouch for the instrument, although it names it. */
    void contest(String feed, BitSet ids) {
        if (!ids.isEmpty()) {
            contestedOn(feed).or(ids);
        }
    }

    void contest(String feed, int id) {
        contestedOn(feed).set(id);
    }

    /** The caller is about to add to the set. */
    private BitSet contestedOn(String feed) {
        changed = true;
        mayLackMore = true;
        return contestedByFeed.computeIfAbsent(feed, _ -> new BitSet());
    }

    private boolean isNamedByAPeer(String feed, int id) {
        BitSet named = byPeers.get(feed);
        return named != null && named.get(id);
    }

    void endContests(BiPredicate<String, Integer> isOver) {
        contestedByFeed.forEach((feed, ids) -> {
            for (int id = ids.nextSetBit(0); id >= 0; id = ids.nextSetBit(id + 1)) {
                if (isOver.test(feed, id)) {
                    ids.clear(id);
                    changed = true;
                }
            }
        });
        contestedByFeed.values().removeIf(BitSet::isEmpty);
    }

    /** From a peer, whose marks for them are in the table. It is kept only until it is journaled, as the peer's image may change. */
    void heard(Mentions mentions, IntPredicate isWithdrawn) {
        BitSet named = byPeers.computeIfAbsent(mentions.feed(), _ -> new BitSet());
        mentions.instruments().stream()
                .filter(id -> isAwaited(id) && !isWithdrawn.test(id))
                .forEach(id -> note(named, id));
    }

    /** The feed's instruments that the journal takes for named, and that this site has not heard it name. The next call reuses the set. */
    BitSet omittedBy(String feed, int bit) {
        omitted.clear();
        catalogue.assignments.addMembersTo(omitted, bit);
        omitted.andNot(vouchedBy(feed));
        keepNamed(omitted);
        return omitted;
    }

    /** This site's copies of these feeds are dead or late, so what they once named must not pass under another site's watermark. */
    void mute(long feeds) {
        changed |= feeds != mutedFeeds;
        mutedFeeds = feeds;
    }

    /** Holds until the next {@link #mute}. */
    void muteAlso(int feed) {
        mute(mutedFeeds | 1L << feed);
    }

    /** The feeds of which this site's own copy would name instruments in the next epoch. */
    List<Integer> feedsToMention(long nowNs) {
        review(nowNs);
        return unreported.isEmpty()
                ? List.of()
                : catalogue.feeds().entrySet().stream()
                        .filter(feed -> (mutedFeeds & 1L << feed.getValue()) == 0
                                && catalogue
                                        .assignments
                                        .among(unreported, feed.getValue())
                                        .intersects(vouchedBy(feed.getKey())))
                        .map(Map.Entry::getValue)
                        .toList();
    }

    /** What an earlier term proposed may be lost, and the peers' mentions to it may no longer be true. They repeat those that are. */
    void beginTerm() {
        byPeers.clear();
        dropping.clear();
        reportAllAgain();
    }

    private void reportAllAgain() {
        reported.clear();
        changed = true;
    }

    /**
     * The mentions for the next epoch. Each epoch that has some makes the workers revise most accounts' flags, so a whole book's must fit
     * in a few.
     */
    List<Mentions> takeForEpoch(long nowNs) {
        return take(Math.max(MOST_AT_ONCE, rows.capacity() / EPOCHS_FOR_ALL), nowNs);
    }

    List<Mentions> takeForRelay(long nowNs) {
        return take(MOST_AT_ONCE, nowNs);
    }

    /**
     * They must reach the journal no sooner than the ticks so far. The highest ids go first, because an answer lists only its lowest
     * flagged instruments, and so stays the same until the last epoch.
     */
    private List<Mentions> take(int most, long nowNs) {
        review(nowNs);
        if (reported.isEmpty()) {
            firstReportedAtNs = nowNs;
        }
        Map<String, List<Integer>> taken = new TreeMap<>();
        int lowest = unreported.length();
        for (int count = 0; count < most && lowest >= 0; count++) {
            lowest = unreported.previousSetBit(lowest - 1);
        }
        for (int id = unreported.nextSetBit(Math.max(0, lowest)); id >= 0; id = unreported.nextSetBit(id + 1)) {
            String feed = catalogue.assignments.name(catalogue.assignments.feedOf(id));
            unreported.clear(id);
            if (isOutbid.test(id) && !isNamedByAPeer(feed, id)) {
                contestedOn(feed).set(id);
            } else {
                taken.computeIfAbsent(feed, _ -> new ArrayList<>()).add(id);
                reported.set(id);
                underWay.add(id);
            }
        }
        List<Mentions> mentions = new ArrayList<>();
        taken.forEach((feed, ids) -> mentions.add(new Mentions(feed, ids)));
        return mentions;
    }

    /** Those that the journal still lacks, and that this site can vouch for now. */
    List<Mentions> stillDue(List<Mentions> mentions) {
        return mentions.stream()
                .map(each -> {
                    Integer feed = catalogue.feeds().get(each.feed());
                    BitSet vouched =
                            feed == null || (mutedFeeds & 1L << feed) != 0 ? new BitSet() : vouchedBy(each.feed());
                    return new Mentions(
                            each.feed(),
                            each.instruments().stream()
                                    .filter(id -> isAwaited(id) && vouched.get(id))
                                    .toList());
                })
                .filter(each -> !each.instruments().isEmpty())
                .toList();
    }

    /** Whether a peer's mentions have any that the journal awaits, and that this site's copy does not vouch for. */
    boolean lacksAnyOf(Mentions mentions) {
        BitSet vouched = vouchedBy(mentions.feed());
        return mentions.instruments().stream().anyMatch(id -> isAwaited(id) && !vouched.get(id));
    }

    /** The id has passed to another instrument. Returns whether any feed had named the old one. */
    boolean forget(int id) {
        boolean wasNamed = everNamed.get(id);
        everNamed.clear(id);
        byFeed.values().forEach(named -> named.clear(id));
        byPeers.values().forEach(named -> named.clear(id));
        moved(id);
        return wasNamed;
    }

    /** The feed has gone, or has begun an image. Either way it starts afresh. */
    void forgetFeed(String feed) {
        int key = routineKeyOf(feed);
        namedBy(feed).stream().forEach(id -> endRoutine(id, key));
        byFeed.remove(feed);
        routineKeys.remove(feed);
        refusedNs.remove(feed);
        changed = true;
    }

    /** An instrument has changed its feed. */
    void moved(int id) {
        rows.setRoutineKey(id, InstrumentRows.EMPTY);
        unreported.clear(id);
        reported.clear(id);
        changed = true;
    }

    private int routineKeyOf(String feed) {
        return routineKeys.computeIfAbsent(feed, _ -> {
            BitSet used = new BitSet();
            routineKeys.values().forEach(used::set);
            return used.nextClearBit(0);
        });
    }

    private void endRoutine(int id, int key) {
        if (rows.routineKey(id) == key) {
            rows.setRoutineKey(id, InstrumentRows.EMPTY);
        }
    }

    BitSet namedBy(String feed) {
        return byFeed.computeIfAbsent(feed, _ -> new BitSet());
    }

    private BitSet vouchedBy(String feed) {
        BitSet contested = contestedByFeed.get(feed);
        if (contested == null) {
            return namedBy(feed);
        }
        BitSet vouched = (BitSet) namedBy(feed).clone();
        vouched.andNot(contested);
        return vouched;
    }

    private void note(BitSet named, int id) {
        if (!named.get(id)) {
            named.set(id);
            everNamed.set(id);
            changed |= awaited.get(id);
        }
    }

    private void review(long nowNs) {
        if (!reported.isEmpty() && nowNs - firstReportedAtNs >= PATIENCE_NS) {
            reportAllAgain();
        }
        if (changed) {
            changed = false;
            unreported.clear();
            catalogue.feeds().forEach((name, feed) -> {
                unreported.or(catalogue.assignments.among(byPeers.getOrDefault(name, new BitSet()), feed));
                if ((mutedFeeds & 1L << feed) == 0) {
                    unreported.or(catalogue.assignments.among(vouchedBy(name), feed));
                }
            });
            unreported.and(awaited);
            unreported.andNot(doubted);
            unreported.andNot(reported);
        }
    }
}
