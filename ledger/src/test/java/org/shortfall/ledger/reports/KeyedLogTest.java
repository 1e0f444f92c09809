package org.shortfall.ledger.reports;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;
import org.shortfall.ledger.snapshot.Items;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;

class KeyedLogTest {
    private long spilledBytes;

    private final Spill counting = () -> new Spill.Area() {
        private long ownBytes;

        @Override
        public ByteBuffer allocate(int sizeBytes) {
            ownBytes += sizeBytes;
            spilledBytes += sizeBytes;
            return ByteBuffer.allocate(sizeBytes);
        }

        @Override
        public void free() {
            spilledBytes -= ownBytes;
        }
    };

    private static byte[] bytes(long number) {
        return new ByteWriter().varint(number).toArray();
    }

    @Test
    void aSmallLogTakesNoDiskAndKeepsItsRecordsAsItGrows() {
        KeyedLog log = new KeyedLog(counting);
        log.put(bytes(0), bytes(0));
        assertThat(spilledBytes).isZero();
        assertThat(log.sizeBytes()).isLessThan(100);
        for (int n = 1; n < 100_000; n++) {
            log.put(bytes(n), bytes(7L * n));
            assertThat(log.get(bytes(n / 2))).isEqualTo(bytes(7L * (n / 2)));
        }
        assertThat(spilledBytes).isEqualTo(log.sizeBytes());
    }

    @Test
    void aDroppedLogIsFreedOnceNoSnapshotReadsIt() {
        KeyedLog log = new KeyedLog(counting);
        for (int n = 0; n < 10_000; n++) {
            log.put(bytes(n), bytes(n));
        }
        Items frozen = log.freeze();
        log.release();
        assertThat(spilledBytes).isPositive();
        KeyedLog restored = new KeyedLog(Spill.HEAP);
        for (int page = 0; page < frozen.count(); page++) {
            ByteWriter item = new ByteWriter();
            frozen.writer().accept(item, page);
            restored.restore(new ByteReader(item.toArray()), _ -> {});
        }
        frozen.release().run();
        assertThat(spilledBytes).isZero();
        assertThat(restored.get(bytes(9_999))).isEqualTo(bytes(9_999));
    }
}
