package org.shortfall.cli;

import java.util.List;
import org.shortfall.client.Seen;
import org.shortfall.client.ShortfallClient;
import org.shortfall.commands.Subcommand;
import org.shortfall.gateway.ActionViews;
import org.shortfall.gateway.JsonViews;
import org.shortfall.model.ActionList;
import org.shortfall.model.Decimals;
import org.shortfall.model.Dividend;
import org.shortfall.model.PriceOverride;
import org.shortfall.model.Split;
import org.shortfall.model.Times;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "actions",
        description = "List each shard's standing overrides, splits, dividends, aliases and expiries.")
final class ActionsCommand extends Subcommand {
    @Mixin
    private ReadOptions reads = new ReadOptions();

    @Option(names = "--json", description = "Print JSON.")
    private boolean json;

    @Override
    protected void run() {
        Seen<List<ActionList>> seen = reads.ask(ShortfallClient::actions);
        if (json) {
            printJson(JsonViews.enveloped(seen, ActionViews::of));
        } else {
            TextTable table = new TextTable().add("SHARD", "ACTION", "INSTRUMENT", "DETAILS");
            seen.value().forEach(list -> addRows(list, table));
            table.print(out());
            ReadOptions.printIfStale(seen, out());
        }
    }

    private static void addRows(ActionList list, TextTable table) {
        int shard = list.shard();
        list.overrides()
                .forEach(each -> table.add(shard, "override", each.override().instrument(), details(each)));
        list.splitsToCome().forEach(split -> table.add(shard, "split to come", split.instrument(), details(split)));
        list.splitsInEffect().forEach(split -> table.add(shard, "split", split.instrument(), details(split)));
        list.dividendsToCome().forEach(each -> table.add(shard, "dividend to come", each.instrument(), details(each)));
        list.dividendsPaid().forEach(each -> table.add(shard, "dividend", each.instrument(), details(each)));
        list.aliases().forEach((alias, symbol) -> table.add(shard, "alias", symbol, alias));
        list.expiries()
                .forEach(each -> table.add(shard, "expiry", each.instrument(), "at " + Decimals.format(each.price())));
    }

    private static String details(ActionList.Standing standing) {
        PriceOverride override = standing.override();
        return "%s in place of %s, by %s at %s: %s"
                .formatted(
                        Decimals.format(standing.mark()),
                        Decimals.format(standing.marketPrice()),
                        override.operator(),
                        Times.toInstant(override.timeNs()),
                        override.reason());
    }

    private static String details(Split split) {
        return "%d for %d at %s (%s %d)"
                .formatted(
                        split.newShares(),
                        split.oldShares(),
                        Times.toInstant(split.effectiveNs()),
                        split.source(),
                        split.sequence());
    }

    private static String details(Dividend dividend) {
        return "%s at %s, %s (%s %d)"
                .formatted(
                        Decimals.format(dividend.amount()),
                        Times.toInstant(dividend.exTimeNs()),
                        dividend.payTimeNs() == 0 ? "no pay date" : "payable " + Times.toInstant(dividend.payTimeNs()),
                        dividend.source(),
                        dividend.sequence());
    }
}
