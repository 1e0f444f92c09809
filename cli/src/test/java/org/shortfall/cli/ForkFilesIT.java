package org.shortfall.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.shortfall.client.ShortfallClient;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.cluster.SlotTable;
import org.shortfall.node.Node;
import org.shortfall.protocol.service.NodeStatus;
import org.shortfall.protocol.service.Query;
import org.shortfall.testing.Waits;

/** The accounts that a fork moves outlast the loss of disks, before and after the new shard has begun. */
@Timeout(240)
@Tag("network")
class ForkFilesIT {
    private static final String SNAPSHOT_EVERY = "shortfall.snapshotEveryBytes";
    private static final List<String> PARENT = List.of("a1", "b1", "c1");
    private static final List<String> CHILD = List.of("a2", "b2", "c2");
    private static final int ACCOUNTS = 8;

    @TempDir
    Path scratch;

    private final Map<String, Node> nodes = new HashMap<>();
    private UpCluster cluster;

    @BeforeEach
    void startOneShard() throws Exception {
        System.setProperty(SNAPSHOT_EVERY, "4000");
        cluster = new UpCluster(scratch, 1);
        PARENT.forEach(this::start);
        awaitReady(PARENT);
        cluster.load(
                "accounts",
                IntStream.range(0, ACCOUNTS)
                        .mapToObj(i -> "A" + i + ",100")
                        .collect(Collectors.joining("\n", "account,cash\n", "")));
    }

    @AfterEach
    void stopAll() {
        nodes.values().forEach(Node::close);
        System.clearProperty(SNAPSHOT_EVERY);
    }

    @Test
    void aParentsNodeThatIsReplacedIsReadyOnlyWithTheFilesForItsChild() throws Exception {
        reshardWhileStopped();
        PARENT.forEach(this::start);
        awaitReady(PARENT);
        ClusterFolder folder = ClusterFolder.open(cluster.path);
        String stays = IntStream.range(0, ACCOUNTS)
                .mapToObj(i -> "A" + i)
                .filter(account -> folder.config().shardOf(account) == 1)
                .findFirst()
                .orElseThrow();
        for (int i = 0; i < 12; i++) {
            cluster.load("cash", "source,sequence,account,amount\nbank,%d,%s,1".formatted(i, stays));
        }
        // A node that has started again keeps no log from before its snapshot.
        for (String node : PARENT) {
            stop(node);
            start(node);
            awaitReady(PARENT);
        }

        for (String node : PARENT) {
            lose(node);
            start(node);
            awaitReady(PARENT);
            assertThat(status(node).counters().get("snapshots_received")).isPositive();
            try (Stream<Path> files = Files.list(cluster.data(node).resolve("fork"))) {
                assertThat(files).anyMatch(file -> file.toString().endsWith("-received"));
            }
        }
        CHILD.forEach(this::start);
        awaitReady(CHILD);
        assertThat(cluster.exported("a")).hasSize(ACCOUNTS);
    }

    @Test
    void aMovedAccountsPastIsUnavailableWhileItsParentIsDown() throws Exception {
        long position = cluster.json("get", "A0").get("position").asLong();
        reshardWhileStopped();
        PARENT.forEach(this::start);
        CHILD.forEach(this::start);
        awaitReady(PARENT);
        awaitReady(CHILD);
        ClusterFolder folder = ClusterFolder.open(cluster.path);
        String moved = IntStream.range(0, ACCOUNTS)
                .mapToObj(i -> "A" + i)
                .filter(account -> folder.config().shardOf(account) == 2)
                .findFirst()
                .orElseThrow();
        assertThat(cluster.json("get", moved, "--at", position).get("equity").asText())
                .isEqualTo("100.00");
        // The command suggests that option only for a failure that may pass.
        assertThat(cluster.run("get", moved, "--at", 0).toString())
                .contains("there is no account")
                .doesNotContain("--stale-ok");

        PARENT.forEach(this::stop);

        assertThat(cluster.run("get", moved, "--at", position).toString()).contains("--stale-ok");
    }

    @Test
    void aNewShardWhoseDisksAreAllLostBeginsFromItsParentAndNeverEmpty() throws Exception {
        reshardWhileStopped();
        for (String node : CHILD) {
            lose(node);
            start(node);
        }
        attest("a2", "c2");
        Thread.sleep(1500);
        for (String node : CHILD) {
            Waits.await(node + " to stand", () -> status(node).role(), "candidate"::equals);
        }
        Waits.await(
                "its reason", () -> status("a2").explanation().contains("a forked shard never begins without them"));

        PARENT.forEach(this::start);
        for (String node : CHILD) {
            Waits.await("the parent's state", () -> status(node).position() > 0);
        }
        attest("a2", "c2");
        awaitReady(CHILD);
        assertThat(cluster.exported("a")).hasSize(ACCOUNTS).allMatch(row -> row.contains(",100.00,"));
    }

    @Test
    void aClusterThatRunsAndDoesNotServeIsNotTakenForAStoppedOne() throws Exception {
        stop("b1");
        stop("c1");
        Waits.await("it to stop serving", () -> !status("a1").serving());

        assertThat(cluster.run("reshard", "--shards", 2).err()).contains("every node must be serving");
    }

    @Test
    void aShardIsRecoveredFromDisksThatAreTwoReshardsOldOnceTheOthersHaveTheirAccounts() throws Exception {
        PARENT.forEach(this::stop);
        for (String node : PARENT) {
            String[] copy = {
                "cp", "-r", cluster.data(node).toString(), scratch.resolve(node).toString()
            };
            assertThat(new ProcessBuilder(copy).start().waitFor()).isZero();
        }
        cluster.output("reshard", "--shards", 2);
        List<String> both = Stream.concat(PARENT.stream(), CHILD.stream()).toList();
        both.forEach(this::start);
        awaitReady(both);
        cluster.reshard(3);
        both.forEach(this::stop);
        List<String> later = List.of("a2", "b2", "c2", "a3", "b3", "c3");
        PARENT.forEach(this::start);
        later.forEach(this::start);
        awaitReady(later);

        later.forEach(this::stop);
        for (String node : PARENT) {
            lose(node);
            Files.move(scratch.resolve(node), cluster.data(node));
        }
        PARENT.forEach(this::start);
        Waits.await("its wait", () -> status("a1").explanation().contains("two or more disks are empty or damaged"));
        attest("a1");
        attest("b1");
        Waits.await("its ledger", () -> status("a1").explanation().contains("the same slot table"));
        Waits.await("its accounts", () -> status("a1").gauges().getOrDefault("accounts", 0L) == ACCOUNTS);
        Thread.sleep(1000);
        assertThat(status("a1").gauges()).containsEntry("accounts", (long) ACCOUNTS);

        later.forEach(this::start);
        awaitReady(PARENT);
        assertThat(cluster.exported("a")).hasSize(ACCOUNTS);
    }

    @Test
    void itForksAgainAShardOfTheFirstReshardThatIsLostToo() throws Exception {
        cluster.backup("c1", scratch.resolve("backup"));
        reshardWhileStopped();
        List<String> both = Stream.concat(PARENT.stream(), CHILD.stream()).toList();
        both.forEach(this::start);
        awaitReady(both);
        cluster.reshard(3);
        List<String> third = List.of("a3", "b3", "c3");
        both.forEach(this::stop);
        both.forEach(this::start);
        third.forEach(this::start);
        awaitReady(third);

        for (String node : both) {
            lose(node);
        }
        Files.move(scratch.resolve("backup"), cluster.data("c1"));
        both.forEach(this::start);
        attest("c1", "a1");
        for (String node : CHILD) {
            Waits.await("the parent's state", () -> status(node).position() > 0);
        }
        attest("a2", "c2");
        awaitReady(both);
        assertThat(cluster.exported("a")).hasSize(ACCOUNTS).allMatch(row -> row.contains(",100.00,"));
    }

    @Test
    void aParentThatLostTheirSharedPastDoesNotAnswerForIt() throws Exception {
        openAccounts("B", 10);
        cluster.backup("c1", scratch.resolve("backup"));
        long lost = openAccounts("C", 10);
        reshardWhileStopped();
        List<String> both = Stream.concat(PARENT.stream(), CHILD.stream()).toList();
        both.forEach(this::start);
        awaitReady(both);
        SlotTable slots = ClusterFolder.open(cluster.path).config().slots();
        String moved = IntStream.range(0, ACCOUNTS)
                .mapToObj(i -> "A" + i)
                .filter(name -> slots.shardOf(name) == 2)
                .findFirst()
                .orElseThrow();
        assertThat(cluster.output("get", moved, "--at", lost)).contains("100.00");

        recoverParent();
        assertThat(openAccounts("D", 100)).isGreaterThan(lost);
        Shell.Result refused = cluster.run("get", moved, "--at", lost);
        assertThat(refused.exitCode()).isNotZero();
        assertThat(refused.toString()).contains("a recovery of shard 1 lost positions");
        // Only c1 has that history, and c2 asks another site's node until it has reconnected to c1.
        Shell.Result shared = Waits.await(
                "c2 to ask c1",
                () -> cluster.run("get", moved, "--at", ACCOUNTS + 1, "--site", "c"),
                result -> !result.err().matches("(?s).*says: [ab]1 caught up from a peer's snapshot.*"));
        assertThat(shared.exitCode()).as(shared.err()).isZero();
        assertThat(shared.out()).contains("100.00");
    }

    @Test
    void aNewShardBeginsWhileASiteIsDark() throws Exception {
        reshardWhileStopped();
        PARENT.forEach(this::start);
        awaitReady(PARENT);
        stop("c1");
        List.of("a2", "b2").forEach(this::start);
        awaitReady(List.of("a2", "b2"));
        assertThat(cluster.exported("a")).hasSize(ACCOUNTS);

        List.of("c1", "c2").forEach(this::start);
        awaitReady(CHILD);
    }

    @Test
    void aChildTakesOnlyAStateThatTwoOfItsParentsNodesHave() throws Exception {
        reshardWhileStopped();
        PARENT.forEach(this::start);
        awaitReady(PARENT);
        // As if its state had differed. Nothing but its place at the child's own site speaks for it.
        Path fork = cluster.data("a1").resolve("fork");
        try (Stream<Path> files = Files.list(fork)) {
            for (Path file : files.filter(each -> each.getFileName().toString().startsWith("hash-"))
                    .toList()) {
                Files.move(file, fork.resolve("hash-0"));
            }
        }
        Files.writeString(fork.resolve("only-at-a1"), "a mark");

        start("a2");
        assertThat(cluster.data("a2").resolve("fill-index/only-at-a1")).doesNotExist();
        List.of("b2", "c2").forEach(this::start);
        awaitReady(CHILD);
    }

    @Test
    void aNodeThatComesLateTakesItsShardsStateAndNotItsParents() throws Exception {
        reshardWhileStopped();
        List<String> early = List.of("a1", "b1", "c1", "a2", "b2");
        early.forEach(this::start);
        awaitReady(early);
        // As if the parent had been recovered from an older backup, and had forked again.
        for (String parent : PARENT) {
            Files.writeString(cluster.data(parent).resolve("fork/second-fork"), "a mark");
        }

        start("c2");

        assertThat(cluster.data("c2").resolve("fill-index/second-fork")).doesNotExist();
        awaitReady(CHILD);
        assertThat(cluster.exported("c")).hasSize(ACCOUNTS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void twoNodesThatAreInstalledAgainDoNotBeginTheirShardAnew(boolean isParentRecovered) throws Exception {
        cluster.backup("c1", scratch.resolve("backup"));
        reshardWhileStopped();
        List<String> lost = List.of("a2", "b2");
        for (String node : lost) {
            String[] copy = {
                "cp", "-r", cluster.data(node).toString(), scratch.resolve(node).toString()
            };
            assertThat(new ProcessBuilder(copy).start().waitFor()).isZero();
        }
        PARENT.forEach(this::start);
        lost.forEach(this::start);
        awaitReady(lost);
        for (String node : lost) {
            lose(node);
            Files.move(scratch.resolve(node), cluster.data(node));
            Files.deleteIfExists(cluster.path.resolve(node + ".high-water"));
        }
        if (isParentRecovered) {
            recoverParent();
        }
        CHILD.forEach(this::start);

        NodeStatus settled = Waits.await(
                "an election, or the wait for an operator",
                () -> status("c2"),
                status -> status.leader() != null || status.explanation().contains("disks are empty or damaged"));
        assertThat(settled.leader()).isNull();
        for (String node : CHILD) {
            Waits.await("the parent's state", () -> status(node).position() > 0);
        }
        attest("a2", "c2");
        awaitReady(CHILD);
        assertThat(cluster.exported("a")).hasSize(ACCOUNTS);
    }

    @Test
    void aNodeThatComesLateWhileItsPeersAreDownDoesNotTakeItsParentsSecondFork() throws Exception {
        cluster.backup("c1", scratch.resolve("backup"));
        openAccounts("B", 10);
        reshardWhileStopped();
        List<String> early = List.of("a2", "b2");
        PARENT.forEach(this::start);
        early.forEach(this::start);
        awaitReady(early);
        recoverParent();
        early.forEach(this::stop);

        start("c2");
        assertThat(status("c2").position()).isZero();
        early.forEach(this::start);

        awaitReady(CHILD);
        assertThat(cluster.exported("c")).isEqualTo(cluster.exported("a"));
    }

    @Test
    void aReshardWaitsUntilARecoveryIsDismissed() throws Exception {
        cluster.backup("c1", scratch.resolve("backup"));
        recoverParent();
        Waits.await("the recovery's mark", () -> status("c1").explanation().contains("recovered"));

        assertThat(cluster.tryReshard(2).err()).contains("dismiss --gap recovery");
    }

    /** All three of the parent's disks are lost, and it goes on from the backup. */
    private void recoverParent() throws Exception {
        for (String node : PARENT) {
            lose(node);
        }
        Files.move(scratch.resolve("backup"), cluster.data("c1"));
        PARENT.forEach(this::start);
        attest("c1", "a1");
        awaitReady(PARENT);
    }

    /** Returns the parent's position. */
    private long openAccounts(String prefix, int count) throws Exception {
        long before = status("a1").position();
        cluster.load(
                "accounts",
                IntStream.range(0, count)
                        .mapToObj(i -> prefix + i + ",1")
                        .collect(Collectors.joining("\n", "account,cash\n", "")));
        Waits.await("the new accounts", () -> status("a1").position() >= before + count / 4);
        return status("a1").position();
    }

    private void reshardWhileStopped() {
        PARENT.forEach(this::stop);
        cluster.output("reshard", "--shards", 2);
    }

    private void attest(String... names) throws Exception {
        for (String node : names) {
            Waits.await(
                    "the attestation of " + node,
                    () -> cluster.run("attest", node, "--reason", "all disks are lost"),
                    result -> result.exitCode() == 0);
        }
    }

    private void start(String node) {
        nodes.put(node, Node.start(ClusterFolder.open(cluster.path), node));
    }

    private void stop(String node) {
        if (nodes.containsKey(node)) {
            nodes.remove(node).close();
        }
    }

    private void lose(String node) throws IOException {
        stop(node);
        Files.move(
                cluster.data(node), Files.createTempDirectory(scratch, "lost").resolve(node));
    }

    private void awaitReady(List<String> names) throws Exception {
        for (String node : names) {
            Waits.await(node, () -> status(node), status -> status.serving() && status.verified());
        }
    }

    private NodeStatus status(String node) throws Exception {
        try (ShortfallClient client = ClientOption.connect(ClusterFolder.open(cluster.path))) {
            return Waits.await(
                    "a reply from " + node,
                    () -> client.queryNode(node, new Query.Status())
                            .exceptionally(_ -> null)
                            .join(),
                    Objects::nonNull);
        }
    }
}
