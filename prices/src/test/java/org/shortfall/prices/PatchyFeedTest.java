package org.shortfall.prices;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.prices.Durations.MS;
import static org.shortfall.prices.FakeShard.A;
import static org.shortfall.prices.FakeShard.B;
import static org.shortfall.prices.FakeShard.C;

import java.util.List;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.shortfall.model.Limits;
import org.shortfall.model.Timing;
import org.shortfall.protocol.FeedMessage;
import org.shortfall.protocol.FeedMessage.Ticks;

/** A busy feed, of which many instruments stop reaching the metro sites with no gap in the numbers. */
class PatchyFeedTest {
    private static final int INSTRUMENTS = 8_000;
    private static final int TICKS_IN_MESSAGE = 1_000;
    private static final long PERIOD_MS = 2;

    /** Every instrument ticks once in this time. */
    private static final long CYCLE_MS = PERIOD_MS * INSTRUMENTS / TICKS_IN_MESSAGE;

    private static final int LOST = 0;

    private final FakeShard shard = new FakeShard(7);
    private final FakeSite far = shard.site(C);
    private long sequence;
    private boolean isPatchy;
    private BiPredicate<Integer, Integer> isLost = (site, id) -> site != C && id % 4 == LOST;

    @BeforeEach
    void startTheFeed() {
        IntStream.range(0, INSTRUMENTS).forEach(id -> shard.define(id, FakeFeed.stock("S" + id, "main"), 0));
        shard.time.runMs(50);
        shard.time.every(PERIOD_MS * MS, this::publish);
        shard.time.runMs(300);
    }

    @Test
    void everySiteStaysFreshAndTheWorkersHearNothing() {
        isPatchy = true;
        shard.time.every(MS, () -> {
            for (FakeSite site : shard.sites) {
                assertThat(trueAgeMs(site)).isLessThan(80);
                assertThat(site.holdersAgeMs(LOST)).isLessThan(100);
            }
        });
        shard.time.runMs(1_000);
        assertThat(far.flagsRaised).isZero();
    }

    @ParameterizedTest
    @ValueSource(longs = {110, 400, 5_000})
    void theMetroSitesGetTheTicksInTimeHoweverFarBehindTheFarLedgerFalls(long mostLagMs) {
        isPatchy = true;
        shard.time.every(MS, () -> {
            far.applyLagNs = Math.min(mostLagMs * MS, far.applyLagNs + 9 * MS / 10);
            far.outOfTouch = far.applyLagNs > Timing.FRESH_NS;
            assertThat(trueAgeMs(shard.site(A))).isLessThan(Limits.FRESH_MS);
            assertThat(trueAgeMs(shard.site(B))).isLessThan(Limits.FRESH_MS);
            assertThat((long) far.holdersAgeMs(LOST)).isGreaterThanOrEqualTo(trueAgeMs(far));
        });
        shard.time.runMs(2_000);
        assertThat(far.flagsRaised)
                .as("flags that would slow its workers further")
                .isZero();
    }

    @ParameterizedTest
    @ValueSource(longs = {150, 400, 1_500})
    void aSiteWhoseLedgerLagsConflatesWhatItRelays(long lagMs) {
        far.applyLagNs = lagMs * MS;
        shard.time.runMs(500);
        long before = far.status().relayedMarks();
        shard.time.runMs(2_000);

        assertThat(far.status().relayedMarks() - before)
                .isBetween(2_000 * MS / Timing.ROUND_NS * INSTRUMENTS, 2 * LeaderPace.BLIND_MARKS_PER_S + INSTRUMENTS);
    }

    @Test
    void theMetroSitesGetTheTicksInTimeFromASiteThatLagsAndLosesRelays() {
        isPatchy = true;
        far.applyLagNs = 400 * MS;
        shard.messageLoss = 0.05;
        shard.time.every(MS, () -> assertThat(trueAgeMs(shard.site(A))).isLessThan(Limits.FRESH_MS));
        shard.time.runMs(3_000);
    }

    @ParameterizedTest
    @ValueSource(longs = {400, 800, 10_000})
    void aSiteThatHasSeenItsCopyLoseTicksIsStaleWhileTheWholeCopyIsSilent(long silentMs) {
        isPatchy = true;
        shard.time.runMs(500);
        far.dark = true;
        for (int ms = 0; ms < silentMs; ms++, shard.time.runMs(1)) {
            for (FakeSite site : List.of(shard.site(A), shard.site(B))) {
                assertThat((long) site.holdersAgeMs(LOST)).isGreaterThanOrEqualTo(trueAgeMs(site));
            }
        }
        assertThat(shard.site(A).status().feeds().getFirst().complete()).isFalse();

        far.dark = false;
        shard.time.runMs(2_000);
        assertThat(shard.site(A).holdersAgeMs(LOST)).isLessThan(Limits.FRESH_MS);
    }

    @Test
    void aCopyThatIsWholeAgainNeedsNoOtherSiteOnceItsHandlerHasRestarted() {
        isPatchy = true;
        shard.time.runMs(500);
        far.dark = true;
        shard.time.runMs(500);
        isPatchy = false;
        sequence = 0;
        shard.time.runMs(3_000);

        assertThat(shard.site(A).holdersAgeMs(LOST)).isLessThan(100);
    }

    @Test
    void copiesThatLoseInstrumentsInTurnAreNotTrustedAgainUnchecked() {
        loseInTurn();
        isPatchy = true;
        shard.time.runMs(500);
        far.dark = true;
        shard.time.runMs(3_500);

        assertThat(shard.site(A).holdersAgeMs(LOST)).isGreaterThan(Limits.FRESH_MS);
    }

    @Test
    void norIfTheirLossesComeAndGoOnlyOnceTheWholeCopyHasGone() {
        isPatchy = true;
        shard.time.runMs(500);
        far.dark = true;
        shard.time.runMs(500);
        loseInTurn();
        shard.time.runMs(3_000);

        assertThat(shard.site(A).holdersAgeMs(LOST)).isGreaterThan(Limits.FRESH_MS);
    }

    /** In each 200 ms, the metro sites lose another quarter of the instruments. */
    private void loseInTurn() {
        isLost = (site, id) -> site != C && id % 4 == shard.time.nowNs / (200 * MS) % 4;
    }

    @Test
    void copiesThatEachLackTheOthersTicksStayFreshWithASiteDark() {
        isLost = (site, id) -> id % 4 == site + 1;
        isPatchy = true;
        shard.time.runMs(500);
        far.dark = true;
        for (int ms = 0; ms < 1_000; ms++, shard.time.runMs(1)) {
            assertThat(shard.site(A).ageMs(0)).isLessThan(Limits.FRESH_MS);
        }
    }

    @Test
    void copiesThatLoseOneTickInAHundredAreTrusted() {
        isLost = (_, _) -> shard.random.nextInt(100) == 0;
        isPatchy = true;
        for (int ms = 0; ms < 3_000; ms += 10, shard.time.runMs(10)) {
            assertThat(shard.sites)
                    .allMatch(site -> site.status().feeds().getFirst().complete());
        }
    }

    /** How long the site's journal has lacked a tick of the lost instrument, to within a cycle. */
    private long trueAgeMs(FakeSite site) {
        return (shard.time.nowNs - site.marks.get(LOST).timeNs()) / MS - CYCLE_MS;
    }

    private void publish() {
        int first = (int) (sequence++ * TICKS_IN_MESSAGE % INSTRUMENTS);
        for (FakeSite site : shard.sites) {
            int[] ids = IntStream.range(first, first + TICKS_IN_MESSAGE)
                    .filter(id -> !isPatchy || !isLost.test(site.number, id))
                    .toArray();
            site.publish(FeedMessage.whole(
                    "main", sequence, sequence == 1, shard.time.nowNs, ticks(ids, shard.time.nowNs - MS / 10)));
        }
    }

    private static Ticks ticks(int[] ids, long timeNs) {
        return new Ticks(
                ids,
                List.of(),
                LongStream.generate(() -> 1 + timeNs / MS % 1_000)
                        .limit(ids.length)
                        .toArray(),
                LongStream.generate(() -> timeNs).limit(ids.length).toArray());
    }
}
