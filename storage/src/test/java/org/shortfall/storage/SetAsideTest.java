package org.shortfall.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.shortfall.storage.TestNode.IDENTITY;
import static org.shortfall.storage.TestNode.SMALL;

import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** However often it is interrupted, setting a folder aside ends with none of its old files in use, and none lost. */
class SetAsideTest {
    private static final int SNAPSHOTS = 5;

    enum Harm {
        DIVERGED("diverged", disk -> SetAside.DIVERGED.condemn(disk)),
        IDENTITY_FLIPPED("damaged", disk -> disk.flipBit("identity", 100)),
        IDENTITY_DELETED("damaged", disk -> {
            disk.delete("identity");
            disk.syncFolder();
        });

        final String evidence;

        @SuppressWarnings("ImmutableEnumChecker")
        final Consumer<SimulatedDisk> strike;

        Harm(String evidence, Consumer<SimulatedDisk> strike) {
            this.evidence = evidence;
            this.strike = strike;
        }
    }

    @ParameterizedTest
    @EnumSource
    void crashAtEachStepAndAgainInTheNextStarts(Harm harm) {
        SimulatedDisk harmed = new SimulatedDisk(0);
        work(harmed, 2 * SNAPSHOTS);
        harm.strike.accept(harmed);
        work(harmed, SNAPSHOTS);
        List<String> files = harmed.list().stream()
                .filter(name -> !name.startsWith("spare-"))
                .toList();
        harm.strike.accept(harmed);

        long steps = stepsToStart(harmed.copy());
        assertThat(steps).isGreaterThan(2L * files.size());
        for (int seed = 0; seed < 6 * steps; seed++) {
            SimulatedDisk disk = harmed.copy();
            Random random = new Random(seed);
            crashWhileStarting(disk, seed % steps, random);
            for (int again = random.nextInt(3); again > 0; again--) {
                crashWhileStarting(disk, random.nextLong(steps), random);
            }
            requireEmptyStart(disk);
            assertThat(disk.subfolder(harm.evidence).list()).isEqualTo(files);
        }
    }

    @Test
    void aFolderThatIsBeingCondemnedIsWholeOrEmpty() {
        SimulatedDisk used = TestNode.initialisedDisk(0);
        long lastIndex = work(used, SNAPSHOTS);
        for (int seed = 0; seed < 20; seed++) {
            SimulatedDisk disk = used.copy();
            DataFolder folder = DataFolder.open(disk, IDENTITY, SMALL, _ -> {});
            disk.crashAfter(seed % 2);
            assertThatThrownBy(folder::condemnAsDiverged).isInstanceOf(SimulatedDisk.Crash.class);
            disk.losePower();
            try (TestNode node = new TestNode(disk, SMALL)) {
                assertThat(node.lastIndex).isEqualTo(node.folder.origin() == Origin.REBUILT ? 0 : lastIndex);
            }
        }
    }

    @ParameterizedTest
    @EnumSource
    void onAFullDiskOldHistoryMakesRoomButTheLatestStateStays(Harm harm) {
        SimulatedDisk harmed = TestNode.initialisedDisk(0);
        long lastIndex = work(harmed, 2 * SNAPSHOTS);
        harm.strike.accept(harmed);

        long steps = stepsToStart(full(harmed));
        for (int seed = 0; seed < 3 * steps; seed++) {
            SimulatedDisk disk = full(harmed);
            crashWhileStarting(disk, seed % steps, new Random(seed));
            requireEmptyStart(disk);
            Disk evidence = disk.subfolder(harm.evidence);
            SnapshotFile newest = SnapshotFile.list(evidence).getLast();
            List<Segment> since = Segment.holdingAllAfter(newest.id().index(), Segment.list(evidence));
            assertThat(TestNode.entriesOf(new Replay(newest, since, Long.MAX_VALUE)))
                    .endsWith(lastIndex);
        }
    }

    @Test
    void aDiskThatFillsLaterGetsRoomAtTheNextStart() {
        SimulatedDisk disk = TestNode.initialisedDisk(0);
        work(disk, 2 * SNAPSHOTS);
        SetAside.DIVERGED.condemn(disk);
        work(disk, 1);
        assertThat(SnapshotFile.list(disk.subfolder("diverged"))).hasSizeGreaterThan(2);

        disk.setCapacityBytes(disk.usedBytes());
        try (TestNode node = new TestNode(disk, SMALL)) {
            assertThat(node.events).singleElement().asString().contains("short of space");
            node.write(5);
            node.snapshot();
        }
        assertThat(History.open(disk.subfolder("diverged"), null).snapshots()).hasSize(2);
    }

    private static long work(SimulatedDisk disk, int snapshots) {
        try (TestNode node = new TestNode(disk, SMALL.withHistoryBytes(1_000_000))) {
            for (int i = 0; i < snapshots; i++) {
                node.write(5);
                node.snapshot();
            }
            node.saveState(7);
            node.write(2);
            return node.lastIndex;
        }
    }

    private static SimulatedDisk full(SimulatedDisk disk) {
        SimulatedDisk copy = disk.copy();
        copy.setCapacityBytes(copy.usedBytes());
        return copy;
    }

    private static long stepsToStart(SimulatedDisk disk) {
        requireEmptyStart(disk);
        return disk.operations();
    }

    private static void crashWhileStarting(SimulatedDisk disk, long step, Random random) {
        disk.crashAfter(step);
        try {
            requireEmptyStart(disk);
        } catch (SimulatedDisk.Crash expected) {
            // Either kind of crash follows.
        }
        if (random.nextBoolean()) {
            disk.losePower();
        } else {
            disk.killProcess();
        }
    }

    private static void requireEmptyStart(SimulatedDisk disk) {
        TestNode node = new TestNode(disk, SMALL);
        assertThat(node.folder.origin()).isEqualTo(Origin.REBUILT);
        assertThat(node.lastIndex).isZero();
        assertThat(node.state).isZero();
        node.close();
    }
}
