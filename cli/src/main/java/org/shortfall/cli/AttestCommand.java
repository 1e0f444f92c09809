package org.shortfall.cli;

import org.shortfall.client.ShortfallClient;
import org.shortfall.model.Limits;
import org.shortfall.protocol.service.NodeStatus;
import org.shortfall.protocol.service.Query;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "attest",
        description = {
            "Vouch that a restarted node's disk is current, so that it may vote while another site is dark.",
            "If the disk is in fact old or damaged, saved fills can be lost."
        })
@SuppressWarnings("NullAway.Init")
final class AttestCommand extends Subcommand {
    @Parameters(paramLabel = "NAME", description = "The node, such as a1.")
    private String name;

    @Mixin
    private ClusterOption cluster;

    @Option(names = "--reason", required = true, paramLabel = "TEXT", description = "Why, for the record.")
    private String reason;

    @Option(
            names = "--operator",
            paramLabel = "WHO",
            defaultValue = "${sys:user.name}",
            description = "Who vouches. Default: your user name.")
    private String operator;

    @Override
    void run() {
        Query.Attest attest = new Query.Attest(Limits.name("--operator", operator), Limits.name("--reason", reason));
        try (ShortfallClient client = ShortfallClient.open(ClientOption.defaultsFor(cluster.open(), null))) {
            NodeStatus status = client.queryNode(name, attest).join();
            out().println("Attested " + name + ". It reports: " + status.explanation());
        }
    }
}
