package org.shortfall.prices;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Decimals;
import org.shortfall.model.Instrument;
import org.shortfall.model.Limits;
import org.shortfall.model.Tick;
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

    /** @param feeds those that have named the instrument */
    private record HeldTick(long price, long timeNs, List<String> feeds) {
        HeldTick merge(HeldTick other) {
            // Of one feed's two ticks with the same time, the second is a correction.
            boolean isCorrected = timeNs == other.timeNs && !other.feeds.isEmpty() && feeds.containsAll(other.feeds);
            HeldTick later = !isCorrected && Tick.supersedes(timeNs, price, other.timeNs, other.price) ? this : other;
            List<String> all = feeds.containsAll(other.feeds)
                    ? feeds
                    : Stream.concat(feeds.stream(), other.feeds.stream()).toList();
            return new HeldTick(later.price, later.timeNs, all);
        }

        HeldTick without(String feed) {
            return new HeldTick(
                    price,
                    timeNs,
                    feeds.stream().filter(each -> !each.equals(feed)).toList());
        }
    }

    private final FeedInstruments catalogue;
    private final MarkTable table;
    private final Watermarks journaled;
    private final Consumer<Arrival> arrivals;
    private final MentionTracker mentions;
    private final Timekeeper time;
    private final Map<String, LocalFeed> feeds = new TreeMap<>();
    private final MessageParts unfinished = new MessageParts();

    /** By name, or by id where the shard has a name for the instrument but no terms yet. */
    private final Map<Object, HeldTick> held = new HashMap<>();

    FeedIntake(
            FeedInstruments catalogue,
            MarkTable table,
            Watermarks journaled,
            Consumer<Arrival> arrivals,
            MentionTracker mentions,
            Timekeeper time) {
        this.mentions = mentions;
        this.catalogue = catalogue;
        this.table = table;
        this.journaled = journaled;
        this.arrivals = arrivals;
        this.time = time;
    }

    /** Every part of a message is checked before any is taken, so that a refusal changes nothing. */
    FeedOutcome take(FeedMessage message, long nowNs) {
        List<FeedMessage> parts = unfinished.add(message);
        for (FeedMessage part : parts.size() > 1 ? parts : List.<FeedMessage>of()) {
            if (faultIn(part, catalogue.resolve(part.ticks()), nowNs) != null) {
                return takePart(part, nowNs);
            }
        }
        FeedOutcome outcome = FeedOutcome.ACCEPTED;
        for (FeedMessage part : parts) {
            outcome = takePart(part, nowNs);
        }
        return outcome;
    }

    private FeedOutcome takePart(FeedMessage message, long nowNs) {
        if (!feeds.containsKey(message.feed())) {
            dropUnusedFeeds(nowNs);
        }
        LocalFeed feed = feeds.getOrDefault(message.feed(), new LocalFeed());
        Ticks ticks = catalogue.resolve(message.ticks());
        String fault = faultIn(message, ticks, nowNs);
        if (fault != null) {
            feed.refused++;
            return FeedOutcome.refused(fault);
        }
        LocalFeed.Order order = feed.orderOf(message);
        if (order == LocalFeed.Order.GAP) {
            feed.gaps++;
            feed.awaitImage();
            return FeedOutcome.gap("this site may have missed messages of feed " + message.feed() + " before number "
                    + message.sequence() + ": send an image");
        }
        if (order == LocalFeed.Order.REPEAT) {
            // An image may have dropped its instruments since, so it names none.
            return pass(ticks, feed, List.of());
        }
        feeds.put(message.feed(), feed);
        if (message.image() && message.part() == 0) {
            mentions.forgetFeed(message.feed());
            held.replaceAll((_, tick) -> tick.feeds.contains(message.feed()) ? tick.without(message.feed()) : tick);
        }
        feed.advance(message, nowNs);
        time.feedReached(message.watermarkNs(), nowNs);
        // A publisher that conflates has dated its own corrections, but knows nothing from before its start.
        boolean isDated = message.conflated() && !message.image();
        return pass(
                isDated ? ticks : withCorrectionsDated(ticks, feed, message.image() && !isBehindTheJournal(message)),
                feed,
                List.of(message.feed()));
    }

    /** A late copy's image may have the very price that the journal's corrects. */
    private boolean isBehindTheJournal(FeedMessage message) {
        Integer bit = catalogue.feeds().get(message.feed());
        return bit == null || journaled.covers(bit, message.watermarkNs() + 1);
    }

    private Ticks withCorrectionsDated(Ticks ticks, LocalFeed feed, boolean mayCorrectTheJournal) {
        int[] refs = new int[ticks.size()];
        long[] prices = new long[refs.length];
        long[] timesNs = new long[refs.length];
        for (int row = 0; row < refs.length; row++) {
            int id = idOf(ticks, row);
            refs[row] = ticks.ref(row);
            prices[row] = ticks.price(row);
            timesNs[row] = catalogue.isDefined(id) && catalogue.admits(id, prices[row])
                    ? feed.latest.date(id, prices[row], ticks.timeNs(row), mayCorrectTheJournal ? table : null)
                    : ticks.timeNs(row);
        }
        return new Ticks(refs, ticks.literals(), prices, timesNs);
    }

    /**
     * Passes on a newly defined instrument's held tick, ahead of any watermark for its feed's new set of instruments.
     */
    void defined(int id, String name) {
        release(id, held.remove(name));
        release(id, held.remove(id));
        for (LocalFeed feed : feeds.values()) {
            if (feed.droppedATick) {
                feed.retract();
            }
        }
    }

    /**
     * @param moved the name used to mean another instrument, which received its ticks, so the feeds are incomplete
     *     until they send an image
     */
    void named(int spelling, String name, int id, boolean moved) {
        if (catalogue.isDefined(id)) {
            release(id, held.remove(spelling));
            defined(id, name);
        }
        if (moved) {
            feeds.values().forEach(LocalFeed::retract);
        }
    }

    void askForImage(String name) {
        LocalFeed feed = feeds.get(name);
        if (feed != null) {
            feed.retract();
        }
    }

    /** Marks dated after the limit may have hidden any feed's later ticks. */
    void undatedAfter(long limitNs) {
        held.values().removeIf(tick -> tick.timeNs > limitNs);
        feeds.values().forEach(LocalFeed::retract);
    }

    /** Returns this site's watermarks. Each covers only ticks that have already been passed on. */
    List<Watermark> watermarks() {
        List<Watermark> watermarks = new ArrayList<>();
        catalogue.feeds().forEach((name, bit) -> {
            LocalFeed feed = feeds.get(name);
            Watermark watermark = feed == null ? null : feed.watermark(bit, catalogue.assignments.digest(bit));
            if (watermark != null) {
                watermarks.add(watermark);
            }
        });
        return watermarks;
    }

    Map<String, LocalFeed> feeds() {
        return feeds;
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

    private @Nullable String faultIn(FeedMessage message, Ticks ticks, long nowNs) {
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

        boolean suspect = ticks.latestNs() > limitNs || !ticks.areAllPositive();
        for (int row = 0; suspect && row < ticks.size(); row++) {
            if (ticks.timeNs(row) > limitNs) {
                return describe(ticks, row) + " " + bounds.describeFuture(ticks.timeNs(row), nowNs);
            }
            if (!message.conflated() && hasImpossiblePrice(ticks, row)) {
                return describeImpossible(ticks, row);
            }
        }
        return null;
    }

    private boolean hasImpossiblePrice(Ticks ticks, int row) {
        if (ticks.price(row) > 0) {
            return false;
        }
        int id = idOf(ticks, row);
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

    private int idOf(Ticks ticks, int row) {
        int ref = ticks.ref(row);
        return ref >= 0 ? ref : catalogue.id(ticks.literal(ref));
    }

    /** @param sender the feed's name, or none if the ticks name no instrument */
    private FeedOutcome pass(Ticks ticks, LocalFeed feed, List<String> sender) {
        if (areAllPossible(ticks)
                && ((!sender.isEmpty() && passRoutine(ticks, sender.getFirst())) || passDefined(ticks, sender))) {
            feed.ticks += ticks.size();
            return FeedOutcome.ACCEPTED;
        }
        int refusedRow = -1;
        int[] ids = new int[ticks.size()];
        BitSet defined = new BitSet();
        for (int row = 0; row < ticks.size(); row++) {
            if (hasImpossiblePrice(ticks, row)) {
                feed.refused++;
                refusedRow = row;
                for (String name : sender) {
                    mentions.refused(name, idOf(ticks, row), ticks.timeNs(row));
                }
                continue;
            }
            feed.ticks++;
            int id = idOf(ticks, row);
            if (catalogue.isDefined(id)) {
                ids[row] = id;
                defined.set(row);
            } else {
                Object key = id == FeedInstruments.UNDEFINED ? ticks.literal(ticks.ref(row)) : Integer.valueOf(id);
                hold(key, new HeldTick(ticks.price(row), ticks.timeNs(row), sender), feed);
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
            arrivals.accept(new Arrival(ticks, feedMask, catalogue.assignments));
            senders.forEach(sender -> mentions.heard(sender, ticks));
        }
        return true;
    }

    private void hold(Object key, HeldTick tick, LocalFeed feed) {
        if (held.size() < MAX_HELD_TICKS || held.containsKey(key)) {
            held.merge(key, tick, HeldTick::merge);
        } else {
            feed.droppedATick = true;
        }
    }

    private void release(int id, @Nullable HeldTick tick) {
        if (tick == null) {
            return;
        }
        if (catalogue.admits(id, tick.price)) {
            tick.feeds.stream()
                    .map(feeds::get)
                    .filter(Objects::nonNull)
                    .forEach(feed -> feed.latest.date(id, tick.price, tick.timeNs, null));
            passDefined(
                    new Ticks(new int[] {id}, List.of(), new long[] {tick.price}, new long[] {tick.timeNs}),
                    tick.feeds);
        } else {
            // The held tick is invalid under the instrument's terms, and it has replaced the valid ticks that came
            // before it. Those are lost, so no feed's watermark can be vouched for.
            feeds.values().forEach(LocalFeed::retract);
        }
    }
}
