package org.shortfall.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.shortfall.cli.csv.BadRows;
import org.shortfall.cli.csv.ControlTotals;
import org.shortfall.cli.csv.CsvTable;
import org.shortfall.cli.csv.FileSlice;
import org.shortfall.client.ShortfallClient;
import org.shortfall.client.Statement;
import org.shortfall.model.Instrument;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.rows.Balances;
import org.shortfall.model.rows.Fields;
import org.shortfall.model.rows.Layout;
import org.shortfall.model.rows.RowKind;

/** Reads a statement's files whole, and says what it read. */
record StatementFiles(CsvOptions csv, ShortfallClient cluster, PrintWriter notes) {
    /** @param check refuses totals that the user does not expect */
    record Source(Path path, Consumer<ControlTotals> check) {}

    /** @param cutOff what the files and {@code --as-of} agree on */
    record Dated(Statement statement, Optional<Instant> cutOff) {}

    Dated read(Source positions, @Nullable Source cash, @Nullable String asOf) throws IOException {
        CsvTable held = open(positions, RowKind.POSITIONS);
        Statement statement = read(
                positions,
                held,
                held.hasColumn("book") ? Statement::withBooks : Statement::withoutBooks,
                (into, row) -> into.add((OpeningPosition) RowKind.POSITIONS.read(row)));
        if (cash == null) {
            return new Dated(statement, csv.cutOff(asOf, List.of(held)));
        }
        CsvTable balances = open(cash, Balances.LAYOUT);
        statement.addCashOf(read(cash, balances, Statement::withoutBooks, StatementFiles::addCash));
        return new Dated(statement, csv.cutOff(asOf, List.of(held, balances)));
    }

    private CsvTable open(Source source, Layout layout) throws IOException {
        try {
            return csv.open(
                    CsvOptions.rereadable(source.path), layout, List.of(RowKind.POSITIONS, Balances.LAYOUT), cluster);
        } catch (InvalidInputException e) {
            throw refusal(source, e);
        }
    }

    private Statement read(
            Source source, CsvTable table, Supplier<Statement> empty, BiConsumer<Statement, Fields> add) {
        for (boolean isFirst = true; ; isFirst = false) {
            Statement statement = empty.get();
            BadRows badRows = new BadRows();
            ControlTotals totals = table.newTotals();
            try {
                table.forEach(FileSlice.WHOLE, (row, _) -> add.accept(statement, row), badRows, totals);
                if (isFirst && table.needsAnotherReading()) {
                    continue;
                }
                totals.checkTrailers(badRows);
                LoadCommand.requireNone(badRows, "it has");
                source.check.accept(totals);
            } catch (InvalidInputException e) {
                throw refusal(source, e);
            }
            notes.println(TextTable.printable("Read " + source.path + ": " + totals + "."));
            table.notes().forEach(note -> notes.println(TextTable.printable(note)));
            return statement;
        }
    }

    private static void addCash(Statement statement, Fields row) {
        statement.addCash(row.name("account"), row.name("currency", Instrument.BASE_CURRENCY), row.amount("amount"));
    }

    private static InvalidInputException refusal(Source source, InvalidInputException cause) {
        return new InvalidInputException(source.path + " was not compared: " + cause.getMessage());
    }
}
