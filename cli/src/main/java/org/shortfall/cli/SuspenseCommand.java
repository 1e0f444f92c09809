package org.shortfall.cli;

import java.util.List;
import org.shortfall.client.Seen;
import org.shortfall.commands.Subcommand;
import org.shortfall.model.Input;
import org.shortfall.model.Limits;
import org.shortfall.protocol.service.SuspenseList;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "suspense", description = "List the saved inputs that wait for a name to be defined, oldest first.")
final class SuspenseCommand extends Subcommand {
    @Mixin
    private ReadOptions reads = new ReadOptions();

    @Option(names = "--limit", paramLabel = "N", description = "How many for each shard. Default: ${DEFAULT-VALUE}.")
    private int limit = 20;

    @Override
    protected void run() {
        Limits.whole("--limit", limit, 1, Integer.MAX_VALUE);
        Seen<List<SuspenseList>> seen = reads.ask((cluster, consistency) -> cluster.suspense(limit, consistency));
        List<SuspenseList> shards = seen.value();
        TextTable table = new TextTable().add("SHARD", "POSITION", "INPUT", "ACCOUNT", "WAITS FOR");
        for (int shard = 1; shard <= shards.size(); shard++) {
            for (SuspenseList.Item item : shards.get(shard - 1).items()) {
                String account = item.input() instanceof Input.ForAccount input ? input.account() : "";
                table.add(shard, item.position(), item.input().getClass().getSimpleName(), account, item.waitsFor());
            }
        }
        table.print(out());
        ReadOptions.printIfStale(seen, out());
    }
}
