package org.shortfall.cli.csv;

import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.shortfall.model.InvalidInputException;

/**
 * Finds a number with a comma in it and no quotes. That moves the cells after it, and if the last is empty, only the row's width shows it.
 * Some files end every row with a comma too.
 */
final class Widths {
    private static final Pattern NUMBER = Pattern.compile("\\D{0,4}[0-9.]+,[0-9.]+\\D{0,4}");
    private static final Pattern THOUSANDS = Pattern.compile("\\D{0,4}[1-9][0-9]{0,2},[0-9]{3}(\\.[0-9]+)?\\D{0,4}");
    private static final String NEEDS_QUOTES = "a value with ',' in it needs quotes";

    private final Header header;
    private final Convention<Integer> width = new Convention<>("number of cells, and " + NEEDS_QUOTES + ",", null);

    Widths(Header header) {
        this.header = header;
    }

    void check(List<String> cells) {
        if (header.separator() != ',' || cells.size() < usual()) {
            return;
        }
        boolean isWide = cells.size() > usual();
        String cut = isWide ? cutIn(cells, THOUSANDS) : "";
        if (!cut.isEmpty()) {
            if (!Integer.valueOf(cells.size()).equals(width.chooseOr(usual()))) {
                throw new InvalidInputException("it has more cells than the header, and '%s' may be one number: %s"
                        .formatted(cut, NEEDS_QUOTES));
            }
        } else if (!isWide || !cutIn(cells, NUMBER).isEmpty()) {
            var _ = width.require(cells.size(), "the row", cells.getFirst());
        }
    }

    boolean needAnotherReading() {
        return width.wasSettledTooLate();
    }

    /** It counts the empty cells at the header's end. */
    private int usual() {
        return header.headings().size();
    }

    private static String cutIn(List<String> cells, Pattern number) {
        return IntStream.range(1, cells.size())
                .mapToObj(place -> cells.get(place - 1) + "," + cells.get(place))
                .filter(number.asMatchPredicate())
                .findFirst()
                .orElse("");
    }
}
