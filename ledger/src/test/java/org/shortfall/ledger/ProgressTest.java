package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.Inputs.account;
import static org.shortfall.ledger.Inputs.epoch;
import static org.shortfall.ledger.Inputs.fill;
import static org.shortfall.ledger.Inputs.fills;
import static org.shortfall.ledger.Inputs.stock;

import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ProgressTest {
    private static final int BODIES = 300;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5})
    void aBodyCountsAsFinishedOnlyOnceItAndAllBeforeItAreAnswered(int workers) {
        Rig rig = new Rig(workers, workers);
        rig.apply(stock("S", 10), account("a0", 100), account("a1", 100), account("a2", 100));
        long first = rig.ledger.finishedBodies();
        BitSet answered = new BitSet();
        long finished = 0;
        for (int body = 0; body < BODIES || rig.step(); body++) {
            int index = body;
            if (body < BODIES && body % 10 == 9) {
                rig.ledger.apply(Rig.bytes(epoch(0, 10, body)));
                answered.set(index);
            } else if (body < BODIES) {
                rig.ledger.apply(
                        Rig.bytes(fills(List.of(fill(body, "a" + body % 3, "S", 1, 10)))),
                        true,
                        _ -> answered.set(index));
            }
            for (int steps = body % 7; steps > 0; steps--) {
                rig.step();
            }
            long now = rig.ledger.finishedBodies() - first;
            assertThat(now).isBetween(finished, (long) answered.nextClearBit(0));
            finished = now;
        }
        assertThat(rig.ledger.finishedBodies() - first).isEqualTo(BODIES);
    }
}
