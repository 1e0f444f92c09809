package org.shortfall.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.consensus.AwakeClock.MS;
import static org.shortfall.consensus.SimCluster.A;
import static org.shortfall.consensus.SimCluster.B;
import static org.shortfall.consensus.SimCluster.C;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The failures that nine voters are for, and what they cost beside three, in simulated time. */
class NineVotersTest {
    @Test
    void withAMetroReplicaDeadCommitsStayInTheMetro() {
        Seeds.run(20, seed -> {
            SimCluster cluster = loaded(seed, 9);
            cluster.crash(A);
            cluster.runMs(1500);
            assertThat(cluster.leader()).isEqualTo(B);
            assertThat(cluster.awaitCommits()).isLessThan(10);
        });
    }

    @Test
    void aDarkSiteAndAtOnceTheLossOfASurvivorNeedNoOperator() {
        Seeds.run(20, seed -> {
            SimCluster cluster = loaded(seed, 9);
            cluster.network.isolate(A);
            cluster.runMs(seed * 10);
            cluster.crash(B);
            cluster.await("the far replica's lead", 2000, () -> cluster.leader() == C);
            assertThat(cluster.acceptsWrites()).isTrue();
            cluster.restartWith(B, SimDisk.empty());
            cluster.await("its repair", 5000, () -> cluster.status(B).verified());
        });
    }

    /** As when a firewall keeps one host from most witnesses' ports. */
    @Test
    void aPreferredReplicaThatReachesTooFewVotersDoesNotKeepTheOthersFromElecting() {
        Seeds.run(20, seed -> {
            SimCluster cluster = loaded(seed, 9);
            cluster.crash(B);
            IntStream.range(5, 9).forEach(witness -> cluster.network.cut(A, witness));
            cluster.await("the far replica's lead", 2000, () -> cluster.leader() == C);
            long term = cluster.sequencer(C).term();
            cluster.runMs(3000);
            assertThat(cluster.sequencer(C).term()).isEqualTo(term);
        });
    }

    @Test
    void witnessesDoNotBeginAForkedShardWhoseNodesLackItsAccounts() {
        Seeds.run(5, seed -> {
            SimCluster cluster = new SimCluster(seed, 9);
            cluster.parent = new SimParent(cluster);
            cluster.parent.isUp = false;
            Arrays.setAll(cluster.disks, _ -> SimDisk.empty());
            IntStream.range(0, 9).forEach(cluster::start);
            List.of(A, B, C).forEach(id -> cluster.sequencer(id).setAwaitsFirstState(true));
            for (int id : List.of(A, B, C)) {
                cluster.runMs(1000);
                cluster.node(id).run(() -> cluster.sequencer(id).attest(0));
            }
            cluster.runMs(5000);
            assertThat(cluster.checker.terms).isEmpty();
        });
    }

    @Test
    void aColdStartTakesAnyEight() {
        Seeds.run(9, seed -> {
            SimCluster cluster = loaded(seed, 9);
            IntStream.range(0, 9).forEach(cluster::crash);
            IntStream.range(2, 9).forEach(id -> cluster.start((int) (seed + id) % 9));
            assertThat(cluster.acceptsWrites()).isFalse();
            cluster.start((int) (seed + 1) % 9);
            cluster.awaitHealthy();
            assertThat(cluster.acceptsWrites()).isTrue();
        });
    }

    @Test
    void aSiteWithThreeOldDisksElectsNobodyWithOneThatLags() {
        Seeds.run(10, seed -> {
            SimCluster cluster = loaded(seed, 9);
            List<SimDisk> old = Arrays.stream(cluster.disks).map(SimDisk::copy).toList();
            cluster.network.isolate(C);
            cluster.runMs(200);
            cluster.network.heal();
            cluster.network.isolate(A);
            site(B).forEach(id -> cluster.restartWith(id, old.get(id)));
            cluster.runMs(2000);
            assertThat(cluster.leader()).isEqualTo(Sequencer.NOBODY);
            cluster.network.heal();
            cluster.awaitHealthy();
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {A, B})
    void eitherSiteOfAPairMayReturnWithEmptyDisksWhileTheThirdIsDark(int lost) {
        Seeds.run(4, seed -> {
            SimCluster cluster = paired(seed);
            site(lost).forEach(id -> cluster.restartWith(id, SimDisk.empty()));
            cluster.awaitCommits();
            cluster.network.heal();
            awaitStage(cluster, C, SiteMode.Stage.OPEN);
            cluster.network.isolate(lost);
            cluster.runMs(500);
            assertThat(cluster.acceptsWrites()).isTrue();
        });
    }

    @Test
    void whenAPairedSiteIsDestroyedAnOperatorLetsTheOtherTwoGoOn() {
        Seeds.run(4, seed -> {
            SimCluster cluster = paired(seed);
            site(A).forEach(cluster::crash);
            cluster.runMs(100);
            cluster.network.heal();
            assertThat(cluster.acceptsWrites()).isFalse();
            cluster.node(B).run(() -> cluster.sequencer(B).attest(0));
            cluster.awaitCommits();
            site(A).forEach(id -> cluster.restartWith(id, SimDisk.empty()));
            cluster.awaitHealthy();
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 9})
    void aDarkLeaderIsUsuallyReplacedWithinTheLimits(int voters) {
        int runs = 200;
        long[][] figures = new long[3][runs];
        IntStream.range(0, runs).parallel().forEach(seed -> {
            SimCluster cluster = loaded(seed, voters);
            cluster.network.loss = 0.001;
            cluster.liveNodes().forEach(SimNode::resetProgressGap);
            cluster.network.isolate(A);
            for (int ms = 0; ms < 700; ms++) {
                cluster.runMs(1);
                long ageNs =
                        Math.max(cluster.node(B).contactAgeNs(), cluster.node(C).contactAgeNs());
                figures[0][seed] = Math.max(figures[0][seed], ageNs / MS);
            }
            figures[B][seed] = cluster.node(B).longestProgressGapNs / MS;
            figures[C][seed] = cluster.node(C).longestProgressGapNs / MS;
        });
        List<String> names = List.of("oldest contact", "gap at B", "gap at C");
        for (int each = 0; each < 3; each++) {
            long[] sorted = Arrays.stream(figures[each]).sorted().toArray();
            System.out.printf(
                    "%d voters, %s: median %d ms, p95 %d, worst %d%n",
                    voters, names.get(each), sorted[runs / 2], sorted[runs * 95 / 100], sorted[runs - 1]);
            assertThat(sorted[runs / 2]).isLessThan(each == 0 ? 250 : 150);
        }
    }

    @Test
    void theFarLinkCarriesEachEntryOnce() {
        long[] farBytes =
                IntStream.of(3, 9).mapToLong(NineVotersTest::farBytesOfASecond).toArray();
        System.out.printf("far-link bytes: 3 voters, %d; 9 voters, %d%n", farBytes[0], farBytes[1]);
        assertThat(farBytes[1]).isLessThan(farBytes[0] * 11 / 10);
    }

    @Test
    void aNodeNamesTheWaitOfWitnessesThatStoodStillAndAttestingItEndsThat() {
        SimCluster cluster = paired(1);
        site(B).forEach(cluster::crash);
        site(A).skip(1).forEach(witness -> cluster.node(witness).pause(1500 * MS));
        cluster.runMs(2000);
        site(B).forEach(voter -> cluster.restartWith(voter, SimDisk.empty()));
        cluster.runMs(5000);
        assertThat(cluster.leader()).isEqualTo(Sequencer.NOBODY);
        assertThat(cluster.status(A).waitingFor()).contains("stood still", "attest");
        assertThat(cluster.sequencer(A).canBeAttested()).isTrue();

        cluster.node(A).run(() -> cluster.sequencer(A).attest(0));

        cluster.awaitCommits();
    }

    @Test
    @ExpectedToFail(value = "Only four of the nine voters are left", withExceptions = AssertionError.class)
    void aShardGoesOnWithoutTwoWitnessesAndAnotherSite() {
        SimCluster cluster = loaded(1, 9);
        site(B).skip(1).forEach(cluster::crash);

        cluster.network.isolate(C);
        cluster.startLoad(20 * MS);
        cluster.runMs(15_000);

        assertThat(cluster.acceptsWrites()).as(cluster.status(A).waitingFor()).isTrue();
    }

    private static long farBytesOfASecond(int voters) {
        SimCluster cluster = loaded(1, voters);
        cluster.payloadBytes = 10_000;
        Arrays.stream(cluster.network.sentBytes).forEach(row -> Arrays.fill(row, 0));
        cluster.runMs(1000);
        long[][] sent = cluster.network.sentBytes;
        return site(C).mapToLong(far -> IntStream.concat(site(A), site(B))
                        .mapToLong(near -> sent[near][far] + sent[far][near])
                        .sum())
                .sum();
    }

    private static SimCluster loaded(long seed, int voters) {
        SimCluster cluster = new SimCluster(seed, voters).started();
        cluster.startLoad(3 * MS / 2);
        cluster.runMs(400 + seed % 50);
        assertThat(cluster.leader()).isEqualTo(A);
        return cluster;
    }

    private static SimCluster paired(long seed) {
        SimCluster cluster = loaded(seed, 9);
        cluster.startLoad(20 * MS);
        cluster.network.isolate(C);
        awaitStage(cluster, B, SiteMode.Stage.PAIRED);
        return cluster;
    }

    private static void awaitStage(SimCluster cluster, int id, SiteMode.Stage stage) {
        cluster.await("the stage " + stage, 12_000, () -> {
            SiteMode mode = cluster.sequencer(id).modeAt(cluster.sequencer(id).commitIndex());
            return mode.index() > 0 && mode.stage() == stage;
        });
        cluster.runMs(100);
    }

    private static IntStream site(int site) {
        return IntStream.of(site, site + 3, site + 6);
    }
}
