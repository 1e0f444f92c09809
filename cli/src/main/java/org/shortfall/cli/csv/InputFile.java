package org.shortfall.cli.csv;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;
import org.shortfall.model.Input;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.rows.RowKind;

/** A CSV file as inputs. It holds no rows: each pass reads the file again. */
public final class InputFile {
    private static final int BATCH_ROWS = 4096;

    private final Path path;
    private final RowKind kind;
    private final Header header;
    private final Numbers numbers;
    private final Dates dates;
    private final long nowNs;

    /** Reads the header. {@code nowNs} is the time of rows that give none. */
    public InputFile(Path path, RowKind kind, Spelling spelling, long nowNs) {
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
        // Splitting the text, reading the cells and using the rows take about as long each, so each has a thread.
        try (CsvRecords records = new CsvRecords(path, header.separator());
                Ahead<Cells> cells = new Ahead<>(() -> split(records));
                Ahead<Batch> batches = new Ahead<>(() -> read(cells.get()))) {
            Batch batch;
            do {
                batch = batches.get();
                batch.passOn(consumer, badRows);
            } while (!batch.isLast);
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

    /** Whether the first pass learned only part-way through how the file spells its numbers or dates. */
    boolean needsAnotherReading() {
        return numbers.needAnotherReading() || dates.needAnotherReading();
    }

    private Cells split(CsvRecords records) {
        Cells batch = new Cells();
        try {
            for (List<String> cells; batch.rows.size() < BATCH_ROWS && (cells = records.next()) != null; ) {
                if (records.line() > header.line()) {
                    batch.lines[batch.rows.size()] = records.line();
                    batch.rows.add(cells);
                }
            }
        } catch (CsvRecords.Malformed e) {
            batch.problems.put(records.line(), String.valueOf(e.getMessage()));
        }
        return batch;
    }

    private Batch read(Cells cells) {
        Batch batch = new Batch(cells);
        for (int i = 0; i < cells.rows.size(); i++) {
            try {
                batch.add(kind.read(new Row(cells.rows.get(i), header, numbers, dates, nowNs)), cells.lines[i]);
            } catch (InvalidInputException e) {
                batch.problems.put(cells.lines[i], String.valueOf(e.getMessage()));
            }
        }
        return batch;
    }

    private static final class Cells {
        final Map<Integer, String> problems = new HashMap<>();
        final List<List<String>> rows = new ArrayList<>(BATCH_ROWS);
        final int[] lines = new int[BATCH_ROWS];
    }

    private static final class Batch {
        final Map<Integer, String> problems;
        final boolean isLast;
        private final List<Input> inputs = new ArrayList<>(BATCH_ROWS);
        private final int[] lines = new int[BATCH_ROWS];

        Batch(Cells cells) {
            problems = cells.problems;
            isLast = cells.rows.size() < BATCH_ROWS;
        }

        void add(Input input, int line) {
            lines[inputs.size()] = line;
            inputs.add(input);
        }

        void passOn(ObjIntConsumer<Input> consumer, BadRows badRows) {
            problems.forEach(badRows::add);
            for (int i = 0; i < inputs.size(); i++) {
                try {
                    consumer.accept(inputs.get(i), lines[i]);
                } catch (InvalidInputException e) {
                    badRows.add(lines[i], String.valueOf(e.getMessage()));
                }
            }
        }
    }
}
