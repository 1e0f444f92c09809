package org.shortfall.prices;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.prices.Durations.MS;
import static org.shortfall.prices.FakeShard.A;
import static org.shortfall.prices.FakeShard.B;
import static org.shortfall.prices.FakeShard.C;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.shortfall.model.Answer;
import org.shortfall.model.Limits;

/** Throughout each test, {@link FakeFeed} also fails any age that is less than the truth. */
class FaultyFeedsTest {
    private final FakeShard shard = new FakeShard(1);
    private final FakeFeed feed = new FakeFeed(shard, 0);

    @BeforeEach
    void warmUp() {
        shard.time.runMs(300);
    }

    @Test
    void aNormalDayIsFreshAndRelaysNothing() {
        feed.at(A).lagNs = 8 * MS;
        long relayedBefore = relayed();
        assertWorstAges("normal", 2_000, 35, 35, 55);
        assertThat(relayed()).isEqualTo(relayedBefore);
    }

    @Test
    void aSiteWhoseLedgerFallsBehindAgesNobodyElseAndRelaysOnlyUntilItHasCaughtUp() {
        long untilNs = shard.time.nowNs + 1_000 * MS;
        shard.time.every(
                MS,
                () -> shard.site(B).applyLagNs =
                        shard.time.nowNs > untilNs ? 0 : Math.min(150 * MS, shard.site(B).applyLagNs + MS / 2));
        assertWorstAges("behind", 1_000, 35, 185, 55);
        shard.time.runMs(20);
        long relayedBefore = relayed();
        assertWorstAges("caught up", 500, 35, 35, 55);
        assertThat(relayed()).isEqualTo(relayedBefore);
    }

    @Test
    void aDeadFeedIsCoveredAsSoonWhileTheLeadersOtherFeedLives() {
        FakeFeed other = new FakeFeed(shard, 1);
        shard.time.runMs(300);
        feed.at(A).dead = true;
        assertWorstAges("one of two", 1_000, 80, 80, 100);
        other.at(A).lagNs = 5_000 * MS;
        feed.at(B).dead = true;
        assertWorstAges("one of two, far", 1_000, 150, 150, 170);
    }

    @Test
    void losingTheLeadersSiteTurnsNothingStale() {
        shard.site(A).dark = true;
        shard.elect(B, 115);
        assertWorstAges("failover", 1_000, Answer.UNKNOWN_AGE, 200, 200);
        assertThat(shard.site(A).ageMs(0)).isGreaterThan(Limits.FRESH_MS);
    }

    @Test
    void theNearSiteRelaysAFeedThatIsDeadAtTheLeader() {
        feed.at(A).dead = true;
        assertWorstAges("near relay", 1_000, 80, 80, 100);
    }

    @Test
    void theFarSiteRelaysALaggingAndADeadFeed() {
        feed.at(A).lagNs = 5_000 * MS;
        feed.at(B).dead = true;
        assertWorstAges("far relay", 1_000, 150, 150, 170);
    }

    @Test
    void theFarSiteKeepsAllFreshInTheLongestRoundsWhileBothMetroFeedsLag() {
        shard.sites.forEach(site -> site.applyLagNs = 20 * MS);
        shard.site(A).epochWorkNs = EpochPacer.LONGEST_NS;
        shard.time.runMs(500);
        feed.at(A).lagNs = 600 * MS;
        feed.at(B).lagNs = 600 * MS;
        assertWorstAges("as the lag begins", 400, 250, 250, 250);
        assertWorstAges("while it lasts", 2_000, 150, 150, 170);
    }

    @Test
    void onlyTheNearSiteRelaysAndOnlyTheFeedThatTheLeaderLacksUntilItIsBack() {
        FakeFeed other = new FakeFeed(shard, 1);
        feed.at(A).dead = true;
        feed.quiet = true;
        shard.time.runMs(500);
        long before = relayed();
        assertWorstAges("quiet and dead beside a busy one", 500, 50, 50, 70);
        assertThat(relayed()).isEqualTo(before);

        other.at(A).dead = true;
        shard.time.runMs(500);
        long byFarSite = shard.site(C).status().relayedMarks();
        shard.time.runMs(500);
        assertThat(shard.site(C).status().relayedMarks()).isEqualTo(byFarSite);

        other.at(A).dead = false;
        shard.time.runMs(500);
        long byBoth = relayed();
        shard.time.runMs(500);
        assertThat(relayed()).isEqualTo(byBoth);
    }

    @Test
    void theFarSiteRelaysWhileAMetroSiteIsDark() {
        shard.site(B).dark = true;
        feed.at(A).dead = true;
        assertWorstAges("far relay, dark", 1_000, 180, Answer.UNKNOWN_AGE, 200);
    }

    @Test
    void relaySurvivesLostMessages() {
        feed.at(A).dead = true;
        feed.at(C).dead = true;
        shard.messageLoss = 0.05;
        assertWorstAges("lossy relay", 3_000, 150, 150, 170);
    }

    @Test
    void instrumentsThatTheLeadersFeedLosesStillArriveAndOtherSitesReportTheirTrueAge() {
        feed.at(A).losesOddInstruments = true;
        shard.time.every(MS, () -> {
            assertThat(feed.missingForNs(shard.site(A))).isLessThan(60 * MS);
            assertThat(feed.missingForNs(shard.site(B)))
                    .isLessThanOrEqualTo((shard.site(B).ageMs(0) + 5) * MS);
        });
        // The leader's ages count from another site's watermark, so their limit is that of the true age.
        assertWorstAges("partial", 2_000, 60, 80, 100);
    }

    @Test
    void soDoesTheSiteThatLosesThemOnceItHasSeenItsLosses() {
        feed.at(A).losesOddInstruments = true;
        shard.time.runMs(500);
        for (int ms = 0; ms < 2_000; ms++, shard.time.runMs(1)) {
            assertThat(feed.missingForNs(shard.site(A)))
                    .isLessThanOrEqualTo(shard.site(A).ageMs(0) * MS);
        }
    }

    @Test
    @ExpectedToFail(
            value = "a site whose feed skips a tick with no gap understates ages until another site has relayed it",
            withExceptions = AssertionError.class)
    void soDoesItFromItsFirstLoss() {
        feed.at(A).losesOddInstruments = true;
        for (int ms = 0; ms < 2_000; ms++, shard.time.runMs(1)) {
            assertThat(feed.missingForNs(shard.site(A)))
                    .isLessThanOrEqualTo((shard.site(A).ageMs(0) + 5) * MS);
        }
    }

    @Test
    void twoLossyCopiesAreNotTrustedAgainUntilTheWholeOneIsBack() {
        feed.at(A).losesOddInstruments = true;
        feed.at(B).losesOddInstruments = true;
        shard.time.runMs(1_000);
        feed.at(A).losesOddInstruments = false;
        feed.at(B).losesOddInstruments = false;
        feed.at(C).dead = true;
        shard.time.runMs(5_000);
        assertThat(shard.site(A).ageMs(0)).isGreaterThan(Limits.FRESH_MS);

        feed.at(C).dead = false;
        shard.time.runMs(3_500);
        feed.at(C).dead = true;
        shard.time.runMs(500);
        assertThat(shard.site(A).ageMs(0)).isLessThan(60);
    }

    @Test
    void aFeedThatDiesEverywhereIsStaleOnlyForItsOwnAccounts() {
        FakeFeed other = new FakeFeed(shard, 1);
        feed.lines.forEach(line -> line.dead = true);
        shard.time.runMs(300);
        for (FakeSite site : shard.sites) {
            assertThat(site.ageMs(feed.bit)).isGreaterThan(Limits.FRESH_MS);
            assertThat(site.ageMs(other.bit)).isLessThan(60);
            assertThat(site.desk.freshness().ageMs(site.epoch, 0b11)).isEqualTo(site.ageMs(feed.bit));
        }
    }

    @Test
    void aQuietFeedIsFresh() {
        feed.quiet = true;
        assertWorstAges("quiet", 1_000, 30, 30, 50);
    }

    @Test
    void anInstrumentDefinedLateGetsItsHeldTickBeforeItsFeedIsFreshAgain() {
        shard.time.runMs(1_000);
        feed.quiet = true;
        shard.time.runMs(1_000);
        int last = FakeFeed.INSTRUMENTS - 1;
        feed.define(last);
        feed.define(last - 3);
        shard.time.runMs(50);
        assertThat(shard.site(C).marks.get(last).timeNs()).isPositive();
        assertThat(shard.site(C).marks.get(last - 3).timeNs()).isPositive();
        assertWorstAges("defined", 100, 30, 30, 50);
    }

    @ParameterizedTest
    @ValueSource(ints = {A, B, C})
    void aReplayedJournalIsNeverFresh(int restarted) {
        feed.lines.forEach(line -> line.dead = true);
        shard.sites.forEach(shard::restart);
        shard.elect(restarted, 0);
        shard.time.runMs(100);
        assertThat(shard.site(restarted).epoch).isGreaterThan(10);
        assertThat(shard.site(restarted).ageMs(0)).isEqualTo(Answer.UNKNOWN_AGE);
    }

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("seeds", 60));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void agesHoldThroughRandomFaultsAndHealAfterThem(long seed) {
        FakeShard wild = new FakeShard(seed);
        List<FakeFeed> feeds = List.of(new FakeFeed(wild, 0), new FakeFeed(wild, 1));
        for (int step = 0; step < 25; step++) {
            disturb(wild, feeds.get(wild.random.nextInt(2)));
            wild.time.runMs(wild.random.nextInt(5, 250));
        }
        wild.messageLoss = 0;
        wild.reorderingNs = MS / 2;
        wild.sites.forEach(site -> site.dark = false);
        // One good line for each feed is enough, wherever it is.
        feeds.forEach(each -> mend(each.at(wild.random.nextInt(3))));
        wild.elect(wild.random.nextInt(3), 0);
        wild.time.runMs(1_000);
        for (FakeFeed each : feeds) {
            assertThat(Arrays.stream(each.worstAgesOverMs(200)).max().orElseThrow())
                    .isLessThanOrEqualTo(Limits.FRESH_MS);
        }
    }

    private static void disturb(FakeShard wild, FakeFeed feed) {
        SplittableRandom random = wild.random;
        FakeSite site = wild.site(random.nextInt(3));
        FakeFeed.Line line = feed.at(site.number);
        switch (random.nextInt(13)) {
            case 0, 1 -> line.dead = true;
            case 2 -> line.lagNs = random.nextLong(600 * MS);
            case 3 -> line.messageLoss = random.nextDouble(0.3);
            case 4 -> line.repeats = 0.5;
            case 5 -> mend(line);
            case 6, 7 -> wild.elect(site.number, random.nextInt(120));
            case 8 -> wild.messageLoss = random.nextDouble(0.4);
            case 9 -> wild.reorderingNs = random.nextLong(1, 40 * MS);
            case 10 -> wild.restart(site);
            case 11 -> feed.define(FakeFeed.INSTRUMENTS - 1 - random.nextInt(5));
            default -> {
                wild.sites.forEach(each -> each.dark = each.number == site.number);
                wild.elect((site.number + 1) % 3, 100);
            }
        }
    }

    private static void mend(FakeFeed.Line line) {
        line.dead = false;
        line.lagNs = 0;
        line.messageLoss = 0;
    }

    private long relayed() {
        return shard.sites.stream()
                .mapToLong(site -> site.status().relayedMarks())
                .sum();
    }

    private void assertWorstAges(String what, long overMs, int... limitsMs) {
        int[] worstMs = feed.worstAgesOverMs(overMs);
        for (int site = 0; site < 3; site++) {
            assertThat(worstMs[site]).as("%s, at site %d", what, site).isLessThanOrEqualTo(limitsMs[site]);
        }
    }
}
