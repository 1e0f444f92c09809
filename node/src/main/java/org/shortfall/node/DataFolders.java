package org.shortfall.node;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.cluster.NodeConfig;
import org.shortfall.storage.DataFolder;
import org.shortfall.storage.Disk;
import org.shortfall.storage.FileDisk;
import org.shortfall.storage.FolderIdentity;
import org.shortfall.storage.LostIdentityException;
import org.shortfall.storage.StorageOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's data folder on the real disk. */
final class DataFolders {
    private static final Logger LOG = LoggerFactory.getLogger(Node.class);

    private DataFolders() {}

    static void initialise(ClusterFolder cluster, NodeConfig node) {
        DataFolder.initialise(FileDisk.open(cluster.dataFolder(node)), identity(cluster, node));
    }

    /** A folder that has lost its identity is one more damaged disk, and waiting for an operator could stop the shard. */
    static DataFolder open(ClusterFolder cluster, NodeConfig node) {
        try {
            return openAsItIs(cluster, node);
        } catch (LostIdentityException e) {
            Path evidence = setAside(cluster, node, "damaged");
            LOG.error("{}. {} rebuilds from its peers; its old files are in {}", e.getMessage(), node.name(), evidence);
            return openAsItIs(cluster, node);
        }
    }

    private static DataFolder openAsItIs(ClusterFolder cluster, NodeConfig node) {
        StorageOptions options = StorageOptions.DEFAULTS.withArchive(
                cluster.archiveFolder(node).map(FileDisk::open).orElse(null));
        Integer historyMib = cluster.config().historyMib();
        if (historyMib != null) {
            options = options.withHistoryBytes(historyMib * 1024L * 1024L);
        }
        return DataFolder.open(FileDisk.open(cluster.dataFolder(node)), identity(cluster, node), options);
    }

    /** Moves the files into a folder inside, as evidence. The data folder itself may be a mount point. */
    static Path setAside(ClusterFolder cluster, NodeConfig node, String name) {
        Path data = cluster.dataFolder(node);
        Path aside = data.resolve(name);
        Disk evidence = FileDisk.open(aside);
        evidence.list().forEach(evidence::delete);
        try (Stream<Path> files = Files.list(data)) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                Files.move(file, aside.resolve(file.getFileName()));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return aside;
    }

    private static FolderIdentity identity(ClusterFolder cluster, NodeConfig node) {
        return new FolderIdentity(cluster.config().id().toString(), node.shard(), node.name());
    }
}
