package org.shortfall.prices;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Limits;
import org.shortfall.model.Timing;
import org.shortfall.protocol.Corrections;
import org.shortfall.protocol.FeedMessage.Ticks;
import org.shortfall.protocol.Marks;
import org.shortfall.protocol.Mentions;

/**
 * Orders two prices for one source time that come from different sites, by the positions of the sites' copies of the feed. A
 * copy's position is the watermark of its latest message. journal/price-positions.md has the reasons.
 *
 * <ul>
 *   <li>A price that would win by its date waits until its copy has reached the position of the standing price.
 *   <li>A price that loses by its date, although its position is later, is dated again if the feed's times are coarse. Otherwise its
 *       copy {@linkplain Unconfirmed does not cover} the instrument.
 *   <li>If a price wins and its position is not known to be late enough, the leader drops the instrument.
 * </ul>
 */
final class PriceOrder {
    /** A copy that is this far behind the feed's watermark has stopped, or is of no use. */
    private static final long GIVEN_UP_NS = 2 * Timing.FRESH_NS;

    /** A site's price for the time of the standing mark, and the position at which its copy had that price. */
    record Tie(int site, int id, long price, long timeNs, long positionNs) {}

    private final DeskState desk;
    private final int self;
    private final MarkTable table;
    private final FeedIntake intake;
    private final Watermarks claimed;
    private final Unconfirmed unconfirmed;

    /** The offered marks of these instruments may replace the journal's for the same time. */
    private final BitSet tied = new BitSet();

    /** The table has not taken these instruments' latest ticks at this site, because its copy was behind. */
    private final BitSet deferred = new BitSet();

    /** By instrument, the last price that has had to wait for the feed's watermark. */
    private final Int2ObjectHashMap<Tie> waited = new Int2ObjectHashMap<>();

    private final BitSet toDrop = new BitSet();

    /** @param claimed the watermarks that this term has claimed */
    PriceOrder(DeskState desk, FeedIntake intake, Watermarks claimed, Unconfirmed unconfirmed) {
        this.desk = desk;
        self = desk.options.self();
        table = desk.table;
        this.intake = intake;
        this.claimed = claimed;
        this.unconfirmed = unconfirmed;
    }

    /** Offers this site's ticks. */
    void offer(Arrival arrival, long nowNs) {
        Ticks ticks = arrival.ticks();
        boolean isLeading = desk.isLeading();
        table.offer(ticks, intake.positionNs(arrival.feeds(desk.catalogue.assignments)), (row, positionNs) -> {
            if (!isLeading
                    && ticks.price(row) == table.journaledPrice(ticks.ref(row))
                    && table.isOfferJournaled(ticks.ref(row))) {
                // Most ticks of a follower whose copy lags are of this kind, and they change nothing.
                return true;
            }
            Tie tie = new Tie(self, ticks.ref(row), ticks.price(row), ticks.timeNs(row), positionNs);
            LocalFeed copy = intake.copyOf(tie.id);
            if (copy == null || !copy.latest.isAt(tie.id, tie.timeNs)) {
                return true;
            }
            if (copy.latest.unproven.get(tie.id)) {
                if (tie.price == table.standingQuote(tie.id) && tie.price == copy.latest.price(tie.id)) {
                    place(tie, nowNs);
                }
                return !mustWait(tie, nowNs);
            }
            // A price that a later row of the message has replaced is not the copy's at this position.
            return tie.price == copy.latest.price(tie.id)
                    ? admitsOwn(tie, copy, nowNs)
                    : !copy.latest.cameBefore(tie.id, tie.price);
        });
    }

    /** Offers again the ticks that have had to wait for this site's copy. A peer sends its own again. */
    void offerDeferred(long nowNs) {
        for (int id = deferred.nextSetBit(0); id >= 0; id = deferred.nextSetBit(id + 1)) {
            deferred.clear(id);
            LocalFeed copy = intake.copyOf(id);
            if (copy != null && !copy.latest.unproven.get(id)) {
                Tie tie = new Tie(self, id, copy.latest.price(id), copy.latest.timeNs(id), copy.reachedNs());
                if (table.ties(id, tie.price, tie.timeNs)
                        && (isCurrent(copy, id, tie.price, tie.timeNs)
                                ? admitsOwn(tie, copy, nowNs)
                                : admitsAbandoned(tie))) {
                    table.offer(id, tie.price, tie.timeNs);
                }
            }
        }
    }

    /**
     * The prices of this site's copies that have won ties, and that the journal lacks. Call when another site takes the lead. A tick
     * that had to wait here, or was dated again, has left the backlog, and would otherwise never be relayed.
     */
    List<Arrival> unjournaledWinners(long nowNs) {
        offerDeferred(nowNs);
        List<Arrival> winners = new ArrayList<>();
        FeedAssignments assignments = desk.catalogue.assignments;
        for (int id = tied.nextSetBit(0); id >= 0; id = tied.nextSetBit(id + 1)) {
            LocalFeed copy = table.isOfferJournaled(id) ? null : intake.copyOf(id);
            long price = table.standingQuote(id);
            long timeNs = table.standingTimeNs(id);
            if (copy != null && copy.latest.has(id, price, timeNs)) {
                Ticks tick = new Ticks(new int[] {id}, List.of(), new long[] {price}, new long[] {timeNs});
                winners.add(new Arrival(tick, 1L << assignments.feedOf(id), assignments));
            }
        }
        return winners;
    }

    /** Offers a peer's marks. */
    void offer(int peer, Marks marks, Progress progress, long nowNs) {
        table.offer(marks, progress, desk.catalogue.assignments, (row, positionNs) -> {
            Tie tie = new Tie(peer, marks.instrument(row), marks.price(row), marks.timeNs(row), positionNs);
            if (progress.foreign().get(row) || !desk.catalogue.isDefined(tie.id)) {
                return true;
            }
            if (progress.abandoned().get(row)) {
                return admitsAbandoned(tie);
            }
            if (!progress.isStated()) {
                distrust(tie, nowNs);
            } else if (mustWait(tie, nowNs)) {
                return false;
            }
            place(tie, nowNs);
            return true;
        });
    }

    /** Until version 8 is active a peer's position is only a lower bound, which may never rise. So its price can't be made to wait. */
    private void distrust(Tie tie, long nowNs) {
        if (replaces(tie)
                && (isRefuted(tie) || isBehind(tie, nowNs) || isUnderWatermark(tie, watermarkNs(tie.id, nowNs)))) {
            drop(tie.id);
        } else if (!replaces(tie) && tie.price != table.standingQuote(tie.id)) {
            unconfirmed.contradicts(new Tie(
                    tie.site, tie.id, tie.price, tie.timeNs, desk.time.bounds().earlyNs(nowNs)));
        }
    }

    private boolean admitsOwn(Tie tie, LocalFeed copy, long nowNs) {
        if (mustWait(tie, nowNs)) {
            deferred.set(tie.id);
            return false;
        }
        // A dispute decides the fate of a withheld price that loses.
        if (!copy.disagreements.isWithheld(tie.id) || tie.price == table.standingQuote(tie.id) || replaces(tie)) {
            place(tie, nowNs);
        }
        return true;
    }

    /** The price's copy no longer has it, so nothing says whether it is older than the standing one. */
    private boolean admitsAbandoned(Tie tie) {
        if (replaces(tie)) {
            if (isRefuted(tie)) {
                overrule(tie);
            } else {
                tied.set(tie.id);
                drop(tie.id);
                if (desk.isLeading()) {
                    unconfirmed.replacedAtNoCopy(tie.id);
                }
            }
        }
        return true;
    }

    /** Whether the price would replace one that some copy had at a later position. */
    private boolean mustWait(Tie tie, long nowNs) {
        if (!desk.isLeading() || !replaces(tie)) {
            return false;
        }
        long watermarkNs = watermarkNs(tie.id, nowNs);
        if (isUnderWatermark(tie, watermarkNs) && !hasWaitedBefore(tie)) {
            // The copy that gave the watermark had the standing price then, and may have conflated this one away.
            table.rows.setPosition(tie.id, Math.max(watermarkNs, standingPositionNs(tie.id, nowNs)));
        }
        if (!isBehind(tie, nowNs)) {
            return false;
        }
        if (watermarkNs - tie.positionNs > GIVEN_UP_NS) {
            overrule(tie);
        }
        unconfirmed.waits(tie);
        return true;
    }

    /** If this site's copy has reached the watermark with no tick since a peer's position, it has merely lost the peer's tick. */
    private boolean isUnderWatermark(Tie tie, long watermarkNs) {
        LocalFeed own = intake.copyOf(tie.id);
        return tie.positionNs < watermarkNs
                && desk.mentions.isCovered(tie.id)
                && (tie.site == self || own == null || own.reachedNs() < watermarkNs);
    }

    /** A price waits only for the watermark that it first met, since a slower copy never reaches the latest. */
    private boolean hasWaitedBefore(Tie tie) {
        Tie last = waited.put(tie.id, tie);
        return last != null && last.price == tie.price && last.timeNs == tie.timeNs;
    }

    /** Dates the standing price after this one, whose site would otherwise count it as a late tick until the next. */
    private void overrule(Tie tie) {
        table.offerOver(tie.id, table.standingQuote(tie.id), tie.price, tie.timeNs);
        unconfirmed.replaced(self, tie.id);
    }

    /** Takes account of a price that the table is about to be offered. */
    private void place(Tie tie, long nowNs) {
        int id = tie.id;
        long standingNs = standingPositionNs(id, nowNs);
        if (tie.price == table.standingQuote(id)) {
            table.rows.setPosition(id, Math.max(standingNs, tie.positionNs));
            unconfirmed.agreed(tie.site, id);
        } else if (replaces(tie)) {
            won(tie);
        } else if (desk.isLeading() && tie.positionNs - standingNs >= InstrumentRows.POSITION_UNIT_NS) {
            if (isOfPresentPeriod(tie) && tie.positionNs >= watermarkNs(id, nowNs) && !isRefuted(tie)) {
                table.offerOver(id, tie.price, table.standingQuote(id), table.standingTimeNs(id));
                won(tie);
            } else {
                unconfirmed.contradicts(tie);
            }
        }
    }

    private void won(Tie tie) {
        // This site's copy may have had the price already, in a tick that was withheld or that lost.
        LocalFeed own = intake.copyOf(tie.id);
        long ownNs = own != null && isCurrent(own, tie.id, tie.price, tie.timeNs) ? own.reachedNs() : 0;
        table.rows.setPosition(tie.id, Math.max(tie.positionNs, ownNs));
        tied.set(tie.id);
        if (desk.isLeading()) {
            unconfirmed.replaced(tie.site, tie.id);
        }
    }

    /**
     * Whether the price has a coarse time whose period has barely ended. Copies that conflate count different dates within such a
     * period. Any other two dates may be the times of different ticks, of which one copy has lost the later.
     */
    private static boolean isOfPresentPeriod(Tie tie) {
        return LocalFeed.isCoarse(tie.timeNs) && tie.positionNs - LocalFeed.endOf(tie.timeNs) < Coverage.MOST_BEHIND_NS;
    }

    boolean replaces(Tie tie) {
        return tie.price != table.standingQuote(tie.id) && table.wouldStand(tie.id, tie.price, tie.timeNs);
    }

    /** Whether the standing price was given at a later position. */
    boolean isBehind(Tie tie, long nowNs) {
        return tie.positionNs < standingPositionNs(tie.id, nowNs);
    }

    /** Whether this site's copy has the standing price at this position or a later one, or another feed here has given that price. */
    boolean isRefuted(Tie tie) {
        LocalFeed own = intake.copyOf(tie.id);
        long price = table.standingQuote(tie.id);
        long timeNs = table.standingTimeNs(tie.id);
        return (own != null && own.latest.has(tie.id, price, timeNs))
                ? own.reachedNs() >= tie.positionNs && isCurrent(own, tie.id, price, timeNs)
                : intake.ties.hasAFeed(tie.id, price, timeNs);
    }

    /** Whether the copy has this price at its present position. It has not if an image has left the instrument out since. */
    private boolean isCurrent(LocalFeed copy, int id, long price, long timeNs) {
        return copy.latest.has(id, price, timeNs)
                && (table.rows.routineKey(id) != InstrumentRows.EMPTY
                        || desk.mentions.isNamedBy(desk.catalogue.feedNameOf(id), id));
    }

    private long watermarkNs(int id, long nowNs) {
        int feed = desk.catalogue.assignments.feedOf(id);
        return Math.max(claimed.furthestNs(feed, nowNs), desk.reached.furthestNs(feed, nowNs));
    }

    long standingPositionNs(int id, long nowNs) {
        return table.rows.positionNs(id, desk.time.bounds().clearlyFutureNs(nowNs));
    }

    private void drop(int id) {
        toDrop.set(id);
        desk.mentions.forgetPeersMentions(id);
    }

    /** An epoch has brought another price for the time of this site's offered mark. */
    void tiedByEpoch(int id) {
        tied.set(id);
    }

    /** The journal's price now stands in place of an offered one, and is known to hold only as far as the feed's watermark. */
    void displaced(int id) {
        if (desk.catalogue.isDefined(id)) {
            long nowNs = desk.monotonicNs();
            table.rows.setPosition(id, Math.min(standingPositionNs(id, nowNs), watermarkNs(id, nowNs)));
        }
    }

    /** Judges the marks that this site was offered before it led. Call when it takes the lead, and after each epoch of an earlier term. */
    void reviewBacklog(long nowNs) {
        for (int id = tied.nextSetBit(0); id >= 0; id = tied.nextSetBit(id + 1)) {
            long price = table.standingQuote(id);
            long timeNs = table.standingTimeNs(id);
            if (desk.catalogue.isDefined(id)
                    && price != table.journaledQuote(id)
                    && Corrections.mayTie(timeNs, table.journaledTimeNs(id))) {
                LocalFeed copy = intake.copyOf(id);
                long positionNs = copy != null && isCurrent(copy, id, price, timeNs) ? copy.reachedNs() : 0;
                if (positionNs == 0 || positionNs < watermarkNs(id, nowNs)) {
                    drop(id);
                }
                unconfirmed.replaced(self, id);
            }
        }
    }

    /**
     * Call on taking the lead. An earlier term's epoch that this site has yet to apply may name a dropped instrument again, and this
     * term's first watermarks would then cover it. So the first epoch repeats the drops.
     */
    void repeatDrops() {
        desk.mentions
                .awaited()
                .filter(id -> desk.catalogue.isDefined(id) && table.journaledTimeNs(id) >= 0)
                .limit(MentionTracker.MOST_AT_ONCE)
                .forEach(toDrop::set);
    }

    /** The instruments that must be dropped no later than the table's marks are journaled. */
    List<Mentions> takeDrops() {
        if (toDrop.isEmpty()) {
            return List.of();
        }
        List<Mentions> drops = new ArrayList<>();
        desk.catalogue.feeds().forEach((name, feed) -> {
            BitSet ids = desk.catalogue.assignments.among(toDrop, feed);
            if (!ids.isEmpty()) {
                drops.add(new Mentions(name, ids.stream().boxed().toList()));
            }
        });
        toDrop.clear();
        return drops;
    }

    /** What this site tells the leader with these marks. */
    Progress progressWith(Marks marks) {
        long[] positionsNs = new long[Limits.MAX_FEEDS];
        @Nullable LocalFeed[] copies = intake.copiesByBit();
        for (int feed = 0; feed < copies.length; feed++) {
            LocalFeed copy = copies[feed];
            positionsNs[feed] = copy == null ? 0 : copy.reachedNs();
        }
        Progress progress = new Progress(desk.omissions.reportedEpoch(), positionsNs, new BitSet(), new BitSet());
        for (int row = 0; row < marks.size(); row++) {
            int id = marks.instrument(row);
            long price = marks.price(row);
            long timeNs = marks.timeNs(row);
            int feed = desk.catalogue.assignments.feedOf(id);
            LocalFeed copy = feed == FeedAssignments.NO_FEED ? null : copies[feed];
            if (copy == null || !isCurrent(copy, id, price, timeNs)) {
                boolean isForeign = (copy == null || !copy.latest.has(id, price, timeNs))
                        && intake.ties.hasAFeed(id, price, timeNs);
                (isForeign ? progress.foreign() : progress.abandoned()).set(row);
            }
        }
        return progress;
    }
}
