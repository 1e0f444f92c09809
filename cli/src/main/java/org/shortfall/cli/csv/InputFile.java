package org.shortfall.cli.csv;

import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;
import org.shortfall.model.Input;
import org.shortfall.model.rows.Fields;
import org.shortfall.model.rows.RowKind;

/**
 * A CSV file as inputs.
 *
 * @param legsShareIds the legs of a spread may have one ExecID, so that only their instruments tell them apart
 * @param hasCopies a trade or a cash movement that the file has twice is meant once
 * @param derivesIds its rows have {@link DerivedIds}, so it can only be read whole
 */
public record InputFile(CsvTable table, RowKind kind, boolean legsShareIds, boolean hasCopies, boolean derivesIds) {
    public InputFile(CsvTable table, RowKind kind) {
        this(table, kind, false, false, false);
    }

    /** Passes on each row with its line. A row that can't be read, or that the consumer refuses, is a bad row. */
    public void forEach(ObjIntConsumer<Input> consumer, BadRows badRows) {
        forEach(FileSlice.WHOLE, consumer, badRows);
    }

    /** The same for one part. */
    public void forEach(FileSlice part, ObjIntConsumer<Input> consumer, BadRows badRows) {
        Function<Fields, Input> reader = newReader();
        table.forEach(part, (row, line) -> consumer.accept(reader.apply(row), line), badRows, null);
    }

    /** It serves one pass. */
    Function<Fields, Input> newReader() {
        if (!derivesIds) {
            return kind::read;
        }
        DerivedIds ids = new DerivedIds();
        return row -> ids.identify(kind.read(row), ((QualifiedRow) row).row());
    }

    /** Whatever the rows give as an instrument, an underlying or a currency. It reads the whole file. */
    public List<String> instrumentsNamed() {
        Header header = table.header();
        List<Integer> places = Stream.of("instrument", "underlying", "currency")
                .map(header.columns()::get)
                .filter(Objects::nonNull)
                .toList();
        Set<String> names = new LinkedHashSet<>(header.fixed().values());
        try (CsvRecords records = new CsvRecords(path(), header.separator())) {
            for (List<String> cells; (cells = records.next()) != null; ) {
                for (int place : places) {
                    names.add(place < cells.size() ? cells.get(place) : "");
                }
            }
        } catch (CsvRecords.Malformed _) {
            // The check names the line, and reads no further either.
        }
        return List.copyOf(names);
    }

    RowKey keyOf(Input input) {
        return RowKey.of(input, table::symbolOf, legsShareIds);
    }

    Path path() {
        return table.path();
    }
}
