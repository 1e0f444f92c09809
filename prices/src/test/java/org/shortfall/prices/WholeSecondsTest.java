package org.shortfall.prices;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.prices.Durations.MS;
import static org.shortfall.prices.Durations.SECOND;
import static org.shortfall.prices.FakeShard.A;
import static org.shortfall.prices.FakeShard.B;
import static org.shortfall.prices.FakeShard.C;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.shortfall.model.Limits;
import org.shortfall.model.Timing;
import org.shortfall.protocol.FeedMessage;
import org.shortfall.protocol.FeedMessage.Ticks;

/** A busy feed that dates its ticks in whole seconds, with a whole and truthful copy at each site. */
class WholeSecondsTest {
    private static final int INSTRUMENTS = 100;

    private record Print(int id, long price, long publishedNs) {}

    private FakeShard shard;
    private SplittableRandom random;
    private final List<Print> prints = new ArrayList<>();
    private final List<List<Print>> byInstrument = new ArrayList<>();
    private final List<Copy> copies = new ArrayList<>();
    private boolean isTrading = true;
    private int staleReads;
    private int wrongReads;
    private int lateReads;

    private void startTrading(long seed) {
        shard = new FakeShard(seed);
        random = new SplittableRandom(seed);
        for (int id = 0; id < INSTRUMENTS; id++) {
            shard.define(id, FakeFeed.stock("S" + id, "main"), 0);
            byInstrument.add(new ArrayList<>());
            print(id, 1_000);
        }
        shard.time.runMs(1_000);
        shard.sites.forEach(site -> copies.add(new Copy(site)));
        shard.time.runMs(1_000);
        shard.time.every(MS, () -> {
            int id = (int) (INSTRUMENTS * Math.pow(random.nextDouble(), 4));
            if (isTrading) {
                print(id, byInstrument.get(id).getLast().price + random.nextInt(-1, 2));
            }
        });
        shard.time.every(7 * MS, () -> shard.sites.forEach(this::read));
    }

    @Test
    void steadyCopiesKeepItFresh() {
        startTrading(1);
        assertFreshAndRightFor(4_000);
    }

    @Test
    void laterCopiesKeepItFreshWhenTheEarliestSiteGoesDark() {
        startTrading(1);
        copies.get(B).lagNs = 40 * MS;
        copies.get(C).lagNs = 40 * MS;
        shard.time.runMs(3_500);
        loseTheLeadersSite();
        shard.time.runMs(300);
        staleReads = 0;
        assertFreshAndRightFor(5_000);
    }

    @Test
    void anImageInSequenceMayGoBackToAnEarlierPriceOfThePresentSecond() {
        startTrading(1);
        isTrading = false;
        shard.time.runMs(100);
        print(0, 90);
        shard.time.runMs(100);
        // The other two handlers conflate the next two ticks, and so see no change.
        copies.get(B).skipped = 2;
        copies.get(C).skipped = 2;
        print(0, 110);
        shard.time.runMs(10);
        print(0, 90);
        copies.get(A).imageFrom = prints.size();
        assertFreshAndRightFor(2_000);
    }

    @Test
    void copiesThatOvertakeEachOtherKeepItFresh() {
        startTrading(1);
        shard.time.every(50 * MS, () -> copies.forEach(copy -> copy.lagNs = random.nextLong(50) * MS));
        assertFreshAndRightFor(8_000);
    }

    @Test
    void handlersThatConflateWithoutDatingKeepItFreshWithASiteDark() {
        startTrading(1);
        copies.forEach(copy -> copy.conflates = true);
        shard.site(C).dark = true;
        assertFreshAndRightFor(4_000);
    }

    @Test
    void copiesThatAreAllSlowKeepItFresh() {
        startTrading(1);
        copies.forEach(copy -> copy.lagNs += 120 * MS);
        assertFreshAndRightFor(4_000);
    }

    @Test
    void soDoSlowCopiesThatConflate() {
        startTrading(1);
        copies.forEach(copy -> copy.conflates = true);
        copies.forEach(copy -> copy.lagNs += 120 * MS);
        assertFreshAndRightFor(4_000);
    }

    @Test
    void aPeersCopyKeepsItFreshDuringAnUpgrade() {
        startTrading(1);
        shard.isUpgrading = true;
        copies.get(A).isDead = true;
        assertFreshAndRightFor(4_000);
    }

    @Test
    void aSlowCopyTakesBackAPriceThatAPromptOneConflatedAway() {
        startTrading(1);
        isTrading = false;
        copies.forEach(copy -> copy.conflates = true);
        copies.get(B).lagNs = 70 * MS;
        copies.get(C).isDead = true;
        print(0, 100);
        shard.time.runMs(150);
        copies.get(A).isDead = true;
        print(0, 99);
        shard.time.runMs(30);
        print(0, 100);
        shard.time.runMs(5);
        copies.get(A).isDead = false;
        shard.time.runMs(50);
        copies.get(B).lagNs = 130 * MS;
        assertFreshAndRightFor(2_000);
    }

    static LongStream seeds() {
        return LongStream.range(Long.getLong("from", 0), Long.getLong("seeds", 32));
    }

    /** The seed's lowest bits choose the conditions, so that a few seeds cover every combination. */
    @ParameterizedTest
    @MethodSource("seeds")
    void soDoesAnyMixtureOfThoseWithACopyThatDies(long seed) {
        startTrading(seed);
        copies.forEach(copy -> copy.conflates = (seed & 1) != 0);
        if ((seed & 2) != 0) {
            shard.time.every(50 * MS, () -> copies.forEach(copy -> copy.lagNs = random.nextLong(50) * MS));
        }
        shard.site((seed & 8) != 0 ? B : C).dark = (seed & 4) != 0;
        if ((seed & 16) != 0) {
            shard.time.after(random.nextLong(3_000) * MS, () -> copies.get(random.nextInt(3)).isDead = true);
        }
        shard.time.runMs(4_000);
        assertThat(wrongReads).as("fresh reads of an old price").isZero();
        // One instrument may be dropped for a moment, but never the feed.
        assertThat(lateReads).as("reads with a late feed").isZero();
    }

    @Test
    void aPriceThatReturnsWithinASecondDropsNoInstrument() {
        soDoesAnyMixtureOfThoseWithACopyThatDies(243);
        assertThat(staleReads).isZero();
    }

    private void loseTheLeadersSite() {
        shard.site(A).dark = true;
        shard.elect(B, 115);
    }

    private void assertFreshAndRightFor(int ms) {
        shard.time.runMs(ms);
        assertThat(wrongReads).as("fresh reads of an old price").isZero();
        assertThat(staleReads).as("reads with a late feed or no price").isZero();
    }

    private void print(int id, long price) {
        // A watermark of this very instant may have been sent already.
        prints.add(new Print(id, price, shard.time.nowNs + 1));
        byInstrument.get(id).add(prints.getLast());
    }

    /** Most of these ticks are late ones, which a read waits for, so those don't count as stale. */
    private void read(FakeSite site) {
        lateReads += !site.dark && site.ageMs(0) > Limits.FRESH_MS ? 1 : 0;
        for (int id = 0; id < INSTRUMENTS && !site.dark; id++) {
            if (site.unmentioned.get(id) || site.ageMs(0) > Limits.FRESH_MS) {
                staleReads++;
            } else if (site.holdersAgeMs(id) <= Limits.FRESH_MS
                    && !wasLatelyTheLast(id, site.marks.get(id).price())) {
                wrongReads++;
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

    private final class Copy {
        private final FakeSite site;
        private final Map<Integer, Print> latest = new TreeMap<>();
        private long lagNs;
        private long reachedNs;
        private long sequence;
        private int next;
        private int skipped;
        private boolean conflates;
        private boolean isDead;

        /** The first message that covers so many prints is an image. */
        private int imageFrom;

        Copy(FakeSite site) {
            this.site = site;
            lagNs = (site.number == C ? 20 : 1 + site.number) * MS;
            shard.time.every((3 + site.number) * MS, this::send);
        }

        private void send() {
            if (isDead) {
                return;
            }
            reachedNs = Math.max(reachedNs, shard.time.nowNs - lagNs);
            List<Print> news = new ArrayList<>();
            for (; next < prints.size() && prints.get(next).publishedNs <= reachedNs; next++) {
                latest.put(prints.get(next).id, prints.get(next));
                if (skipped > 0) {
                    skipped--;
                } else {
                    news.add(prints.get(next));
                }
            }
            news.removeIf(print -> conflates && !print.equals(latest.get(print.id)));
            boolean isImage = next >= imageFrom;
            Collection<Print> rows = isImage ? latest.values() : news;
            Ticks ticks = new Ticks(
                    rows.stream().mapToInt(Print::id).toArray(),
                    List.of(),
                    rows.stream().mapToLong(Print::price).toArray(),
                    rows.stream()
                            .mapToLong(row -> row.publishedNs / SECOND * SECOND)
                            .toArray());
            site.publish(FeedMessage.whole("main", ++sequence, isImage, reachedNs, ticks));
            imageFrom = isImage ? Integer.MAX_VALUE : imageFrom;
        }
    }
}
