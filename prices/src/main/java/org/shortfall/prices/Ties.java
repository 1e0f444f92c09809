package org.shortfall.prices;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import org.shortfall.model.Instrument;
import org.shortfall.model.Tick;
import org.shortfall.prices.PeerMessage.Disputed;
import org.shortfall.protocol.Corrections;
import org.shortfall.protocol.Epoch;
import org.shortfall.protocol.FeedMessage;
import org.shortfall.protocol.FeedMessage.Ticks;
import org.shortfall.protocol.Marks;

/**
 * Decides between two prices for one source time. A copy of a feed orders them only if it saw one follow the other in an
 * unbroken sequence. Any other price is withheld until its copy has caught up, and is then {@linkplain Disputes put to the
 * other sites}. journal/price-order.md has the reasons.
 */
final class Ties {
    /** Takes a correction that a dispute has upheld. */
    interface Upheld {
        void pass(int id, long price, long timeNs);
    }

    private final DeskState desk;
    private final FeedInstruments catalogue;
    private final MarkTable table;
    private final Watermarks journaled;
    private final MentionTracker mentions;
    private final Timekeeper time;
    private final DoubtedPrices doubts;
    private final Disputes disputes;
    private final Map<String, LocalFeed> feeds;
    private final Upheld upheld;

    Ties(DeskState desk, Disputes disputes, Map<String, LocalFeed> feeds, Upheld upheld) {
        this.desk = desk;
        catalogue = desk.catalogue;
        table = desk.table;
        journaled = desk.reached;
        mentions = desk.mentions;
        time = desk.time;
        doubts = desk.doubts;
        this.disputes = disputes;
        this.feeds = feeds;
        this.upheld = upheld;
    }

    /** The message's ticks, dated so that its corrections win and the prices that it can't order replace nothing. */
    Ticks dated(FeedMessage message, Ticks ticks, LocalFeed feed, long nowNs) {
        boolean isLate = isLate(message.feed(), feed);
        Map<Integer, Long> datesByRow = new HashMap<>();
        for (int row = nextUnusual(message, ticks, feed.latest, 0);
                row < ticks.size();
                row = nextUnusual(message, ticks, feed.latest, row + 1)) {
            int id = catalogue.idOf(ticks, row);
            long price = ticks.price(row);
            if (!catalogue.isDefined(id) || !catalogue.admits(id, price)) {
                continue;
            }
            long sourceNs = ticks.timeNs(row);
            // A publisher dates its own corrections, but knows nothing of the dates from before its start.
            boolean isLatest = message.conflated() || message.image() || feed.latest.isFromBeforeBreak(id);
            long timeNs = Corrections.mayTie(sourceNs, table.standingTimeNs(id))
                    ? dateTie(message, feed, id, price, sourceNs, isLatest, isLate)
                    : feed.latest.date(id, price, sourceNs, isLatest);
            if (timeNs != sourceNs) {
                datesByRow.put(row, timeNs);
            }
        }
        review(message.feed(), feed, nowNs);
        return ticks.withTimes(datesByRow);
    }

    /** Takes the plain ticks from this row on, and returns the first row that may be a correction, or the number of rows. */
    private int nextUnusual(FeedMessage message, Ticks ticks, FeedTicks latest, int from) {
        int row = from;
        while (row < ticks.size()) {
            if (row % InstrumentRows.AT_ONCE == 0) {
                table.rows.prefetch(ticks, row);
            }
            int end = Math.min(ticks.size(), row - row % InstrumentRows.AT_ONCE + InstrumentRows.AT_ONCE);
            row = message.image() ? row : latest.takePlain(ticks, row, end);
            if (row < end) {
                break;
            }
        }
        return row;
    }

    /** The date of a tick that has the time of the standing mark. */
    private long dateTie(
            FeedMessage message, LocalFeed feed, int id, long price, long sourceNs, boolean isLatest, boolean isLate) {
        FeedTicks latest = feed.latest;
        long standing = table.standingQuote(id);
        long standingNs = table.standingTimeNs(id);
        // The journal's watermark may be waiting for a dispute, while its marks come from a prompter copy.
        boolean mayBeBehind = isLate || isSlow(feed);
        boolean isOwn = ownFeedOf(id).equals(message.feed());
        boolean wasBroken = latest.isFromBeforeBreak(id);
        if (isOwn
                && !wasBroken
                && !isLate
                && (message.image() ? latest.isCorrectedBy(id, price, sourceNs) : latest.isAt(id, sourceNs))
                && isOutcounted(feed, id, sourceNs)) {
            latest.takeBack(id);
            latest.follow(id, sourceNs, standing, standingNs);
        }
        boolean wasUnproven = latest.unproven.get(id);
        boolean hadStanding = latest.has(id, standing, standingNs);
        // The table has yet to get the earlier rows of this message.
        boolean hadNext = !wasUnproven && latest.knows(id) && table.wouldStand(id, latest.price(id), latest.timeNs(id));
        boolean hadWon = latest.hasWon(id) && feed.isInSequence();
        boolean corrects = latest.isCorrectedBy(id, price, sourceNs);
        boolean isNew = isLatest && (message.image() ? latest.timeNs(id) < sourceNs : !latest.knows(id));
        if (price == standing && (isNew || wasUnproven) && !isLate && sourceNs <= standingNs) {
            latest.follow(id, sourceNs, standing, standingNs);
        }
        boolean isNews = wasBroken || isNew || !latest.has(id, price, sourceNs);
        long timeNs = latest.date(id, price, sourceNs, isLatest);
        if (price == standing) {
            // A late copy may only be passing through this price, on its way to others that the journal has had.
            latest.unproven.set(id, wasUnproven && isLate);
            if (isNew && !table.isOfferJournaled(id)) {
                // A peer may have relayed the standing mark to a site that does not lead, and stopped.
                feed.disagreements.watch(id);
            }
            if (!table.isOfferJournaled(id)) {
                // The peer that relayed the standing mark may stop. With that mark's date, this tick is relayed until
                // it is journaled.
                timeNs = Math.max(timeNs, standingNs);
            }
        } else if (isNews && price == latest.price(id)) {
            boolean isFirstWord = (isNew || (wasBroken && message.image())) && sourceNs <= standingNs;
            boolean wins = table.wouldStand(id, price, timeNs);
            boolean isIgnored = !isLate && (isFirstWord || corrects) && table.isJournaled(id, price, timeNs);
            boolean isWithheld;
            if (!hadStanding && !wasUnproven && (!isOwn || hasAFeed(id, standing, standingNs))) {
                // Between two feeds the higher price wins, so only one that loses raises a question.
                isWithheld = isIgnored && !(isFirstWord && mayBeOfItsOwnFeed(id, message.feed(), sourceNs));
            } else {
                boolean follows = (hadStanding || hadNext) && !wasBroken && !(wasUnproven && mayBeBehind);
                boolean mayBeOld = wasBroken || (wasUnproven && !follows) || feed.mayBeFromACache(sourceNs);
                // A prompter copy may have conflated that winner away, and then only this copy can take it back.
                boolean endsItsOwn = follows && hadWon;
                // The feed may have gone back to the standing price, and a nearly stale copy would say so too late.
                boolean isOvertaken =
                        isFarBehind(message.feed(), feed) || (isLate && feed.isNearlyStale(time.bounds()));
                isWithheld = isIgnored
                        || isFirstWord
                        || (wins
                                && ((isOvertaken && !endsItsOwn)
                                        || (mayBeBehind && !follows)
                                        || (mayBeOld && hasReturned(feed, id))));
            }
            if (isWithheld) {
                boolean isUnseen = isFirstWord && !ownFeedOf(id).equals(Instrument.MANUAL_FEED);
                latest.unproven.set(id, wins || isUnseen);
                feed.disagreements.withhold(id, sourceNs, isUnseen);
            } else if (!wins && isOwn) {
                feed.disagreements.lost(id);
            } else if (wins && mayBeBehind) {
                latest.won(id);
            }
        }
        // Dated just before the standing mark, the tick still names its instrument and replaces nothing.
        return latest.unproven.get(id) ? Math.clamp(standingNs - 1, 0, timeNs) : timeNs;
    }

    /**
     * Whether only its date makes the copy's last tick lose to the standing one. Within a coarse time that is still the present one,
     * copies that get different selections of the ticks count different dates, so a copy that is up to date goes on from the standing tick.
     */
    private boolean isOutcounted(LocalFeed feed, int id, long sourceNs) {
        long standing = table.standingQuote(id);
        long standingNs = table.standingTimeNs(id);
        return feed.isInSequence()
                && feed.isPresent(sourceNs)
                && sourceNs <= standingNs
                && Tick.supersedes(standingNs, standing, feed.latest.timeNs(id), feed.latest.price(id))
                && (feed.latest.has(id, standing, standingNs) || !hasAFeed(id, standing, standingNs));
    }

    /** Puts an epoch's marks in the table, and notes those that a copy disagrees with. */
    void apply(Epoch epoch) {
        table.setJournaled(epoch.marks(), desk.order::displaced, id -> tiedByEpoch(id, epoch.timeNs()));
        contestDropped();
    }

    /** An epoch has brought another price for the time of a copy's latest tick. */
    private void tiedByEpoch(int id, long epochNs) {
        desk.order.tiedByEpoch(id);
        LocalFeed feed = catalogue.isDefined(id) ? feeds.get(ownFeedOf(id)) : null;
        if (feed != null
                && isOffering(feed, id)
                && (feed.latest.unproven.get(id) || (isSlow(feed) && isFarBehind(ownFeedOf(id), feed)))) {
            // Had the epoch come first, the tick would have been withheld.
            table.withdraw(id);
            desk.order.displaced(id);
            feed.latest.unproven.set(id);
            feed.disagreements.withhold(id, feed.latest.firstNs(id), feed.isFromImage(id));
        }
        // Otherwise the copy has merely yet to get the journal's tick, or has lost it, as it may lose any.
        if (feed != null
                && !feed.latest.isFromBeforeBreak(id)
                && isOutranked(feed, id)
                && (mentions.isAwaited(id)
                        || LocalFeed.isCoarse(table.journaledTimeNs(id))
                        || feed.isFromImage(id)
                        || hasSeenTheJournalsCorrected(feed, id))) {
            if (feed.reachedNs() >= epochNs + time.bounds().feedClockErrorNs()) {
                feed.disagreements.lost(id);
            } else {
                feed.disagreements.watch(id);
            }
            if (feed.isFromImage(id) && !isLate(ownFeedOf(id), feed) && !hasAFeedTheJournals(id)) {
                // This site is about to confirm the epoch, and the leader will then take its silence for agreement.
                mentions.contest(ownFeedOf(id), id);
            }
        }
    }

    /** A copy that has another price than the journal's must not name a dropped instrument while that waits to be judged. */
    private void contestDropped() {
        feeds.forEach((name, feed) -> {
            if (!feed.disagreements.isEmpty() && mentions.isAnyAwaited()) {
                BitSet contested = new BitSet();
                feed.disagreements
                        .all()
                        .filter(id -> mentions.isAwaited(id) && isOutranked(feed, id) && !hasAFeedTheJournals(id))
                        .forEach(contested::set);
                mentions.contest(name, contested);
            }
        });
    }

    /** The ledger dates a lowered price later, so it may have overtaken a correction that was on its way. */
    void lowered(int id) {
        for (LocalFeed feed : feeds.values()) {
            if (isOutranked(feed, id) && hasSeenTheJournalsCorrected(feed, id)) {
                feed.disagreements.withhold(id, feed.latest.firstNs(id), false);
            }
        }
    }

    /** The site can't vouch for a feed while a price of it may be a correction that the journal lacks. */
    boolean isOpenOn(String name, LocalFeed feed) {
        return feed.disagreements.isWithholding() || disputes.isOpenOn(name);
    }

    void tick(long nowNs) {
        feeds.forEach((name, feed) -> review(name, feed, nowNs));
        disputes.takeSettled(nowNs).forEach(this::settle);
        mentions.endContests((name, id) -> {
            LocalFeed feed = feeds.get(name);
            return (feed == null || !isOutranked(feed, id) || hasAFeedTheJournals(id))
                    && !(mentions.isAwaited(id) && isOutbid(id));
        });
    }

    /**
     * Whether a peer's price is on its way to the journal in place of the one that this site's copy has for the same time.
     * A mention by this site would then vouch for a price that its copy does not have.
     */
    boolean isOutbid(int id) {
        LocalFeed feed = table.isOfferJournaled(id) || !catalogue.isDefined(id) ? null : feeds.get(ownFeedOf(id));
        return feed != null
                && feed.latest.isCorrectedBy(id, table.standingQuote(id), table.standingTimeNs(id))
                && !hasAFeed(id, table.standingQuote(id), table.standingTimeNs(id));
    }

    /** Acts on the disagreements with the journal that the copy's delay no longer explains. */
    private void review(String name, LocalFeed feed, long nowNs) {
        Disagreements open = feed.disagreements;
        if (open.isEmpty() || feed.isInMessage()) {
            return;
        }
        BitSet due = open.takeOverdue(feed.reachedNs(), time.bounds().latestAdmissibleNs(nowNs));
        if (!isLate(name, feed)) {
            open.ticked().filter(table::isOfferJournaled).forEach(due::set);
        }
        Marks.Builder asked = new Marks.Builder(1);
        BitSet outdated = new BitSet();
        BitSet unseen = new BitSet();
        BitSet contested = new BitSet();
        for (int id = due.nextSetBit(0); id >= 0; id = due.nextSetBit(id + 1)) {
            if (!table.isOfferJournaled(id)
                    && feed.latest.isCorrectedBy(id, table.standingQuote(id), table.standingTimeNs(id))) {
                // The journal has yet to get the price that this copy disagrees with.
                open.watch(id);
                continue;
            }
            if (isOutranked(feed, id)) {
                if (open.isWithheld(id) || hasSeenTheJournalsCorrected(feed, id)) {
                    long price = feed.latest.price(id);
                    long sourceNs = open.isWithheld(id) ? open.sourceNs(id) : feed.latest.firstNs(id);
                    asked.add(id, price, sourceNs);
                    outdated.set(
                            id,
                            feed.latest.unproven.get(id)
                                    ? hasReturned(feed, id)
                                    : table.hasReplaced(id, price, sourceNs));
                    unseen.set(id, open.isUnseen(id));
                } else {
                    contested.set(id, !hasAFeedTheJournals(id));
                }
            }
            open.remove(id);
        }
        mentions.contest(name, contested);
        if (asked.size() > 0) {
            disputes.raise(name, asked.build(), outdated, unseen, nowNs);
        }
    }

    /** Of the disputed ticks that no site takes for old, passes on those seen to be corrections, and doubts the others' marks. */
    private void settle(Disputes.Dispute dispute) {
        String name = dispute.question().feed();
        LocalFeed feed = feeds.get(name);
        Marks ticks = dispute.question().ticks();
        BitSet unproven = new BitSet();
        for (int row = 0; feed != null && row < ticks.size(); row++) {
            int id = ticks.instrument(row);
            long journaledNs = table.journaledTimeNs(id);
            // The feed may have said more meanwhile. If that was withheld too, it has a dispute of its own.
            long price = feed.latest.price(id);
            boolean isAsAsked = price == ticks.price(row);
            if (!Corrections.mayTie(ticks.timeNs(row), journaledNs)
                    || !isOutranked(feed, id)
                    || (isAsAsked ? dispute.outdated() : feed.latest.unproven).get(id)) {
                continue;
            }
            if (!mentions.isNamedBy(name, id)) {
                // An image has left the instrument out since, so this copy no longer follows it.
                unproven.set(id);
            } else if (dispute.unseen().get(id) && isAsAsked) {
                unproven.set(id);
                doubts.add(id);
            } else if (isFarBehind(name, feed) || (isLate(name, feed) && (isSlow(feed) || !isAsAsked))) {
                // The copy has fallen behind since it asked, so the journal's price may be the later one by now.
                feed.disagreements.withhold(
                        id, ticks.timeNs(row), dispute.unseen().get(id) || feed.disagreements.isUnseen(id));
            } else {
                long sourceNs = Math.min(ticks.timeNs(row), journaledNs);
                feed.latest.follow(id, sourceNs, table.journaledQuote(id), journaledNs);
                upheld.pass(id, price, feed.latest.date(id, price, feed.latest.sourceNs(id), true));
            }
        }
        mentions.contest(name, unproven);
    }

    /**
     * The instruments of a peer's question whose ticks this site takes for old. A dead copy knows only what it has seen.
     * A live one would also have had a correction that came since.
     */
    BitSet outdatedAmong(Disputed question, LocalFeed feed, long nowNs) {
        Marks ticks = question.ticks();
        BitSet outdated = new BitSet();
        for (int row = 0; row < ticks.size(); row++) {
            int id = ticks.instrument(row);
            long price = ticks.price(row);
            long sourceNs = ticks.timeNs(row);
            boolean hasLostToAnotherFeed = feed.latest.has(id, price, sourceNs)
                    && isOutranked(feed, id)
                    && hasAFeedTheJournals(id)
                    && !isOpenOn(question.feed(), feed);
            outdated.set(
                    id,
                    hasLostToAnotherFeed
                            || table.hasReplaced(id, price, sourceNs)
                            || feed.latest.hasReplaced(id, price, sourceNs)
                            || (feed.isLive(nowNs) && feed.latest.mayHaveMissed(id, price, sourceNs)));
        }
        return outdated;
    }

    /** A late copy may have the very price that the journal's corrects. */
    private boolean isLate(String name, LocalFeed feed) {
        Integer bit = catalogue.feeds().get(name);
        return bit == null || feed.isReplaying() || journaled.covers(bit, feed.reachedNs() + 1);
    }

    /** Such a copy may have the standing price only because the feed has since come back to it. */
    private boolean isFarBehind(String name, LocalFeed feed) {
        Integer bit = catalogue.feeds().get(name);
        return feed.isReplaying() || (bit != null && journaled.covers(bit, feed.reachedNs() + Coverage.MOST_BEHIND_NS));
    }

    /** Whether a price of this copy's, for the time of the journal's mark, is waiting to replace that. */
    private boolean isOffering(LocalFeed feed, int id) {
        long offered = table.standingQuote(id);
        return table.mayWithdraw(id)
                && Corrections.mayTie(table.standingTimeNs(id), table.journaledTimeNs(id))
                && (feed.latest.has(id, offered, table.standingTimeNs(id)) || feed.latest.cameBefore(id, offered));
    }

    private boolean isSlow(LocalFeed feed) {
        return feed.isSlow(time.bounds());
    }

    private String ownFeedOf(int id) {
        return catalogue.feedNameOf(id);
    }

    /** Whether the journal's tick of this time may be from the instrument's own feed, if the sender is another. */
    private boolean mayBeOfItsOwnFeed(int id, String sender, long sourceNs) {
        String own = ownFeedOf(id);
        LocalFeed copy = feeds.get(own);
        return !own.equals(sender)
                && !own.equals(Instrument.MANUAL_FEED)
                && (copy == null || !copy.latest.knows(id) || copy.latest.timeNs(id) >= sourceNs);
    }

    /** Whether this site has seen the copy's latest price replaced before. */
    private boolean hasReturned(LocalFeed feed, int id) {
        long price = feed.latest.price(id);
        return feed.latest.cameBefore(id, price) || table.hasReplaced(id, price, feed.latest.firstNs(id));
    }

    private boolean hasSeenTheJournalsCorrected(LocalFeed feed, int id) {
        return !feed.latest.unproven.get(id)
                && feed.latest.cameBefore(id, table.journaledQuote(id))
                && !hasAFeedTheJournals(id);
    }

    /** Whether the journal has another price for the time of this copy's latest tick, and that price wins. */
    private boolean isOutranked(LocalFeed feed, int id) {
        return feed.latest.isCorrectedBy(id, table.journaledQuote(id), table.journaledTimeNs(id))
                && (feed.latest.unproven.get(id)
                        || table.isJournaled(id, feed.latest.price(id), feed.latest.timeNs(id)));
    }

    private boolean hasAFeedTheJournals(int id) {
        return hasAFeed(id, table.journaledQuote(id), table.journaledTimeNs(id));
    }

    boolean hasAFeed(int id, long price, long timeNs) {
        for (LocalFeed feed : feeds.values()) {
            if (feed.latest.has(id, price, timeNs)) {
                return true;
            }
        }
        return false;
    }
}
