package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class RowRingTest {
    private final RowRing ring = new RowRing();

    @Test
    void aRingThatIsReadInTimeNeverGrows() {
        long[] cells = ring.cells();
        for (int round = 0; round < 20; round++) {
            write(10_000);
            readUntil(ring.written());
        }
        assertThat(ring.cells().length).isEqualTo(cells.length);
    }

    @Test
    void aRingThatGrowsAfterItHasWrappedKeepsEveryUnreadRow() {
        write(15_000);
        readUntil(9_999);
        write(100_000);
        readUntil(ring.written());
    }

    @Test
    void aReaderOnAnotherThreadSeesEachRowAsItWasWritten() {
        long rows = 500_000;
        AtomicLong handedOver = new AtomicLong();
        CompletableFuture<Void> reader = CompletableFuture.runAsync(() -> {
            while (ring.released() < rows) {
                readUntil(handedOver.get());
                LockSupport.parkNanos(1);
            }
        });
        while (ring.written() < rows) {
            write(1_000);
            handedOver.set(ring.written());
        }
        reader.join();
    }

    @Test
    void rowsAreNeverReadTwice() {
        write(2);
        ring.release(2);
        assertThatIllegalStateException().isThrownBy(() -> ring.release(1));
    }

    private void write(int rows) {
        for (int left = rows; left > 0; left--) {
            ring.add(RowRing.TRADE, 1, 2, 3, ring.written(), -ring.written());
        }
    }

    private void readUntil(long endRow) {
        long[] cells = ring.cells();
        for (long row = ring.released(); row < endRow; row++) {
            assertThat(cells[RowRing.indexOf(row, cells) + 2]).isEqualTo(row);
            assertThat(cells[RowRing.indexOf(row, cells) + 3]).isEqualTo(-row);
        }
        ring.release(endRow);
    }
}
