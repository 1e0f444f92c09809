package org.shortfall.cli;

import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.client.Seen;
import org.shortfall.commands.Subcommand;
import org.shortfall.commands.TableWriter;
import org.shortfall.gateway.StatementViews;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Moment;
import org.shortfall.protocol.service.AccountStatement;
import org.shortfall.protocol.service.Inventory;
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
        Query.Holdings query = new Query.Holdings(null, cutOffNs());
        Seen<List<Inventory>> seen = reads.ask((cluster, consistency) -> cluster.queryEveryShard(query, consistency));
        seen.value()
                .forEach(shard ->
                        shard.accounts().forEach(account -> account.requireNoStatementAfter(query.cutOffNs())));
        // The table must stay one that reconcile reads.
        ReadOptions.printIfStale(seen, err());
        StatementViews.doubts(seen.value())
                .forEach((account, reasons) -> reasons.forEach(reason -> err().println(TextTable.printable(
                        "INCOMPLETE: account " + account + ": " + reason.message() + "."))));
        try (TableWriter table = new TableWriter(out(), columns)) {
            StatementViews.accounts(seen.value()).flatMap(rows).forEachOrdered(table::write);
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
        AnswerCsv.warmUp();
        reads.stream(
                (cluster, consistency) -> moment == null
                        ? cluster.export(consistency)
                        : cluster.past(consistency).export(moment),
                seen -> AnswerCsv.writeWithAges(
                        out(), seen.value().stream().flatMap(shard -> shard.answers().stream()), seen::waitedMs));
    }
}
