package org.shortfall.cli.csv;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.shortfall.model.InvalidInputException;

/**
 * Finds a number that has a comma in it and no quotes. Such a comma moves the cells after it, and only the row's width can show that. So
 * two cells that could be one number are trusted only in a file whose rows all have one width, which is at least the header's.
 * Even there a row may have left out an empty last cell. So one that is valid either way is refused, unless the other rows show that
 * the second cell's column holds numbers, or its instrument has that price, and the last is never empty.
 */
final class Widths {
    private static final String AROUND = "[-+(\u2212 ]*(?:%s)[-) ]*(?:CR|DR)?";
    private static final String WITH_SEPARATOR = "[1-9][0-9]{0,2},[0-9]{3}(?:\\.[0-9]+)?";
    private static final String WITH_DECIMAL_COMMA = "[0-9]+(?:\\.[0-9]{3})*,[0-9]+";
    private static final Pattern THOUSANDS = Pattern.compile(AROUND.formatted(WITH_SEPARATOR));
    private static final Pattern NUMBER = Pattern.compile(AROUND.formatted(WITH_SEPARATOR + "|" + WITH_DECIMAL_COMMA));

    /** What a row shows of itself, beside the same row with two cells joined. */
    enum Reading {
        ONLY_AS_WRITTEN,
        LIKELY_AS_WRITTEN,
        EITHER
    }

    /** @param book empty unless the column is that of books, where a number is a name, and vouches for no other */
    private record NumberCell(int place, String book) {}

    private final Header header;
    private final BiFunction<List<String>, List<String>, Reading> readings;
    private final int bookPlace;
    private final boolean isChecked;
    private final AtomicInteger firstWidth = new AtomicInteger();
    private final int leastWidth;
    private final boolean lastMayBeLeftOut;

    /** The first line that has shown the file to be ragged, or zero. */
    private final AtomicInteger oddLine = new AtomicInteger();

    /** Whether a row in which no two cells look like thousands has shown that the file's rows end with an extra comma. */
    private volatile boolean rowsEndWithAComma;

    /** Whether a row was judged before a later one showed how the file is written. */
    private volatile boolean passedAsEven;

    private volatile boolean refusedAsTooWide;

    /** The places at which a row has a number that can't be the end of the one before it. */
    private final Set<NumberCell> holdNumbers = ConcurrentHashMap.newKeySet();

    private final Set<NumberCell> refusedAt = ConcurrentHashMap.newKeySet();
    private volatile boolean lastMayBeEmpty;
    private volatile boolean passedAsFull;

    /**
     * @param mayBeRagged the user has said that no number has a comma outside quotes
     * @param readings whether a row's cells, which come first, could stand for the others
     */
    Widths(Header header, boolean mayBeRagged, BiFunction<List<String>, List<String>, Reading> readings) {
        this.readings = readings;
        bookPlace = header.columns().getOrDefault("book", -1);
        this.header = header;
        leastWidth = header.lastRequiredPlace() + 1;
        // A cell that had moved into a last column of values would not be the row's quantity times its price.
        boolean endsWithValue = header.columns().containsKey("price")
                && header.qualifiers().getOrDefault(Qualifier.VALUE.column(), 0) == header.width() - 1;
        lastMayBeLeftOut = leastWidth < header.width() && !endsWithValue;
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
        } else if (cells.size() == header.width() && lastMayBeLeftOut) {
            checkFull(cells);
        }
    }

    private void checkFull(List<String> cells) {
        if (cells.getLast().isEmpty()) {
            if (!lastMayBeEmpty) {
                lastMayBeEmpty = true;
            }
            return;
        }
        String cut = "";
        for (int place = 1; place < cells.size(); place++) {
            NumberCell cell = new NumberCell(place, place == bookPlace ? cells.get(place) : "");
            if (!mayBeThousands(cells.get(place - 1), cells.get(place))) {
                if (!holdNumbers.contains(cell) && Numbers.isPlain(cells.get(place))) {
                    holdNumbers.add(cell);
                }
                continue;
            }
            Reading reading =
                    holdNumbers.contains(cell) && !lastMayBeEmpty ? Reading.LIKELY_AS_WRITTEN : read(place, cells);
            if (reading == Reading.LIKELY_AS_WRITTEN && !lastMayBeEmpty) {
                if (!passedAsFull) {
                    passedAsFull = true;
                }
            } else if (reading != Reading.ONLY_AS_WRITTEN) {
                refusedAt.add(cell);
                cut = cells.get(place - 1) + "," + cells.get(place);
            }
        }
        refuse(cut, "it may have left out an empty last cell");
    }

    private Reading read(int place, List<String> cells) {
        return holdsNames(place - 1) ? Reading.ONLY_AS_WRITTEN : readings.apply(cells, joinedAt(place, cells));
    }

    /** Nobody writes a name with a separator of thousands. */
    private boolean holdsNames(int place) {
        return header.columns().getOrDefault("account", -1) == place
                || header.columns().getOrDefault("instrument", -1) == place;
    }

    /** Every pair of cells comes here, so most are ruled out before the pattern is tried. */
    private static boolean mayBeThousands(String first, String second) {
        return !first.isEmpty()
                && Character.isDigit(first.charAt(first.length() - 1))
                && second.length() >= 3
                && Character.isDigit(second.charAt(2))
                && (second.length() == 3 || !Character.isDigit(second.charAt(3)))
                && THOUSANDS.matcher(withoutCurrency(first + "," + second)).matches();
    }

    private static List<String> joinedAt(int place, List<String> cells) {
        List<String> joined = new ArrayList<>(cells);
        joined.set(place - 1, cells.get(place - 1) + joined.remove(place));
        joined.add("");
        return joined;
    }

    boolean needAnotherReading() {
        return (oddLine.get() != 0 && passedAsEven)
                || (rowsEndWithAComma && refusedAsTooWide)
                || (lastMayBeEmpty ? passedAsFull : !Collections.disjoint(refusedAt, holdNumbers));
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
