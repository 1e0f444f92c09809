package org.shortfall.cli;

import org.shortfall.client.ShardSender;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.commands.Subcommand;
import org.shortfall.model.FirmOrder;
import org.shortfall.model.InvalidInputException;
import org.shortfall.protocol.Notice;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "attest-down",
        description = {
            "Vouch that each shard which shard 1 can't reach is down, so that the others take firm-wide inputs until it returns.",
            "If it is only cut off from shard 1, its answers can lack those inputs with no flag."
        })
final class AttestDownCommand extends Subcommand {
    @Mixin
    private ClientOption client = new ClientOption();

    @Override
    protected void run() {
        ClusterFolder folder = client.folder();
        if (folder.config().shardCount() == 1) {
            throw new InvalidInputException("this cluster has only one shard, so no input waits for another");
        }
        try (ShardSender sender = new ShardSender(client.options())) {
            sender.send(FirmOrder.DECIDING_SHARD, Notice.ATTESTED).join();
            out().println(
                            "Shard 1 now accepts firm-wide inputs without the shards that are down. They get them when they return.");
        }
    }
}
