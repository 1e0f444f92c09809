package org.shortfall.cli;

import org.jspecify.annotations.Nullable;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.cluster.FixDial;
import org.shortfall.cluster.FixSession;
import org.shortfall.cluster.NodeConfig;
import org.shortfall.commands.ClusterOption;
import org.shortfall.commands.Subcommand;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "fix-session",
        description = "Add a FIX drop copy to the cluster's configuration. It holds from each node's next start.")
final class FixSessionCommand extends Subcommand {
    @Parameters(paramLabel = "SOURCE", description = "Names the sender's fills. Copies of the same fills share it.")
    private String source;

    @Mixin
    private ClusterOption cluster;

    @Option(names = "--sender", required = true, paramLabel = "COMPID", description = "The counterparty's CompID.")
    private String sender;

    @Option(names = "--target", paramLabel = "COMPID", description = "The cluster's. Default: ${DEFAULT-VALUE}.")
    private String target = FixSession.DEFAULT_TARGET;

    @Option(names = "--fix-version", paramLabel = "V", description = "4.2 or 4.4. Default: ${DEFAULT-VALUE}.")
    private String version = FixSession.DEFAULT_VERSION;

    @ArgGroup(exclusive = false, heading = "To dial a counterparty that does not connect by itself:%n")
    private @Nullable DialOptions dialOptions;

    @Override
    protected void run() {
        ClusterFolder folder = cluster.open();
        FixSession session = new FixSession(source, version, sender, target, null, null, null, null, null);
        FixDial dial = dialOptions == null ? null : dialOptions.toDial(folder);
        ClusterFolder.save(folder.path(), folder.config().withFixSession(session.withDial(dial)));
        if (dial == null) {
            printPorts(folder);
        } else {
            out().printf(
                            "Added FIX.%s from %s to %s. From its next start, %s dials %s port %d.%n",
                            version, sender, target, String.join(" or ", dial.nodes()), dial.host(), dial.port());
        }
    }

    private void printPorts(ClusterFolder folder) {
        out().printf(
                        "Added FIX.%s from %s to %s. From their next start, these nodes accept it:%n",
                        version, sender, target);
        TextTable table = new TextTable().add("NODE", "HOST", "PORT");
        for (NodeConfig node : folder.config().nodes()) {
            table.add(node.name(), node.host(), node.fixPort());
        }
        table.print(out());
        out().println(
                        "Its password, in tag 554 or 96, is an API token: shortfall token issue NAME --roles fills --sources SOURCE");
    }
}
