package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.Inputs.account;
import static org.shortfall.ledger.Inputs.fill;
import static org.shortfall.ledger.Inputs.stock;

import java.util.function.IntFunction;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.shortfall.model.Input;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.Tag;
import org.shortfall.protocol.Records;

/** What a snapshot of many accounts keeps in the heap, and what a rehearsal leaves out. */
class LargeSnapshotTest {
    private static final int ACCOUNTS = 30_000;
    private static final int STOCKS = 10;

    private final Rig rig = new Rig(1, 1);
    private long requests;

    LargeSnapshotTest() {
        send(STOCKS, id -> stock("S" + id, 50));
        send(ACCOUNTS, id -> account("A" + id, 0));
        send(ACCOUNTS * STOCKS, id -> new OpeningPosition("A" + id / STOCKS, "main", "S" + id % STOCKS, 1 + id));
        rig.settle();
    }

    @Test
    void accountsThatFillsFrozeAreEncodedInManySlices() {
        Rig.Saved undisturbed = rig.snapshot();
        Rig.Saved saved = new Rig.Saved();
        int[] slices = {0};

        rig.ledger.snapshot(new SnapshotSink() {
            @Override
            public void begin(Tag tag) {}

            @Override
            public void write(byte[] chunk, Runnable written) {
                saved.write(chunk, written);
            }

            @Override
            public void offload(Runnable work) {
                slices[0]++;
                work.run();
            }

            @Override
            public void finish(Tag tag, StateDigest digest) {
                saved.finish(tag, digest);
            }
        });
        send(ACCOUNTS, id -> fill(1 + id, "A" + id, "S0", 1, 50));
        rig.settle();

        assertThat(saved.digest).isEqualTo(undisturbed.digest);
        assertThat(slices[0]).isGreaterThanOrEqualTo(ACCOUNTS * STOCKS / SnapshotJob.MOST_LOTS_IN_SLICE);
    }

    @Test
    void aRehearsalWritesOnlyAPartAndChangesNothing() {
        Rig.Saved before = rig.snapshot();
        Rig.Saved rehearsal = new Rig.Saved();

        rig.ledger.rehearseSnapshot(rehearsal);
        rig.settle();

        assertThat(rehearsal.digest).isNotNull();
        assertThat(bytesOf(rehearsal)).isLessThan(bytesOf(before) / 4);
        assertThat(rig.snapshot().digest).isEqualTo(before.digest);
    }

    @Test
    void itsSlicesAreBackgroundTasksAndInputsAreNot() {
        assertThat(rig.backgroundTasks).isZero();

        Rig.Saved saved = rig.snapshot();

        assertThat(rig.backgroundTasks).isGreaterThan(saved.chunks.size());
    }

    private static long bytesOf(Rig.Saved snapshot) {
        return snapshot.chunks.stream().mapToLong(chunk -> chunk.length).sum();
    }

    private void send(int count, IntFunction<Input> input) {
        IntStream.range(0, count)
                .mapToObj(input)
                .gather(Gatherers.windowFixed(Records.MAX_INPUTS))
                .forEach(inputs -> rig.ledger.apply(Rig.bytes(new Records(++requests, inputs))));
    }
}
