package org.shortfall.cli;

import org.shortfall.client.ShortfallClient;
import org.shortfall.client.ShortfallPage;
import org.shortfall.model.Answer;
import org.shortfall.model.Margin;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "shortfalls", description = "List the accounts in shortfall, worst first.")
final class ShortfallsCommand extends Subcommand {
    @Mixin
    private ClientOption client = new ClientOption();

    @Mixin
    private StaleOption stale = new StaleOption();

    @Option(names = "--limit", paramLabel = "N", description = "How many to show. Default: ${DEFAULT-VALUE}.")
    private int limit = 20;

    @Override
    void run() {
        try (ShortfallClient cluster = client.connect()) {
            ShortfallPage page =
                    cluster.shortfalls(0, limit, stale.consistency()).join().value();
            TextTable table = new TextTable().add("ACCOUNT", "SHORTFALL", "EQUITY", "REQUIREMENT", "");
            for (Answer answer : page.accounts()) {
                Margin margin = answer.margin();
                table.add(
                        answer.account(),
                        margin.shortfall(),
                        margin.equity(),
                        margin.requirement(),
                        AnswerText.warnings(answer));
            }
            table.print(out());
            out().println(page.total() + " in shortfall" + (page.stale() ? ", by STALE prices." : "."));
        }
    }
}
