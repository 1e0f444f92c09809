package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.shortfall.protocol.Restoration;

/** The deciding shard loses a batch that the other has taken, and decides anew. Times are in seconds. */
class RecoveredBatchesTest {
    private static final long NOW = 1_800_000_000;
    private static final long DAY = 86_400;

    private final ShardPair lost = new ShardPair();
    private final ShardPair recovered = new ShardPair();

    @Test
    void itsNextBatchIsTakenThoughTheLostOnesClockWasFast() {
        lost.decide(NOW + DAY, Rows.terms("X long_rate=0.4"));
        lost.carry();

        assertTakenAfterRecovery();
    }

    @Test
    @ExpectedToFail(
            value = "A recovery from before another that was made on a fast clock uses its batches' numbers again",
            withExceptions = AssertionError.class)
    void andThoughALostRecoverysClockWasFast() {
        lost.first.rig.apply(new Restoration(NOW + DAY));
        lost.decide(NOW + DAY, Rows.terms("X long_rate=0.4"));
        lost.carry();

        assertTakenAfterRecovery();
    }

    private void assertTakenAfterRecovery() {
        recovered.first.rig.apply(new Restoration(NOW + 60));
        recovered.decide(NOW + 70, Rows.terms("X long_rate=0.7"));
        recovered.first.rig.ledger.propagation().toSend(0).forEach(lost.second.rig::apply);

        assertThat(lost.second.listing("X").terms())
                .isEqualTo(recovered.first.listing("X").terms());
    }
}
