package org.shortfall.cli;

import java.util.Comparator;
import java.util.List;
import org.shortfall.cli.csv.TableWriter;
import org.shortfall.client.ShortfallClient;
import org.shortfall.model.Answer;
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
            try (TableWriter table = new TableWriter(out(), AnswerFields.ALL)) {
                shards.stream()
                        .flatMap(shard -> shard.answers().stream())
                        .sorted(Comparator.comparing(Answer::account))
                        .forEach(answer -> table.write(AnswerFields.of(answer)));
            }
        }
    }
}
