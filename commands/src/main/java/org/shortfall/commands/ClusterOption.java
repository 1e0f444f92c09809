package org.shortfall.commands;

import java.nio.file.Path;
import org.shortfall.cluster.ClusterFolder;
import picocli.CommandLine.Option;

/** Names the cluster that a command is for. */
public final class ClusterOption {
    @Option(
            names = "--cluster",
            paramLabel = "DIR",
            defaultValue = "${env:SHORTFALL_CLUSTER}",
            required = true,
            description = "The cluster's folder. Default: $$SHORTFALL_CLUSTER.")
    private Path path;

    public ClusterFolder open() {
        return ClusterFolder.open(path);
    }
}
