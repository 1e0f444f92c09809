package org.shortfall.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.cli.Shell.output;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.shortfall.client.ClientOptions;
import org.shortfall.client.ShortfallClient;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.cluster.NodeConfig;
import org.shortfall.model.Account;
import org.shortfall.model.Decimals;
import org.shortfall.model.Execution;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.Method;
import org.shortfall.model.Outcome;
import org.shortfall.model.Side;
import org.shortfall.node.Node;
import org.shortfall.provision.Growth;
import org.shortfall.provision.Provisioner;
import org.shortfall.provision.Topologies;
import org.shortfall.storage.Disk;
import org.shortfall.storage.FileDisk;
import org.shortfall.storage.History;
import org.shortfall.storage.SnapshotId;
import org.shortfall.storage.identities.SegmentFile;
import org.shortfall.testing.Waits;

/** The segments that snapshots only name go wherever a snapshot goes: into backups, archives and new shards. */
@Timeout(240)
@Tag("network")
class TextIdentitiesIT {
    private static final String SNAPSHOT_EVERY = "shortfall.snapshotEveryBytes";
    private static final int ACCOUNTS = 10;
    private static final List<Execution> EXECUTIONS = IntStream.range(0, 20_000)
            .mapToObj(number -> new Execution(
                    new ExecutionId(
                            "venue",
                            LocalDate.of(2020, 1, 1),
                            "%0100d".formatted(number),
                            "A" + number % ACCOUNTS,
                            Side.BUY),
                    "",
                    "ACME",
                    1,
                    Decimals.ONE,
                    0))
            .toList();

    private static final List<Account> BULK = IntStream.range(0, 5_000)
            .mapToObj(number -> new Account("%0128d".formatted(number), Method.RULES, BigDecimal.ZERO))
            .toList();

    /** Each execution made 1. */
    private static final String ROW = "A0,2000.00,";

    @TempDir
    Path temp;

    private final List<Node> nodes = new ArrayList<>();
    private ClusterFolder folder;

    @BeforeEach
    void loadExecutions() throws IOException {
        System.setProperty(SNAPSHOT_EVERY, Integer.toString(2 << 20));
        Path cluster = temp.resolve("cluster");
        output("init", cluster, "--local", "--base-port", Topologies.freeBasePort());
        Path config = cluster.resolve(ClusterFolder.CONFIG_FILE);
        Files.writeString(config, "history_mib = 0\n" + Files.readString(config));
        Files.writeString(config, "[archive]\nfolder = '" + temp.resolve("archive") + "'\n", StandardOpenOption.APPEND);
        folder = ClusterFolder.open(cluster);
        start(1);
        Path instruments =
                Files.writeString(temp.resolve("instruments.csv"), "instrument,kind,price,feed\nACME,stock,2,manual");
        output("load", "instruments", instruments, "--timeout", 60, "--cluster", cluster);
        try (ShortfallClient client = client()) {
            IntStream.range(0, ACCOUNTS)
                    .forEach(i -> client.submit(new Account("A" + i, Method.RULES, BigDecimal.ZERO))
                            .join());
            client.submitAll(EXECUTIONS).join();
        }
    }

    @AfterEach
    void stop() {
        nodes.parallelStream().forEach(Node::close);
        System.clearProperty(SNAPSHOT_EVERY);
    }

    @Test
    void aBackupAndAnArchiveRecomputeByThemselves() {
        Path archive = temp.resolve("archive/a1");
        long archived = 0;
        try (ShortfallClient client = client()) {
            // Idle accounts fill the journal until the archive has a snapshot that names segments.
            while (archived < 2L * EXECUTIONS.size() || Files.exists(data("a1").resolve("journal-000000000001"))) {
                client.submitAll(BULK).join();
                archived = History.open(FileDisk.readOnly(archive), null).snapshots().stream()
                        .mapToLong(SnapshotId::position)
                        .filter(position -> position > 2L * EXECUTIONS.size())
                        .findFirst()
                        .orElse(0);
            }
        }
        Path backup = temp.resolve("backup");
        output("backup", "a1", backup, "--cluster", folder.path());
        assertThat(output("recompute", backup)).contains(ROW);
        assertThat(output("recompute", archive, "--position", archived)).contains(ROW);

        Disk index = FileDisk.open(backup.resolve("fill-index"));
        String lost = SegmentFile.namesIn(index).getFirst();
        index.delete(lost);
        assertThat(Shell.run("recompute", backup).err()).contains("lacks " + lost);
    }

    @Test
    void aNewShardCopiesThemBeforeItsParentForks() throws Exception {
        ClusterFolder grown = new ClusterFolder(folder.path(), Growth.local(folder.config(), 2));
        List<NodeConfig> added = grown.config().members(2);
        Provisioner.addNodes(grown, added);
        added.forEach(node -> Node.initialiseForked(grown, node));
        List<CompletableFuture<Node>> children = added.stream()
                .map(node -> CompletableFuture.supplyAsync(
                        () -> Node.start(grown, node.name()), task -> new Thread(task).start()))
                .toList();
        Waits.await(
                "the head start",
                () -> segmentsOf("a1").size() > 10 && segmentsOf("a2").equals(segmentsOf("a1")));
        Path early = data("a2").resolve("fill-index").resolve(segmentsOf("a2").getFirst());
        var written = Files.getLastModifiedTime(early);

        nodes.parallelStream().forEach(Node::close);
        nodes.clear();
        folder = ClusterFolder.save(grown.path(), grown.config());
        start(1);
        children.forEach(child -> nodes.add(child.join()));
        try (ShortfallClient client = client()) {
            client.submitAll(EXECUTIONS).join();
        }
        assertThat(UpCluster.money(output("export", "--cluster", folder.path())))
                .hasSize(ACCOUNTS)
                .allMatch(row -> row.contains(",2000.00,"));
        assertThat(Files.getLastModifiedTime(early)).isEqualTo(written);
    }

    @Test
    void oneOfItsNodesThatComesLateKeepsWhatItHasCopied() throws Exception {
        ClusterFolder grown = new ClusterFolder(folder.path(), Growth.local(folder.config(), 2));
        List<NodeConfig> added = grown.config().members(2);
        Provisioner.addNodes(grown, added);
        added.forEach(node -> Node.initialiseForked(grown, node));
        Waits.await("the segments", () -> segmentsOf("a1").size() > 10);
        Path early = Files.createDirectories(data("a2").resolve("fill-index"))
                .resolve(segmentsOf("a1").getFirst());
        Files.copy(data("a1").resolve("fill-index").resolve(early.getFileName()), early);
        var written = Files.getLastModifiedTime(early);

        nodes.parallelStream().forEach(Node::close);
        nodes.clear();
        folder = ClusterFolder.save(grown.path(), grown.config());
        start(1);
        nodes.add(Node.start(grown, "b2"));
        nodes.add(Node.start(grown, "c2"));
        try (ShortfallClient client = client()) {
            client.submitAll(EXECUTIONS).join();
        }
        nodes.add(Node.start(grown, "a2"));
        Waits.await("its fill index", () -> segmentsOf("a2").containsAll(segmentsOf("b2")));

        assertThat(Files.getLastModifiedTime(early)).isEqualTo(written);
    }

    @Test
    void aSegmentThatEveryNodeHasLostIsMadeAgainFromTheJournal() throws Exception {
        try (ShortfallClient client = client()) {
            // Idle accounts fill the journal until every node has a snapshot that names the segments.
            while (!folder.config().nodes().stream()
                    .allMatch(node -> History.open(FileDisk.readOnly(data(node.name())), null).snapshots().stream()
                            .anyMatch(snapshot -> snapshot.position() > EXECUTIONS.size()))) {
                client.submitAll(BULK).join();
            }
        }
        nodes.parallelStream().forEach(Node::close);
        nodes.clear();
        String lost = segmentsOf("a1").getFirst();
        try (Stream<Path> copies = Files.find(temp, Integer.MAX_VALUE, (file, _) -> file.endsWith(lost))) {
            for (Path copy : copies.toList()) {
                Files.delete(copy);
            }
        }

        start(1);

        requireRepeats("a");
        assertThat(segmentsOf("a1")).contains(lost);
    }

    @Test
    @ExpectedToFail(
            value = "a shard waits if every node has lost a segment that no history goes back to",
            withExceptions = AssertionError.class)
    void aShardGoesOnWithoutASegmentThatIsBeyondAllHistory() throws Exception {
        try (ShortfallClient client = client()) {
            // Idle accounts fill the journal until every node has dropped the executions from its history.
            while (!folder.config().nodes().stream()
                    .allMatch(node -> !Files.exists(data(node.name()).resolve("journal-000000000001"))
                            && History.open(FileDisk.readOnly(data(node.name())), null).snapshots().stream()
                                    .allMatch(snapshot -> snapshot.position() > EXECUTIONS.size()))) {
                client.submitAll(BULK).join();
            }
        }
        nodes.parallelStream().forEach(Node::close);
        nodes.clear();
        Files.move(temp.resolve("archive"), temp.resolve("lost-archive"));
        Files.createDirectory(temp.resolve("archive"));
        String lost = segmentsOf("a1").getFirst();
        for (NodeConfig node : folder.config().nodes()) {
            Files.delete(data(node.name()).resolve("fill-index").resolve(lost));
        }

        start(1);

        try (ShortfallClient client = client()) {
            assertThat(client.submit(new Account("NEW", Method.RULES, BigDecimal.ZERO)))
                    .succeedsWithin(Duration.ofSeconds(20));
        }
    }

    @Test
    void aLookupFileThatIsEmptiedUnderARunningNodeIsMadeAgain() throws IOException {
        requireRepeats("b");
        try (Stream<Path> files = Files.list(data("b1").resolve("fill-index"))) {
            for (Path file : files.filter(each -> each.getFileName().toString().startsWith("lookup-"))
                    .toList()) {
                Files.write(file, new byte[0], StandardOpenOption.TRUNCATE_EXISTING);
            }
        }

        requireRepeats("b");

        // The other two are a majority only if that node has come back.
        nodes.removeFirst().close();
        requireRepeats("b");
    }

    private void requireRepeats(String site) {
        try (ShortfallClient client = ShortfallClient.open(
                ClientOptions.of(folder, site, folder.adminToken()).withTimeout(Duration.ofSeconds(60)))) {
            assertThat(client.submitAll(EXECUTIONS).join()).allMatch(ack -> ack.outcome() == Outcome.DUPLICATE);
        }
    }

    private void start(int shard) {
        folder.config().members(shard).forEach(node -> nodes.add(Node.start(folder, node.name())));
    }

    private ShortfallClient client() {
        return ShortfallClient.open(
                ClientOptions.of(folder, "a", folder.adminToken()).withTimeout(Duration.ofSeconds(60)));
    }

    private Path data(String node) {
        return folder.path().resolve("data").resolve(node);
    }

    private List<String> segmentsOf(String node) {
        return SegmentFile.namesIn(FileDisk.open(data(node).resolve("fill-index")));
    }
}
