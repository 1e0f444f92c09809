package org.shortfall.cli;

import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.client.ShortfallClient;
import org.shortfall.commands.Subcommand;
import org.shortfall.commands.TableWriter;
import org.shortfall.gateway.StatementViews;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Moment;
import org.shortfall.protocol.service.AccountStatement;
import org.shortfall.protocol.service.Inventory;
import org.shortfall.protocol.service.Listing;
import org.shortfall.protocol.service.Query;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "export",
        description = "Print every account's answer, positions or cash as CSV, each shard's at one position.")
final class ExportCommand extends Subcommand {
    @Mixin
    private ReadOptions reads = new ReadOptions();

    @Mixin
    private AtOption at = new AtOption();

    @ArgGroup
    private @Nullable Holdings holdings;

    private static final class Holdings {
        @Option(names = "--positions", required = true, description = "Every position, as reconcile reads them.")
        boolean positions;

        @Option(names = "--cash", required = true, description = "Every balance, as reconcile reads them.")
        boolean cash;
    }

    @Override
    protected void run() {
        if (holdings == null) {
            writeAnswers();
        } else if (holdings.positions) {
            write(StatementViews.POSITION_FIELDS, StatementViews::positions);
        } else if (holdings.cash) {
            write(StatementViews.CASH_FIELDS, StatementViews::cash);
        }
    }

    private void write(List<String> columns, Function<AccountStatement, Stream<List<@Nullable Object>>> rows) {
        List<Inventory> shards = reads.askEveryShard(new Query.Holdings(null, cutOffNs()));
        try (TableWriter table = new TableWriter(out(), columns)) {
            StatementViews.accounts(shards).flatMap(rows).forEachOrdered(table::write);
        }
    }

    /** Holdings go by the times of their trades, as a statement's do. */
    private long cutOffNs() {
        if (Objects.requireNonNullElse(at.moment(), Moment.NOW) instanceof Moment.AtTime(long timeNs)) {
            return timeNs;
        }
        throw new InvalidInputException("with --positions or --cash, --at takes a time");
    }

    private void writeAnswers() {
        Moment moment = at.moment();
        List<Listing> shards = (moment == null
                        ? reads.ask(ShortfallClient::export)
                        : reads.askPast(past -> past.export(moment)))
                .value();
        AnswerCsv.writeWithAges(out(), shards.stream().flatMap(shard -> shard.answers().stream()));
    }
}
