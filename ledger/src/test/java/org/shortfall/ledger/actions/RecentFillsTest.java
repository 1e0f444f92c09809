package org.shortfall.ledger.actions;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.shortfall.ledger.snapshot.Items;
import org.shortfall.model.TradeDays;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;
import org.shortfall.protocol.QuantityCode;

class RecentFillsTest {
    private final RecentFills fills = new RecentFills(_ -> true, (_, timeNs, _) -> timeNs);
    private long timeNs;

    private void add(int count) {
        for (int i = 0; i < count; i++) {
            timeNs++;
            fills.add(i, 1, i % 1000, QuantityCode.of(-i), 7L * i, timeNs, TradeDays.NONE, timeNs);
        }
    }

    @Test
    void aSnapshotIsNotChangedByTheFillsThatPushItsOwnOut() {
        add(RecentFills.KEPT + 5000);
        List<RecentFills.Trade> kept = fills.since(0, only(3));
        long forgottenNs = fills.forgottenUntilNs(3);
        Items frozen = fills.freeze();

        add(2 * RecentFills.KEPT + 5000);
        RecentFills restored = new RecentFills(_ -> true, (_, timeNs, _) -> timeNs);
        for (int index = 0; index < frozen.count(); index++) {
            ByteWriter item = new ByteWriter();
            frozen.writer().accept(item, index);
            if (item.size() > 0) {
                restored.restore(new ByteReader(item.toArray()));
            }
        }

        assertThat(restored.since(0, only(3))).isEqualTo(kept);
        assertThat(restored.forgottenUntilNs(3))
                .isEqualTo(forgottenNs)
                .isEqualTo(kept.getFirst().timeNs() - 1000);
    }

    @Test
    void findsAnInstrumentsFillsHoweverManyCameBetweenTwoQuestions() {
        SplittableRandom random = new SplittableRandom(1);
        for (int count : new int[] {0, 1, 1023, 3000, RecentFills.KEPT - 2000, 5, RecentFills.KEPT + 1024, 70_000}) {
            add(count);
            if (count == 5) {
                int both =
                        fills.since(0, only(3)).size() + fills.since(0, only(4)).size();
                fills.replaceInstrument(4, 3);
                assertThat(fills.since(0, only(3))).hasSize(both);
                assertThat(fills.since(0, only(4))).isEmpty();
            }
            long sinceNs = Math.max(1, timeNs - random.nextInt(2 * RecentFills.KEPT));
            BitSet chosen = only(3);
            chosen.set(0);
            List<RecentFills.Trade> searched = new ArrayList<>();
            fills.copyAfter(sinceNs - 1).accept((trade, _) -> searched.add(trade));
            searched.removeIf(trade -> !chosen.get(trade.instrument()));

            assertThat(fills.since(sinceNs, chosen))
                    .isEqualTo(searched)
                    .hasSizeGreaterThanOrEqualTo(Math.min(count, 1));
        }
    }

    private static BitSet only(int instrument) {
        BitSet set = new BitSet();
        set.set(instrument);
        return set;
    }

    @Test
    void aMisdatedFillBlocksSplitsOnlyBriefly() {
        fills.add(0, 0, 5000, 1, 1, Long.MAX_VALUE, TradeDays.NONE, 0);
        add(RecentFills.KEPT + 5000);

        assertThat(fills.forgottenUntilNs(5000)).isLessThan(61_000_000_000L);
    }
}
