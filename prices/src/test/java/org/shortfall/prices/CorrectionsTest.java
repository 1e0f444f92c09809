package org.shortfall.prices;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.prices.Durations.MS;
import static org.shortfall.prices.FakeShard.A;
import static org.shortfall.prices.FakeShard.B;
import static org.shortfall.prices.FakeShard.C;

import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.shortfall.model.Answer;
import org.shortfall.protocol.FeedMessage;
import org.shortfall.protocol.FeedMessage.Ticks;

/** Several prices for one time, when a publisher or a node has restarted between them. Only the sites A and C have the feed. */
class CorrectionsTest {
    private final FakeShard shard = new FakeShard(7);
    private final long[] sequences = new long[3];
    private final BitSet live = new BitSet();
    private long timeNs;

    @BeforeEach
    void startAFeed() {
        shard.define(0, FakeFeed.stock("ELM", "main"), 0);
        shard.time.runMs(50);
        timeNs = shard.time.nowNs;
        send(A, true, false, Ticks.NONE);
        send(C, true, false, Ticks.NONE);
        shard.time.every(2 * MS, () -> live.stream().forEach(site -> send(site, false, false, Ticks.NONE)));
    }

    @ParameterizedTest
    @CsvSource({"90, 80, 1", "90, 95, 0", ", 80, 0", ", 95, 0"})
    void aRestartedPublishersCorrectionStands(Long inImage, long price, long datedLaterNs) {
        publish(A, false, tick(100, 0));
        publish(A, false, tick(90, 1));
        publish(A, true, inImage == null ? Ticks.NONE : tick(inImage, 0));
        publish(A, false, tick(price, datedLaterNs));
        assertThat(mark()).isEqualTo(price);
    }

    @Test
    void itIsInDoubtIfItsNodeHasRestartedToo() {
        publish(C, false, tick(100, 0));
        publish(C, false, tick(90, 1));
        restart(C, Ticks.NONE);
        publish(C, false, tick(80, 0));
        assertInDoubtUntilTheNextTick(90);
    }

    @ParameterizedTest
    @CsvSource({"90, false", "110, false", "90, true", "110, true"})
    void aCopyThatLostTheCorrectionDoesNotUndoIt(long price, boolean hasWitnessRestarted) {
        tickAt(100, C, A);
        tickAt(price, A);
        if (hasWitnessRestarted) {
            restart(A, tick(price, 0));
        }
        int epochs = shard.epochs().size();
        restart(C, tick(100, 0));
        send(C, true, false, tick(100, 0));
        shard.time.runMs(400);
        assertThat(mark()).isEqualTo(price);
        assertThat(shard.epochs().stream().skip(epochs))
                .allMatch(epoch -> IntStream.range(0, epoch.marks().size())
                        .allMatch(row -> epoch.marks().price(row) == price));
        assertThat(shard.site(C).holdersAgeMs(0)).isLessThan(250);
    }

    @Test
    void norIfTheOtherSiteHadOnlyTheCorrectionFromItsPublisher() {
        publish(C, false, tick(100, 0));
        publish(A, false, tick(90, 1));
        restart(C, tick(100, 0));
        assertThat(mark()).isEqualTo(90);
    }

    @ParameterizedTest
    @CsvSource({"80, false", "80, true", "95, false", "95, true"})
    void aCorrectionThatOnlyAnImageBringsPutsTheMarkInDoubt(long price, boolean isAPeerDark) {
        tickAt(100, A, C);
        tickAt(90, A, C);
        shard.site(B).dark = isAPeerDark;
        restart(C, tick(price, 0));
        assertInDoubtUntilTheNextTick(90);
    }

    /** The site B has the only copy that saw the correction, and is gone before C's image comes. */
    @ParameterizedTest
    @ValueSource(longs = {90, 110})
    void twoCopiesThatLostTheCorrectionDoNotUndoIt(long corrected) {
        live.clear();
        send(B, true, false, Ticks.NONE);
        send(B, false, false, new Ticks(new int[] {0, 0}, List.of(), new long[] {100, corrected}, new long[] {
            timeNs, timeNs
        }));
        shard.time.runMs(300);
        send(A, false, false, tick(100, 0));
        live.clear(B);
        shard.restart(shard.site(B));
        restart(C, tick(100, 0));
        assertInDoubtUntilTheNextTick(corrected);
    }

    @Test
    void anImageWithAHigherPriceDoesNotWinTheTie() {
        live.clear();
        send(A, true, false, tick(90, 0));
        shard.time.runMs(300);
        restart(C, tick(100, 0));
        send(C, true, false, tick(100, 0));
        shard.time.runMs(400);
        assertInDoubtUntilTheNextTick(90);
    }

    @Test
    void theDoubtOutlastsTheSiteThatRaisedItAndARestartOfTheOthers() {
        tickAt(100, A, C);
        restart(C, tick(80, 0));
        live.clear(C);
        shard.restart(shard.site(C));
        shard.restart(shard.site(B));
        restart(A, tick(100, 0));

        assertThat(shard.site(A).holdersAgeMs(0)).isEqualTo(Answer.UNKNOWN_AGE);
    }

    @ParameterizedTest
    @CsvSource({"80, 80", "95, 95", "85, 70"})
    void aCopyThatLostSomeCorrectionsBringsOnlyANewOne(long price, long right) {
        tickAt(100, A, C);
        tickAt(85, A);
        tickAt(70, A);
        tickAt(price, C);
        assertThat(mark()).isEqualTo(right);
    }

    @Test
    void theSiteDoesNotVouchForItsFeedUntilItKnows() {
        tickAt(100, C);
        live.clear();
        shard.site(B).dark = true;
        shard.restart(shard.site(C));
        shard.time.runMs(1_000);
        send(C, true, false, tick(80, 0));
        for (int ms = 0; ms < 400; ms++, shard.time.runMs(1)) {
            assertThat(shard.site(A).holdersAgeMs(0)).isGreaterThan(250);
        }
        assertThat(mark()).isEqualTo(100);
        assertThat(shard.site(A).holdersAgeMs(0)).isEqualTo(Answer.UNKNOWN_AGE);

        tickAt(79, C);
        assertThat(shard.site(A).holdersAgeMs(0)).isLessThan(250);
    }

    @ParameterizedTest
    @ValueSource(longs = {90, 110})
    void anImageThatNoRunningSiteCanJudgeIsStaleUntilTheNextTick(long corrected) {
        live.clear(C);
        send(A, false, false, new Ticks(new int[] {0, 0}, List.of(), new long[] {100, corrected}, new long[] {
            timeNs, timeNs
        }));
        shard.time.runMs(300);
        live.clear(A);
        shard.restart(shard.site(A));
        restart(C, tick(100, 0));
        send(C, true, false, tick(100, 0));
        send(A, true, false, tick(corrected, 0));
        shard.time.runMs(400);
        assertThat(shard.site(B).holdersAgeMs(0)).isEqualTo(Answer.UNKNOWN_AGE);

        send(C, false, false, tick(95, MS));
        shard.time.runMs(400);
        assertThat(shard.site(B).holdersAgeMs(0)).isLessThan(250);
    }

    @ParameterizedTest
    @CsvSource({"90, false", "110, false", "90, true"})
    void thatDoubtOutlastsAnotherRestart(long corrected, boolean isNextOfTheSameTime) {
        live.clear(C);
        send(A, false, false, new Ticks(new int[] {0, 0}, List.of(), new long[] {100, corrected}, new long[] {
            timeNs, timeNs
        }));
        shard.time.runMs(300);
        live.clear(A);
        shard.restart(shard.site(A));
        for (int restarts = 0; restarts < 3; restarts++) {
            restart(C, tick(100, 0));
            assertThat(shard.site(B).holdersAgeMs(0)).isEqualTo(Answer.UNKNOWN_AGE);
        }

        send(C, false, false, tick(95, isNextOfTheSameTime ? 0 : MS));
        shard.time.runMs(400);
        assertThat(mark()).isEqualTo(95);
        assertThat(shard.site(B).holdersAgeMs(0)).isLessThan(250);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 8, 9, 40, 500})
    void soItDoesIfThePublisherHadDatedThePriceAndRestartsToo(long datedLaterNs) {
        live.clear(A);
        publish(C, false, tick(100, datedLaterNs));
        restart(C, tick(90, datedLaterNs));
        restart(C, tick(90, 0));

        assertThat(shard.site(B).holdersAgeMs(0)).isEqualTo(Answer.UNKNOWN_AGE);
    }

    @ParameterizedTest
    @CsvSource({"620, 90", "620, 110", "998, 90", "999, 110"})
    void orIfAFinerClockHadDatedIt(long remainderNs, long corrected) {
        live.clear(A);
        publish(C, false, tick(100, remainderNs));
        for (int restarts = 0; restarts < 3; restarts++) {
            restart(C, tick(corrected, 0));
            assertThat(mark()).isEqualTo(100);
            assertThat(shard.site(B).holdersAgeMs(0)).isEqualTo(Answer.UNKNOWN_AGE);
        }

        send(C, false, false, tick(95, MS));
        shard.time.runMs(400);
        assertThat(shard.site(B).holdersAgeMs(0)).isLessThan(250);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 1, 610})
    void aSymbolThatAnImageLeftOutIsFreshOnceTheNextHasIt(long datedLaterNs) {
        live.clear(A);
        publish(C, false, tick(100, datedLaterNs));
        restart(C, Ticks.NONE);
        assertThat(shard.site(B).holdersAgeMs(0)).isEqualTo(Answer.UNKNOWN_AGE);
        restart(C, tick(100, 0));

        assertThat(shard.site(B).holdersAgeMs(0)).isLessThan(250);
    }

    @Test
    void soIsOneThatAFinerFeedPricedBeforeItsOwnFirstNamedIt() {
        shard.define(1, FakeFeed.stock("OAK", "backup"), 1);
        shard.time.runMs(100);
        shard.site(C).publish(FeedMessage.whole("backup", 1, true, shard.time.nowNs, tick(100, 700)));
        shard.time.runMs(400);
        live.clear(A);
        restart(C, tick(100, 0));

        assertThat(shard.site(B).holdersAgeMs(0)).isLessThan(250);
    }

    @ParameterizedTest
    @ValueSource(longs = {200, 300, 600, 610, 611, 619, 620, 700, 999})
    void anImageInMicrosecondsOfATickInNanosecondsIsFresh(long remainderNs) {
        live.clear(A);
        publish(C, false, tick(100, remainderNs));
        restart(C, tick(100, 0));

        assertThat(shard.site(B).holdersAgeMs(0)).isLessThan(250);
    }

    @Test
    void aCorrectionThatACopyHasSeenIsFreshAfterItsRestart() {
        live.clear(A);
        tickAt(100, C);
        tickAt(90, C);
        restart(C, tick(90, 0));

        assertThat(shard.site(B).holdersAgeMs(0)).isLessThan(250);
    }

    @Test
    void anImageOfAPriceThatADividendHasLoweredIsFresh() {
        tickAt(100, C);
        live.clear();
        shard.restart(shard.site(C));
        shard.time.runMs(1_000);
        for (FakeSite site : shard.sites) {
            site.desk.listed(0, FakeFeed.stock("ELM", "main"), 0, 99, timeNs + 1);
            site.desk.wentEx(0, 100);
        }
        send(C, true, false, tick(100, 0));
        shard.time.runMs(400);

        assertThat(shard.site(A).holdersAgeMs(0)).isLessThan(250);
    }

    @ParameterizedTest
    @CsvSource({"0, 30, false", "30, 0, false", "0, 30, true", "30, 0, true", "80, 0, true", "5, 0, true"})
    void aBusyFeedWithWholeSecondsStaysFreshAndEndsRight(int lagAtA, int lagAtC, boolean isAPeerDark) {
        tickAt(100, A, C);
        live.clear();
        shard.site(B).dark = isAPeerDark;
        long[] prices = new Random(1).longs(3_000, 80, 120).toArray();
        long startNs = shard.time.nowNs;
        for (int ms = 0; ms < prices.length + 400; ms++, shard.time.runMs(1)) {
            for (int site : new int[] {A, C}) {
                int at = ms - (site == A ? lagAtA : lagAtC);
                if (at >= 0 && at % 3 == 2) {
                    Ticks ticks = at < prices.length
                            ? tick(prices[at], startNs - timeNs + at / 1_000 * (1_000 * MS))
                            : Ticks.NONE;
                    long watermarkNs = startNs + at / 50 * (50 * MS);
                    shard.site(site).publish(FeedMessage.whole("main", ++sequences[site], false, watermarkNs, ticks));
                }
            }
            assertThat(shard.site(A).ageMs(0)).isLessThan(250);
        }
        assertThat(mark()).isEqualTo(prices[prices.length - 1]);
    }

    @ParameterizedTest
    @CsvSource({"90, false", "110, false", "90, true", "110, true"})
    void aSecondFeedsImageUndoesNoCorrection(long price, boolean isConflatedAway) {
        if (isConflatedAway) {
            send(A, false, false, tick(100, 0));
            send(C, false, false, tick(100, 0));
        } else {
            tickAt(100, A, C);
        }
        tickAt(price, A, C);
        backupImage(100, A, C);
        restart(C, tick(price, 0));
        backupImage(100, C);
        assertThat(mark()).isEqualTo(price);
        assertThat(shard.site(C).holdersAgeMs(0)).isLessThan(250);
    }

    @ParameterizedTest
    @CsvSource({"90, 100", "100, 90"})
    void theHigherOfTwoFeedsPricesOutlastsEachRestart(long own, long backup) {
        backupImage(backup, A, C);
        send(A, false, false, tick(own, 0));
        tickAt(own, C);
        long before = mark();
        for (int site : new int[] {C, A}) {
            restart(site, tick(own, 0));
            backupImage(backup, site);
            assertThat(mark()).isEqualTo(before).isEqualTo(100);
            assertThat(shard.site(site).holdersAgeMs(0)).isLessThan(250);
        }
    }

    /** The feed may as well have gone back to 100, so neither price is vouched for. */
    @ParameterizedTest
    @ValueSource(longs = {90, 110})
    void anImageWithAReplacedPriceIsStaleWhileTheSiteThatHadTheCorrectionIsDown(long price) {
        tickAt(100, A, C);
        tickAt(price, A);
        live.clear(A);
        shard.site(A).dark = true;
        shard.elect(B, 80);
        shard.time.runMs(500);
        restart(C, tick(100, 0));
        send(C, true, false, tick(100, 0));
        shard.time.runMs(400);
        assertThat(shard.site(B).marks.get(0).price()).isEqualTo(price);
        assertThat(shard.site(B).holdersAgeMs(0)).isEqualTo(Answer.UNKNOWN_AGE);

        send(C, false, false, tick(95, MS));
        shard.time.runMs(400);
        assertThat(shard.site(B).marks.get(0).price()).isEqualTo(95);
        assertThat(shard.site(B).holdersAgeMs(0)).isLessThan(250);
    }

    @Test
    void aCorrectionWithinOneEpochOutlastsTheOnlySiteThatHadIt() {
        live.clear(C);
        Ticks both = new Ticks(new int[] {0, 0}, List.of(), new long[] {100, 90}, new long[] {timeNs, timeNs});
        send(A, false, false, both);
        shard.time.runMs(300);
        live.clear(A);
        shard.site(A).dark = true;
        shard.elect(B, 80);
        restart(C, tick(100, 0));
        assertThat(shard.site(B).marks.get(0).price() == 90 || shard.site(B).holdersAgeMs(0) > 250)
                .isTrue();
    }

    @ParameterizedTest
    @CsvSource({"70, 0", "70, 1", "110, 0", "110, 1"})
    void anImageFromACacheThatMissedTheCorrectionDoesNotUndoIt(long corrected, int skipped) {
        tickAt(90, A, C);
        tickAt(corrected, A, C);
        sequences[C] += skipped;
        send(C, true, false, tick(90, 0));
        assertFreshThroughout(corrected);
    }

    @Test
    void anImageAfterAGapWithAPriceThatNoSiteHasSeenPutsTheMarkInDoubt() {
        tickAt(90, A, C);
        sequences[C]++;
        send(C, true, false, tick(95, 0));
        shard.time.runMs(400);
        assertInDoubtUntilTheNextTick(90);
    }

    @ParameterizedTest
    @CsvSource({"70, false", "70, true", "110, false", "110, true"})
    void aReplayThatStopsBeforeTheCorrectionDoesNotUndoIt(long corrected, boolean isConflated) {
        tickAt(90, A, C);
        tickAt(corrected, A, C);
        replayAtC(isConflated, tick(80, -MS), tick(90, 0));
        assertFreshThroughout(corrected);
    }

    @Test
    void aCorrectionThatComesBeforeItsPublishersFirstWatermarkApplies() {
        live.clear(A);
        tickAt(90, C);
        replayAtC(true, Ticks.NONE, tick(70, 0));
        shard.time.runMs(300);
        publish(C, false, Ticks.NONE);
        assertFreshThroughout(70);
    }

    /** The site A has missed the first price, which C relays while its own watermark waits for the correction. */
    @Test
    void aRelayThatAnImageHasOvertakenUndoesNoCorrection() {
        shard.relayDelayNs = 60 * MS;
        live.clear(C);
        timeNs = shard.time.nowNs + MS;
        shard.time.runMs(2);
        shard.site(C).publish(FeedMessage.whole("main", ++sequences[C], false, timeNs - 1, tick(100, 0)));
        shard.time.runMs(40);
        long correctedNs = shard.time.nowNs;
        sequences[A]++;
        send(A, true, false, tick(80, 0));

        for (int ms = 0; ms < 600; ms++, shard.time.runMs(1)) {
            if (ms == 80) {
                send(C, false, false, tick(80, 0));
            }
            if (shard.site(A).holdersAgeMs(0) * MS < shard.time.nowNs - correctedNs) {
                assertThat(mark()).as("%d ms after the correction", ms).isEqualTo(80);
            }
        }
    }

    /** C relays the correction to A, which can no longer commit it. A's own copy then gives it a date that loses to the journal's. */
    @ParameterizedTest
    @CsvSource({"107, 3", "95, 4"})
    void aCorrectionThatADeposedLeaderHadFromAPeerAndFromItsOwnCopyIsJournaled(long price, long peersLaterNs) {
        publish(A, false, tick(102, 1));
        publish(C, false, tick(102, 3));
        shard.elect(B, 100);
        send(C, false, true, tick(price, peersLaterNs));
        shard.time.runMs(40);
        live.clear(C);
        shard.site(C).dark = true;
        send(A, false, true, tick(price, 2));

        shard.time.runMs(200);
        assertFreshThroughout(price);
    }

    @Test
    void aMessageThatAnImageHasOvertakenUndoesNoCorrection() {
        FeedMessage delayed = FeedMessage.whole("main", ++sequences[A], false, timeNs, tick(101, 0));
        send(A, true, false, tick(90, 0));
        shard.time.runMs(300);
        shard.site(A).publish(delayed);
        assertFreshThroughout(90);
    }

    @Test
    void aLateCopyThatDiesBeforeTheCorrectionDoesNotUndoAnImagesPrice() {
        live.clear(C);
        send(A, true, false, tick(70, 0));
        shard.time.runMs(300);
        shard.site(C).publish(FeedMessage.whole("main", ++sequences[C], false, timeNs + MS, tick(90, 0)));
        assertFreshThroughout(70);
    }

    @ParameterizedTest
    @ValueSource(strings = {"repeat", "repeat after the definition", "dead copy"})
    void aCorrectionFromBeforeTheDefinitionStands(String fault) {
        Ticks both = new Ticks(new int[] {~0, ~0}, List.of("OAK"), new long[] {90, 70}, new long[] {timeNs, timeNs});
        Ticks first = both.only(new int[] {0}, 1);
        send(A, false, false, both);
        FeedMessage repeat = FeedMessage.whole("main", sequences[A], false, timeNs, first);
        if (fault.equals("repeat")) {
            shard.site(A).publish(repeat);
        } else if (fault.equals("dead copy")) {
            send(C, false, false, first);
            live.clear(C);
        }
        shard.define(1, FakeFeed.stock("OAK", "main"), 0);
        shard.time.runMs(100);
        if (fault.equals("repeat after the definition")) {
            shard.site(A).publish(repeat);
        }
        shard.time.runMs(400);
        assertThat(shard.site(A).marks.get(1).price()).isEqualTo(70);
        assertThat(shard.site(A).holdersAgeMs(1)).isLessThan(250);
    }

    /** With no delay the correction is on its way to the journal as the dividend goes ex. */
    @ParameterizedTest
    @CsvSource({"95, 300", "90, 300", "110, 300", "95, 0", "90, 0", "98, 0", "110, 0"})
    void aDividendHidesNoCorrection(long corrected, long delayMs) {
        tickAt(100, A, C);
        shard.journal(new FakeSite.Dividend(0, 5, shard.time.nowNs));
        if (delayMs > 0) {
            shard.time.runMs(delayMs);
        }
        tickAt(corrected, A, C);
        assertFreshThroughout(corrected - 5);
    }

    /** The site's handler starts again, with watermarks from just after the first tick. */
    private void replayAtC(boolean isConflated, Ticks image, Ticks next) {
        live.clear(C);
        sequences[C] = 2;
        shard.site(C).publish(new FeedMessage("main", 1, true, 0, true, timeNs - MS, image, isConflated));
        shard.site(C).publish(new FeedMessage("main", 2, false, 0, true, timeNs + MS, next, isConflated));
    }

    private void assertFreshThroughout(long price) {
        for (int ms = 0; ms < 600; ms++, shard.time.runMs(1)) {
            assertThat(mark()).isEqualTo(price);
            assertThat(shard.site(A).holdersAgeMs(0)).isLessThan(250);
        }
    }

    private void assertInDoubtUntilTheNextTick(long journaled) {
        assertThat(mark()).isEqualTo(journaled);
        assertThat(shard.site(A).holdersAgeMs(0)).isEqualTo(Answer.UNKNOWN_AGE);
        assertThat(shard.site(C).holdersAgeMs(0)).isEqualTo(Answer.UNKNOWN_AGE);

        send(C, false, false, tick(77, MS));
        shard.time.runMs(250);
        assertThat(mark()).isEqualTo(77);
        assertThat(shard.site(A).holdersAgeMs(0)).isLessThan(250);
    }

    private void backupImage(long price, int... sites) {
        shard.define(1, FakeFeed.stock("OAK", "backup"), 1);
        shard.time.runMs(100);
        for (int site : sites) {
            shard.site(site).publish(FeedMessage.whole("backup", 1, true, shard.time.nowNs, tick(price, 0)));
        }
        shard.time.runMs(400);
    }

    private void restart(int site, Ticks image) {
        live.clear(site);
        shard.restart(shard.site(site));
        shard.time.runMs(1_000);
        send(site, true, false, image);
        shard.time.runMs(400);
    }

    private void tickAt(long price, int... sites) {
        for (int site : sites) {
            send(site, false, false, tick(price, 0));
        }
        shard.time.runMs(300);
    }

    private void publish(int site, boolean isImage, Ticks ticks) {
        send(site, isImage, true, ticks);
        shard.time.runMs(300);
    }

    private void send(int site, boolean isImage, boolean isConflated, Ticks ticks) {
        live.set(site);
        shard.site(site)
                .publish(new FeedMessage(
                        "main", ++sequences[site], isImage, 0, true, shard.time.nowNs, ticks, isConflated));
    }

    private Ticks tick(long price, long laterNs) {
        return new Ticks(new int[] {0}, List.of(), new long[] {price}, new long[] {timeNs + laterNs});
    }

    private long mark() {
        return shard.site(A).marks.get(0).price();
    }
}
