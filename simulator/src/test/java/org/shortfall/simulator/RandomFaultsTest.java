package org.shortfall.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.simulator.Timeline.SECOND;

import java.util.Arrays;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.LongConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.shortfall.replica.ReplicaSettings;

/** Set {@code simulator.first} and {@code simulator.seeds} to run others, and {@code simulator.trace} to watch one. */
class RandomFaultsTest {
    private static final long FIRST = Long.getLong("simulator.first", 1);
    private static final long SEEDS = Long.getLong("simulator.seeds", 2000);
    private static final int ENOUGH_FAILURES = 10;

    @Test
    void everyPromiseHoldsThroughRandomFaults() {
        requireNoFailure(SEEDS, RandomFaultsTest::run);
    }

    @Test
    void alsoWhileArchivesHangAndLinksAreNarrow() {
        requireNoFailure(Math.ceilDiv(SEEDS, 8), seed -> run(seed, Faults::withOutages));
    }

    @Test
    void alsoWhileLedgersHangHeapsFillAndArchivesFail() {
        requireNoFailure(
                Math.ceilDiv(SEEDS, 8),
                seed -> run(seed, faults -> faults.withOutages().withStuckNodes()));
    }

    @Test
    void alsoWhileTheIndexAndTheSnapshotsHang() {
        requireNoFailure(Math.ceilDiv(SEEDS, 8), seed -> run(seed, Faults::withHungFiles));
    }

    /** The other runs have small windows, and pair early. */
    @Test
    void alsoWithTheShippedSettings() {
        requireNoFailure(Math.ceilDiv(SEEDS, 20), seed -> run(new Simulation(seed, true), UnaryOperator.identity()));
    }

    @Test
    void alsoInAPairThatTheShippedSettingsFormed() {
        requireNoFailure(Math.ceilDiv(SEEDS, 40), seed -> run(new Simulation(seed, true), Faults::afterPairing));
    }

    @Test
    void alsoWithNineVoters() {
        requireNoFailure(Math.ceilDiv(SEEDS, 8), seed -> run(Simulation.ofNine(seed), UnaryOperator.identity()));
    }

    @Test
    void alsoWithNineVotersWhileLedgersAndFilesHang() {
        requireNoFailure(
                Math.ceilDiv(SEEDS, 40),
                seed -> run(
                        Simulation.ofNine(seed),
                        faults -> faults.withOutages().withStuckNodes().withHungFiles()));
    }

    @Test
    void alsoWithNineVotersAndTheShippedSettings() {
        OptionalLong snapshotEveryBytes = OptionalLong.of(ReplicaSettings.SNAPSHOT_EVERY_BYTES);
        requireNoFailure(
                Math.ceilDiv(SEEDS, 80),
                seed -> run(
                        new Simulation(seed, true, snapshotEveryBytes, 9),
                        seed % 2 == 0 ? Faults::afterPairing : UnaryOperator.identity()));
    }

    private static void requireNoFailure(long seeds, LongConsumer run) {
        Queue<String> failures = new ConcurrentLinkedQueue<>();
        LongStream.range(FIRST, FIRST + seeds)
                .parallel()
                .filter(_ -> failures.size() < ENOUGH_FAILURES)
                .forEach(seed -> {
                    try {
                        run.accept(seed);
                    } catch (RuntimeException | AssertionError e) {
                        failures.add("seed " + seed + ": " + e + " at "
                                + Arrays.stream(e.getStackTrace()).limit(6).toList());
                    }
                });
        assertThat(String.join("\n", failures)).isEmpty();
    }

    @Test
    void aRunReplaysFromItsSeed() {
        for (long seed = FIRST; seed < FIRST + Math.min(SEEDS, 10); seed++) {
            assertThat(run(seed)).isEqualTo(run(seed));
        }
    }

    private static long run(long seed) {
        return run(seed, UnaryOperator.identity());
    }

    private static long run(long seed, UnaryOperator<Faults> more) {
        return run(new Simulation(seed), more);
    }

    private static long run(Simulation simulation, UnaryOperator<Faults> more) {
        more.apply(new Faults(simulation)).strikeFor(3 * SECOND);
        simulation.healAndCheck();
        assertThat(simulation.voters)
                .as("no replica's state may ever differ")
                .allMatch(machine -> machine.rebuilds == 0);
        return simulation.timeline.fingerprint();
    }
}
