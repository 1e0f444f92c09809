package org.shortfall.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.commands.ClusterOption;
import org.shortfall.commands.Subcommand;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Times;
import org.shortfall.replica.index.CheckedBackup;
import org.shortfall.storage.StorageException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "backup",
        description = "Make a consistent copy of a node's data folder, on its host, even while it runs.")
final class BackupCommand extends Subcommand {
    @Parameters(index = "0", paramLabel = "NODE", description = "The node, such as c1.")
    private String node;

    @Parameters(index = "1", paramLabel = "DIR", description = "A new or empty folder for the copy.")
    private Path target;

    @Mixin
    private ClusterOption cluster;

    @Override
    protected void run() throws IOException {
        ClusterFolder folder = cluster.open();
        Path data = folder.dataFolder(folder.config().node(node));
        if (Files.exists(target)) {
            try (Stream<Path> entries = Files.list(target)) {
                if (entries.findAny().isPresent()) {
                    throw new InvalidInputException(target + " is not empty; a backup needs a new or empty folder");
                }
            }
        }
        CheckedBackup backup = CheckedBackup.take(data, target);
        out().printf(
                        "Copied %s's data to %s and checked it. It ends at position %d, at %s%n",
                        node,
                        target,
                        backup.end().position(),
                        Times.format(backup.end().timeNs()));
        if (backup.missingOriginals() > 0) {
            throw new StorageException(
                    "The copy opens, but %s lacks the originals of %d fills, so their repeats could not be compared: wait for its /readyz, or use another node"
                            .formatted(node, backup.missingOriginals()));
        }
    }
}
