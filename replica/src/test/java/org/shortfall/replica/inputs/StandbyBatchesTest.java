package org.shortfall.replica.inputs;
import org.shortfall.model.Timing;
import org.shortfall.protocol.Records;
import org.shortfall.protocol.InputBatch;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import java.util.List;
import java.nio.ByteBuffer;
import static org.assertj.core.api.Assertions.assertThat;

class StandbyBatchesTest {
    private final Submission batch = new Submission(new InputBatch(7, 1, ByteBuffer.wrap(new Records(0, List.of()).encode())), 1, Priority.LIVE);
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
