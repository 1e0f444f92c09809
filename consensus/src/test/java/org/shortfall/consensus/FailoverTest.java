package org.shortfall.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.consensus.SimCluster.A;
import static org.shortfall.consensus.SimCluster.B;
import static org.shortfall.consensus.SimCluster.C;
import static org.shortfall.consensus.Timeline.MS;

import java.util.Arrays;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Failover in simulated time: round trips of 2 and 35 ms with jitter, 0.1% loss, and fsyncs of about 1 ms. */
class FailoverTest {
    private static final int RUNS = 300;

    @Test
    void whenTheLeadersSiteGoesDarkCommitsResumeInTwoFarRoundTrips() {
        long[][] gaps = gapsMs("leader dark", _ -> {});
        assertThat(gaps[B][RUNS / 2]).isLessThanOrEqualTo(125);
        assertThat(gaps[B][RUNS - 1]).isLessThan(200);
        assertThat(gaps[C][RUNS - 1]).isLessThan(200);
    }

    @Test
    void itIsNoSlowerThanTheBudgetWhenTheFarSiteHasTheLongerLog() {
        long[][] gaps = gapsMs("far log longer", cluster -> {
            cluster.network.cut(A, B);
            cluster.runMs(3);
        });
        assertThat(gaps[B][RUNS - 1]).isLessThan(200);
        assertThat(gaps[C][RUNS - 1]).isLessThan(200);
    }

    @Test
    void noSurvivorIsOutOfTouchForAsLongAsTheFreshnessLimit() {
        long oldestNs = 0;
        for (int seed = 0; seed < 50; seed++) {
            SimCluster cluster = loaded(seed);
            cluster.network.isolate(A);
            for (int ms = 0; ms < 400; ms++) {
                cluster.runMs(1);
                oldestNs = Math.max(
                        oldestNs,
                        Math.max(cluster.node(B).contactAgeNs(), cluster.node(C).contactAgeNs()));
            }
        }
        System.out.println("oldest contact at a survivor: " + oldestNs / MS + " ms");
        assertThat(oldestNs).isLessThan(250 * MS);
    }

    @Test
    void twentyLossyMinutesPassWithoutAnElection() {
        SimCluster cluster = loaded(0);
        cluster.stopLoad();
        cluster.runMs(20L * 60 * 1000);
        assertThat(cluster.checker.terms).hasSize(1);
    }

    private static SimCluster loaded(long seed) {
        SimCluster cluster = new SimCluster(seed).started();
        cluster.network.loss = 0.001;
        cluster.startLoad(MS / 2);
        cluster.runMs(100 + seed % 50);
        return cluster;
    }

    /** For each survivor, in ascending order over the runs, the longest time between two entries being applied. */
    private static long[][] gapsMs(String name, Consumer<SimCluster> prelude) {
        long[][] gaps = new long[3][RUNS];
        LongStream.range(0, RUNS).parallel().forEach(seed -> {
            SimCluster cluster = loaded(seed);
            cluster.liveNodes().forEach(SimNode::resetProgressGap);
            prelude.accept(cluster);
            cluster.network.isolate(A);
            long oldEnd = cluster.sequencer(A).lastIndex();
            cluster.runMs(300);
            assertThat(cluster.checker.terms)
                    .as("one election, with no split vote")
                    .hasSize(2);
            for (int id = B; id <= C; id++) {
                assertThat(cluster.node(id).appliedIndex).isGreaterThan(oldEnd);
                gaps[id][(int) seed] = cluster.node(id).longestProgressGapNs / MS;
            }
        });
        for (int id = B; id <= C; id++) {
            Arrays.sort(gaps[id]);
            System.out.printf(
                    "%s, gap at site %d: median %d ms, worst %d ms%n",
                    name, id, gaps[id][RUNS / 2], gaps[id][RUNS - 1]);
        }
        return gaps;
    }
}
