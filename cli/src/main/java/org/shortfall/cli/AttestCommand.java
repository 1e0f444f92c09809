package org.shortfall.cli;

import org.shortfall.client.ShortfallClient;
import org.shortfall.commands.ClusterOption;
import org.shortfall.commands.Subcommand;
import org.shortfall.protocol.service.NodeStatus;
import org.shortfall.protocol.service.Query;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "attest",
        description = {
            "Vouch that a node's disk is current, and that a partner which it can't reach has stopped.",
            "It may then go on without that member. If either is false, saved fills can be lost."
        })
final class AttestCommand extends Subcommand {
    @Parameters(paramLabel = "NAME", description = "The node, such as a1.")
    private String name;

    @Mixin
    private ClusterOption cluster;

    @Mixin
    private Signature signature;

    @Override
    protected void run() {
        Query.Attest attest = new Query.Attest(signature.operator(), signature.reason());
        try (ShortfallClient client = ClientOption.connect(cluster.open())) {
            NodeStatus status = client.queryNode(name, attest).join();
            out().println("Attested " + name + ". It reports: " + status.explanation());
        }
    }
}
