package org.shortfall.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.shortfall.client.NodeReport;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.cluster.NodeConfig;
import org.shortfall.node.Node;
import org.shortfall.provision.Topologies;
import org.shortfall.testing.Waits;

/** The manual's steps for nine voters, on real processes. */
@Timeout(600)
@Tag("network")
class WitnessesIT {
    private static final int ACCOUNTS = 20;

    @TempDir
    Path scratch;

    @Test
    void aClusterOfThreeConvertsWithWhatOnlyTwoSitesHadSaved() throws Exception {
        try (UpCluster cluster = new UpCluster(scratch, 1)) {
            ClusterFolder ofThree = ClusterFolder.open(cluster.path);
            for (NodeConfig node : ofThree.config().nodes()) {
                Files.writeString(
                        ofThree.jvmOptions(node), "-Dshortfall.snapshotEveryBytes=8000\n", StandardOpenOption.APPEND);
            }
            cluster.up();
            openBook(cluster);
            cluster.kill("c1");
            for (int round = 0; round < 12; round++) {
                trade(cluster, round);
            }
            List<String> saved = cluster.exported("a");
            assertThat(cluster.run("add-witnesses").err()).contains("in use");
            assertThat(cluster.data("c1-w1")).doesNotExist();
            cluster.close();
            ClusterFolder edited = new ClusterFolder(cluster.path, Topologies.withLocalWitnesses(ofThree.config()));
            assertThatThrownBy(() -> Node.start(edited, "a1")).hasMessageContaining("seed-witnesses");

            cluster.output("add-witnesses");

            assertThat(cluster.data("a1-w1")).isDirectoryContaining("glob:**/snapshot-*");
            assertThatThrownBy(() -> Node.start(ofThree, "a1")).hasMessageContaining("lists no witnesses");
            cluster.output("seed-witnesses", "b1");
            // On real hosts, only the data folders go to the witnesses.
            for (String witness : List.of("b1-w1", "b1-w2", "c1-w1", "c1-w2")) {
                Files.deleteIfExists(cluster.path.resolve(witness + ".high-water"));
            }
            lose(cluster, "a1", "a1-w1", "a1-w2");
            cluster.up();
            for (String site : UpCluster.SITES) {
                assertThat(cluster.exported(site)).isEqualTo(saved);
            }
            trade(cluster, 11);
            assertThat(cluster.exported("c")).as("repeats count once").isEqualTo(saved);

            for (String voter : List.of("a1", "a1-w1", "a1-w2", "b1")) {
                cluster.kill(voter);
            }
            trade(cluster, 12);
            assertThat(cluster.exported("c")).isNotEqualTo(saved);
            Waits.await(
                    "a dead witness to show",
                    () -> cluster.output("status"),
                    status -> status.matches("(?s).*a1-w2 +a +1 +down.*b1-w1 +b +1 +witness[- ]+voting.*"));
            assertThat(cluster.run("seed-witnesses", "b1").exitCode()).isNotZero();
            assertThat(cluster.run("seed-witnesses", "a1").err()).contains("has already run with its witnesses");
        }
    }

    @Test
    void copiesFromAConversionThatWasGivenUpAreRefused() throws Exception {
        try (UpCluster cluster = new UpCluster(scratch, 1)) {
            ClusterFolder ofThree = ClusterFolder.open(cluster.path);
            cluster.output("add-witnesses");
            ClusterFolder.save(cluster.path, ofThree.config());
            lose(cluster, "a1", "b1", "c1");
            for (NodeConfig node : ofThree.config().nodes()) {
                Files.delete(cluster.path.resolve(node.name() + ".high-water"));
                Node.initialise(ofThree, node);
            }
            cluster.up();
            openBook(cluster);
            cluster.close();

            assertThat(cluster.run("add-witnesses").err()).contains("witness a1-w1 holds something other than a copy");
        }
    }

    @Test
    void aClusterOfNineGrowsAndIsRecoveredFromItsLastSite() throws Exception {
        Path path = scratch.resolve("nine");
        Shell.output("init", path, "--local", "--witnesses", "--base-port", Topologies.freeBasePort());
        try (UpCluster cluster = new UpCluster(scratch, path, 1)) {
            cluster.up();
            assertThat(cluster.run("up").err()).contains("running already");
            openBook(cluster);
            trade(cluster, 0);
            List<String> saved = cluster.exported("c");

            String[] lost = {"a1", "a1-w1", "a1-w2", "b1", "b1-w1", "b1-w2"};
            for (String voter : lost) {
                cluster.kill(voter);
            }
            lose(cluster, lost);
            cluster.startUp();
            Waits.await(
                    "all nine to run",
                    () -> cluster.output("status"),
                    status -> status.matches("(?s).*\\nb1 [^\\n]*an operator: fewer than five.*")
                            && !status.contains("down"));
            // An attestation covers only the witnesses that its node hears.
            Waits.await("b1 to hear the others", cluster::reports, WitnessesIT::b1HearsAll);
            cluster.output("attest", "b1", "--reason", "sites a and b are lost");
            cluster.awaitUp();
            assertThat(cluster.exported("a")).isEqualTo(saved);
            assertThat(cluster.output("get", "A0", "--json")).contains("recovered");
            assertThat(cluster.tryReshard(2).err()).contains("recovery is still open");
            long open = numberIn(cluster, "A0", "position");
            cluster.output("dismiss", "--gap", "recovery", "--reason", "nothing was lost");

            cluster.reshard(2);
            cluster.up();
            for (String site : UpCluster.SITES) {
                assertThat(cluster.output("get", "A0", "--json", "--site", site))
                        .doesNotContain("recovered");
            }
            assertThat(cluster.exported("b")).containsExactlyInAnyOrderElementsOf(saved);
            assertMovedAccountRemembersRecovery(cluster, open);
            Waits.await(
                    "a new witness to show",
                    () -> cluster.output("status"),
                    status -> status.matches("(?s).*c2-w2 +c +2 +witness[- ]+voting.*"));
        }
    }

    private static boolean b1HearsAll(List<NodeReport> reports) {
        return reports.stream()
                .filter(report -> report.isUp() && report.node().name().equals("b1"))
                .anyMatch(report -> report.status().peers().stream()
                        .allMatch(peer -> peer.silentMs() >= 0 && peer.silentMs() < 1000));
    }

    private static void assertMovedAccountRemembersRecovery(UpCluster cluster, long open) throws Exception {
        int account = 0;
        while (numberIn(cluster, "A" + account, "shard") != 2) {
            account++;
        }
        String moved = "A" + account;
        long now = numberIn(cluster, moved, "position");
        for (String command : List.of("why", "activity")) {
            assertThat(explain(cluster, command, moved, open, open)).contains("recovered");
            assertThat(explain(cluster, command, moved, open, now)).contains("recovered");
            assertThat(explain(cluster, command, moved, now, now)).doesNotContain("recovered");
        }
    }

    /** A node refuses a position until its files show that as committed. */
    private static String explain(UpCluster cluster, String command, String account, long from, long to)
            throws Exception {
        return Waits.await(
                        "a replay up to " + to,
                        () -> cluster.run(command, account, "--from", from, "--to", to),
                        result -> !result.out().isBlank())
                .out();
    }

    private static long numberIn(UpCluster cluster, String account, String field) throws Exception {
        return cluster.json("get", account).get(field).asLong();
    }

    private static void openBook(UpCluster cluster) throws IOException {
        cluster.load("instruments", "instrument,kind,price,feed\nACME,stock,10,manual");
        cluster.load("accounts", rows("account,cash", account -> "A" + account + ",1000"));
    }

    private static void trade(UpCluster cluster, int round) throws IOException {
        cluster.load(
                "fills",
                rows(
                        "source,sequence,account,instrument,quantity,price",
                        account -> "desk,%d,A%d,ACME,%d,9.9"
                                .formatted(1 + round * ACCOUNTS + account, account, 1 + account)));
    }

    private static String rows(String header, IntFunction<String> row) {
        return IntStream.range(0, ACCOUNTS).mapToObj(row).collect(Collectors.joining("\n", header + "\n", "\n"));
    }

    private void lose(UpCluster cluster, String... voters) throws IOException {
        for (String voter : voters) {
            Files.move(cluster.data(voter), scratch.resolve("lost-" + voter));
        }
    }
}
