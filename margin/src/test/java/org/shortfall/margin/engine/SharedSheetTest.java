package org.shortfall.margin.engine;

import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.shortfall.model.Version;

/**
 * Books that share a sheet equal the reference, however their work interleaves. They are also given fills, and asked for values, while their
 * own markets are ahead of the sheet.
 */
class SharedSheetTest {
    @Property(tries = 150, seed = "1", shrinking = ShrinkingMode.OFF)
    void booksThatTakeTurns(@ForAll long seed) {
        new RandomDay(team(seed, false), seed, 9, 12, 8, 0.02, 0.05)
                .withDoubts()
                .withBursts()
                .run(300);
        RandomDay.ofChains(team(seed, false), seed, 9, 24, 8, 0.02)
                .withNewGroupsAndMultipliers()
                .run(300);
    }

    @Property(tries = 40, seed = "15", shrinking = ShrinkingMode.OFF)
    void spanFilesAndHouseSchedules(@ForAll long seed) {
        new RandomDay(team(seed, false), seed, 9, 12, 8, 0.02, 0.05)
                .withSpanFiles()
                .withSchedules()
                .withBursts()
                .run(300);
        RandomDay.ofChains(team(seed, true), seed, 9, 24, 8, 0)
                .withSchedules()
                .withNewGroupsAndMultipliers()
                .run(200);
    }

    @Property(tries = 150, seed = "5", shrinking = ShrinkingMode.OFF)
    void valuesAtTheLimits(@ForAll long seed) {
        new RandomDay(team(seed, false), seed, 4, 40, 60, 0.03, 0).run(200);
        new RandomDay(team(seed, false), seed, 6, 10, 6, 0.3, 0).run(200);
    }

    @Property(tries = 12, seed = "2", shrinking = ShrinkingMode.OFF)
    void booksOfSeveralTiles(@ForAll long seed, @ForAll boolean hasThreads) {
        new RandomDay(team(seed, hasThreads), seed, 12, 1_200, 150, 0, 0.002)
                .withBursts()
                .withNewGroupsAndMultipliers()
                .run(160);
    }

    @Property(tries = 40, seed = "3", shrinking = ShrinkingMode.OFF)
    void booksOnTheirOwnThreads(@ForAll long seed) {
        RandomDay.ofChains(team(seed, true), seed, 12, 60, 2, 0).withBursts().run(200);
    }

    @Property(tries = 60, seed = "4", shrinking = ShrinkingMode.OFF)
    void optionsWithRatesAndVolatilitiesUnderEachVersion(@ForAll long seed, @ForAll Version version) {
        RandomDay.withRatesAndVolatilities(team(seed, false), seed)
                .firstUpgradingTo(version)
                .run(400);
    }

    /** Tiles are tiny, so that many rounds sweep only some of them, and many classes span several. Half the teams always sweep by owners. */
    private static Books team(long seed, boolean hasThreads) {
        return new Books(2 + Math.floorMod(seed, 3), 1 + (int) (seed & 1), (seed & 2) == 0 ? 0 : 4, hasThreads);
    }
}
