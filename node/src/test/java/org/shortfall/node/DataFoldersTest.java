package org.shortfall.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.shortfall.audit.Audit;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.cluster.NodeConfig;
import org.shortfall.provision.Provisioner;
import org.shortfall.provision.Replacement;
import org.shortfall.provision.Topologies;
import org.shortfall.storage.DataFolder;
import org.shortfall.storage.Origin;

class DataFoldersTest {
    @Test
    @Timeout(60)
    void aFolderKnowsOfTheReadsOfItsPast(@TempDir Path dir) throws InterruptedException {
        ClusterFolder cluster = Provisioner.create(dir, Topologies.local(1, Topologies.DEFAULT_BASE_PORT, false));
        NodeConfig node = cluster.config().node("a1");
        DataFolders.initialise(cluster, node);
        try (DataFolder folder = DataFolders.open(cluster, node, false)) {
            Supplier<Audit> history = DataFolders.history(cluster, node, folder);
            AtomicBoolean isOver = new AtomicBoolean();
            CompletableFuture<Void> reads = CompletableFuture.runAsync(() -> {
                while (!isOver.get()) {
                    var _ = history.get().isWhole();
                }
            });
            try {
                while (folder.oldestRead().isEmpty()) {
                    Thread.sleep(1);
                }
            } finally {
                isOver.set(true);
            }
            reads.join();
            assertThat(folder.oldestRead()).isEmpty();
        }
    }

    @Test
    void aNewMachineStartsOnlyFromTheFolderThatReplaceMade(@TempDir Path dir) {
        ClusterFolder copied = withTls(dir);
        NodeConfig node = copied.config().node("a1");
        assertThatThrownBy(() -> DataFolders.open(copied, node, false)).hasMessageContaining("shortfall replace a1");
        assertThatThrownBy(() -> DataFolders.openAsItIs(copied, copied.config().voter("a1-w1")))
                .hasMessageContaining("shortfall replace a1-w1");
        assertThat(copied.dataFolder(node)).isEmptyDirectory();

        try (DataFolder folder = DataFolders.open(Replacement.prepare(copied, node, dir.resolve("new")), node, false)) {
            assertThat(folder.origin()).isEqualTo(Origin.REBUILT);
        }
    }

    @Test
    void aMachineThatLosesOnlyItsDataFolderNeedsNoOperator(@TempDir Path dir) throws IOException {
        ClusterFolder cluster = withTls(dir);
        NodeConfig node = cluster.config().node("a1");
        runOnce(cluster, node);
        Files.move(cluster.dataFolder(node), dir.resolve("lost"));

        try (DataFolder folder = DataFolders.open(cluster, node, false)) {
            assertThat(folder.origin()).isEqualTo(Origin.REBUILT);
        }
    }

    @Test
    void aUsedDataFolderWithNoHighWaterFileOpensOnlyWhereItsNodeHasRun(@TempDir Path dir) throws IOException {
        ClusterFolder cluster = withTls(dir);
        NodeConfig node = cluster.config().node("a1");
        runOnce(cluster, node);
        Files.delete(cluster.highWaterFile(node));
        assertThatThrownBy(() -> DataFolders.open(cluster, node, false)).hasMessageContaining("shortfall replace a1");

        Files.createFile(cluster.peerCertificatesFile(node));

        DataFolders.open(cluster, node, false).close();
    }

    private static ClusterFolder withTls(Path dir) {
        return Provisioner.create(
                dir.resolve("cluster"),
                Topologies.withLocalWitnesses(Topologies.local(1, Topologies.DEFAULT_BASE_PORT, true)));
    }

    private static void runOnce(ClusterFolder cluster, NodeConfig node) {
        DataFolders.initialise(cluster, node);
        try (DataFolder folder = DataFolders.open(cluster, node, false)) {
            folder.recoverJournal(0, Runnable::run, _ -> {}).journal().close();
        }
    }

    @Test
    void aFolderWhoseIdentityIsDamagedOrGoneIsSetAsideAndRebuilt(@TempDir Path dir) throws IOException {
        ClusterFolder cluster = Provisioner.create(dir, Topologies.local(1, Topologies.DEFAULT_BASE_PORT, false));
        NodeConfig emptied = cluster.config().node("a1");
        NodeConfig deleted = cluster.config().node("b1");
        DataFolders.initialise(cluster, emptied);
        DataFolders.initialise(cluster, deleted);
        Files.writeString(cluster.dataFolder(emptied).resolve("identity"), "");
        Files.delete(cluster.dataFolder(deleted).resolve("identity"));

        for (NodeConfig node : List.of(emptied, deleted)) {
            try (DataFolder folder = DataFolders.open(cluster, node, false)) {
                assertThat(folder.origin()).isEqualTo(Origin.REBUILT);
            }
            assertThat(cluster.dataFolder(node).resolve("damaged")).isDirectoryContaining("glob:**/journal-*");
        }
    }
}
