package org.shortfall.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.consensus.SimCluster.A;
import static org.shortfall.consensus.SimCluster.B;
import static org.shortfall.consensus.SimCluster.C;
import static org.shortfall.consensus.Timeline.MS;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A machine is put back to an image of its memory and disk. Its process is the same boot, still verified, and lacks what it acknowledged since. */
class MemoryImageTest {
    @Test
    void itDoesNotHelpToElectANodeThatLags() {
        SimCluster cluster = started(3);
        MemoryImage image = cluster.node(B).image();
        cluster.network.dropsBulkTo = C;
        assertThat(cluster.acceptsWrites()).isTrue();

        cluster.crash(A);
        image.restore();
        cluster.network.dropsBulkTo = -1;
        cluster.runMs(2000);

        assertThat(cluster.leader()).isEqualTo(Sequencer.NOBODY);
        cluster.start(A);
        cluster.awaitHealthy();
    }

    @Test
    @ExpectedToFail(
            value = "No running process has seen it further on, so it looks like one that was paused",
            withExceptions = AssertionError.class)
    void norOneThatHasBeenCutOffSinceTheImage() {
        SimCluster cluster = started(3);
        cluster.network.isolate(C);
        MemoryImage image = cluster.node(B).image();
        cluster.acceptsWrites();

        cluster.crash(A);
        cluster.checker.allowsLoss = true;
        cluster.runMs(100);
        image.restore();
        cluster.network.heal();
        cluster.runMs(2000);

        assertThat(cluster.leader()).isEqualTo(Sequencer.NOBODY);
    }

    @ParameterizedTest
    @CsvSource({"3,0", "3,1", "3,2", "9,0", "9,2", "9,4"})
    void itStartsAgainWithAnEmptyDiskAndCatchesUp(int voters, int restored) {
        SimCluster cluster = started(voters);
        cluster.startLoad(5 * MS);
        cluster.runMs(100);
        MemoryImage image = cluster.node(restored).image();
        cluster.runMs(500);

        SimNode old = image.restore();
        cluster.runMs(500);

        assertThat(old.events).anyMatch(event -> event.contains("image of its memory"));
        assertThat(cluster.node(restored)).isNotSameAs(old);
        cluster.awaitHealthy();
        cluster.awaitCommits();
    }

    private static SimCluster started(int voters) {
        SimCluster cluster = new SimCluster(5, voters).started();
        cluster.runMs(200);
        assertThat(cluster.leader()).isEqualTo(A);
        return cluster;
    }
}
