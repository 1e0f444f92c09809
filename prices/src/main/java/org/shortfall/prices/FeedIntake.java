package org.shortfall.prices;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Decimals;
import org.shortfall.model.Instrument;
import org.shortfall.model.Limits;
import org.shortfall.prices.HeldTicks.Held;
import org.shortfall.protocol.Corrections;
import org.shortfall.protocol.FeedMessage;
import org.shortfall.protocol.FeedMessage.Ticks;
import org.shortfall.protocol.FeedOutcome;
import org.shortfall.protocol.Watermark;

/** Checks this site's feed messages and passes on the ticks of defined instruments. */
final class FeedIntake {
    static final int MAX_HELD_TICKS = 250_000;

    /** Leaves room for feeds that start before any of their instruments is defined. */
    static final int MAX_FEEDS = 4 * Limits.MAX_FEEDS;

    /** A feed that no instrument names is dropped once it has been silent for this long. */
    static final long UNUSED_FEED_NS = 600 * Durations.SECOND;

    private final FeedInstruments catalogue;
    private final MarkTable table;
    private final Watermarks journaled;
    private final Consumer<Arrival> arrivals;
    private final MentionTracker mentions;
    private final Timekeeper time;
    private final Map<String, LocalFeed> feeds = new TreeMap<>();
    private final MessageParts unfinished = new MessageParts();
    private final HeldTicks held = new HeldTicks();

    final Ties ties;

    FeedIntake(DeskState desk, Disputes disputes, Consumer<Arrival> arrivals) {
        mentions = desk.mentions;
        catalogue = desk.catalogue;
        table = desk.table;
        journaled = desk.journaled;
        time = desk.time;
        this.arrivals = arrivals;
        ties = new Ties(desk, disputes, feeds, (id, price, timeNs) -> passOne(id, price, timeNs, List.of()));
    }

    /** Every part of a message is checked before any is taken, so that a refusal changes nothing. */
    FeedOutcome take(FeedMessage message, long nowNs) {
        List<FeedMessage> parts = unfinished.add(message);
        if (!feeds.containsKey(message.feed())) {
            dropUnusedFeeds(nowNs);
        }
        int rowsBefore = 0;
        for (FeedMessage part : parts) {
            String fault = faultIn(part, rowsBefore, nowNs);
            if (fault != null) {
                feedOrBlank(message.feed()).refused++;
                return FeedOutcome.refused(fault);
            }
            rowsBefore += part.ticks().size();
        }
        FeedOutcome outcome = FeedOutcome.ACCEPTED;
        for (FeedMessage part : parts) {
            outcome = takePart(part, nowNs);
        }
        return outcome;
    }

    private FeedOutcome takePart(FeedMessage message, long nowNs) {
        LocalFeed feed = feedOrBlank(message.feed());
        BitSet passedOver = new BitSet();
        Ticks ticks = withinReach(message, passedOver::set);
        LocalFeed.Order order = feed.orderOf(message);
        if (order == LocalFeed.Order.GAP) {
            feed.gaps++;
            feed.awaitImage();
            return FeedOutcome.gap("this site may have missed messages of feed " + message.feed() + " before number "
                    + message.sequence() + ": send an image");
        }
        if (order == LocalFeed.Order.REPEAT) {
            // An image may have dropped its instruments since, so it names none.
            return pass(withoutTies(ticks), feed, List.of(), message);
        }
        feeds.put(message.feed(), feed);
        if (message.image() && message.part() == 0) {
            if (!feed.isContinuedBy(message)) {
                Integer bit = catalogue.feeds().get(message.feed());
                feed.broke(mentions.namedBy(message.feed()), bit == null ? 0 : journaled.timeNs(bit, nowNs));
            }
            mentions.forgetFeed(message.feed());
            held.forgetMentionsBy(message.feed());
        }
        feed.advance(message, nowNs);
        passedOver.stream().forEach(id -> passOver(message.feed(), id));
        time.feedReached(message.watermarkNs(), nowNs);
        if (message.image() && message.last()) {
            mentions.imageEnded();
        }
        return pass(ties.dated(message, ticks, feed, nowNs), feed, List.of(message.feed()), message);
    }

    /** A repeat has lost its place in the feed's order, so it may not replace a price of the same time. */
    private Ticks withoutTies(Ticks ticks) {
        BitSet rows = new BitSet();
        for (int row = 0; row < ticks.size(); row++) {
            int id = catalogue.idOf(ticks, row);
            rows.set(row, !catalogue.isDefined(id) || !Corrections.mayTie(ticks.timeNs(row), table.standingTimeNs(id)));
        }
        return ticks.only(rows);
    }

    /** Refusing the whole message instead would stop a feed whenever one of its instruments moved to another. */
    private Ticks withinReach(FeedMessage message, IntConsumer passedOver) {
        Ticks ticks = catalogue.resolve(message.ticks());
        BitSet rows = Reach.of(message).beyond(ticks, catalogue);
        if (rows.isEmpty()) {
            return ticks;
        }
        rows.stream().forEach(row -> passedOver.accept(catalogue.idOf(ticks, row)));
        rows.flip(0, ticks.size());
        return ticks.only(rows);
    }

    private void passOver(String name, int id) {
        LocalFeed feed = feeds.get(name);
        if (feed != null) {
            feed.passedOver.set(id);
            mentions.unname(name, id);
        }
    }

    /** An instrument has moved to this feed, whose latest tick of it may have been passed over. */
    void moved(int id, String name) {
        LocalFeed feed = feeds.get(name);
        if (feed != null && feed.passedOver.get(id)) {
            feed.retract();
        }
    }

    /**
     * Passes on a newly defined instrument's held tick, ahead of any watermark for its feed's new set of instruments.
     */
    void defined(int id, String name) {
        release(id, name);
        release(id, id);
        for (LocalFeed feed : feeds.values()) {
            if (feed.droppedATick) {
                feed.retract();
            }
        }
    }

    /**
     * Passes on the ticks that were held under the name, and returns them.
     *
     * @param moved the name used to mean another instrument, which received its ticks, so the feeds are incomplete
     *     until they send an image
     */
    List<Held> named(int spelling, String name, int id, boolean moved) {
        List<Held> released = new ArrayList<>(0);
        if (catalogue.isDefined(id)) {
            released.addAll(release(id, spelling));
            released.addAll(release(id, name));
            defined(id, name);
        }
        if (moved) {
            feeds.values().forEach(LocalFeed::retract);
        }
        return released;
    }

    /** The time of the earliest tick that is held under the name, or {@link Long#MAX_VALUE}. Any thread may ask. */
    long heldSinceNs(int spelling, String name) {
        return Math.min(held.firstNs(spelling), held.firstNs(name));
    }

    void askForImage(String name) {
        LocalFeed feed = feeds.get(name);
        if (feed != null) {
            feed.retract();
        }
    }

    /** Marks dated after the limit may have hidden any feed's later ticks. */
    void undatedAfter(long limitNs) {
        held.dropAfter(limitNs);
        feeds.values().forEach(LocalFeed::retract);
    }

    /** Returns this site's watermarks. Each covers only ticks that have already been passed on. */
    List<Watermark> watermarks() {
        List<Watermark> watermarks = new ArrayList<>();
        catalogue.feeds().forEach((name, bit) -> {
            LocalFeed feed = feeds.get(name);
            Watermark watermark = feed == null ? null : feed.watermark(bit, catalogue.assignments.digest(bit));
            if (feed != null && watermark != null && !feed.hasGoneBack() && !ties.isOpenOn(name, feed)) {
                watermarks.add(watermark);
            }
        });
        return watermarks;
    }

    /** A mask of the feeds whose copies may name an instrument without having passed on its latest price. */
    long unsettledFeeds() {
        long mask = 0;
        for (Map.Entry<String, Integer> each : catalogue.feeds().entrySet()) {
            LocalFeed feed = feeds.get(each.getKey());
            if (feed != null && (feed.isReplaying() || ties.isOpenOn(each.getKey(), feed))) {
                mask |= 1L << each.getValue();
            }
        }
        return mask;
    }

    Map<String, LocalFeed> feeds() {
        return feeds;
    }

    /** This site's copy of the instrument's own feed. */
    @Nullable
    LocalFeed copyOf(int id) {
        return catalogue.isDefined(id) ? feeds.get(catalogue.feedNameOf(id)) : null;
    }

    /** This site's copies of the feeds that instruments depend on, by the feeds' bits. */
    @Nullable
    LocalFeed[] copiesByBit() {
        @Nullable LocalFeed[] byBit = new LocalFeed[Limits.MAX_FEEDS];
        catalogue.feeds().forEach((name, bit) -> byBit[bit] = feeds.get(name));
        return byBit;
    }

    /** The furthest position of this site's copies of the feeds in the mask, or zero if it has none. */
    long positionNs(long mask) {
        long positionNs = 0;
        for (long rest = mask; rest != 0; rest &= rest - 1) {
            LocalFeed feed = feeds.get(catalogue.assignments.name(Long.numberOfTrailingZeros(rest)));
            positionNs = feed == null ? positionNs : Math.max(positionNs, feed.reachedNs());
        }
        return positionNs;
    }

    /** This site's copy of the feed, or a new one that is not yet among its {@link #feeds}. */
    LocalFeed feedOrBlank(String name) {
        LocalFeed feed = feeds.get(name);
        return feed == null ? new LocalFeed(table.rows) : feed;
    }

    int heldTicks() {
        return held.size();
    }

    /**
     * Forgets the feeds that no instrument names and that have long been silent, such as one whose name was mistyped.
     */
    void dropUnusedFeeds(long nowNs) {
        List<String> unused = feeds.keySet().stream()
                .filter(name -> !catalogue.feeds().containsKey(name)
                        && Objects.requireNonNull(feeds.get(name)).isSilentFor(UNUSED_FEED_NS, nowNs))
                .toList();
        unused.forEach(feeds::remove);
        unused.forEach(mentions::forgetFeed);
    }

    private @Nullable String faultIn(FeedMessage message, int rowsBefore, long nowNs) {
        if (message.feed().equals(Instrument.MANUAL_FEED)) {
            return "no feed may be named " + Instrument.MANUAL_FEED + ", which stands for an instrument priced by hand";
        }
        if (feeds.size() == MAX_FEEDS && !feeds.containsKey(message.feed())) {
            return "this site already has " + MAX_FEEDS + " feeds";
        }
        TimeBounds bounds = time.bounds();
        long limitNs = bounds.latestAdmissibleNs(nowNs);
        if (message.watermarkNs() > limitNs) {
            return "the message " + bounds.describeFuture(message.watermarkNs(), nowNs);
        }

        if (message.ticks().latestNs() <= limitNs
                && (message.conflated() || message.ticks().areAllPositive())) {
            return null;
        }
        Ticks ticks = catalogue.resolve(message.ticks());
        BitSet beyond = Reach.of(message).beyond(ticks, catalogue);
        for (int row = beyond.nextClearBit(0); row < ticks.size(); row = beyond.nextClearBit(row + 1)) {
            if (ticks.timeNs(row) > limitNs) {
                return describe(ticks, row) + " " + bounds.describeFuture(ticks.timeNs(row), nowNs);
            }
            if (!message.conflated() && hasImpossiblePrice(ticks, row)) {
                return FeedOutcome.inRow(rowsBefore + row + 1, describeImpossible(ticks, row));
            }
        }
        return null;
    }

    private boolean hasImpossiblePrice(Ticks ticks, int row) {
        if (ticks.price(row) > 0) {
            return false;
        }
        int id = catalogue.idOf(ticks, row);
        return catalogue.isDefined(id) && !catalogue.admits(id, ticks.price(row));
    }

    private String describeImpossible(Ticks ticks, int row) {
        return describe(ticks, row) + " has the price " + Decimals.format(ticks.price(row))
                + (ticks.price(row) < 0 ? ", and only a future may be negative" : ", which a currency can't have");
    }

    private String describe(Ticks ticks, int row) {
        int ref = ticks.ref(row);
        if (ref < 0) {
            return "the tick for " + ticks.literal(ref);
        }
        return catalogue.isDefined(ref) ? "the tick for " + catalogue.name(ref) : "a tick";
    }

    /** @param sender the feed's name, or none if the ticks name no instrument */
    private FeedOutcome pass(Ticks ticks, LocalFeed feed, List<String> sender, FeedMessage message) {
        if (areAllPossible(ticks)
                && ((!sender.isEmpty() && passRoutine(ticks, sender.getFirst())) || passDefined(ticks, sender))) {
            feed.ticks += ticks.size();
            return FeedOutcome.ACCEPTED;
        }
        HeldTicks.Source source = new HeldTicks.Source(
                message.feed(), Reach.of(message), message.conflated() || message.image(), feed.isInSequence());
        int refusedRow = -1;
        int[] ids = new int[ticks.size()];
        BitSet defined = new BitSet();
        for (int row = 0; row < ticks.size(); row++) {
            if (hasImpossiblePrice(ticks, row)) {
                feed.refused++;
                refusedRow = row;
                for (String name : sender) {
                    mentions.refused(name, catalogue.idOf(ticks, row), ticks.timeNs(row));
                }
                continue;
            }
            feed.ticks++;
            int id = catalogue.idOf(ticks, row);
            if (catalogue.isDefined(id)) {
                ids[row] = id;
                defined.set(row);
            } else {
                Object key = id == FeedInstruments.UNDEFINED ? ticks.literal(ticks.ref(row)) : Integer.valueOf(id);
                feed.droppedATick |= !held.hold(key, new Held(ticks.price(row), ticks.timeNs(row), sender, source));
            }
        }
        passDefined(ticks.withInstruments(ids, List.of()).only(defined), sender);
        return refusedRow < 0
                ? FeedOutcome.ACCEPTED
                : FeedOutcome.acceptedExcept(describeImpossible(ticks, refusedRow));
    }

    private boolean areAllPossible(Ticks ticks) {
        for (int row = 0; !ticks.areAllPositive() && row < ticks.size(); row++) {
            if (hasImpossiblePrice(ticks, row)) {
                return false;
            }
        }
        return true;
    }

    /**
     * The fast path: passes the ticks on if every one is for an instrument of this feed that the feed has mentioned
     * before. Returns whether it did.
     */
    private boolean passRoutine(Ticks ticks, String feed) {
        boolean isRoutine = ticks.size() > 0 && mentions.isRoutine(feed, ticks);
        if (isRoutine) {
            arrivals.accept(
                    new Arrival(ticks, 1L << catalogue.assignments.feedOf(ticks.ref(0)), catalogue.assignments));
        }
        return isRoutine;
    }

    /** Passes the ticks on if every one names a defined instrument by its id. Returns whether it did. */
    private boolean passDefined(Ticks ticks, List<String> senders) {
        long feedMask = 0;
        for (int row = 0; row < ticks.size(); row++) {
            int feed = ticks.ref(row) < 0 ? FeedAssignments.NO_FEED : catalogue.assignments.feedOf(ticks.ref(row));
            if (feed == FeedAssignments.NO_FEED) {
                return false;
            }
            feedMask |= 1L << feed;
        }
        if (feedMask != 0) {
            // A late tick is relayed on arrival, with word of whether its copy names the instrument.
            senders.forEach(sender -> mentions.heard(sender, ticks));
            arrivals.accept(new Arrival(ticks, feedMask, catalogue.assignments));
        }
        return true;
    }

    private void passOne(int id, long price, long timeNs, List<String> senders) {
        passDefined(new Ticks(new int[] {id}, List.of(), new long[] {price}, new long[] {timeNs}), senders);
    }

    /** Returns the ticks that it has passed on. */
    private List<Held> release(int id, Object key) {
        List<Held> passed = new ArrayList<>(0);
        for (Held tick : held.take(key)) {
            if (!tick.source().reach().includes(catalogue.feedNameOf(id))) {
                tick.feeds().forEach(feed -> passOver(feed, id));
            } else if (catalogue.admits(id, tick.price())) {
                tick.feeds().stream().map(feeds::get).filter(Objects::nonNull).forEach(feed -> {
                    feed.latest.takeDated(id, tick.price(), tick.sourceNs(), tick.timeNs());
                    feed.disagreements.watch(id);
                });
                passOne(id, tick.price(), tick.timeNs(), tick.feeds());
                passed.add(tick);
            } else {
                // The held tick is invalid under the instrument's terms, and it has replaced the valid ticks that came
                // before it. Those are lost, so no feed's watermark can be vouched for.
                feeds.values().forEach(LocalFeed::retract);
            }
        }
        return passed;
    }
}
