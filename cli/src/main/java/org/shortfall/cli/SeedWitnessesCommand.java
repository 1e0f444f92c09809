package org.shortfall.cli;

import java.util.List;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.cluster.NodeConfig;
import org.shortfall.cluster.WitnessConfig;
import org.shortfall.commands.ClusterOption;
import org.shortfall.commands.Subcommand;
import org.shortfall.model.InvalidInputException;
import org.shortfall.node.WitnessNode;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "seed-witnesses",
        description =
                "After add-witnesses, on a stopped node's host: copy its journal into data folders for its site's witnesses.")
final class SeedWitnessesCommand extends Subcommand {
    @Parameters(paramLabel = "NAME", description = "The node, such as a1.")
    private String name;

    @Mixin
    private ClusterOption cluster;

    @Override
    protected void run() {
        ClusterFolder folder = cluster.open();
        NodeConfig node = folder.config().node(name);
        if (!folder.config().hasWitnesses()) {
            throw new InvalidInputException(
                    "this cluster.toml lists no witnesses: run 'shortfall add-witnesses', and copy the file that it writes to this host");
        }
        WitnessNode.seed(folder, List.of(node));
        for (WitnessConfig witness : folder.config().witnessesOf(node)) {
            out().printf(
                            "Copied %s's journal to %s. Move that folder to %s before %s starts.%n",
                            name, folder.dataFolder(witness), witness.host(), witness.name());
        }
    }
}
