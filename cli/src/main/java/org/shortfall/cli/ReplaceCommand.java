package org.shortfall.cli;

import java.nio.file.Path;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.cluster.VoterConfig;
import org.shortfall.commands.ClusterOption;
import org.shortfall.commands.Subcommand;
import org.shortfall.provision.Replacement;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "replace",
        description =
                "Write the cluster folder for a new machine that replaces a node's or a witness's. It needs tls/ca.key.")
final class ReplaceCommand extends Subcommand {
    @Parameters(index = "0", paramLabel = "NAME", description = "The node or witness, such as a1.")
    private String name;

    @Parameters(index = "1", paramLabel = "NEW", description = "A new or empty folder, to move to the new machine.")
    private Path target;

    @Mixin
    private ClusterOption cluster;

    @Override
    protected void run() {
        ClusterFolder folder = cluster.open();
        VoterConfig voter = folder.config().voter(name);
        Replacement.prepare(folder, voter, target);
        out().printf(
                        "Wrote %s for %s's new machine. Move it to %s, keeping no copy, and start %s from it.%n"
                                + "Its peers will then refuse the old machine for good.%n",
                        target, name, voter.host(), name);
    }
}
