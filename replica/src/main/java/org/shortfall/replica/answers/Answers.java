package org.shortfall.replica.answers;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.shortfall.ledger.Census;
import org.shortfall.ledger.TaggedValuation;
import org.shortfall.ledger.Valuations;
import org.shortfall.ledger.names.Names;
import org.shortfall.model.Answer;
import org.shortfall.model.Clock;
import org.shortfall.model.Limits;
import org.shortfall.model.Reason;
import org.shortfall.model.Tag;
import org.shortfall.prices.Freshness;
import org.shortfall.prices.PriceDesk;
import org.shortfall.protocol.service.Listing;
import org.shortfall.replica.ReplicaState;

/** Makes answers of the ledger's values, by adding the age of their prices. Safe on any thread. */
public final class Answers {
    private static final List<Reason> OUT_OF_TOUCH = List.of(Reason.of(Reason.Cause.OUT_OF_TOUCH));
    private static final List<Reason> SESSIONS_BEHIND = List.of(Reason.of(Reason.Cause.SHARD_BEHIND)
            .withDetail("it may have missed a FIX session's Logon while this node was away"));
    private static final List<Reason> SHARD_BEHIND = List.of(
            Reason.of(Reason.Cause.SHARD_BEHIND).withDetail("shard 1 has not answered since this node returned"));

    private static final List<Reason> DECIDING_SHARD_SILENT = List.of(Reason.of(Reason.Cause.SHARD_BEHIND)
            .withDetail("shard 1 has been silent, and may have changed firm-wide terms"));

    private static final List<Reason> RULES_BEHIND =
            List.of(Reason.of(Reason.Cause.SHARD_BEHIND).withDetail("it lacks a SPAN file or a house schedule"));

    private static final List<Reason> STALLED =
            List.of(Reason.of(Reason.Cause.SHARD_BEHIND).withDetail("it has not committed a price epoch that is due"));
    private static final List<Reason> TIME_IN_DOUBT = List.of(Reason.of(Reason.Cause.SHARD_BEHIND)
            .withDetail("its clocks differ or went back: set them, then restart its nodes in turn"));
    private static final List<Reason> RECOVERED = List.of(Reason.of(Reason.Cause.RECOVERED));

    private static final List<Reason> AWAITS_UPGRADE =
            List.of(Reason.of(Reason.Cause.SHARD_BEHIND).withDetail("it still follows the rules of an older release"));

    private static final List<Reason> FULL = List.of(Reason.of(Reason.Cause.SHARD_FULL));

    private static final List<Reason> FILLS_WAITING = List.of(Reason.of(Reason.Cause.FILLS_WAITING));

    private final Freshness freshness;
    private final BooleanSupplier isFull;
    private final ReplicaState progress;
    private final Clock clock;
    private final LateTickDoubts lateTicks;
    private final AtomicReferenceArray<String> feedNames = new AtomicReferenceArray<>(Limits.MAX_FEEDS);

    public Answers(
            Freshness freshness, LateTickDoubts lateTicks, ReplicaState progress, BooleanSupplier isFull, Clock clock) {
        this.isFull = isFull;
        this.lateTicks = lateTicks;
        this.freshness = freshness;
        this.progress = progress;
        this.clock = clock;
    }

    /** A refusal can't be journaled, and a sender holds its later fills behind one, so any account may lack some. */
    public boolean isShardFull() {
        return isFull.getAsBoolean();
    }

    private List<Reason> reasonsOfShard(long nowNs) {
        List<Reason> reasons = progress.isRecovering()
                ? RECOVERED
                : isShardFull() ? FULL : progress.hasLateInputs(nowNs) ? FILLS_WAITING : List.of();
        return progress.awaitsUpgrade() ? Reason.join(AWAITS_UPGRADE, reasons) : reasons;
    }

    public void onFeedUsed(int feed, String name) {
        feedNames.set(feed, name);
    }

    /** Ages values as of now, or a little later. It remembers each feed's and each doubt's age at the epoch last asked about. */
    public final class Aging implements Valuations.Ages {
        public final long agedAtNs = clock.monotonicNs();
        private final boolean markStale;
        private final List<Reason> ofShard = reasonsOfShard(agedAtNs);
        private final int[] feedAgesMs = new int[Limits.MAX_FEEDS];
        private final Map<Long, List<Reason>> reasonsByLateFeeds = new HashMap<>();

        private long epoch = -1;
        private long knownFeeds;
        private int worstLateTickAgeMs = -1;
        private final Map<Reason, Integer> doubtAgesMs = new HashMap<>();

        private final long valuedSinceNs;
        private final long lateTicksNoticedByNs;
        private boolean awaitsLateTick;

        private Aging(boolean markStale, long valuedSinceNs, long lateTicksNoticedByNs) {
            this.valuedSinceNs = valuedSinceNs;
            this.lateTicksNoticedByNs = lateTicksNoticedByNs;
            this.markStale = markStale;
        }

        /** Whether some answer was stale only for a late tick, which is on its way to the journal or to the workers. */
        public boolean awaitsLateTick() {
            return awaitsLateTick;
        }

        /**
         * For a read that is being repeated. Only the late ticks noticed before its first attempt count, so that newer
         * ones can't keep it stale.
         */
        Aging again(long askedAgainAtNs) {
            return afterWait(lateTicksNoticedByNs, askedAgainAtNs, markStale);
        }

        public Answer answer(TaggedValuation value) {
            int ageMs = ageMs(value.tag().epoch(), value.feeds(), value.staleReasons());
            return new Answer(
                    value.account(),
                    value.margin(),
                    value.tag(),
                    ageMs,
                    Reason.join(staleReasons(ageMs, value.feeds(), value.staleReasons()), value.notes()));
        }

        List<Answer> answers(List<TaggedValuation> values) {
            return values.stream().map(this::answer).toList();
        }

        /** A list also speaks for the accounts that are not on it, so it has their age and their reasons. */
        public Listing listing(Census census, int limit) {
            long[] feeds = {census.otherFeeds()};
            List<Reason> reasons = Reason.summary(Stream.concat(census.accounts().stream(), census.doubtful().stream())
                    .mapMulti((value, each) -> {
                        feeds[0] |= value.feeds();
                        value.margin().reasons().forEach(each);
                        value.staleReasons().forEach(each);
                    }));
            Listing age = heartbeat(
                    census.tag(),
                    feeds[0],
                    reasons.stream()
                            .filter(reason -> reason.flag() == Reason.Flag.STALE)
                            .toList());
            // Every account may be flagged, so only those on the page are kept.
            List<Answer> doubtful = new ArrayList<>();
            int doubtfulTotal = 0;
            for (TaggedValuation value : census.doubtful()) {
                if (isFlagged(value) && doubtfulTotal++ < limit) {
                    doubtful.add(answer(value));
                }
            }
            return Listing.of(
                            census.tag(),
                            first(census.accounts(), limit),
                            census.accounts().size(),
                            age.priceAgeMs(),
                            Reason.summary(Stream.concat(
                                    reasons.stream().filter(reason -> reason.flag() == Reason.Flag.INCOMPLETE),
                                    age.reasons().stream())))
                    .withDoubtful(doubtful, doubtfulTotal);
        }

        /**
         * Whether the value's answer would be flagged. Only a late tick can turn out to be too recent to count, so for
         * any other reason this is known without building the answer.
         */
        private boolean isFlagged(TaggedValuation value) {
            List<Reason> stale = value.staleReasons();
            return !value.margin().reasons().isEmpty()
                    || (!stale.isEmpty() && stale.getFirst().cause() != Reason.Cause.LATE_TICK)
                    || answer(value).stale();
        }

        /** No accounts, with the age of the oldest of the feeds that accounts depend on, and these doubts about their marks. */
        Listing heartbeat(Tag tag, long feeds, List<Reason> doubts) {
            int ageMs = ageMs(tag.epoch(), feeds, doubts);
            return Listing.of(tag, List.of(), 0, ageMs, staleReasons(ageMs, feeds, doubts));
        }

        /** A bit for each feed that an instrument names and that is late at this epoch. */
        public long lateFeeds(long ofEpoch) {
            long feeds = freshness.namedFeeds();
            return ageMs(ofEpoch, feeds, List.of()) > Limits.FRESH_MS ? lateAmong(feeds) : 0;
        }

        /** Why every answer of this node is stale, if it is. */
        public List<Reason> ofNode() {
            return staleReasons(0, 0, List.of());
        }

        private List<Answer> first(List<TaggedValuation> values, int limit) {
            return answers(values.subList(0, Math.min(limit, values.size())));
        }

        @Override
        public int ageMs(long ofEpoch, long feeds, List<Reason> doubts) {
            if (ofEpoch != epoch) {
                epoch = ofEpoch;
                knownFeeds = 0;
                worstLateTickAgeMs = -1;
                doubtAgesMs.clear();
                reasonsByLateFeeds.clear();
            }
            for (long rest = feeds & ~knownFeeds; rest != 0; rest &= rest - 1) {
                feedAgesMs[Long.numberOfTrailingZeros(rest)] =
                        freshness.ageMs(epoch, Long.lowestOneBit(rest), valuedSinceNs, lateTicksNoticedByNs);
            }
            knownFeeds |= feeds;
            int ageMs = 0;
            for (long rest = feeds; rest != 0; rest &= rest - 1) {
                ageMs = Math.max(ageMs, feedAgesMs[Long.numberOfTrailingZeros(rest)]);
            }
            return doubts.isEmpty() ? ageMs : Math.max(ageMs, ageMs(doubts));
        }

        private int ageMs(List<Reason> doubts) {
            // A list of reasons at its size limit may have left out the oldest late tick, so assume the worst age of
            // any instrument. Late ticks come last in such a list, so they crowd out no other cause.
            if (doubts.size() >= Reason.MOST_PER_FLAG && worstLateTickAgeMs < 0) {
                worstLateTickAgeMs = freshness.worstLateTickAgeMs(epoch, lateTicksNoticedByNs);
            }
            int ageMs = doubts.size() < Reason.MOST_PER_FLAG ? 0 : worstLateTickAgeMs;
            for (Reason doubt : doubts) {
                ageMs = Math.max(ageMs, ageMs(doubt));
            }
            return ageMs;
        }

        private int ageMs(Reason doubt) {
            return doubtAgesMs.computeIfAbsent(doubt, this::lookUpAgeMs);
        }

        private int lookUpAgeMs(Reason doubt) {
            int instrument = doubt.cause() == Reason.Cause.LATE_TICK ? lateTicks.instrumentOf(doubt) : Names.UNKNOWN;
            return instrument == Names.UNKNOWN
                    ? Answer.UNKNOWN_AGE
                    : freshness.lateTickAgeMs(epoch, instrument, lateTicksNoticedByNs);
        }

        /**
         * A replica that is cut off sees its prices grow old, which makes most values stale. A value that uses no feed
         * has no such age, so for it the loss of contact is checked directly.
         */
        @Override
        public List<Reason> staleReasons(int ageMs, long feeds, List<Reason> doubts) {
            boolean isOld = ageMs > Limits.FRESH_MS;
            boolean isOutOfTouch =
                    markStale || ((isOld || freshness.withoutManual(feeds) == 0) && !progress.isInTouch(agedAtNs));
            List<Reason> ofState = progress.mayLackAnything()
                    ? Reason.join(SHARD_BEHIND, ofShard)
                    : progress.mayLackSessions() ? Reason.join(SESSIONS_BEHIND, ofShard) : ofShard;
            ofState = progress.lacksMarginRules() ? Reason.join(RULES_BEHIND, ofState) : ofState;
            ofState = progress.isDecidingShardSilent(agedAtNs) ? Reason.join(DECIDING_SHARD_SILENT, ofState) : ofState;
            if (!isOutOfTouch
                    && freshness.withoutManual(feeds) == 0
                    && (freshness.isEpochOverdue(agedAtNs)
                            || (feeds != 0 && freshness.mayOutliveAHandPrice(epoch, agedAtNs)))) {
                ofState = Reason.join(STALLED, ofState);
            } else if (!isOutOfTouch
                    && (isOld ? freshness.isTimeInDoubt(agedAtNs) : freshness.mayBeDueUnseen(agedAtNs))) {
                ofState = Reason.join(TIME_IN_DOUBT, ofState);
            }
            List<Reason> ofNode = isOutOfTouch ? Reason.join(OUT_OF_TOUCH, ofState) : ofState;
            if (!isOld) {
                return ofNode;
            }
            List<Reason> late = reasonsByLateFeeds.computeIfAbsent(lateAmong(feeds), this::lateFeedReasons);
            // To a node that is out of touch every feed looks late.
            List<Reason> ofFeeds = isOutOfTouch ? ofNode : Reason.join(ofNode, late);
            awaitsLateTick =
                    awaitsLateTick || (ofNode.isEmpty() && ageMs < Answer.UNKNOWN_AGE && freshness.areLive(feeds));
            if (doubts.isEmpty()) {
                return ofFeeds;
            }
            List<Reason> due = doubts.size() < Reason.MOST_PER_FLAG
                    ? doubts.stream()
                            .filter(doubt -> ageMs(doubt) > Limits.FRESH_MS)
                            .toList()
                    : doubts;
            return Reason.join(ofFeeds, due);
        }

        private long lateAmong(long feeds) {
            long late = 0;
            for (long rest = feeds; rest != 0; rest &= rest - 1) {
                late |= feedAgesMs[Long.numberOfTrailingZeros(rest)] > Limits.FRESH_MS ? Long.lowestOneBit(rest) : 0;
            }
            return late;
        }

        private List<Reason> lateFeedReasons(long feeds) {
            return BitSet.valueOf(new long[] {feeds}).stream()
                    .mapToObj(feed -> Reason.of(Reason.Cause.LATE_FEED)
                            .withFeed(Objects.requireNonNullElse(feedNames.get(feed), "")))
                    .toList();
        }
    }

    /** Whether this node may lack what its shard has saved, for a read that did or did not give up its order. */
    public boolean isOutOfTouch(boolean unordered) {
        return unordered || !progress.isInTouch(clock.monotonicNs());
    }

    int sinceMs(Tag tag) {
        return freshness.sinceMs(tag.timeNs());
    }

    public Aging now(boolean markStale) {
        return new Aging(markStale, Freshness.NOT_KNOWN, clock.monotonicNs());
    }

    /** For values that were asked for only once the call had waited for the late ticks that came before it. */
    public Aging afterWait(long askedAtNs, long valuedSinceNs, boolean markStale) {
        return new Aging(markStale, valuedSinceNs, askedAtNs);
    }

    /**
     * For the values of a call that arrived at {@code askedAtNs}. A late tick that arrives during the call does not
     * count, just as one that arrives right after it would not. The exception is a call that takes longer than the
     * longest wait for late ticks.
     */
    Aging forCall(long askedAtNs, boolean markStale) {
        return new Aging(markStale, askedAtNs, Math.max(askedAtNs, clock.monotonicNs() - PriceDesk.LONGEST_WAIT_NS));
    }
}
