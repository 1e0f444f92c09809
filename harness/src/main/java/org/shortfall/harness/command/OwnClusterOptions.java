package org.shortfall.harness.command;

import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.shortfall.commands.Launcher;
import org.shortfall.harness.local.LocalCluster;
import org.shortfall.harness.wan.WanProfile;
import org.shortfall.provision.Topologies;
import picocli.CommandLine.Option;

/** The options of a command that starts a local cluster of its own, with TLS and wide-area delays. */
class OwnClusterOptions {
    @Option(names = "--shards", paramLabel = "N", defaultValue = "1", description = "Nodes at each site. Default: 1.")
    private int shards = 1;

    @Option(
            names = "--scratch",
            paramLabel = "DIR",
            description = "Where the cluster's files go while it runs. Default: /var/tmp.")
    private Path scratch = LocalCluster.DEFAULT_PARENT;

    @Option(
            names = "--base-port",
            paramLabel = "P",
            description = "The first of 100 ports. Default: any that are free.")
    private @Nullable Integer basePort;

    @Option(names = "--witnesses", description = "Add two witnesses at each site, so that each shard has nine voters.")
    private boolean witnesses;

    /** {@code adapt} may change the command that starts the nodes. */
    LocalCluster.Options cluster(UnaryOperator<List<String>> adapt) {
        return new LocalCluster.Options(
                adapt.apply(Launcher.commandPrefix()),
                scratch,
                shards,
                true,
                WanProfile.KESTREL,
                Objects.requireNonNullElseGet(basePort, Topologies::freeBasePort),
                witnesses);
    }
}
