package org.shortfall.cli;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.shortfall.cli.StatementFiles.Source;
import org.shortfall.client.Break;
import org.shortfall.client.Reconciler;
import org.shortfall.client.Seen;
import org.shortfall.client.ShortfallClient;
import org.shortfall.client.ShortfallException;
import org.shortfall.client.Statement;
import org.shortfall.commands.Subcommand;
import org.shortfall.commands.TableWriter;
import org.shortfall.gateway.StatementViews;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Limits;
import org.shortfall.model.Times;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "reconcile",
        description = "Compare a statement with the accounts that it names, and print the breaks or book them.")
final class ReconcileCommand extends Subcommand {
    @Parameters(
            paramLabel = "POSITIONS",
            description = "CSV: account, [book], instrument, quantity, and a future's price.")
    private Path positions;

    @Option(names = "--cash", paramLabel = "FILE", description = "CSV: account, amount, [currency].")
    private @Nullable Path cash;

    @Option(
            names = "--as-of",
            paramLabel = "TIME",
            description = "The statement's cut-off. Default: its as_of column; or, without --apply, now.")
    private @Nullable String asOf;

    @Option(names = "--apply", description = "Book the breaks as adjustments. It needs the cut-off and --cash.")
    private boolean apply;

    @Option(names = "--positions-only", description = "With --apply and no --cash: change positions at no cost.")
    private boolean positionsOnly;

    @Option(names = "--reason", paramLabel = "TEXT", description = "For the record. Default: the file's name.")
    private @Nullable String reason;

    @Option(
            names = "--operator",
            paramLabel = "WHO",
            defaultValue = "${sys:user.name}",
            description = "For the record. Default: your user name.")
    private String operator;

    @Option(
            names = "--expect-cash",
            paramLabel = "SUM",
            description = "Refuse --cash unless its amounts add up to this.")
    private @Nullable BigDecimal expectedCash;

    @Mixin
    private ExpectedTotals expected;

    @Mixin
    private CsvOptions csv;

    @Mixin
    private ClientOption client;

    @Override
    protected void run() throws IOException {
        csv.readNamesAsOf(asOf);
        if (apply && cash == null && !positionsOnly) {
            throw new InvalidInputException("--apply needs --cash, or a missed purchase would be booked for nothing."
                    + " If positions alone are to change, give --positions-only");
        }
        if (cash == null && expectedCash != null) {
            throw new InvalidInputException("--expect-cash needs --cash");
        }
        try (ShortfallClient cluster = client.connect()) {
            Instant startedAt = Times.toInstant(ClusterTime.nowNs(cluster));
            StatementFiles.Dated read = new StatementFiles(csv, cluster, err())
                    .read(
                            new Source(positions, expected::check),
                            cash == null ? null : new Source(cash, totals -> totals.require(null, expectedCash)),
                            asOf);
            Statement statement = positionsOnly ? read.statement().positionsOnly() : read.statement();
            Optional<Instant> stated = read.cutOff();
            if (apply && stated.isEmpty()) {
                throw new InvalidInputException(
                        "--apply needs the statement's cut-off, or it would undo every trade since: give --as-of");
            }
            Instant cutOff = stated.orElse(startedAt);
            Reconciler reconciler = new Reconciler(cluster);
            Seen<List<Break>> seen =
                    apply ? book(reconciler, statement, cutOff) : reconciler.compare(statement, cutOff);
            ReadOptions.printIfStale(seen, err());
            List<Break> breaks = seen.value();
            try (TableWriter table = new TableWriter(out(), StatementViews.BREAK_FIELDS)) {
                breaks.forEach(each -> table.write(StatementViews.cells(each)));
            }
            summarise(breaks, cutOff);
        }
    }

    private void summarise(List<Break> breaks, Instant cutOff) {
        List<String> heldBack = Break.accountsOf(breaks, Break::heldBack);
        int undated = Break.accountsOf(breaks, Break::unpaidDividends).size();
        if (undated > 0) {
            err().println(
                            "Accounts that are owed a dividend with no pay date: " + undated
                                    + ". 'shortfall actions' lists those dividends. Load them again with the column pay_date, and run this again.");
        }
        long count = breaks.stream()
                .filter(each -> !each.unpaidDividends() && !(apply && each.heldBack()))
                .count();
        String found = String.format(Locale.ROOT, count == 1 ? "%,d break" : "%,d breaks", count)
                + (apply ? " booked" : "") + " as of " + cutOff;
        if (!heldBack.isEmpty()) {
            throw new InvalidInputException(
                    found + ". The breaks of " + TextTable.printable(String.join(", ", heldBack))
                            + " are held back, as the statement may allow for a later bust or correction, or lack a dividend with no pay_date,"
                            + " or is from before a merger, a settlement or a change of terms: reconcile a later statement");
        } else if (!apply && count > 0) {
            throw new InvalidInputException(found + "; --apply would book them");
        }
        err().println(found + ".");
    }

    private Seen<List<Break>> book(Reconciler reconciler, Statement statement, Instant cutOff) {
        String file = "statement " + positions.getFileName();
        String why = reason != null ? reason : file.substring(0, Math.min(file.length(), Limits.MAX_NAME_LENGTH));
        try {
            return reconciler.apply(statement, cutOff, operator, why);
        } catch (ShortfallException e) {
            throw e.reason() != ShortfallException.Reason.UNAVAILABLE
                    ? e
                    : new ShortfallException(
                            e.reason(),
                            e.getMessage() + ". Some breaks may be booked: running it again with --as-of " + cutOff
                                    + " doubles nothing");
        }
    }
}
