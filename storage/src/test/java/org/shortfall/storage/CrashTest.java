package org.shortfall.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.shortfall.storage.Recovery.Condition;

/** A crash at any step loses nothing that was synced, and is never taken for damage. */
class CrashTest {
    private final Set<Condition> conditionsSeen = EnumSet.noneOf(Condition.class);

    @Test
    void crashAtEachOperationOfTheDataFolder() {
        long operations = new Life(0).workedOnce().disk.operations();
        assertThat(operations).isGreaterThan(300);
        for (int step = 0; step < operations; step++) {
            for (boolean powerLoss : List.of(true, false)) {
                Life life = new Life(step);
                life.disk.crashAfter(step);
                life.workUntilCrash(new Random(1));
                life.crash(powerLoss);
                life.checkHistory();
            }
        }
        assertThat(conditionsSeen).containsExactly(Condition.CLEAN, Condition.TORN_TAIL);
    }

    @Test
    void crashAtEachOperationOfTheArchive() {
        long operations = new Life(0).workedOnce().archive.operations();
        assertThat(operations).isGreaterThan(50);
        for (int step = 0; step < operations; step++) {
            Life life = new Life(step);
            life.archive.crashAfter(step);
            life.workUntilCrash(new Random(1));
            life.crash(true);
            life.workUntilCrash(new Random(2));
            life.crash(false);
            life.checkHistory();
            assertThat(ArchiveRun.list(life.archive)).hasSize(1);
        }
    }

    @Test
    void crashesOnTopOfOneAnotherAndDuringRecovery() {
        for (int seed = 0; seed < 60; seed++) {
            Life life = new Life(seed);
            Random random = new Random(seed);
            for (int crash = 0; crash < 25; crash++) {
                life.disk.crashAfter(random.nextInt(random.nextBoolean() ? 10 : 120));
                life.workUntilCrash(random);
                life.crash(random.nextBoolean());
            }
            life.checkHistory();
        }
    }

    @Test
    void crashWhileAFolderIsMadeNeverLeavesItInitialisedButIncomplete() {
        long operations = TestNode.initialisedDisk(0).operations();
        for (int seed = 0; seed < 10 * operations; seed++) {
            SimulatedDisk disk = new SimulatedDisk(seed);
            disk.crashAfter(seed % operations);
            try {
                DataFolder.initialise(disk, TestNode.IDENTITY);
            } catch (SimulatedDisk.Crash e) {
                disk.losePower();
            }
            try (TestNode node = new TestNode(disk, TestNode.SMALL)) {
                if (node.folder.origin() == Origin.INITIALISED) {
                    assertThat(node.recovery.condition()).isEqualTo(Condition.CLEAN);
                }
                node.write(1);
            }
        }
    }

    /** One folder through many starts, and what was promised about it. */
    private final class Life {
        final SimulatedDisk disk;
        final SimulatedDisk archive;
        long syncedIndex;
        long syncedState;
        long firstGapAfter = Long.MAX_VALUE;

        Life(long seed) {
            disk = new SimulatedDisk(seed);
            disk.restore(TestNode.initialisedDisk(seed));
            archive = new SimulatedDisk(seed);
        }

        Life workedOnce() {
            workUntilCrash(new Random(1));
            return this;
        }

        void workUntilCrash(Random random) {
            try {
                TestNode node = start();
                for (int i = 0; i < 90; i++) {
                    step(node, random, i);
                }
            } catch (SimulatedDisk.Crash expected) {
                // The caller says what kind of crash it was.
            }
        }

        void crash(boolean powerLoss) {
            List.of(disk, archive).forEach(powerLoss ? SimulatedDisk::losePower : SimulatedDisk::killProcess);
        }

        /** From any kept snapshot the entries run without a hole, and from the very first they reach the first gap. */
        void checkHistory() {
            try (TestNode node = start()) {
                node.write(1);
                History history = History.open(disk, archive);
                history.snapshots().forEach(id -> TestNode.entriesOf(history.from(id.position())));
                assertThat(TestNode.entriesOf(history.from(0)))
                        .hasSizeGreaterThanOrEqualTo((int) Math.min(firstGapAfter, node.lastIndex));
                assertThat(TestNode.entriesOf(History.open(disk, null).from(Long.MAX_VALUE)))
                        .endsWith(node.lastIndex);
            }
        }

        private TestNode start() {
            TestNode node =
                    new TestNode(disk, TestNode.SMALL.withHistoryBytes(250_000).withArchive(() -> archive));
            assertThat(node.recovery.condition()).as(node.recovery.detail()).isNotEqualTo(Condition.DAMAGED);
            assertThat(node.lastIndex).isGreaterThanOrEqualTo(syncedIndex);
            assertThat(node.state).isGreaterThanOrEqualTo(syncedState);
            conditionsSeen.add(node.recovery.condition());
            promise(node);
            return node;
        }

        private void step(TestNode node, Random random, int step) {
            node.append(1 + random.nextInt(3));
            if (random.nextInt(40) == 0) {
                node.saveState(node.state + 1);
            }
            node.journal.sync();
            promise(node);
            if (random.nextInt(3) > 0) {
                node.runBackground();
            }
            if (step == 40) {
                firstGapAfter = Math.min(firstGapAfter, node.lastIndex);
                node.installFromPeer(node.lastIndex + 100);
                promise(node);
            } else if (random.nextInt(8) == 0) {
                node.snapshot();
            }
        }

        private void promise(TestNode node) {
            syncedIndex = node.lastIndex;
            syncedState = node.state;
        }
    }
}
