package org.shortfall.cli;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.shortfall.client.FirmDoubts;
import org.shortfall.client.Seen;
import org.shortfall.commands.Subcommand;
import org.shortfall.gateway.JsonViews;
import org.shortfall.model.Reason;
import org.shortfall.protocol.service.DoubtList;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "doubts", description = "List why answers are stale or incomplete, and the accounts concerned.")
final class DoubtsCommand extends Subcommand {
    @Mixin
    private ReadOptions reads = new ReadOptions();

    @Option(names = "--limit", paramLabel = "N", description = "How many to show. Default: ${DEFAULT-VALUE}.")
    private int limit = 1000;

    @Option(
            names = "--holders",
            paramLabel = "N",
            description = "How many accounts to name for each doubt. Default: 5, or 1000 in JSON.")
    private @Nullable Integer holders;

    @Option(names = "--json", description = "Print JSON.")
    private boolean json;

    @Override
    protected void run() {
        int named = holders != null ? holders : json ? 1000 : 5;
        Seen<FirmDoubts> seen = reads.ask((cluster, consistency) -> cluster.doubts(limit, named, consistency))
                .map(shards -> FirmDoubts.merge(shards, limit, named));
        if (json) {
            printJson(JsonViews.enveloped(seen, JsonViews::doubts));
        } else if (seen.value().total() == 0 && !seen.isBehind()) {
            out().println("No doubt is open.");
        } else {
            print(seen.value(), seen.isBehind());
        }
    }

    private void print(FirmDoubts firm, boolean isPartial) {
        TextTable table = new TextTable().add("SHARD", "POSITION", "FLAG", "REASON", "AT STAKE", "ACCOUNTS", "WHAT");
        TextTable ifTrusted = new TextTable().add("INSTRUMENT", "TRUSTED PRICE", "HOLDERS SHORT AT THE TRUSTED PRICES");
        boolean isAnyShort = false;
        for (FirmDoubts.Doubt doubt : firm.doubts()) {
            DoubtList.Item item = doubt.item();
            Reason reason = item.reason();
            DoubtList.Stake stake = item.stake();
            table.add(
                    doubt.shard(),
                    item.position() == 0 ? "" : item.position(),
                    reason.flag().label(),
                    reason.cause().label(),
                    stake == null ? "" : stake.amount(),
                    some(item.holders(), item.holderCount()),
                    reason.message());
            if (stake != null && stake.trustedPrice() != null && stake.shortCount() > 0) {
                isAnyShort = true;
                List<String> worst = stake.shortAccounts().stream()
                        .map(each -> each.account() + " by " + TextTable.text(each.shortfall()))
                        .toList();
                ifTrusted.add(
                        reason.instrument(),
                        new TextTable.Plain(stake.trustedPrice()),
                        some(worst, stake.shortCount()));
            }
        }
        table.print(out());
        out().println(firm.total() + " open" + (firm.doubts().size() < firm.total() ? "; --limit shows more." : "."));
        if (isPartial) {
            out().println(
                            "PARTIAL: every amount and count leaves out the accounts of a silent shard, and what one that is out of touch has missed.");
        }
        if (isAnyShort) {
            out().println();
            ifTrusted.print(out());
        }
    }

    private static String some(List<String> named, int count) {
        int more = count - named.size();
        if (named.isEmpty()) {
            return more == 0 ? "none" : more + " in all";
        }
        return String.join(", ", named) + (more == 0 ? "" : " and " + more + " more");
    }
}
