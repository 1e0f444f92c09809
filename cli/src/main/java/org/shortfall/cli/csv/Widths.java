package org.shortfall.cli.csv;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.shortfall.model.InvalidInputException;

/**
 * Finds a number with a comma in it and no quotes. That moves the cells after it, and if the last is empty, only the row's width shows it.
 * Some files end every row with a comma too. Others leave out the empty cells at a row's end, and then the only sign is a number where
 * no other row has one.
 */
final class Widths {
    private static final String AROUND = "[-+(\u2212 ]*%s[-) ]*(?:CR|DR)?";
    private static final Pattern NUMBER = Pattern.compile(AROUND.formatted("[0-9.]+,[0-9.]+"));
    private static final Pattern THOUSANDS =
            Pattern.compile(AROUND.formatted("[1-9][0-9]{0,2},[0-9]{3}(?:\\.[0-9]+)?"));
    private static final Pattern REST_OF_NUMBER = Pattern.compile(AROUND.formatted("[0-9.]+"));
    private static final int UNKNOWN = Integer.MAX_VALUE;

    private final Header header;

    /** That of the narrowest full row in which no two cells look like thousands. */
    private final AtomicInteger narrowest = new AtomicInteger(UNKNOWN);

    /** The highest value of that by which a row has been judged. */
    private final AtomicInteger judgedBy = new AtomicInteger();

    /** That of the narrowest row of all. */
    private final AtomicInteger shortest = new AtomicInteger(UNKNOWN);

    /** The places of the columns that may hold any text. One is taken out once a row ends in a number there that can't have moved. */
    private final Set<Integer> textPlaces = ConcurrentHashMap.newKeySet();

    /** Each verdict that has been given on a row that ends in a number in such a place. */
    private final Set<Ending> endings = ConcurrentHashMap.newKeySet();

    private record Ending(int place, boolean mayHaveMoved) {}

    Widths(Header header) {
        this.header = header;
        textPlaces.addAll(header.unread());
        Optional.ofNullable(header.columns().get("book")).ifPresent(textPlaces::add);
    }

    /** Any thread may call it. */
    void check(List<String> cells) {
        if (header.separator() == ',') {
            checkWidth(cells);
            checkEnding(cells);
        }
    }

    private void checkWidth(List<String> cells) {
        // The headings include the empty cells at the header's end.
        int excess = cells.size() - header.headings().size();
        if (excess < 0) {
            return;
        }
        String thousands = excess == 0 ? "" : cutIn(cells, THOUSANDS);
        if (thousands.isEmpty() && cells.size() < narrowest.get()) {
            narrowest.accumulateAndGet(cells.size(), Math::min);
        }
        String cut = excess == 0 || !thousands.isEmpty() ? thousands : cutIn(cells, NUMBER);
        if (!cut.isEmpty()) {
            int usual = narrowest.get();
            judgedBy.accumulateAndGet(usual, Math::max);
            if (usual == UNKNOWN || cells.size() > usual) {
                throw new InvalidInputException(
                        "it has more cells than the header, and '%s' may be one number: a value with ',' in it needs quotes"
                                .formatted(cut));
            }
        }
    }

    private void checkEnding(List<String> cells) {
        if (cells.size() < shortest.get()) {
            shortest.accumulateAndGet(cells.size(), Math::min);
        }
        int last = cells.size() - 1;
        if (!textPlaces.contains(last)
                || !REST_OF_NUMBER.matcher(cells.get(last)).matches()) {
            return;
        }
        String cut = cutIn(cells, THOUSANDS);
        if (cut.isEmpty()) {
            textPlaces.remove(last);
            return;
        }
        Ending ending = endingAt(last);
        endings.add(ending);
        if (ending.mayHaveMoved) {
            throw new InvalidInputException(
                    "it has more cells than another row, and '%s' may be one number: put that in quotes, or give every row all its cells"
                            .formatted(cut));
        }
    }

    private Ending endingAt(int place) {
        return new Ending(place, shortest.get() <= place && textPlaces.contains(place));
    }

    boolean needAnotherReading() {
        return judgedBy.get() > narrowest.get()
                || endings.stream().anyMatch(ending -> !ending.equals(endingAt(ending.place)));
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
