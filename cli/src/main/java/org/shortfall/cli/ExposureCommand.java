package org.shortfall.cli;

import org.shortfall.client.FirmExposure;
import org.shortfall.client.Seen;
import org.shortfall.commands.Subcommand;
import org.shortfall.gateway.FirmViews;
import org.shortfall.gateway.JsonViews;
import org.shortfall.model.Answer;
import org.shortfall.protocol.service.HolderList;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "exposure", description = "List who holds an instrument or options on it, largest first.")
final class ExposureCommand extends Subcommand {
    @Parameters(paramLabel = "INSTRUMENT")
    private String instrument;

    @Mixin
    private ListOptions list;

    @Mixin
    private ReadOptions reads;

    @Override
    protected void run() {
        reads.print(
                (cluster, consistency) -> cluster.exposure(instrument, list.limit(), consistency),
                exposure -> exposure.summary().stale(),
                this::print);
    }

    private void print(Seen<FirmExposure> seen) {
        if (list.isJson()) {
            printJson(JsonViews.enveloped(seen, exposure -> FirmViews.exposure(instrument, exposure)));
        } else {
            print(seen.value());
        }
    }

    private void print(FirmExposure exposure) {
        TextTable table = new TextTable().add("ACCOUNT", "QUANTITY", "VALUE", "EXCESS", "");
        for (HolderList.Holder holder : exposure.largest()) {
            Answer answer = holder.answer();
            table.add(
                    answer.account(),
                    new TextTable.Plain(holder.quantity()),
                    holder.value(),
                    answer.margin().excess(),
                    AnswerText.warningsAndCauses(answer));
            holder.options()
                    .forEach(option -> table.add(
                            "  " + option.instrument(),
                            new TextTable.Plain(option.quantity()),
                            option.value(),
                            "",
                            ""));
        }
        exposure.summary()
                .doubtful()
                .forEach(answer -> table.add(
                        answer.account(),
                        "in doubt",
                        "",
                        answer.margin().excess(),
                        AnswerText.warningsAndCauses(answer)));
        addSum(table, "All long", exposure.longs());
        addSum(table, "All short", exposure.shorts());
        addSum(table, "Net", exposure.net());
        table.print(out());
        out().println("Holders: " + exposure.summary().total()
                + ". Values are in USD, and the totals leave options out.");
        AnswerText.printTags(exposure.summary(), out());
    }

    private static void addSum(TextTable table, String label, HolderList.Sum sum) {
        table.add(label, new TextTable.Plain(sum.quantity()), sum.value(), "", "");
    }
}
