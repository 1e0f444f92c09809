package org.shortfall.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.cli.Shell.output;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.shortfall.client.ClientOptions;
import org.shortfall.client.ShortfallClient;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.model.Account;
import org.shortfall.model.Answer;
import org.shortfall.model.CashMovement;
import org.shortfall.model.Method;
import org.shortfall.node.Node;
import org.shortfall.provision.Topologies;
import org.shortfall.testing.Waits;

/** An answer outlives the journal segment that it came from, if the segment was archived. */
@Timeout(180)
@Tag("network")
class ArchiveIT {
    private static final String SNAPSHOT_EVERY = "shortfall.snapshotEveryBytes";
    private static final List<Account> BULK = IntStream.range(0, 5_000)
            .mapToObj(number -> new Account("%0128d".formatted(number), Method.RULES, BigDecimal.ZERO))
            .toList();

    @Test
    void aDroppedPositionIsRecomputedFromTheArchive(@TempDir Path temp) throws Exception {
        ClusterFolder folder = withArchive(temp);
        Path cluster = folder.path();
        Path data = cluster.resolve("data/a1");
        Path archive = temp.resolve("archive/a1");
        List<Node> nodes = startWithFrequentSnapshots(folder);
        long early;
        try (ShortfallClient client = client(folder)) {
            client.submit(Account.complete("EARLY", Method.RULES, BigDecimal.valueOf(100)))
                    .join();
            early = deposit(client, 1, 23).tag().position();
            deposit(client, 2, 1000);
            while (Files.exists(data.resolve("journal-000000000001"))) {
                client.submitAll(BULK).join();
            }
            assertThat(output("get", "EARLY", "--at", early, "--site", "a", "--cluster", cluster))
                    .contains("123.00")
                    .doesNotContain("1,123.00");
        } finally {
            nodes.parallelStream().forEach(Node::close);
        }

        assertThat(Shell.run("recompute", data, "--position", early).exitCode()).isOne();
        assertThat(output("recompute", data, "--archive", archive, "--position", early))
                .contains("EARLY,123.00,");
        assertThat(output("recompute", archive, "--position", early)).contains("EARLY,123.00,");
        assertThat(output("recompute", data)).contains("EARLY,1123.00,");
    }

    @Test
    void anArchiveThatHangsHoldsUpNoQuestionThatCanDoWithoutIt(@TempDir Path temp) throws Exception {
        ClusterFolder folder = withArchive(temp);
        List<Node> nodes = startWithFrequentSnapshots(folder);
        Path identity = temp.resolve("archive/a1/identity");
        try (ShortfallClient client = client(folder)) {
            client.submit(Account.complete("EARLY", Method.RULES, BigDecimal.valueOf(100)))
                    .join();
            long early = deposit(client, 1, 23).tag().position();
            deposit(client, 2, 1000);
            Waits.await("the archive", () -> Files.exists(identity));
            // To open a pipe that nobody writes to takes for ever.
            Files.delete(identity);
            assertThat(new ProcessBuilder("mkfifo", identity.toString()).start().waitFor())
                    .isZero();
            try {
                assertThat(output("get", "EARLY", "--at", early, "--site", "a", "--cluster", folder.path()))
                        .contains("123.00");
                assertThat(output("export", "--positions", "--site", "a", "--cluster", folder.path()))
                        .isNotEmpty();
            } finally {
                FileChannel.open(identity, StandardOpenOption.READ, StandardOpenOption.WRITE)
                        .close();
                Files.delete(identity);
            }
        } finally {
            nodes.parallelStream().forEach(Node::close);
        }
    }

    private static ClusterFolder withArchive(Path temp) throws IOException {
        Path cluster = temp.resolve("cluster");
        output("init", cluster, "--local", "--base-port", Topologies.freeBasePort());
        Path config = cluster.resolve(ClusterFolder.CONFIG_FILE);
        Files.writeString(config, "history_mib = 0\n" + Files.readString(config));
        Files.writeString(config, "[archive]\nfolder = '" + temp.resolve("archive") + "'\n", StandardOpenOption.APPEND);
        return ClusterFolder.open(cluster);
    }

    private static List<Node> startWithFrequentSnapshots(ClusterFolder folder) {
        System.setProperty(SNAPSHOT_EVERY, Integer.toString(4 << 20));
        try {
            return folder.config().nodes().stream()
                    .map(node -> Node.start(folder, node.name()))
                    .toList();
        } finally {
            System.clearProperty(SNAPSHOT_EVERY);
        }
    }

    /** Its first call waits for the shard's first election. */
    private static ShortfallClient client(ClusterFolder folder) {
        return ShortfallClient.open(
                ClientOptions.of(folder, "a", folder.adminToken()).withTimeout(Duration.ofMinutes(1)));
    }

    private static Answer deposit(ShortfallClient client, long sequence, long amount) {
        return client.submitAndRead(new CashMovement("bank", sequence, "EARLY", BigDecimal.valueOf(amount), "USD"))
                .join()
                .answer();
    }
}
