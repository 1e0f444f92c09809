package org.shortfall.cli;

import java.util.List;
import org.shortfall.client.ShortfallClient;
import org.shortfall.protocol.service.Listing;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "export", description = "Print every account's answer as CSV, each shard's rows at one position.")
final class ExportCommand extends Subcommand {
    @Mixin
    private ClientOption client = new ClientOption();

    @Mixin
    private StaleOption stale = new StaleOption();

    @Override
    void run() {
        try (ShortfallClient cluster = client.connect()) {
            List<Listing> shards = cluster.export(stale.consistency()).join().value();
            AnswerCsv.writeWithAges(out(), shards.stream().flatMap(shard -> shard.answers().stream()));
        }
    }
}
