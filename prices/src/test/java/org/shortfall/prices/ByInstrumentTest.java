package org.shortfall.prices;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.prices.Durations.MS;
import static org.shortfall.prices.FakeShard.A;
import static org.shortfall.prices.FakeShard.B;
import static org.shortfall.prices.FakeShard.C;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.shortfall.model.Answer;
import org.shortfall.model.FeedStatus;
import org.shortfall.model.Instrument;
import org.shortfall.model.Kind;
import org.shortfall.model.Limits;
import org.shortfall.model.Rates;
import org.shortfall.protocol.FeedMessage;
import org.shortfall.protocol.FeedMessage.Ticks;
import org.shortfall.protocol.FeedOutcome;

/** Ages that concern one instrument, and not its whole feed: late ticks, and instruments that were never mentioned. */
class ByInstrumentTest {
    private static final int HELD = 0;
    private static final int OTHER = 1;
    private static final int NEW = 2;

    private final FakeShard shard = new FakeShard(5);
    private final Map<String, Long> sequences = new HashMap<>();
    private int worstAgeOfHeldMs;

    @BeforeEach
    void startAQuietFeed() {
        shard.define(HELD, FakeFeed.stock("HELD", "main"), 0);
        shard.define(OTHER, FakeFeed.stock("OTHER", "main"), 0);
        shard.time.every(2 * MS, () -> shard.sites.forEach(site -> publish(site, "main", Ticks.NONE)));
        for (FakeSite site : shard.sites) {
            tick(site, "main", "HELD", 1, 5_000);
            tick(site, "main", "OTHER", 1, 5_000);
        }
        shard.time.runMs(300);
        shard.time.every(
                MS,
                () -> shard.sites.stream()
                        .filter(site -> !site.dark)
                        .forEach(site -> worstAgeOfHeldMs = Math.max(worstAgeOfHeldMs, site.holdersAgeMs(HELD))));
    }

    @ParameterizedTest
    @ValueSource(ints = {A, B, C})
    void aLateTickAgesOnlyItsOwnInstrumentUntilItIsJournaled(int at) {
        FakeSite site = shard.site(at);
        tick(site, "main", "OTHER", 7, 400);
        assertThat(site.holdersAgeMs(OTHER)).isBetween(400, 415);
        List<Long> pricesOnResuming = new ArrayList<>();
        site.desk.afterLateTicks(
                site.monotonicNs(),
                () -> pricesOnResuming.add(site.marks.get(OTHER).price()));

        shard.time.runMs(at == C ? 45 : 12);
        assertThat(pricesOnResuming).containsExactly(7L);
        assertThat(site.late).isEmpty();
        assertThat(site.status().feeds().getFirst().lateTicks()).isEqualTo(2);
        assertThat(worstAgeOfHeldMs).isLessThan(55);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 8, 14})
    void whenTheJournalGetsOneOfARunOfRelayedTicksTheNextStillCounts(int journaled) {
        FakeSite near = shard.site(B);
        shard.messageLoss = 1;
        long firstAtNs = shard.time.nowNs;
        for (int price = 1; price <= 20; price++) {
            tick(near, "main", "OTHER", price, 0);
            shard.time.runMs(20);
        }
        tick(shard.site(A), "main", "OTHER", journaled, 20L * (21 - journaled));
        shard.time.runMs(20);
        assertThat(near.marks.get(OTHER).price()).isEqualTo(journaled);

        for (int ms = 0; ms < 300; ms++) {
            long nextsAgeMs = (shard.time.nowNs - firstAtNs) / MS - 20L * journaled;
            assertThat(near.holdersAgeMs(OTHER)).isGreaterThan((int) Math.min(nextsAgeMs, Limits.FRESH_MS));
            shard.time.runMs(1);
        }
    }

    @Test
    void aLateTickWhoseRelayIsLostStaysFlaggedAndIsSentAgain() {
        FakeSite far = shard.site(C);
        shard.messageLoss = 1;
        tick(far, "main", "OTHER", 7, 120);
        List<Long> resumedAtNs = new ArrayList<>();
        long startNs = shard.time.nowNs;
        far.desk.afterLateTicks(far.monotonicNs(), () -> resumedAtNs.add(shard.time.nowNs - startNs));
        for (int ms = 0; ms < 200; ms++, shard.time.runMs(1)) {
            assertThat(far.holdersAgeMs(OTHER)).isGreaterThanOrEqualTo(120 + ms);
        }
        assertThat(resumedAtNs).singleElement().matches(ns -> ns <= LateTicks.LONGEST_WAIT_NS + 5 * MS);
        shard.messageLoss = 0;
        shard.time.runMs(600);
        assertThat(far.marks.get(OTHER).price()).isEqualTo(7);
        assertThat(far.holdersAgeMs(OTHER)).isLessThan(55);
        assertThat(worstAgeOfHeldMs).isLessThan(55);
    }

    @Test
    void ticksOfEveryLatenessLeaveOtherInstrumentsFreshThroughAFailover() {
        shard.time.every(3 * MS, () -> tick(shard.site(C), "main", "OTHER", 7, 30 + shard.time.nowNs / MS % 300));
        shard.time.runMs(500);
        shard.site(A).dark = true;
        shard.elect(B, 115);
        shard.time.runMs(1_000);
        assertThat(worstAgeOfHeldMs).isLessThanOrEqualTo(Limits.FRESH_MS);
    }

    @Test
    void ticksThatOnlyTheFarSiteHasCountTowardAgesAndNeverReachTheBooks() {
        FakeSite far = shard.site(C);
        shard.time.every(3 * MS, () -> tick(far, "main", "OTHER", shard.time.nowNs / MS % 1_000, 0));
        shard.time.runMs(200);
        for (int ms = 0; ms < 500; ms++, shard.time.runMs(1)) {
            assertThat(far.late).isEmpty();
            assertThat((long) far.holdersAgeMs(OTHER))
                    .isBetween((shard.time.nowNs - far.marks.get(OTHER).timeNs()) / MS - 3, 100L);
        }
    }

    @Test
    void aTickThatGrowsOldStillAgesTheValuesThatWereBegunBeforeItsHoldersWereFlagged() {
        FakeSite far = shard.site(C);
        shard.messageLoss = 1;
        tick(far, "main", "OTHER", 7, 0);
        long begunNs = 0;
        for (int ms = 0; far.late.isEmpty(); ms++, shard.time.runMs(1)) {
            assertThat(far.holdersAgeMs(OTHER)).isGreaterThanOrEqualTo(ms).isLessThan(160);
            begunNs = far.monotonicNs();
        }
        assertThat(far.desk.freshness().ageMs(far.epoch, 1, begunNs)).isGreaterThanOrEqualTo(140);
        assertThat(far.holdersAgeMs(HELD)).isLessThan(60);
        assertThat(far.holdersAgeMs(OTHER)).isGreaterThanOrEqualTo(140);
    }

    @Test
    void hundredsOfTicksThatGrowOldTogetherAgeTheirFeedAndFlagNobody() {
        FakeSite far = shard.site(C);
        int[] ids = IntStream.range(NEW, NEW + 2 * LateTicks.MOST_GROWN).toArray();
        IntStream.of(ids).forEach(id -> shard.define(id, FakeFeed.stock("S" + id, "main"), 0));
        shard.time.runMs(50);
        publish(shard.site(A), "main", ticks(ids, 5, 5_000));
        shard.time.runMs(300);

        shard.messageLoss = 1;
        publish(far, "main", ticks(ids, 7, 0));
        shard.time.runMs(200);
        assertThat(far.late).isEmpty();
        assertThat(far.holdersAgeMs(HELD)).isGreaterThanOrEqualTo(200);
    }

    @Test
    void aLateTickCountsAtEveryEpochThatLacksItForOneReadingOfTheClock() {
        FakeSite far = shard.site(C);
        Freshness freshness = far.desk.freshness();
        long earlier = far.epoch;
        shard.time.runMs(100);
        long beforeNs = far.monotonicNs() - 1;
        tick(far, "main", "OTHER", 7, 4_000);
        shard.time.runMs(100);

        long nowNs = far.monotonicNs();
        far.clockReads = 0;
        assertThat(freshness.worstLateTickAgeMs(earlier, nowNs)).isBetween(4_100, 4_150);
        assertThat(freshness.lateTickAgeMs(earlier, OTHER, nowNs)).isBetween(4_100, 4_150);
        assertThat(far.clockReads).isLessThanOrEqualTo(4);
        assertThat(freshness.lateTickAgeMs(earlier, HELD, nowNs)).isZero();
        assertThat(freshness.lateTickAgeMs(earlier, OTHER, beforeNs)).isZero();
        assertThat(freshness.worstLateTickAgeMs(far.epoch, nowNs)).isZero();

        shard.time.runMs(500);
        assertThat(freshness.lateTickAgeMs(earlier, OTHER, nowNs)).isBetween(4_600, 4_650);
    }

    @Test
    void aLateTickThatTheJournalBroughtFirstCountsAtTheEpochsThatLackIt() {
        FakeSite site = shard.site(B);
        Freshness freshness = site.desk.freshness();
        long workersAt = site.epoch;
        tick(shard.site(A), "main", "OTHER", 7, 400);
        shard.time.runMs(50);
        long beforeNs = site.monotonicNs() - 1;
        tick(site, "main", "OTHER", 7, 450);
        shard.time.runMs(100);

        assertThat(freshness.ageMs(workersAt, 1, site.monotonicNs())).isGreaterThanOrEqualTo(550);
        assertThat(freshness.ageMs(workersAt - 3, 1)).isGreaterThanOrEqualTo(550);
        assertThat(freshness.ageMs(workersAt, 1, beforeNs, beforeNs)).isLessThan(200);
        assertThat(site.holdersAgeMs(OTHER)).isLessThan(55);
        assertThat(site.flagsRaised).isZero();
    }

    /** The site's own tick is older than the journal's, or of the same time with a lower price. */
    @ParameterizedTest
    @CsvSource({"0, 0, 9", "1, 0, 9", "2, 0, 9", "1, 400, 8", "2, 400, 8"})
    void aLateTickCountsUntilTheEpochThatSupersededIt(int at, long journaledAgeMs, long journaledPrice) {
        FakeSite site = shard.site(at);
        long workersAt = site.epoch;
        tick(shard.site(A), "main", "OTHER", journaledPrice, journaledAgeMs);
        shard.time.runMs(40);
        long superseded = site.epoch;
        tick(shard.site(A), "main", "OTHER", 10, 0);
        shard.time.runMs(40);
        tick(site, "main", "OTHER", 7, 480);

        assertThat(site.desk.freshness().ageMs(workersAt, 1)).isGreaterThanOrEqualTo(480);
        assertThat(site.desk.freshness().ageMs(superseded, 1)).isLessThan(100);
    }

    @Test
    void anImageOfOldTicksAgesNoEpochThatHadThem() {
        FakeSite site = shard.site(B);
        long workersAt = site.epoch;
        shard.define(NEW, FakeFeed.stock("NEW", "main"), 0);
        shard.time.runMs(10);
        tick(shard.site(A), "main", "NEW", 3, 9_000);
        tick(shard.site(A), "main", "OTHER", 7, 0);
        shard.time.runMs(40);
        tick(site, "main", "OTHER", 1, 5_350);
        tick(site, "main", "HELD", 1, 5_350);
        tick(site, "main", "NEW", 3, 9_040);

        assertThat(site.desk.freshness().ageMs(workersAt, 1)).isLessThan(100);
    }

    @Test
    void laggingWorkersGetFewFlagsAndNoAgeIsUnderstatedForThat() {
        FakeSite far = shard.site(C);
        int[] ids = IntStream.range(NEW, NEW + 1_000).toArray();
        IntStream.of(ids).forEach(id -> shard.define(id, FakeFeed.stock("S" + id, "main"), 0));
        shard.time.runMs(50);
        publish(shard.site(A), "main", ticks(ids, 5, 5_000));
        shard.time.runMs(300);
        long workersAt = far.epoch;
        shard.time.every(MS, () -> far.unsweptEpochs = (int) (far.epoch - workersAt));
        shard.messageLoss = 1;

        tick(far, "main", "OTHER", 7, 0);
        shard.time.runMs(200);
        assertThat(far.flagsRaised).as("flags for ticks that grow old").isZero();
        assertThat(far.holdersAgeMs(OTHER)).isGreaterThanOrEqualTo(200);

        publish(far, "main", ticks(ids, 7, 400));
        assertThat(far.flagsRaised).isEqualTo(LateTicks.MOST_WHILE_LAGGING);
        assertThat(IntStream.of(ids).map(far::holdersAgeMs).min().orElseThrow()).isGreaterThanOrEqualTo(400);
    }

    /** The other metro site's tick is promised within 30 ms and a round. The far site's needs two round trips more. */
    @ParameterizedTest
    @CsvSource({"1, 0, 0", "1, 150, 0", "1, 5000, 0", "1, 150, 25", "1, 5000, 25", "2, 150, 0", "2, 5000, 25"})
    void aTickThatOneFollowerHasReachesTheLeaderHoweverItsLedgerLags(int at, long lagMs, long epochWorkMs) {
        FakeSite leader = shard.site(A);
        FakeSite site = shard.site(at);
        leader.epochWorkNs = epochWorkMs * MS;
        shard.time.runMs(1_000);
        long mostUnderstatedMs = 30 + leader.status().epochIntervalUs() / 1_000 + (at == C ? 70 : 0);
        site.applyLagNs = lagMs * MS;
        for (int price = 2; price < 30; price++) {
            site.outOfTouch = lagMs > Limits.FRESH_MS && price > 4;
            tick(site, "main", "OTHER", price, 0);
            for (long ms = 0; leader.marks.get(OTHER).price() != price; ms++, shard.time.runMs(1)) {
                assertThat(ms - leader.holdersAgeMs(OTHER)).isLessThanOrEqualTo(mostUnderstatedMs);
            }
            shard.time.runMs(price);
        }
    }

    /** A lagging follower is what makes rounds this long, so it would be waiting for its own ledger after all. */
    @Test
    void aFollowerWhoseLedgerHasStoppedWaitsForNoRound() {
        FakeSite leader = shard.site(A);
        leader.desk.setLeastRound(100 * MS);
        shard.time.runMs(500);
        shard.site(B).applyLagNs = 5_000 * MS;
        shard.time.runMs(200);
        for (int price = 2; price < 20; price++) {
            tick(shard.site(B), "main", "OTHER", price, 0);
            shard.time.runMs(135);
            assertThat(leader.marks.get(OTHER).price()).isEqualTo(price);
        }
    }

    @Test
    void lateTicksBeyondTheRoomForFlagsAgeTheWholeFeedAtEveryEpochThatLacksThem() {
        FakeSite far = shard.site(C);
        int[] ids = IntStream.range(NEW, NEW + 2 * FlaggedTicks.MOST).toArray();
        IntStream.of(ids).forEach(id -> shard.define(id, FakeFeed.stock("S" + id, "main"), 0));
        shard.time.runMs(50);
        publish(shard.site(A), "main", ticks(ids, 5, 5_000));
        shard.time.runMs(300);
        long earlier = far.epoch - 3;

        publish(far, "main", ticks(ids, 7, 400));
        assertThat(far.late).hasSize(FlaggedTicks.MOST);
        assertThat(IntStream.of(ids).map(far::holdersAgeMs).min().orElseThrow()).isGreaterThanOrEqualTo(400);
        assertThat(far.desk.freshness().ageMs(earlier, 1, far.monotonicNs())).isGreaterThanOrEqualTo(400);
        shard.time.runMs(60);
        assertThat(far.late).isEmpty();
        assertThat(IntStream.of(ids).map(far::holdersAgeMs).max().orElseThrow()).isLessThan(55);
    }

    @Test
    @ExpectedToFail(
            value = "late ticks beyond the room for flags age the holders of their feed's other instruments too",
            withExceptions = AssertionError.class)
    void theyAgeNobodyWhoHoldsNoneOfThem() {
        FakeSite far = shard.site(C);
        int[] ids = IntStream.range(NEW, NEW + 2 * FlaggedTicks.MOST).toArray();
        IntStream.of(ids).forEach(id -> shard.define(id, FakeFeed.stock("S" + id, "main"), 0));
        shard.time.runMs(50);
        publish(shard.site(A), "main", ticks(ids, 5, 5_000));
        shard.time.runMs(300);

        publish(far, "main", ticks(ids, 7, 400));

        assertThat(far.holdersAgeMs(OTHER)).isLessThanOrEqualTo(Limits.FRESH_MS);
    }

    @ParameterizedTest
    @ValueSource(ints = {A, B})
    void onlyItsOwnFeedsMentionAtAnySiteVouchesForAnInstrument(int at) {
        nameANewInstrumentOnlyAt(at);
        assertThat(shard.sites).allMatch(site -> site.holdersAgeMs(NEW) < 55);
        assertThat(worstAgeOfHeldMs).isLessThan(55);
    }

    @Test
    @ExpectedToFail(
            value = "while only the far site has one instrument, every holder on its feed has that site's age",
            withExceptions = AssertionError.class)
    void soDoesTheFarSitesAtNoCostInAge() {
        onlyItsOwnFeedsMentionAtAnySiteVouchesForAnInstrument(C);
    }

    /** The expected failure above would hide any other fault of that case. */
    @Test
    void theFarSitesMentionCostsAtMostARoundTrip() {
        nameANewInstrumentOnlyAt(C);
        assertThat(shard.sites).allMatch(site -> site.holdersAgeMs(NEW) < 55 + 35);
        assertThat(worstAgeOfHeldMs).isLessThan(55 + 35);
    }

    private void nameANewInstrumentOnlyAt(int at) {
        shard.define(NEW, FakeFeed.stock("NEW", "main"), 0);
        tick(shard.site(at), "opra", "NEW", 5, 2_000);
        tick(shard.site(at), "main", "NEW.N", 6, 0);
        shard.time.runMs(300);
        assertThat(shard.sites).allMatch(site -> site.marks.get(NEW).price() == 5 && site.unmentioned.get(NEW));

        tick(shard.site(at), "main", "NEW", 8, 1_000);
        shard.time.every(
                MS,
                () -> assertThat(shard.sites)
                        .allMatch(site ->
                                site.unmentioned.get(NEW) || site.marks.get(NEW).price() == 8));
        shard.time.runMs(150);
    }

    @Test
    void aMentionFromBeforeTheDefinitionOrTheChangeOfFeedCounts() {
        tick(shard.site(B), "main", "NEW", 5, 2_000);
        tick(shard.site(B), "opra", "NEW", 6, 1_000);
        shard.define(NEW, FakeFeed.stock("NEW", "mian"), 1);
        shard.time.runMs(200);
        assertThat(shard.site(A).holdersAgeMs(NEW)).isEqualTo(Answer.UNKNOWN_AGE);

        shard.define(NEW, FakeFeed.stock("NEW", "main"), 0);
        shard.time.runMs(150);
        assertThat(shard.sites).allMatch(site -> site.holdersAgeMs(NEW) < 55);
        assertThat(shard.site(A).status().feeds()).extracting(FeedStatus::feed).containsExactly("main");
    }

    @Test
    void aMentionOutlastsLostMessagesAndAFailover() {
        shard.define(NEW, FakeFeed.stock("NEW", "main"), 0);
        shard.messageLoss = 1;
        tick(shard.site(C), "main", "NEW", 8, 0);
        shard.time.runMs(200);
        shard.elect(B, 20);
        shard.time.runMs(200);
        shard.messageLoss = 0;
        shard.time.runMs(1_000);
        assertThat(shard.sites)
                .allMatch(site ->
                        site.holdersAgeMs(NEW) < 80 && site.marks.get(NEW).price() == 8);
    }

    @Test
    void anInstrumentPricedByHandHasNoAgeAndNoFeedMayTakeThatName() {
        shard.define(NEW, FakeFeed.stock("NEW", Instrument.MANUAL_FEED), 1);
        shard.time.runMs(500);
        assertThat(shard.sites).allMatch(site -> site.holdersAgeMs(NEW) == 0);
        assertThat(tick(shard.site(A), Instrument.MANUAL_FEED, "NEW", 5, 0).cause())
                .contains("priced by hand");
    }

    @Test
    void aCurrencyCannotTickZeroButAStockCan() {
        shard.define(NEW, new Instrument("EUR", Kind.FX, 1, 1, null, 0, null, 0, Rates.DEFAULT, 1, "USD", "main"), 0);
        shard.time.runMs(50);
        assertThat(tick(shard.site(A), "fx", "EUR", 0, 0).cause()).contains("EUR", "a currency can't have");
        assertThat(tick(shard.site(A), "main", "OTHER", 0, 0)).isEqualTo(FeedOutcome.ACCEPTED);
        shard.time.runMs(50);
        assertThat(shard.site(C).marks.get(NEW).price()).isEqualTo(1);
        assertThat(shard.site(C).marks.get(OTHER).price()).isZero();
    }

    private FeedOutcome tick(FakeSite site, String feed, String instrument, long price, long ageMs) {
        long[] timesNs = {shard.time.nowNs - ageMs * MS};
        return publish(site, feed, new Ticks(new int[] {~0}, List.of(instrument), new long[] {price}, timesNs));
    }

    private Ticks ticks(int[] ids, long price, long ageMs) {
        long[] prices = new long[ids.length];
        long[] timesNs = new long[ids.length];
        Arrays.fill(prices, price);
        Arrays.fill(timesNs, shard.time.nowNs - ageMs * MS);
        return new Ticks(ids, List.of(), prices, timesNs);
    }

    private FeedOutcome publish(FakeSite site, String feed, Ticks ticks) {
        long sequence = sequences.merge(feed + site.number, 1L, Long::sum);
        return site.publish(FeedMessage.whole(feed, sequence, sequence == 1, shard.time.nowNs, ticks));
    }
}
