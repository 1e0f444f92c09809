package org.shortfall.prices;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.prices.Durations.MS;
import static org.shortfall.prices.Durations.SECOND;
import static org.shortfall.prices.FakeShard.A;
import static org.shortfall.prices.FakeShard.B;
import static org.shortfall.prices.FakeShard.C;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.shortfall.model.Limits;
import org.shortfall.protocol.FeedMessage;
import org.shortfall.protocol.FeedOutcome;
import org.shortfall.protocol.Watermark;

/** Throughout each test, {@link FakeFeed} also fails any age that is less than the truth. */
class SteppedClocksTest {
    private static final long HOUR = 3_600 * SECOND;

    private final FakeShard shard = new FakeShard(2);
    private final FakeFeed feed = new FakeFeed(shard, 0);

    @ParameterizedTest
    @CsvSource({"0,-2000", "0,2000", "1,-300", "2,-2000", "2,2000", "012,-2000", "012,2000", "012,-40", "01,-2000"})
    void aStepNeverHidesAFeedThatLagsByAsMuchAndHealsWhenUndone(String sites, long stepMs) {
        shard.time.runMs(300);
        sites.chars().forEach(site -> shard.site(site - '0').wallErrorNs = stepMs * MS);
        feed.lines.forEach(line -> line.lagNs = Math.abs(stepMs) * MS);
        shard.time.runMs(12_000);
        shard.sites.forEach(site -> site.wallErrorNs = 0);
        feed.lines.forEach(line -> line.lagNs = 0);
        shard.time.runMs(11_000);
        assertAllFresh();
    }

    @ParameterizedTest
    @CsvSource({"0,-2000", "1,-2000", "2,-2000", "0,-100"})
    void peersOutvoteAClockThatWasSlowBeforeItsProcessStarted(int slow, long errorMs) {
        shard.site(slow).wallErrorNs = errorMs * MS;
        shard.restart(shard.site(slow));
        shard.elect(A, 0);
        feed.lines.forEach(line -> line.lagNs = -errorMs * MS);
        shard.time.runMs(3_000);
        assertThat(shard.site(slow).status().clockErrorMs()).isBetween(errorMs - 25, errorMs);
        feed.lines.forEach(line -> line.lagNs = 0);
        shard.time.runMs(100);
        assertAllFresh();
    }

    @ParameterizedTest
    @CsvSource({"0,-3600,true", "2,-3600,true", "1,28800,true", "0,28800,false", "2,-2,false", "1,30,false"})
    void oneWrongClockDatesNothing(int wrong, long errorS, boolean fromTheStart) {
        shard.time.runMs(300);
        shard.site(wrong).wallErrorNs = errorS * SECOND;
        if (fromTheStart) {
            shard.restart(shard.site(wrong));
            assertThat(shard.site(wrong).desk.agreedClock().settledNs()).isEmpty();
            shard.elect(A, 0);
        }
        for (int ms : new int[] {300, 15_000}) {
            shard.time.runMs(ms);
            long trueNs = shard.site((wrong + 1) % 3).wallNs();
            for (FakeSite site : shard.sites) {
                assertThat(site.desk.agreedClock().settledNs().orElseThrow() - trueNs)
                        .isBetween(-MS, 25 * MS);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"0", "01", "12"})
    void aStepBackHidesNoFeedThatWasLateFromTheStart(String sites) {
        shard.time.runMs(3_000);
        feed.lines.forEach(line -> line.lagNs = 2 * SECOND);
        startAllWithError(0);
        sites.chars().forEach(site -> shard.site(site - '0').wallErrorNs = -2 * SECOND);
        shard.time.runMs(12_000);
        assertThat(shard.sites).allMatch(site -> site.ageMs(0) > Limits.FRESH_MS);
    }

    @Test
    void aStepOfAllThreeHidesNoFeedThatWasOncePromptHoweverLongAgo() {
        feed.quiet = true;
        shard.time.runMs(3_000);
        shard.sites.forEach(site -> site.wallErrorNs = -2 * SECOND);
        feed.lines.forEach(line -> line.lagNs = 2 * SECOND);
        shard.time.runMs(320_000);
        assertThat(shard.sites).allMatch(site -> site.ageMs(0) > Limits.FRESH_MS);
    }

    @Test
    void norOneThatWasLateFromTheStart() {
        aStepBackHidesNoFeedThatWasLateFromTheStart("012");
        assertThat(shard.sites).allMatch(site -> site.desk.freshness().isTimeInDoubt(site.monotonicNs()));
    }

    @Test
    void norAStepOfTheOnlyTwoClocksThatHaveBeenHeard() {
        shard.time.runMs(3_000);
        feed.lines.forEach(line -> line.lagNs = 2 * SECOND);
        shard.site(C).dark = true;
        startAllWithError(0);
        List<FakeSite> metro = List.of(shard.site(A), shard.site(B));
        metro.forEach(site -> site.wallErrorNs = -2 * SECOND);
        shard.time.runMs(12_000);
        assertThat(metro).allMatch(site -> site.ageMs(0) > Limits.FRESH_MS);

        shard.site(C).dark = false;
        shard.time.runMs(1_000);
        assertThat(metro).allMatch(site -> site.ageMs(0) > Limits.FRESH_MS);
    }

    @Test
    void aReturningSiteConfirmsTheCorrectionOfTwoFastClocks() {
        feed.lines.forEach(line -> line.dead = true);
        shard.site(C).dark = true;
        startAllWithError(2 * SECOND);
        shard.sites.forEach(site -> site.wallErrorNs = 0);
        shard.time.runMs(12_000);

        shard.site(C).dark = false;
        shard.restart(shard.site(C));
        feed.lines.forEach(line -> line.dead = false);
        shard.time.runMs(1_000);
        assertAllFresh();
    }

    @ParameterizedTest
    @CsvSource({"-20, 15, true", "-20, 60, false", "0, 60, false"})
    void whatIsDueByTheLaterOfOnlyTwoClocksMakesAnswersStaleUntilTheyAgree(long errorS, long dueInS, boolean isStale) {
        shard.time.runMs(500);
        long dueNs = shard.time.nowNs + dueInS * SECOND;
        shard.sites.forEach(site -> site.dark = true);
        feed.lines.forEach(line -> line.dead = true);
        feed.quiet = true;
        shard.time.runMs(20_000);
        shard.site(B).wallErrorNs = errorS * SECOND;
        List<FakeSite> back = List.of(shard.site(A), shard.site(B));
        for (FakeSite site : back) {
            site.dark = false;
            shard.restart(site);
            site.desk.cutAt(dueNs);
        }
        shard.elect(A, 0);
        shard.time.runMs(1_000);
        assertThat(back).allMatch(site -> site.desk.freshness().mayBeDueUnseen(site.monotonicNs()) == isStale);
        shard.site(B).wallErrorNs = 0;
        shard.time.runMs(11_000);
        assertThat(back).noneMatch(site -> site.desk.freshness().isTimeInDoubt(site.monotonicNs()));
    }

    @Test
    void oneFastClockIsStaleItselfAndAdmitsNoFutureTick() {
        shard.site(A).wallErrorNs = HOUR;
        shard.restart(shard.site(A));
        shard.elect(A, 0);
        shard.time.runMs(300);
        assertThat(publishFutureTick().status()).isEqualTo(FeedOutcome.Status.REFUSED);
        assertThat(shard.site(A).ageMs(0)).isGreaterThan(Limits.FRESH_MS);
        assertThat(shard.site(B).ageMs(0)).isLessThan(50);
    }

    @ParameterizedTest
    @CsvSource({"0,-3600", "0,3600", "1,-3600", "1,3600"})
    void ofTwoClocksThatDifferTheJournalBearsOutTheRightOne(int wrong, long errorS) {
        shard.time.runMs(500);
        shard.site(C).dark = true;
        shard.site(wrong).wallErrorNs = errorS * SECOND;
        shard.restart(shard.site(B));
        shard.restart(shard.site(A));
        shard.elect(A, 300);
        shard.time.runMs(2_000);

        long trueNs = shard.site(C).wallNs();
        assertThat(shard.epochs().getLast().timeNs() - trueNs).isBetween(-2 * SECOND, 25 * MS);
        for (int site : new int[] {A, B}) {
            AgreedClock clock = shard.site(site).desk.agreedClock();
            assertThat(clock.settledNs()).isEmpty();
            assertThat(clock.wallNs() - trueNs).isBetween(-25 * MS, 25 * MS);
        }
    }

    @Test
    void aDarkSitesLastVoteStillOutvotesAFastClock() {
        darkenBesideAWrongClock(HOUR);
        assertThat(feed.worstAgesOverMs(30_000)[C]).isLessThan(150);
    }

    /** After 5 minutes the dark site's vote allows for more drift than the error, so it decides nothing. */
    @Test
    void aFastClockFlagsNoYoungTickHoweverLongASiteIsDark() {
        darkenBesideAWrongClock(100 * MS);
        feed.quiet = true;
        shard.time.runMs(300_000);
        feed.quiet = false;
        assertThat(feed.worstAgesOverMs(1_000)[C]).isLessThanOrEqualTo(Limits.FRESH_MS);
        feed.at(B).losesOddInstruments = true;
        shard.time.runMs(LateTicks.FLAG_AT_AGE_NS / MS - 1);
        assertThat(shard.site(C).flagsRaised).isZero();
        shard.time.runMs(1_000);
        assertThat(shard.site(C).flagsRaised).isPositive();
    }

    @Test
    void aSlowClockHidesNoLagHoweverLongASiteIsDark() {
        darkenBesideAWrongClock(-100 * MS);
        feed.quiet = true;
        feed.lines.forEach(line -> line.lagNs = 100 * MS);
        shard.time.runMs(300_000);
        assertThat(shard.site(B).ageMs(0)).isBetween(100, Limits.FRESH_MS);
    }

    private void darkenBesideAWrongClock(long errorNs) {
        shard.site(B).wallErrorNs = errorNs;
        shard.restart(shard.site(B));
        shard.elect(A, 0);
        shard.time.runMs(500);
        shard.site(A).dark = true;
        shard.elect(B, 80);
        shard.time.runMs(1_000);
    }

    @ParameterizedTest
    @ValueSource(longs = {-3_600_000, -200, 200, 3_600_000})
    void clocksThatWereAllWrongFromTheStartHealOnceCorrected(long errorMs) {
        feed.lines.forEach(line -> line.dead = errorMs < 0);
        startAllWithError(errorMs * MS);
        shard.sites.forEach(site -> site.wallErrorNs = 0);
        feed.lines.forEach(line -> line.dead = false);
        shard.time.runMs(10_500);
        if (errorMs > 0) {
            confirmTheTime();
        }
        assertAllFresh();
    }

    @Test
    void aFutureTickThatWrongClocksLetInBlocksNothingForGood() {
        startAllWithError(HOUR);
        assertThat(publishFutureTick()).isEqualTo(FeedOutcome.ACCEPTED);
        shard.time.runMs(100);
        assertThat(shard.site(B).marks.get(1).price()).isEqualTo(99);
        shard.sites.forEach(site -> site.wallErrorNs = 0);
        shard.time.every(
                MS,
                () -> assertThat(shard.site(B).marks.get(1).price() == 99
                                && shard.site(B).ageMs(0) <= 250)
                        .isFalse());
        shard.time.runMs(12_000);
        assertThat(shard.site(B).marks.get(1).timeNs()).isBetween(shard.time.nowNs - SECOND, shard.time.nowNs);
        confirmTheTime();
        assertAllFresh();
    }

    @Test
    void theMonotonicBoundHoldsWhereTheWallClockWouldSayLess() {
        long nowNs = 50 * SECOND;
        TimeBounds slow = new TimeBounds(HOUR, HOUR, 10 * MS, true);
        Watermark heardLongAgo = new Watermark(0, nowNs + HOUR, nowNs - 400 * MS, 0);
        assertThat(slow.ageNs(heardLongAgo, nowNs, nowNs + HOUR)).isEqualTo(400 * MS);
    }

    private FeedOutcome publishFutureTick() {
        long[] timesNs = {shard.time.nowNs + HOUR / 2};
        FeedMessage.Ticks tick = new FeedMessage.Ticks(new int[] {1}, List.of(), new long[] {99}, timesNs);
        return shard.site(A).publish(FeedMessage.whole("other", 1, true, shard.time.nowNs, tick));
    }

    /** After a step back of all clocks, only an operator can say that the new time is the right one. */
    private void confirmTheTime() {
        for (FakeSite site : List.of(shard.site(C), shard.site(B), shard.site(A))) {
            shard.restart(site);
            site.applyUpTo(shard.journal.size());
            shard.time.runMs(500);
        }
    }

    private void startAllWithError(long errorNs) {
        shard.sites.forEach(site -> site.wallErrorNs = errorNs);
        shard.sites.forEach(shard::restart);
        shard.elect(A, 0);
        shard.time.runMs(500);
    }

    private void assertAllFresh() {
        assertThat(Arrays.stream(feed.worstAgesOverMs(300)).max().orElseThrow()).isLessThan(80);
    }
}
