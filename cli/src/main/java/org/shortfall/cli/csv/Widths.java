package org.shortfall.cli.csv;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.shortfall.model.InvalidInputException;

/**
 * Finds a number that has a comma in it and no quotes. Such a comma moves the cells after it, and only the row's width can show that. So
 * two cells that could be one number are trusted only in a file whose rows all have one width, which is at least the header's.
 */
final class Widths {
    private static final String AROUND = "[-+(\u2212 ]*(?:%s)[-) ]*(?:CR|DR)?";
    private static final String WITH_SEPARATOR = "[1-9][0-9]{0,2},[0-9]{3}(?:\\.[0-9]+)?";
    private static final String WITH_DECIMAL_COMMA = "[0-9]+(?:\\.[0-9]{3})*,[0-9]+";
    private static final Pattern THOUSANDS = Pattern.compile(AROUND.formatted(WITH_SEPARATOR));
    private static final Pattern NUMBER = Pattern.compile(AROUND.formatted(WITH_SEPARATOR + "|" + WITH_DECIMAL_COMMA));

    private final Header header;
    private final boolean isChecked;
    private final AtomicInteger firstWidth = new AtomicInteger();
    private final int leastWidth;

    /** The first line that has shown the file to be ragged, or zero. */
    private final AtomicInteger oddLine = new AtomicInteger();

    /** Whether a row in which no two cells look like thousands has shown that the file's rows end with an extra comma. */
    private volatile boolean rowsEndWithAComma;

    /** Whether a row was judged before a later one showed how the file is written. */
    private volatile boolean passedAsEven;

    private volatile boolean refusedAsTooWide;

    /** @param mayBeRagged the user has said that no number has a comma outside quotes */
    Widths(Header header, boolean mayBeRagged) {
        this.header = header;
        leastWidth = header.lastRequiredPlace() + 1;
        isChecked = header.separator() == ',' && !mayBeRagged;
    }

    /** Any thread may call it. */
    void check(List<String> cells, int line) {
        // A row that lacks a required cell is refused for that, and says nothing about the others.
        if (!isChecked || cells.size() < leastWidth) {
            return;
        }
        if (firstWidth.get() == 0) {
            firstWidth.compareAndSet(0, cells.size());
        }
        if (cells.size() != firstWidth.get() || cells.size() < header.width()) {
            oddLine.compareAndSet(0, line);
        }
        if (oddLine.get() != 0) {
            refuse(
                    cutIn(cells, NUMBER),
                    "line " + oddLine.get() + " has another number of cells than the header or the first row");
            return;
        }
        if (!passedAsEven) {
            passedAsEven = true;
        }
        // The headings include the empty cells at the header's end.
        if (cells.size() > header.headings().size() && !rowsEndWithAComma) {
            String cut = cutIn(cells, THOUSANDS);
            if (cut.isEmpty()) {
                rowsEndWithAComma = true;
            } else {
                refusedAsTooWide = true;
            }
            refuse(cut, "it has more cells than the header");
        }
    }

    boolean needAnotherReading() {
        return (oddLine.get() != 0 && passedAsEven) || (rowsEndWithAComma && refusedAsTooWide);
    }

    private static void refuse(String cut, String cause) {
        if (!cut.isEmpty()) {
            throw new InvalidInputException(
                    "%s, and '%s' may be one number. A number with ',' in it needs quotes. If the file has none, give --ragged-rows"
                            .formatted(cause, cut));
        }
    }

    private static String withoutCurrency(String text) {
        CurrencyMark mark = CurrencyMark.in(text);
        return mark == null ? text : mark.number();
    }

    private static String cutIn(List<String> cells, Pattern number) {
        return IntStream.range(1, cells.size())
                .mapToObj(place -> cells.get(place - 1) + "," + cells.get(place))
                .filter(text -> number.matcher(withoutCurrency(text)).matches())
                .findFirst()
                .orElse("");
    }
}
