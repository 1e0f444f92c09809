package org.shortfall.cli.csv;

import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import org.shortfall.model.Input;
import org.shortfall.model.InvalidInputException;

/** A CSV file as inputs. It holds no rows: each pass reads the file again. */
public final class InputFile {
    private final Path path;
    private final FileKind kind;
    private final Header header;
    private final Numbers numbers;
    private final Dates dates;
    private final long nowNs;

    /** Reads the header. {@code nowNs} is the time of rows that give none. */
    public InputFile(Path path, FileKind kind, Spelling spelling, long nowNs) {
        this.path = path;
        this.kind = kind;
        this.header = Header.find(path, kind);
        this.numbers = new Numbers(spelling.decimalMark(), header.separator());
        this.dates = new Dates(spelling);
        this.nowNs = nowNs;
    }

    public List<String> ignoredColumns() {
        return header.ignored();
    }

    /** Passes on each row with its line. A row that can't be read, or that the consumer refuses, is a bad row. */
    public void forEach(ObjIntConsumer<Input> consumer, BadRows badRows) {
        Function<Row, Input> reader = kind.reader();
        try (CsvRecords records = new CsvRecords(path, header.separator())) {
            try {
                for (List<String> cells = records.next(); cells != null; cells = records.next()) {
                    if (records.line() <= header.line()) {
                        continue;
                    }
                    try {
                        consumer.accept(reader.apply(new Row(cells, header, numbers, dates, nowNs)), records.line());
                    } catch (InvalidInputException e) {
                        badRows.add(records.line(), String.valueOf(e.getMessage()));
                    }
                }
            } catch (CsvRecords.Malformed e) {
                badRows.add(records.line(), String.valueOf(e.getMessage()));
            }
        }
    }

    Path path() {
        return path;
    }

    FileKind kind() {
        return kind;
    }

    /** Whether the first pass learned only part-way through how the file spells its numbers or dates. */
    boolean needsAnotherReading() {
        return numbers.needAnotherReading() || dates.needAnotherReading();
    }
}
