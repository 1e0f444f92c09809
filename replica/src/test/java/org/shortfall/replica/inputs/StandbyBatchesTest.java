package org.shortfall.replica.inputs;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.shortfall.model.Timing;
import org.shortfall.protocol.InputBatch;
import org.shortfall.protocol.Records;

class StandbyBatchesTest {
    private final Submission batch =
            new Submission(new InputBatch(7, 1, ByteBuffer.wrap(new Records(0, List.of()).encode())), 1, Priority.LIVE);
    private final StandbyBatches standby = new StandbyBatches();

    @BeforeEach
    void winAnElection() {
        standby.hold(StandbyBatches.encode(List.of(batch)), 0);
        assertThat(standby.take(0)).hasSize(1);
    }

    @Test
    void theCopyThatFollowsTheElectionIsAbsorbedOnce() {
        assertThat(standby.absorbs(batch, 1)).isTrue();
        assertThat(standby.absorbs(batch, 2)).isFalse();
    }

    @Test
    void aLaterResendIsJournaledAlthoughThatCopyWasLost() {
        assertThat(standby.absorbs(batch, Timing.FRESH_NS)).isFalse();
    }
}
