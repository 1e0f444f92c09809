package org.shortfall.prices;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;
import static org.shortfall.prices.Durations.MS;
import static org.shortfall.prices.Durations.SECOND;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.shortfall.model.Limits;
import org.shortfall.model.Timing;
import org.shortfall.protocol.Corrections;
import org.shortfall.protocol.FeedMessage;
import org.shortfall.protocol.FeedMessage.Ticks;
import org.shortfall.protocol.FeedOutcome;

/**
 * A source that often gives several prices for one time, and three truthful copies of it that lag, die, skip and repeat
 * messages, replay, and leave instruments out. A fresh mark must be a price that was the source's last within 250 ms.
 */
class AnyCopyTest {
    private static final int INSTRUMENTS = 8;

    private record Print(int id, long price, long timeNs, long publishedNs) {}

    private final List<Print> prints = new ArrayList<>();
    private final List<List<Print>> byInstrument = new ArrayList<>();
    private final List<Copy> copies = new ArrayList<>();
    private FakeShard shard;
    private SplittableRandom random;
    private boolean isQuiet;
    private boolean isCoarse;
    private boolean isUpgrading;

    /** The simulated clock moves in whole milliseconds, which the desk takes for coarse times. */
    private long tickAgeNs;

    static LongStream seeds() {
        return LongStream.rangeClosed(Long.getLong("from", 1), Long.getLong("seeds", 40));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyFreshMarkIsTheSourcesLastAndANewTickEndsEveryDoubt(long seed) {
        open(seed);
        play(() -> copies.get(random.nextInt(3)).misbehave());
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void soItIsWhenNodesFailAndMessagesAreLostToo(long seed) {
        open(seed);
        shard.messageLoss = 0.01;
        play(() -> failANodeOrACopy(8));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void soItIsWithWholeSecondsAndHandlersThatConflateWithoutDating(long seed) {
        isCoarse = true;
        everyFreshMarkIsTheSourcesLastAndANewTickEndsEveryDoubt(seed);
    }

    @ParameterizedTest
    @ValueSource(
            longs = {
                194, 242, 332, 393, 596, 1271, 1718, 1807, 2811, 2890, 3050, 3500, 5746, 8310, 9710, 10003, 10540,
                10754, 19384, 19613
            })
    void soItIsWithWholeSecondsOnSeedsThatOnceFailed(long seed) {
        soItIsWithWholeSecondsAndHandlersThatConflateWithoutDating(seed);
    }

    @ParameterizedTest
    @ValueSource(longs = {165, 875, 2213, 2515, 3180, 3693})
    void soItIsAtANodeThatHasJustStarted(long seed) {
        soItIsWhenNodesFailAndMessagesAreLostToo(seed);
    }

    @Test
    void soItIsWhenAPeersPriceOutbidsTheCopyThatWouldNameIt() {
        soItIsWhenNodesFailAndMessagesAreLostToo(3_078);
    }

    @Test
    void soItIsWhenAPeersMentionOutlivesItsTerm() {
        soItIsWhenNodesFailAndMessagesAreLostToo(300_480);
    }

    @Test
    void soItIsWhenAPriceComesFromBehindAWatermarkThatDropsItsInstrument() {
        soItIsWhenNodesFailAndMessagesAreLostToo(307_244);
    }

    @Test
    void soItIsWhenADropIsLostWithItsTerm() {
        soItIsWhenNodesFailAndMessagesAreLostToo(6_111);
    }

    @Test
    void soItIsWhenACopyHasAbandonedThePriceThatItsSiteRelays() {
        soItIsWhenNodesFailAndMessagesAreLostToo(12_267);
    }

    @Test
    void soItIsWhenAPeerWhosePriceHasLostATieMentionsTheInstrument() {
        soItIsWithWholeSecondsAndHandlersThatConflateWithoutDating(106_990);
    }

    @ParameterizedTest
    @ValueSource(longs = {201_180, 203_072, 203_305, 203_626, 208_956})
    void soItIsWhenTwoCopiesPricesFirstMeetAtTheLeader(long seed) {
        soItIsWhenNodesFailAndMessagesAreLostToo(seed);
    }

    @ParameterizedTest
    @ValueSource(longs = {201_041, 202_410, 205_048, 207_290})
    void soItIsWhenTheyDoWithWholeSeconds(long seed) {
        soItIsWithWholeSecondsAndHandlersThatConflateWithoutDating(seed);
    }

    @ParameterizedTest
    @ValueSource(longs = {203_614, 205_968, 207_440, 209_357})
    void soItIsWhenASlowCopyPassesThroughAnImagesPrice(long seed) {
        soItIsWithWholeSecondsAndHandlersThatConflateWithoutDating(seed);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void soItIsWhileRelaysStateNoProgressDuringAnUpgrade(long seed) {
        isUpgrading = true;
        soItIsWhenNodesFailAndMessagesAreLostToo(seed);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void soItIsWithTimesInNanoseconds(long seed) {
        tickAgeNs = 123_456;
        soItIsWhenNodesFailAndMessagesAreLostToo(seed);
    }

    @ParameterizedTest
    @ValueSource(longs = {403_771, 407_786})
    void soItIsWhenADeposedLeadersCopyRepeatsAPeersCorrection(long seed) {
        soItIsWhenNodesFailAndMessagesAreLostToo(seed);
    }

    @Test
    void soItIsWhenAnEpochDisplacesAPriceFromALaterPosition() {
        soItIsWhenNodesFailAndMessagesAreLostToo(510_138);
    }

    @Test
    void soItIsWhenAMentionCrossesAnAbandonedPrice() {
        soItIsWhenNodesFailAndMessagesAreLostToo(519_824);
    }

    @Test
    void soItIsWhenANewLeaderHasYetToApplyAMention() {
        soItIsWithTimesInNanoseconds(529_583);
    }

    @Test
    void soItIsWhenAPeerRelaysAnAbandonedPriceDuringAnUpgrade() {
        soItIsWhileRelaysStateNoProgressDuringAnUpgrade(525_439);
    }

    /** The seed chooses among whole seconds, nanoseconds and milliseconds. */
    @ParameterizedTest
    @MethodSource("seeds")
    void soItIsWhenFaultsComeInPairsAndNodesFailOften(long seed) {
        isCoarse = seed % 3 == 0;
        tickAgeNs = seed % 3 == 1 ? 123_456 : 0;
        open(seed);
        shard.messageLoss = 0.01;
        play(() -> {
            failANodeOrACopy(5);
            shard.time.runMs(random.nextInt(100));
            failANodeOrACopy(5);
        });
    }

    @Test
    void soItIsWhenALeaderIsDeposedWhileItsOwnTickWaits() {
        soItIsWhenFaultsComeInPairsAndNodesFailOften(12);
    }

    @ParameterizedTest
    @ValueSource(longs = {1_459, 2_899})
    void soItIsWhenARestartedPeerNoLongerReportsWhatItsLastWatermarkLacks(long seed) {
        soItIsWhenFaultsComeInPairsAndNodesFailOften(seed);
    }

    @Test
    void soItIsWhenAnAbandonedPriceIsTheFirstOfItsTime() {
        soItIsWhenFaultsComeInPairsAndNodesFailOften(4_750);
    }

    @Test
    @ExpectedToFail(
            value =
                    "after elections in quick succession, a new leader journals an older price for one time with no drop",
            withExceptions = AssertionError.class)
    void soItIsWhenElectionsFollowEachOtherQuickly() {
        soItIsWhenFaultsComeInPairsAndNodesFailOften(715_626);
    }

    /** Of so many faults, one is an election and one is a restart of a node. */
    private void failANodeOrACopy(int faults) {
        switch (random.nextInt(faults)) {
            case 0 -> shard.elect(random.nextInt(3), random.nextInt(120));
            case 1 -> shard.restart(shard.site(random.nextInt(3)));
            default -> copies.get(random.nextInt(3)).misbehave();
        }
    }

    private void play(Runnable someFault) {
        for (int fault = 0; fault < 20; fault++) {
            someFault.run();
            shard.time.runMs(random.nextInt(400));
        }

        isQuiet = true;
        copies.forEach(copy -> copy.restart(0, 0, new BitSet()));
        shard.time.runMs(400);
        printAll();
        shard.time.runMs(400);
        for (FakeSite site : shard.sites) {
            for (int id = 0; id < INSTRUMENTS; id++) {
                assertThat(site.holdersAgeMs(id)).isLessThanOrEqualTo(Limits.FRESH_MS);
            }
        }
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void copiesThatOnlyLagMakeNothingStale(long seed) {
        open(seed);
        for (int ms = 0; ms < 2_000; ms++, shard.time.runMs(1)) {
            for (FakeSite site : shard.sites) {
                assertThat(site.unmentioned.isEmpty() && site.desk.freshness().areLive(1))
                        .isTrue();
            }
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {436, 825, 875, 1637, 1685, 3004, 5069, 14418, 19769, 26510, 39387})
    void soItIsWhenAnImageCrossesALateCopysTick(long seed) {
        everyFreshMarkIsTheSourcesLastAndANewTickEndsEveryDoubt(seed);
    }

    @Test
    void soItIsWhenACopyWhoseCorrectionHasLostBecomesTheBest() {
        everyFreshMarkIsTheSourcesLastAndANewTickEndsEveryDoubt(727);
    }

    @ParameterizedTest
    @ValueSource(longs = {1479, 1958, 22613, 24484, 27837})
    void soItIsWhenAWatermarkOvertakesTheReportOfWhatItLacks(long seed) {
        everyFreshMarkIsTheSourcesLastAndANewTickEndsEveryDoubt(seed);
    }

    private void open(long seed) {
        shard = new FakeShard(seed);
        shard.isUpgrading = isUpgrading;
        random = new SplittableRandom(seed);
        for (int id = 0; id < INSTRUMENTS; id++) {
            shard.define(id, FakeFeed.stock("S" + id, "main"), 0);
            byInstrument.add(new ArrayList<>());
        }
        printAll();
        shard.time.runMs(1_000);
        shard.sites.forEach(site -> copies.add(new Copy(site)));
        shard.time.every(5 * MS, () -> copies.forEach(Copy::send));
        shard.time.runMs(300);
        shard.time.every(5 * MS, this::trade);
        shard.time.every(3 * MS, () -> shard.sites.forEach(this::judge));
    }

    private void printAll() {
        for (int id = 0; id < INSTRUMENTS; id++) {
            print(id, shard.time.nowNs);
        }
    }

    private void trade() {
        if (!isQuiet && random.nextInt(4) == 0) {
            int id = (int) (INSTRUMENTS * Math.pow(random.nextDouble(), 4));
            print(
                    id,
                    isCoarse
                            ? shard.time.nowNs / SECOND * SECOND
                            : random.nextBoolean()
                                    ? shard.time.nowNs - tickAgeNs
                                    : byInstrument.get(id).getLast().timeNs);
        }
    }

    private void print(int id, long timeNs) {
        // A watermark of this very instant may have been sent already.
        prints.add(new Print(id, 100 + random.nextInt(8), timeNs, shard.time.nowNs + 1));
        byInstrument.get(id).add(prints.getLast());
    }

    private void judge(FakeSite site) {
        for (int id = 0; id < INSTRUMENTS && !site.marks.isEmpty(); id++) {
            if (site.holdersAgeMs(id) <= Limits.FRESH_MS
                    && !wasLatelyTheLast(id, site.marks.get(id).price())) {
                fail(
                        "site %d calls %s of instrument %d fresh at %d",
                        site.number, site.marks.get(id), id, shard.time.nowNs);
            }
        }
    }

    private boolean wasLatelyTheLast(int id, long price) {
        for (Print print : byInstrument.get(id).reversed()) {
            if (print.price == price || shard.time.nowNs - print.publishedNs > Timing.FRESH_NS) {
                return print.price == price;
            }
        }
        return false;
    }

    /** One site's handler. It either passes on every tick, or conflates and dates them as the Java publisher does. */
    private final class Copy {
        private final FakeSite site;
        private final boolean conflates = random.nextBoolean();
        private final Map<Integer, Print> latest = new TreeMap<>();
        private final List<FeedMessage> sent = new ArrayList<>();
        private Corrections corrections;
        private BitSet omitted;
        private long lagNs;
        private long reachedNs;
        private long sequence;
        private int next;
        private boolean owesImage;
        private boolean isDead;

        Copy(FakeSite site) {
            this.site = site;
            restart(0, random.nextLong(40) * MS, new BitSet());
        }

        void misbehave() {
            switch (random.nextInt(7)) {
                case 0 -> isDead = true;
                case 1 -> sequence++;
                case 2 -> lagNs = random.nextLong(300) * MS;
                case 3 -> restart(random.nextLong(800) * MS, 0, new BitSet());
                case 4 -> restart(0, 0, BitSet.valueOf(new long[] {random.nextLong(1 << INSTRUMENTS)}));
                case 5 -> restart(0, random.nextLong(40) * MS, new BitSet());
                default -> sent.stream().filter(_ -> random.nextInt(4) == 0).forEach(site::publish);
            }
        }

        /** A new process, which starts from the source's prices of a while ago. */
        void restart(long backNs, long newLagNs, BitSet leftOut) {
            lagNs = newLagNs;
            omitted = leftOut;
            reachedNs = shard.time.nowNs - lagNs - backNs;
            corrections = new Corrections();
            latest.clear();
            sent.clear();
            for (next = 0; next < prints.size() && prints.get(next).publishedNs <= reachedNs; next++) {
                latest.put(prints.get(next).id, prints.get(next));
            }
            sequence = 0;
            owesImage = true;
            isDead = false;
        }

        void send() {
            if (isDead) {
                return;
            }
            reachedNs = Math.clamp(shard.time.nowNs - lagNs, reachedNs, reachedNs + 15 * MS);
            List<Print> news = new ArrayList<>();
            for (; next < prints.size() && prints.get(next).publishedNs <= reachedNs; next++) {
                Print print = prints.get(next);
                Print last = latest.get(print.id);
                long timeNs = conflates && !isCoarse
                        ? corrections.date(print.id, print.price, print.timeNs, last.price, last.timeNs)
                        : print.timeNs;
                latest.put(print.id, new Print(print.id, print.price, timeNs, print.publishedNs));
                news.removeIf(earlier -> conflates && earlier.id == print.id);
                news.add(latest.get(print.id));
            }
            FeedMessage message = new FeedMessage(
                    "main",
                    ++sequence,
                    owesImage,
                    0,
                    true,
                    reachedNs,
                    columns(owesImage ? latest.values() : news),
                    conflates && !isCoarse);
            if (!owesImage && !news.isEmpty()) {
                sent.add(message);
            }
            owesImage = site.publish(message).status() != FeedOutcome.Status.ACCEPTED;
        }

        private Ticks columns(Collection<Print> all) {
            List<Print> rows =
                    all.stream().filter(print -> !omitted.get(print.id)).toList();
            return new Ticks(
                    rows.stream().mapToInt(Print::id).toArray(),
                    List.of(),
                    rows.stream().mapToLong(Print::price).toArray(),
                    rows.stream().mapToLong(Print::timeNs).toArray());
        }
    }
}
