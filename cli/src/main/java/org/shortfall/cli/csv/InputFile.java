package org.shortfall.cli.csv;

import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;
import org.shortfall.model.Input;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.rows.RowKind;

/** A CSV file as inputs. It holds no rows: each pass reads the file again, and passes may run side by side. */
public final class InputFile {
    private final Path path;
    private final RowKind kind;
    private final Header header;
    private final Spelling spelling;
    private final long nowNs;
    private final long modifiedMs;
    private Numbers numbers;
    private Dates dates;

    /** Reads the header. {@code nowNs} is the time of rows that give none. */
    public InputFile(Path path, RowKind kind, Spelling spelling, long nowNs) {
        this.path = path;
        this.kind = kind;
        this.modifiedMs = path.toFile().lastModified();
        this.header = Header.find(path, kind);
        this.spelling = spelling;
        this.nowNs = nowNs;
        forgetSpelling();
    }

    public List<String> ignoredColumns() {
        return header.ignored();
    }

    /** Passes on each row with its line. A row that can't be read, or that the consumer refuses, is a bad row. */
    public void forEach(ObjIntConsumer<Input> consumer, BadRows badRows) {
        forEach(Part.WHOLE, consumer, badRows);
    }

    /** The same for one part. Returns how many lines it has. */
    public int forEach(Part part, ObjIntConsumer<Input> consumer, BadRows badRows) {
        if (!part.equals(Part.WHOLE) && path.toFile().lastModified() != modifiedMs) {
            throw new InvalidInputException(path + " changed while it was loaded");
        }
        int headerLines = part.start() == 0 ? header.line() : 0;
        try (CsvRecords records = new CsvRecords(path, part, header.separator())) {
            try {
                for (List<String> cells; (cells = records.next()) != null; ) {
                    if (records.line() > headerLines) {
                        passOn(cells, records.line(), consumer, badRows);
                    }
                }
            } catch (CsvRecords.Malformed e) {
                badRows.add(records.line(), String.valueOf(e.getMessage()));
            }
            return records.linesRead();
        }
    }

    private void passOn(List<String> cells, int line, ObjIntConsumer<Input> consumer, BadRows badRows) {
        try {
            consumer.accept(kind.read(new Row(cells, header, numbers, dates, nowNs)), line);
        } catch (InvalidInputException e) {
            badRows.add(line, String.valueOf(e.getMessage()));
        }
    }

    /** Whatever the rows give as an instrument, an underlying or a currency. It reads the whole file. */
    public List<String> instrumentsNamed() {
        List<Integer> places = Stream.of("instrument", "underlying", "currency")
                .map(header.columns()::get)
                .filter(Objects::nonNull)
                .toList();
        Set<String> names = new LinkedHashSet<>();
        try (CsvRecords records = new CsvRecords(path, header.separator())) {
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

    Path path() {
        return path;
    }

    RowKind kind() {
        return kind;
    }

    /** Forgets what earlier passes learned of how the file spells its numbers and dates. */
    void forgetSpelling() {
        numbers = new Numbers(spelling.decimalMark(), header.separator());
        dates = new Dates(spelling);
    }

    /** Whether the first pass learned only part-way through how the file spells its numbers or dates. */
    boolean needsAnotherReading() {
        return numbers.needAnotherReading() || dates.needAnotherReading();
    }
}
