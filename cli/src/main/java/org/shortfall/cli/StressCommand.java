package org.shortfall.cli;

import java.util.Locale;
import org.shortfall.client.FirmStress;
import org.shortfall.client.Seen;
import org.shortfall.commands.Subcommand;
import org.shortfall.gateway.FirmViews;
import org.shortfall.gateway.JsonViews;
import org.shortfall.model.Margin;
import org.shortfall.protocol.service.Forecast;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "stress", description = "List every account under a shock to prices, worst first. It changes nothing.")
final class StressCommand extends Subcommand {
    @Mixin
    private ShockOptions shock;

    @Mixin
    private ListOptions list;

    @Mixin
    private ReadOptions reads;

    @Override
    protected void run() {
        reads.print(
                (cluster, consistency) -> cluster.stress(shock.move(), shock.prices(), list.limit(), consistency),
                stress -> stress.summary().stale(),
                this::print);
    }

    private void print(Seen<FirmStress> seen) {
        if (list.isJson()) {
            printJson(JsonViews.enveloped(seen, FirmViews::stress));
        } else {
            print(seen.value());
        }
    }

    private void print(FirmStress stress) {
        TextTable table = new TextTable().add("ACCOUNT", "EXCESS", "EQUITY", "REQUIREMENT", "EXCESS NOW", "");
        for (Forecast forecast : stress.worst()) {
            Margin supposed = forecast.supposed();
            table.add(
                    forecast.actual().account(),
                    supposed.excess(),
                    supposed.equity(),
                    supposed.requirement(),
                    forecast.actual().margin().excess(),
                    AnswerText.warningsAndCauses(forecast.supposedAnswer()));
        }
        table.print(out());
        out().printf(
                        Locale.ROOT,
                        "%d of %d accounts would be in shortfall, by %,.2f in all.%n",
                        stress.inShortfall(),
                        stress.summary().total(),
                        stress.shortfall());
        AnswerText.printTags(stress.summary(), out());
    }
}
