package org.shortfall.cli;

import org.shortfall.cluster.ClusterFolder;
import org.shortfall.cluster.FixSession;
import org.shortfall.cluster.NodeConfig;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "fix-session",
        description = "Add a FIX drop copy to the cluster's configuration. A node accepts it from its next start.")
@SuppressWarnings("NullAway.Init")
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

    @Override
    void run() {
        ClusterFolder folder = cluster.open();
        FixSession session = new FixSession(source, version, sender, target, null, null, null, null, null);
        ClusterFolder.save(folder.path(), folder.config().withFixSession(session));
        out().printf(
                        "Added FIX.%s from %s to %s. From their next start, these nodes accept it:%n",
                        version, sender, target);
        TextTable table = new TextTable().add("NODE", "HOST", "PORT");
        for (NodeConfig node : folder.config().nodes()) {
            table.add(node.name(), node.host(), node.fixPort());
        }
        table.print(out());
        out().println("Its password, in tag 554 or 96, is an API token: shortfall token issue NAME --roles fills");
    }
}
