package org.shortfall.prices;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.prices.Durations.MS;
import static org.shortfall.prices.FakeShard.A;
import static org.shortfall.prices.FakeShard.B;
import static org.shortfall.prices.FakeShard.C;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.shortfall.protocol.FeedMessage;
import org.shortfall.protocol.FeedMessage.Ticks;

/** A name is given to an instrument after its feed has begun to use that name. */
class LateRenameTest {
    private static final int STOCK = 0;
    private static final int OTHER = 1;
    private static final FakeSite.Name RENAME = new FakeSite.Name(2, "NEW", STOCK);
    private static final long BETWEEN_TICKS_MS = 10;

    private final FakeShard shard = new FakeShard(7);
    private final BitSet silent = new BitSet();
    private final long[] sequences = new long[3];
    private List<String> symbols = List.of("OLD", "OTHER");

    @BeforeEach
    void startAFeed() {
        shard.define(STOCK, FakeFeed.stock("OLD", "main"), 0);
        shard.define(OTHER, FakeFeed.stock("OTHER", "main"), 0);
        shard.time.runMs(50);
        shard.time.every(BETWEEN_TICKS_MS * MS, () -> shard.sites.forEach(this::publish));
        shard.time.runMs(500);
    }

    @ParameterizedTest
    @ValueSource(ints = {A, B, C})
    void itsHoldersAgeCountsFromTheFirstHeldTick(int site) {
        tickFor(2_000, "NEW", "OTHER");
        renameAndJudge(shard.site(site));
    }

    @Test
    void orFromItsMarkIfBothNamesTickedForAWhile() {
        tickFor(5_000, "OLD", "NEW", "OTHER");
        tickFor(2_000, "NEW", "OTHER");
        rename(shard.site(B));
        assertThat(shard.site(B).holdersAgeMs(STOCK)).isBetween(2_000, 2_100);
    }

    @Test
    void aDeadCopysEarlierTickDoesNotEndTheCount() {
        tickFor(1_000, "NEW", "OTHER");
        silent.set(A, C);
        shard.time.runMs(1_000);
        renameAndJudge(shard.site(C));
    }

    @Test
    void aReadThatOvertakesTheDeskCountsThemToo() {
        tickFor(2_000, "NEW", "OTHER");
        FakeSite site = shard.site(B);
        List<Runnable> queued = new ArrayList<>();
        site.deskThread = queued::add;
        rename(site);
        assertThat(site.holdersAgeMs(STOCK)).isGreaterThan(1_990);

        queued.forEach(Runnable::run);
        assertThat(site.holdersAgeMs(STOCK)).isGreaterThan(1_990);
        assertThat(site.holdersAgeMs(OTHER)).isLessThan(250);
    }

    @ParameterizedTest
    @ValueSource(longs = {BETWEEN_TICKS_MS, 1_000})
    void soDoesAValueThatWasBegunBeforeItsHolderWasFlagged(long heldForMs) {
        tickFor(heldForMs, "NEW", "OTHER");
        tickFor(1_000, "OTHER");
        FakeSite site = shard.site(B);
        long begunAtNs = site.monotonicNs();
        rename(site);
        assertThat((long) site.desk.freshness().ageMs(site.epoch, 1, begunAtNs)).isGreaterThan(heldForMs + 990);
    }

    @Test
    void aPromptRenameMakesNothingStale() {
        tickFor(30, "NEW", "OTHER");
        shard.journal(RENAME);
        assertFreshThroughout();
    }

    @Test
    void norDoesAnAliasWhoseTicksTheJournalHasUnderAnotherName() {
        tickFor(2_000, "OLD", "NEW", "OTHER");
        shard.journal(RENAME);
        assertFreshThroughout();
    }

    private void assertFreshThroughout() {
        for (int ms = 0; ms < 500; ms++, shard.time.runMs(1)) {
            assertThat(shard.sites).allMatch(site -> site.holdersAgeMs(STOCK) < 250 && site.holdersAgeMs(OTHER) < 250);
        }
    }

    private void renameAndJudge(FakeSite site) {
        rename(site);
        for (int ms = 0; ms < 300; ms++, shard.time.runMs(1)) {
            long lackedForMs = (shard.time.nowNs - site.marks.get(STOCK).timeNs()) / MS - BETWEEN_TICKS_MS;
            assertThat((long) site.holdersAgeMs(STOCK)).isGreaterThanOrEqualTo(lackedForMs);
            assertThat(site.holdersAgeMs(OTHER)).isLessThan(250);
        }
        assertFreshThroughout();
    }

    /** Returns as this site has applied it. */
    private void rename(FakeSite site) {
        shard.journal(RENAME);
        site.applyUpTo(shard.journal.size());
    }

    private void tickFor(long ms, String... names) {
        symbols = List.of(names);
        shard.time.runMs(ms);
    }

    private void publish(FakeSite site) {
        if (!silent.get(site.number)) {
            Ticks ticks = new Ticks(
                    symbols.stream().mapToInt(name -> ~symbols.indexOf(name)).toArray(),
                    symbols,
                    symbols.stream().mapToLong(_ -> 100).toArray(),
                    symbols.stream().mapToLong(_ -> shard.time.nowNs).toArray());
            long sequence = ++sequences[site.number];
            site.publish(FeedMessage.whole("main", sequence, sequence == 1, shard.time.nowNs, ticks));
        }
    }
}
