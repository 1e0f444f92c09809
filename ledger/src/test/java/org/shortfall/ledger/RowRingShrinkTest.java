package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RowRingShrinkTest {
    private static final int BURST = 100_001;

    private final RowRing ring = new RowRing();

    @Test
    void aBurstsMemoryIsGivenBackOnlyOnceItsRowsAreReadAndAnEpochIsQuiet() {
        int firstLength = ring.cells().length;
        burst();
        ring.shrinkIfIdle();
        ring.shrinkIfIdle();
        readAndRelease();

        burst();
        readAndRelease();
        ring.shrinkIfIdle();
        assertThat(ring.cells().length).isGreaterThan(firstLength);
        ring.shrinkIfIdle();
        assertThat(ring.cells().length).isEqualTo(firstLength);

        burst();
        readAndRelease();
    }

    private void burst() {
        for (int row = 0; row < BURST; row++) {
            ring.add(RowRing.TRADE, 0, 0, 0, ring.written(), 0);
        }
    }

    private void readAndRelease() {
        long[] cells = ring.cells();
        for (long row = ring.released(); row < ring.written(); row++) {
            assertThat(cells[RowRing.indexOf(row, cells) + 2]).isEqualTo(row);
        }
        ring.release(ring.written());
    }
}
