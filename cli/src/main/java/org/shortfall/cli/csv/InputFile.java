package org.shortfall.cli.csv;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;
import org.shortfall.model.Input;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.rows.RowKind;

/** A CSV file as inputs. It holds no rows: each pass reads the file again. */
public final class InputFile {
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
        try (CsvRecords records = new CsvRecords(path, header.separator())) {
            for (Batch batch = readBatch(records); !batch.isEmpty(); ) {
                // Parsing is half the work, so the next batch is read while this one is used.
                CompletableFuture<Batch> ahead = CompletableFuture.supplyAsync(() -> readBatch(records));
                try {
                    batch.passOn(consumer, badRows);
                } finally {
                    batch = await(ahead);
                }
            }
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

    private Batch readBatch(CsvRecords records) {
        Batch batch = new Batch();
        try {
            for (List<String> cells; !batch.isFull() && (cells = records.next()) != null; ) {
                try {
                    if (records.line() > header.line()) {
                        batch.add(kind.read(new Row(cells, header, numbers, dates, nowNs)), records.line());
                    }
                } catch (InvalidInputException e) {
                    batch.problems.put(records.line(), String.valueOf(e.getMessage()));
                }
            }
        } catch (CsvRecords.Malformed e) {
            batch.problems.put(records.line(), String.valueOf(e.getMessage()));
        }
        return batch;
    }

    private static Batch await(CompletableFuture<Batch> batch) {
        try {
            return batch.join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }

    private static final class Batch {
        private static final int ROWS = 4096;

        final Map<Integer, String> problems = new HashMap<>();
        private final List<Input> inputs = new ArrayList<>(ROWS);
        private final int[] lines = new int[ROWS];

        boolean isEmpty() {
            return inputs.isEmpty() && problems.isEmpty();
        }

        boolean isFull() {
            return inputs.size() + problems.size() == ROWS;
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
