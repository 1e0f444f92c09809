package org.shortfall.cli.csv;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.dataformat.csv.CsvFactory;
import com.fasterxml.jackson.dataformat.csv.CsvParser;
import com.fasterxml.jackson.dataformat.csv.CsvSchema;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Path;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.shortfall.commands.TableWriter;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Validator;

/** A UTF-8 file's records, as trimmed cells without the apostrophe that guards a formula. Records with nothing in them are passed over. */
final class CsvRecords implements AutoCloseable {
    private static final int MAX_CELLS = 16_384;
    private static final CsvFactory FACTORY =
            CsvFactory.builder().enable(CsvParser.Feature.TRIM_SPACES).build();

    private final CsvParser parser;
    private final List<String> cells = new ArrayList<>();
    private final int linesBefore;
    private final char separator;
    private int line = 1;
    private long separatorsAcrossLines;
    private int placeAcrossLines;
    private boolean broken;

    /** The text is not CSV with this separator. */
    static final class Malformed extends RuntimeException {
        Malformed(String message, Throwable cause) {
            super(message, cause);
        }
    }

    CsvRecords(Path file, char separator) {
        this(file, FileSlice.WHOLE, separator);
    }

    CsvRecords(Path file, FileSlice part, char separator) {
        this.separator = separator;
        linesBefore = part.linesBefore();
        try {
            BufferedReader text = new BufferedReader(new InputStreamReader(part.open(file), UTF_8.newDecoder()));
            parser = FACTORY.createParser(part.start() == 0 ? withoutByteOrderMark(text) : text);
            parser.setSchema(CsvSchema.emptySchema().withColumnSeparator(separator));
        } catch (IOException e) {
            throw explain(e);
        }
    }

    /** The next record, valid until the next call, or null at the end. A failure is the end. */
    @Nullable
    List<String> next() {
        try {
            while (!broken && parser.nextToken() != null) {
                if (readCells()) {
                    return cells;
                }
            }
            return null;
        } catch (IOException e) {
            broken = true;
            throw explain(e);
        }
    }

    /** Where the latest record starts, counting from 1. */
    int line() {
        return line;
    }

    /** Whether a cell of the latest record runs over a line's end, with the separators of a row that reaches this place. */
    boolean mayHideARow(int lastPlace) {
        return separatorsAcrossLines > 0 && separatorsAcrossLines >= Math.max(lastPlace, placeAcrossLines);
    }

    int linesRead() {
        return parser.currentLocation().getLineNr() - 1;
    }

    @Override
    public void close() {
        try {
            parser.close();
        } catch (IOException e) {
            throw explain(e);
        }
    }

    private boolean readCells() throws IOException {
        line = linesBefore + 1 + linesRead();
        cells.clear();
        separatorsAcrossLines = 0;
        boolean filled = false;
        while (parser.nextToken() == JsonToken.VALUE_STRING) {
            String text = parser.getText();
            if (text.indexOf('\n') >= 0 || text.indexOf('\r') >= 0) {
                separatorsAcrossLines +=
                        text.chars().filter(it -> it == separator).count();
                placeAcrossLines = cells.size();
            }
            String cell = TableWriter.withoutGuard(Validator.trimmed(Normalizer.normalize(text, Normalizer.Form.NFC)));
            filled |= !cell.isEmpty();
            cells.add(cell);
            if (cells.size() > MAX_CELLS) {
                throw new InvalidInputException("line " + line + " has more than " + MAX_CELLS + " cells");
            }
        }
        return filled;
    }

    private RuntimeException explain(IOException failure) {
        return switch (failure) {
            case CharacterCodingException _ ->
                new InvalidInputException("the file is not UTF-8 text; save it as \"CSV UTF-8\"");
            case JsonProcessingException e ->
                new Malformed("its quotes are broken (" + e.getOriginalMessage() + ")", e);
            default -> new UncheckedIOException(failure);
        };
    }

    private static BufferedReader withoutByteOrderMark(BufferedReader reader) throws IOException {
        reader.mark(1);
        if (reader.read() != '\uFEFF') {
            reader.reset();
        }
        return reader;
    }
}
