package org.shortfall.cli.csv;

import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.rows.Directions;

/**
 * Watches the words that give a file's rows their sides. Beside a trade, long or short may describe the position, and the
 * purchase that closes a short position is then called short. Any thread may show it rows.
 */
final class SideWords {
    private static final Pattern OF_A_POSITION = Pattern.compile("(?i)long|short|l");
    private static final Pattern CLOSING =
            Pattern.compile("(?is)c|(?:.*\\P{L})?(?:clos(?:e|ed|ing)|exit)(?:\\P{L}.*)?");
    private static final Pattern BETWEEN_WORDS = Pattern.compile("\\P{L}+");

    /** A shorter word in a sentence, such as "in" or an initial, is seldom a side. */
    private static final int LEAST_LETTERS = 3;

    private final Header header;
    private final boolean isOfTrades;
    private volatile boolean hasLong;
    private volatile boolean hasShort;
    private volatile boolean hasBuyOrSell;

    SideWords(Header header) {
        this.header = header;
        this.isOfTrades = Qualifier.isTrade(header.layout());
    }

    void see(QualifiedRow row) {
        if (!isOfTrades || !header.hasSide()) {
            return;
        }
        String word = row.row().cell(Directions.COLUMN);
        if (word.equalsIgnoreCase("long") || word.equalsIgnoreCase("l")) {
            hasLong = true;
        } else if (word.equalsIgnoreCase("short")) {
            hasShort = true;
        } else if (!hasBuyOrSell && !word.isEmpty() && !word.equalsIgnoreCase("s")) {
            hasBuyOrSell = true;
        }
    }

    /** Among purchases and sales, short means a short sale. An S beside an L means short. */
    private boolean mayBeOfPositions() {
        return (hasLong || hasShort) && !hasBuyOrSell;
    }

    /** Whether the file needs another column for its sides than any that it has. */
    boolean areLacking() {
        return header.hasSide() ? mayBeOfPositions() : Qualifier.has(header.layout(), Directions.COLUMN);
    }

    /** Empty unless the file's sides were taken, unasked, from a column that may describe positions. */
    List<String> refusal() {
        Integer place = header.columns().get(Directions.COLUMN);
        if (place == null || !header.guessesSide() || !mayBeOfPositions()) {
            return List.of();
        }
        return List.of(
                "column '%s' says only long or short, which may describe the position and not the trade. If long always means a purchase, name it in --column side=THEIRS"
                        .formatted(header.headings().get(place)));
    }

    boolean isSide(String text, QualifiedRow row) {
        return signOf(text, row) != 0;
    }

    /** Whether the text, or a word in it as in "YOU SOLD 100", gives the opposite of the side that was read. */
    boolean contradicts(String text, QualifiedRow row) {
        try {
            int opposite = Qualifier.hasFigure(header.layout()) ? -row.sign() : 0;
            if (opposite == 0 || isSide(text, row)) {
                return opposite != 0 && signOf(text, row) == opposite;
            }
            return (isOfTrades && showsThatSideIsMissing(text, row))
                    || BETWEEN_WORDS
                            .splitAsStream(text)
                            .anyMatch(word -> word.length() >= LEAST_LETTERS && signOf(word, row) == opposite);
        } catch (InvalidInputException badRow) {
            return false;
        }
    }

    /** To close a long position is to sell, and a row with no side or minus is a purchase even if another cell calls it short. */
    private static boolean showsThatSideIsMissing(String text, QualifiedRow row) {
        if (OF_A_POSITION.matcher(row.row().cell(Directions.COLUMN)).matches()) {
            return CLOSING.matcher(text).matches();
        }
        List<String> words = List.of(BETWEEN_WORDS.split(text.toLowerCase(Locale.ROOT)));
        return row.isPositiveByDefault() && words.contains(CLOSING.matcher(text).matches() ? "long" : "short");
    }

    private int signOf(String word, QualifiedRow row) {
        return isOfTrades && OF_A_POSITION.matcher(word).matches() ? 0 : row.signOf(word);
    }
}
