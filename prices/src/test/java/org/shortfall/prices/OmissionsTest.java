package org.shortfall.prices;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.prices.Durations.MS;
import static org.shortfall.prices.FakeShard.A;
import static org.shortfall.prices.FakeShard.B;
import static org.shortfall.prices.FakeShard.C;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.shortfall.model.Answer;
import org.shortfall.protocol.FeedMessage;
import org.shortfall.protocol.FeedMessage.Ticks;

/** An instrument that a feed's new image leaves out. */
class OmissionsTest {
    private static final int OLD = 0;
    private static final int OTHER = 1;

    private final FakeShard shard = new FakeShard(7);
    private final long[] sequences = new long[3];
    private final BitSet silent = new BitSet();

    @BeforeEach
    void startAFeed() {
        shard.define(OLD, FakeFeed.stock("OLD", "main"), 0);
        shard.define(OTHER, FakeFeed.stock("OTHER", "main"), 0);
        shard.time.runMs(50);
        imageEverywhere("OLD", "OTHER");
        shard.time.every(
                2 * MS,
                () -> IntStream.range(0, 3).filter(site -> !silent.get(site)).forEach(site -> send(site, false)));
        shard.time.runMs(300);
    }

    @ParameterizedTest
    @ValueSource(ints = {A, B, C})
    void itIsUnpricedOnceNoSiteHasItAndUntilOneDoes(int namer) {
        imageEverywhere("NEW", "OTHER");
        shard.time.runMs(120);
        assertDropped(true);
        shard.time.runMs(1_000);
        assertDropped(true);

        send(namer, false, "OLD");
        shard.time.runMs(400);
        assertDropped(false);

        send(namer, true, "OTHER");
        shard.time.runMs(120);
        assertDropped(true);
    }

    @ParameterizedTest
    @ValueSource(ints = {A, B, C})
    void oneSitesImageIsEnoughThroughAFailoverWhileItsFeedIsLive(int namer) {
        IntStream.range(0, 3).filter(site -> site != namer).forEach(site -> send(site, true, "OTHER"));
        shard.time.runMs(500);
        shard.elect(B, 80);
        shard.time.runMs(500);
        assertNothingWasDropped();

        silent.set(namer);
        shard.time.runMs(400);
        for (int ms = 0; ms < 500; ms++, shard.time.runMs(1)) {
            assertDropped(true);
        }

        silent.clear();
        shard.time.runMs(300);
        assertDropped(false);
    }

    @Test
    void aDarkSiteDoesNotVouchForIt() {
        shard.site(C).dark = true;
        send(A, true, "OTHER");
        send(B, true, "OTHER");
        shard.time.runMs(200);
        assertDropped(true);
    }

    @Test
    void anImageIsJudgedOnlyWhenAllItsPartsHaveCome() {
        silent.set(0, 3);
        long watermarkNs = shard.time.nowNs;
        for (FakeSite site : shard.sites) {
            site.publish(
                    new FeedMessage("main", ++sequences[site.number], true, 0, false, watermarkNs, ticks("OTHER")));
        }
        shard.time.runMs(200);
        for (FakeSite site : shard.sites) {
            site.publish(new FeedMessage("main", sequences[site.number], true, 1, true, watermarkNs, ticks("OLD")));
        }
        silent.clear();
        shard.time.runMs(300);
        assertNothingWasDropped();
    }

    @Test
    void aSettledInstrumentIsNotMissed() {
        shard.sites.forEach(
                site -> site.desk.unmentioned(new BitSet(), new BitSet(), BitSet.valueOf(new long[] {1L << OLD})));
        imageEverywhere("OTHER");
        shard.time.runMs(300);
        assertNothingWasDropped();
    }

    @Test
    void aTickFromBeforeTheImageDoesNotNameAnInstrumentThatIsDefinedLater() {
        imageEverywhere("OLD", "OTHER", "LATER");
        imageEverywhere("OLD", "OTHER");
        shard.define(2, FakeFeed.stock("LATER", "main"), 0);
        shard.time.runMs(400);
        assertThat(shard.site(A).holdersAgeMs(2)).isEqualTo(Answer.UNKNOWN_AGE);
    }

    @Test
    void aRepeatOfAMessageFromBeforeTheImageNamesNothing() {
        FeedMessage old = FeedMessage.whole("main", ++sequences[A], false, shard.time.nowNs, ticks("OLD"));
        shard.site(A).publish(old);
        shard.time.runMs(10);
        imageEverywhere("OTHER");
        shard.time.runMs(200);

        shard.site(A).publish(old);
        shard.time.runMs(400);
        assertDropped(true);
    }

    @ParameterizedTest
    @ValueSource(ints = {A, B, C})
    void aLateCopyDoesNotVouchForIt(int namer) {
        IntStream.range(0, 3).filter(site -> site != namer).forEach(site -> send(site, true, "OTHER"));
        silent.set(namer);
        long lastNs = shard.time.nowNs;
        shard.time.every(
                2 * MS,
                () -> shard.site(namer)
                        .publish(FeedMessage.whole(
                                "main",
                                ++sequences[namer],
                                false,
                                lastNs + (shard.time.nowNs - lastNs) / 1000,
                                ticks())));
        shard.time.runMs(240);
        for (int ms = 0; ms < 500; ms++, shard.time.runMs(1)) {
            assertDropped(true);
        }
    }

    @Test
    void aRefusedTickLeavesItUnpricedUntilALaterOne() {
        long refusedNs = shard.time.nowNs;
        conflatedEverywhere(-70, refusedNs);
        shard.time.runMs(200);
        assertDropped(true);

        conflatedEverywhere(100, refusedNs - 1);
        shard.time.runMs(400);
        assertDropped(true);

        conflatedEverywhere(70, shard.time.nowNs);
        shard.time.runMs(200);
        assertDropped(false);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theLastOfAFeedsPricesForOneTimeStands(boolean asImages) {
        long timeNs = shard.time.nowNs;
        for (long price : new long[] {100, 70, 80, 60, 60}) {
            for (FakeSite site : shard.sites) {
                Ticks tick = new Ticks(new int[] {OLD}, List.of(), new long[] {price}, new long[] {timeNs});
                site.publish(FeedMessage.whole("main", ++sequences[site.number], asImages, shard.time.nowNs, tick));
            }
            shard.time.runMs(100);
            assertThat(shard.sites).allMatch(site -> site.marks.get(OLD).price() == price);
        }
    }

    @ParameterizedTest
    @CsvSource({"0, 0, 70, 70", "0, 5000, 70, 100", "1, 0, 70, 70", "1, 0, 105, 105", "1, 5000, 70, 100"})
    void onlyAnImageThatIsNotLateCorrectsTheJournal(long correctedByNs, long lateMs, long price, long right) {
        long timeNs = shard.time.nowNs;
        conflatedEverywhere(100, timeNs + correctedByNs);
        shard.time.runMs(100);
        Ticks tick = new Ticks(new int[] {OLD}, List.of(), new long[] {price}, new long[] {timeNs});
        shard.site(B).publish(FeedMessage.whole("main", ++sequences[B], true, shard.time.nowNs - lateMs * MS, tick));
        shard.time.runMs(200);
        assertThat(shard.site(A).marks.get(OLD).price()).isEqualTo(right);
    }

    @ParameterizedTest
    @CsvSource({"17, true", "60, false", "400, false", "2000, false"})
    void aSymbolThatOnlyTheFarSiteHasIsNeverYoungerThanItsLink(long oneWayMs, boolean staysFresh) {
        send(A, true, "OTHER");
        send(B, true, "OTHER");
        shard.time.every(10 * MS, () -> send(C, false, "OLD"));
        shard.time.runMs(300);
        for (int ms = 0; ms < 6_000; ms++, shard.time.runMs(1)) {
            shard.farOneWayNs = Math.min(shard.farOneWayNs + MS / 2, oneWayMs * MS);
            for (FakeSite site : List.of(shard.site(A), shard.site(B))) {
                long lackedForMs = (shard.time.nowNs - site.marks.get(OLD).timeNs()) / MS - 10;
                assertThat((long) site.holdersAgeMs(OLD)).isBetween(lackedForMs, staysFresh ? 100 : Long.MAX_VALUE);
                assertThat(site.holdersAgeMs(OTHER)).isLessThan(250);
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "1, 0", "2, 0", "0, 40000"})
    void aFeedThatReturnsWithAShortImageMakesNothingElseFresh(int at, int more) {
        int last = OTHER + more + 1;
        for (int id = OTHER + 1; id <= last; id++) {
            shard.journal.add(new FakeSite.Definition(id, FakeFeed.stock("S" + id, "main"), 0));
        }
        shard.time.runMs(100);
        for (int from = OTHER + 1; from <= last; from += 10_000) {
            String[] names = IntStream.rangeClosed(from, Math.min(last, from + 9_999))
                    .mapToObj(id -> "S" + id)
                    .toArray(String[]::new);
            IntStream.range(0, 3).forEach(site -> send(site, false, names));
        }
        shard.time.runMs(300);
        assertThat(shard.site(A).holdersAgeMs(last)).isLessThan(250);
        silent.set(0, 3);
        shard.time.runMs(1_000);

        send(at, true, "OTHER");
        silent.clear(at);
        assertStaleThroughout(last);
        assertDropped(true);
    }

    @ParameterizedTest
    @ValueSource(ints = {A, B, C})
    void aDeadCopyDoesNotNameItAgainWhenTheFeedIsLate(int dead) {
        silent.set(dead);
        IntStream.range(0, 3).filter(site -> site != dead).forEach(site -> send(site, true, "OTHER"));
        shard.time.runMs(600);
        silent.set(0, 3);
        shard.time.runMs(600);

        silent.clear();
        silent.set(dead);
        assertStaleThroughout(OLD);
        assertDropped(true);
    }

    @Test
    void aCopyThatNamesItAndDiesLeavesItStale() {
        nameItAtACopyThatDies(0);
    }

    @Test
    void soItDoesWhileThePeersAreBehindWithTheJournal() {
        nameItAtACopyThatDies(600);
    }

    private void nameItAtACopyThatDies(long peersLagMs) {
        imageEverywhere("OTHER");
        shard.time.runMs(600);
        delayPeers(peersLagMs);
        send(A, false, "OLD");
        shard.time.runMs(20);

        silent.set(A);
        shard.time.runMs(250);
        assertStaleThroughout(OLD);
    }

    @ParameterizedTest
    @CsvSource({"0, false", "150, false", "0, true"})
    void theLeadersDeadCopyDoesNotNameItAgain(long peersLagMs, boolean feedGainsAnInstrument) {
        silent.set(A);
        send(B, true, "OTHER");
        send(C, true, "OTHER");
        shard.time.runMs(1_500);
        delayPeers(peersLagMs);
        if (feedGainsAnInstrument) {
            shard.define(2, FakeFeed.stock("LATER", "main"), 0);
        }
        assertStaleThroughout(OLD);
    }

    @ParameterizedTest
    @ValueSource(longs = {150, 600})
    void norDoesItWhenItsFeedGainsAnInstrumentWhileThePeersAreBehind(long peersLagMs) {
        theLeadersDeadCopyDoesNotNameItAgain(peersLagMs, true);
    }

    private void delayPeers(long lagMs) {
        shard.site(B).applyLagNs = lagMs * MS;
        shard.site(C).applyLagNs = lagMs * MS;
    }

    private void assertStaleThroughout(int id) {
        for (int ms = 0; ms < 500; ms++, shard.time.runMs(1)) {
            assertThat(shard.sites).allMatch(site -> site.holdersAgeMs(id) > 250);
        }
    }

    private void conflatedEverywhere(long price, long timeNs) {
        Ticks tick = new Ticks(new int[] {OLD}, List.of(), new long[] {price}, new long[] {timeNs});
        for (FakeSite site : shard.sites) {
            site.publish(
                    new FeedMessage("main", ++sequences[site.number], false, 0, true, shard.time.nowNs, tick, true));
        }
    }

    private void assertDropped(boolean isDropped) {
        for (FakeSite site : shard.sites.stream().filter(site -> !site.dark).toList()) {
            assertThat(site.holdersAgeMs(OLD) == Answer.UNKNOWN_AGE).isEqualTo(isDropped);
            assertThat(site.holdersAgeMs(OTHER)).isLessThan(250);
        }
    }

    private void assertNothingWasDropped() {
        assertThat(shard.epochs()).allMatch(epoch -> epoch.drops().isEmpty());
        assertDropped(false);
    }

    private void imageEverywhere(String... instruments) {
        IntStream.range(0, 3).forEach(site -> send(site, true, instruments));
    }

    private void send(int site, boolean isImage, String... instruments) {
        shard.site(site)
                .publish(FeedMessage.whole("main", ++sequences[site], isImage, shard.time.nowNs, ticks(instruments)));
    }

    private Ticks ticks(String... instruments) {
        long[] prices = new long[instruments.length];
        long[] timesNs = new long[instruments.length];
        Arrays.fill(prices, 100);
        Arrays.fill(timesNs, shard.time.nowNs);
        return new Ticks(
                IntStream.range(0, prices.length).map(row -> ~row).toArray(), List.of(instruments), prices, timesNs);
    }
}
