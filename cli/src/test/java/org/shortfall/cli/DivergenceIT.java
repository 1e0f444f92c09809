package org.shortfall.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.shortfall.harness.local.LocalCluster;
import org.shortfall.harness.local.NodeProcess;
import org.shortfall.harness.wan.WanProfile;
import org.shortfall.ledger.snapshot.Forgery;
import org.shortfall.ledger.snapshot.Part;
import org.shortfall.protocol.SnapshotChunks;
import org.shortfall.storage.DataFolder;
import org.shortfall.storage.FileDisk;
import org.shortfall.storage.FolderIdentity;
import org.shortfall.storage.SnapshotId;
import org.shortfall.storage.SnapshotReader;
import org.shortfall.storage.SnapshotWriter;
import org.shortfall.storage.Snapshots;
import org.shortfall.storage.StorageOptions;
import org.shortfall.testing.Waits;

/** A real process whose state is not its peers' finds out, and rebuilds without stopping. */
@Timeout(180)
@Tag("network")
class DivergenceIT {
    private static final List<String> SHORTFALL = List.of(
            "env",
            "SHORTFALL_NO_BUILD=1",
            "SHORTFALL_JAVA_OPTS=-Dshortfall.snapshotEveryBytes=8000",
            Shell.ROOT.resolve("bin/shortfall").toString());

    private LocalCluster cluster;
    private int deposits;

    @Test
    void aNodeThatHasForgottenIdentitiesRebuildsFromItsPeers(@TempDir Path folder) throws Exception {
        try (LocalCluster started =
                LocalCluster.start(new LocalCluster.Options(SHORTFALL, folder, 1, false, WanProfile.KESTREL))) {
            cluster = started;
            NodeProcess node = cluster.nodes().getLast();
            Path data = cluster.folder().dataFolder(node.node());
            load("accounts", "account\nA\n");
            while (deposits < 12) {
                deposit();
            }
            // The deposits needed only the other two nodes.
            Shell.output(
                    "get", "A", "--site", "c", "--cluster", cluster.folder().path());
            node.stop();
            forge(data, node);
            node.start();
            Waits.await("the rebuild", () -> {
                deposit();
                return Files.exists(data.resolve("diverged"));
            });
            cluster.awaitServing();
            deposit();
            String export = Shell.output(
                    "export", "--site", "c", "--cluster", cluster.folder().path());
            assertThat(UpCluster.money(export)).containsExactly("A,%1$d.00,0.00,%1$d.00,0.00".formatted(deposits));
            cluster.requireNoCrash();
        }
    }

    private void deposit() throws Exception {
        load("cash", "source,sequence,account,amount,time\nbank," + ++deposits + ",A,1," + Instant.now());
    }

    private void load(String kind, String csv) throws Exception {
        Path file = Files.writeString(cluster.scratch().resolve(kind + ".csv"), csv);
        Shell.output("load", kind, file, "--cluster", cluster.folder().path());
    }

    private void forge(Path data, NodeProcess node) {
        FolderIdentity identity = new FolderIdentity(
                cluster.folder().config().id().toString(), 1, node.node().name());
        try (DataFolder folder = DataFolder.open(FileDisk.open(data), identity, StorageOptions.DEFAULTS, _ -> {})) {
            Snapshots snapshots = folder.snapshots();
            SnapshotId newest = snapshots.list().getLast();
            List<byte[]> chunks;
            try (SnapshotReader file = snapshots.read(newest)) {
                chunks = Stream.generate(() -> SnapshotChunks.read(file))
                        .takeWhile(Objects::nonNull)
                        .toList();
            }
            snapshots.discard(newest);
            try (SnapshotWriter file = snapshots.write(newest)) {
                Forgery.without(Part.SEQUENCES, chunks).forEach(chunk -> SnapshotChunks.write(file, chunk));
                SnapshotChunks.end(file);
                file.publish();
            }
        }
    }
}
