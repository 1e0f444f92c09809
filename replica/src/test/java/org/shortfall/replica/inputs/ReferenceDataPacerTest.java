package org.shortfall.replica.inputs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.replica.inputs.ReferenceDataPacer.Sort.LITTLE_REFERENCE_DATA;
import static org.shortfall.replica.inputs.ReferenceDataPacer.Sort.MUCH_REFERENCE_DATA;
import static org.shortfall.replica.inputs.ReferenceDataPacer.Sort.STAMP;
import static org.shortfall.replica.inputs.ReferenceDataPacer.Sort.URGENT;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.shortfall.model.Timing;
import org.shortfall.protocol.service.Failure;
import org.shortfall.protocol.service.Reply;
import org.shortfall.replica.inputs.ReferenceDataPacer.Sort;
import org.shortfall.replica.inputs.Submissions.Call;

class ReferenceDataPacerTest {
    private final List<Call> sent = new ArrayList<>();
    private final Set<Long> withdrawn = new HashSet<>();
    private final List<Long> failed = new ArrayList<>();
    private long fillBatches;
    private long batches;
    private final ReferenceDataPacer pacer = new ReferenceDataPacer(sent::add, () -> fillBatches, Runnable::run);

    @Test
    void aBookLoadsAtFullSpeedWhileNoFillsArrive() {
        add(1, MUCH_REFERENCE_DATA, MUCH_REFERENCE_DATA);
        trade(0);
        pacer.tick(Timing.STUCK_NS);
        add(1, MUCH_REFERENCE_DATA, MUCH_REFERENCE_DATA);

        assertSent(1L, 2L, 3L, 4L);
    }

    @Test
    void eachConnectionHasOneLargeBatchOnItsWayAndKeepsItsOrder() {
        trade(0);
        add(1, MUCH_REFERENCE_DATA, LITTLE_REFERENCE_DATA, MUCH_REFERENCE_DATA, MUCH_REFERENCE_DATA, STAMP);
        add(2, LITTLE_REFERENCE_DATA, MUCH_REFERENCE_DATA);
        assertSent(1L, 5L, 6L, 7L);

        sent.getFirst().reply().fail(Failure.invalid("refused"));

        assertSent(1L, 5L, 6L, 7L, 2L, 3L);
    }

    @Test
    void aSlowBatchIsFollowedByAPause() {
        trade(0);
        add(1, MUCH_REFERENCE_DATA, MUCH_REFERENCE_DATA);
        trade(3 * Timing.ROUND_NS);
        sent.getFirst().reply().fail(Failure.invalid("refused"));

        trade(7 * Timing.ROUND_NS - 1);
        assertSent(1L);
        trade(7 * Timing.ROUND_NS);
        assertSent(1L, 2L);
    }

    @Test
    void aFillTakesTheReferenceDataAheadOfItAlong() {
        trade(0);
        add(1, MUCH_REFERENCE_DATA, MUCH_REFERENCE_DATA, MUCH_REFERENCE_DATA, URGENT);

        assertSent(1L, 2L, 3L, 4L);
    }

    @Test
    void aBatchThatGetsNoReplyDoesNotHoldUpTheRestForGood() {
        trade(0);
        add(1, MUCH_REFERENCE_DATA, MUCH_REFERENCE_DATA, MUCH_REFERENCE_DATA, MUCH_REFERENCE_DATA);

        withdrawn.add(1L);
        trade(1);
        assertSent(1L, 2L);

        trade(1 + Timing.STUCK_NS);
        assertSent(1L, 2L, 3L);
    }

    @Test
    void heldBatchesFailWhenTheShardRunsShortOfRoom() {
        trade(0);
        add(1, MUCH_REFERENCE_DATA, MUCH_REFERENCE_DATA, LITTLE_REFERENCE_DATA);

        pacer.withdrawHeld();
        trade(Timing.STUCK_NS);

        assertSent(1L);
        assertThat(failed).containsExactly(2L, 3L);
    }

    private void trade(long nowNs) {
        fillBatches++;
        pacer.tick(nowNs);
    }

    private void add(long connection, Sort... sorts) {
        for (Sort sort : sorts) {
            long id = ++batches;
            pacer.add(
                    new Call(
                            new byte[0],
                            connection,
                            Priority.LIVE,
                            null,
                            id,
                            false,
                            Reply.of(_ -> {}, _ -> failed.add(id)),
                            () -> withdrawn.contains(id)),
                    sort);
        }
    }

    private void assertSent(Long... ids) {
        assertThat(sent).extracting(Call::batchId).containsExactly(ids);
    }
}
