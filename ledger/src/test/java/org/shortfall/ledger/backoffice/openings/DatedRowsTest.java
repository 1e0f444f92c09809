package org.shortfall.ledger.backoffice.openings;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SortedSet;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.shortfall.ledger.snapshot.Items;
import org.shortfall.protocol.ByteWriter;

class DatedRowsTest {
    @Test
    void aSnapshotHasEachRowOnceAndInOrderWhateverIsAddedLater() {
        SplittableRandom random = new SplittableRandom(1);
        DatedRows rows = new DatedRows();
        SortedSet<Long> model = new TreeSet<>();
        Runnable addSome =
                () -> random.longs(1 + random.nextInt(400), -3000, 3000).forEach(row -> {
                    assertThat(rows.has(0, row)).isEqualTo(!model.add(row));
                    rows.add(0, row);
                });
        addSome.run();
        for (int round = 0; round < 50; round++) {
            Items frozen = rows.freeze();
            ByteWriter expected = new ByteWriter().varint(0).varint(model.size());
            model.forEach(expected::i64);
            addSome.run();

            ByteWriter written = new ByteWriter();
            frozen.writer().accept(written, 0);

            assertThat(written.toArray()).isEqualTo(expected.toArray());
        }
    }
}
