package org.shortfall.cli;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.shortfall.cluster.ClusterConfig;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.commands.ClusterOption;
import org.shortfall.commands.Subcommand;
import org.shortfall.node.WitnessNode;
import org.shortfall.provision.Growth;
import org.shortfall.provision.Provisioner;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The configuration is written last, so a run that was interrupted may be repeated. */
@Command(
        name = "add-witnesses",
        description =
                "Give each shard nine voters in place of three. It can't be undone, and the nodes must be stopped for it.")
final class AddWitnessesCommand extends Subcommand {
    @Mixin
    private ClusterOption cluster = new ClusterOption();

    @Option(
            names = "--topology",
            paramLabel = "FILE",
            description = "On real hosts: the cluster's topology file, with the witnesses added.")
    private @Nullable Path topology;

    @Override
    protected void run() {
        ClusterFolder present = cluster.open();
        ClusterConfig config = Growth.withWitnesses(present.config(), topology);
        ClusterFolder grown = new ClusterFolder(present.path(), config);
        boolean isLocal = config.nodes().getFirst().peerAddress().isLoopback();
        if (isLocal) {
            WitnessNode.seed(grown, config.nodes());
        }
        Provisioner.addNodes(grown, config.witnesses());
        ClusterFolder.save(grown.path(), config);
        out().println(
                        isLocal
                                ? "Added %d witnesses, with their sites' journals. Start the cluster with: shortfall up --cluster %s"
                                        .formatted(config.witnesses().size(), grown.path())
                                : """
                  Added %d witnesses to the configuration. To convert the shards:
                  1. Stop every node, and give it the new cluster.toml.
                  2. On each node's host, run: shortfall seed-witnesses NAME --cluster DIR
                  3. Give each witness's host the data folder that step 2 made for it, cluster.toml, tls/ca.crt, and its own tls/nodes/NAME.* and jvm/NAME.options.
                  4. Start every node and witness: shortfall node NAME --cluster DIR""".formatted(config.witnesses().size()));
    }
}
