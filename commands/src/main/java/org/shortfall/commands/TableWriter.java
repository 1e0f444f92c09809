package org.shortfall.commands;

import com.fasterxml.jackson.core.StreamWriteFeature;
import com.fasterxml.jackson.dataformat.csv.CsvFactory;
import com.fasterxml.jackson.dataformat.csv.CsvGenerator;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.math.BigDecimal;
import java.util.Collection;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Writes CSV that is safe to open in a spreadsheet. */
public final class TableWriter implements AutoCloseable {
    /** Text that already looks guarded gets one more apostrophe, so that taking one off always gives it back. */
    private static final Pattern FORMULA_START = Pattern.compile("(^(?=')|(?:^|[;\\t\\r\\n])(?='*[\\s\"]*[-=+@]))");

    private static final Pattern GUARD = Pattern.compile("^'|([;\\t\\r\\n])'(?='*[\\s\"]*[-=+@])");

    /** Other programs keep a long id from being read as a number by writing {@code ="123"} or {@code '123'}. */
    private static final Pattern ENCLOSED = Pattern.compile("=\"([^\"]*)\"|'(\\p{Alnum}[^']*)'");

    private static final CsvFactory FACTORY = CsvFactory.builder()
            .enable(CsvGenerator.Feature.STRICT_CHECK_FOR_QUOTING)
            .disable(StreamWriteFeature.AUTO_CLOSE_TARGET)
            .build();

    private final CsvGenerator generator;

    public TableWriter(Writer out, Collection<String> columns) {
        try {
            generator = FACTORY.createGenerator(out);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        write(columns);
    }

    /** Strings are text, and get a leading apostrophe if a spreadsheet would run them. Nulls are empty cells. */
    public void write(Collection<?> cells) {
        try {
            generator.writeStartArray();
            for (Object cell : cells) {
                generator.writeString(
                        switch (cell) {
                            case null -> "";
                            case String text -> asText(text);
                            case BigDecimal number -> number.toPlainString();
                            default -> cell.toString();
                        });
            }
            generator.writeEndArray();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        try {
            generator.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A cell's text as it was before {@link #write}, or another program, marked it as text for a spreadsheet. */
    public static String withoutGuard(String cell) {
        if (cell.indexOf('\'') < 0 && !cell.startsWith("=")) {
            return cell;
        }
        Matcher enclosed = ENCLOSED.matcher(cell);
        return enclosed.matches()
                ? enclosed.replaceFirst("$1$2").strip()
                : GUARD.matcher(cell).replaceAll("$1");
    }

    /** A spreadsheet that splits at semicolons or tabs starts a cell after each, so those places count too. */
    private static String asText(String text) {
        return FORMULA_START.matcher(text).replaceAll("$1'");
    }
}
