package org.shortfall.prices;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RehearsalTest {
    /** If its feeds were refused or its epochs never cut, it would warm nothing. */
    @Test
    void itsLastLeaderJournalsFreshPricesOfEveryFeed() {
        assertThat(Rehearsal.run(new SplittableRandom(1))).isLessThan(50);
    }
}
