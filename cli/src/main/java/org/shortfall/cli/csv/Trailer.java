package org.shortfall.cli.csv;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A row that starts with a label such as {@code TOTAL} or {@code TRAILER}.
 *
 * @param place the label's cell
 * @param underColumns each figure is the total of the column that it stands in, as in a spreadsheet. A trailer record
 *     has a layout of its own
 */
record Trailer(int line, List<String> cells, Header header, int place, boolean underColumns) {
    private static final Pattern LABEL = Pattern.compile("(?i)[#* ]*(?:(?<total>(?:grand |sub-? ?)?totals?|sum)"
            + "|trailer|trlr?|tlr|footer|eof|end(?: of (?:file|report))?|control(?: totals?)?"
            + "|(?:total |number of )?(?:rows|records)|(?:(?:row|record) )?count)(?:[:= ]+[-0-9.,]*)?[* ]*");
    private static final String FIRST_LETTERS = "#*cefgnrstCEFGNRST";
    private static final Pattern FIGURE =
            Pattern.compile("(?:[#*\\p{L}_ ]+[:= ] *)?(?<number>[-+($]*[0-9][0-9.,' ]*?[-)]?)(?: (?i:rows|records))?");
    private static final Pattern DATE = Pattern.compile("20[0-9]{2}[01][0-9][0-3][0-9](?:[0-9]{6})?");

    /** A number in the row. One that may be a date, or the total of a column that is not added up, need not match. */
    record Figure(BigDecimal value, int place, boolean mustMatch) {}

    /** Null for a row with no such label. */
    static @Nullable Trailer in(List<String> cells, int line, Header header) {
        // In a statement with sections, every row starts with its section's name, as the header does.
        int place = cells.getFirst().equals(header.headings().getFirst()) ? 1 : 0;
        while (place < cells.size() && cells.get(place).isEmpty()) {
            place++;
        }
        if (place == cells.size() || FIRST_LETTERS.indexOf(cells.get(place).charAt(0)) < 0) {
            return null;
        }
        Matcher label = LABEL.matcher(cells.get(place));
        return label.matches()
                ? new Trailer(line, List.copyOf(cells), header, place, label.group("total") != null)
                : null;
    }

    /** Whether the cell is a number with no label, and no date. */
    static boolean isFigure(String cell) {
        Matcher figure = FIGURE.matcher(cell);
        return figure.matches()
                && figure.group("number").equals(cell)
                && !DATE.matcher(cell).matches();
    }

    Trailer after(int lines) {
        return new Trailer(lines + line, cells, header, place, underColumns);
    }

    String label() {
        return cells.get(place);
    }

    boolean isLabelledIn(String column) {
        return Objects.equals(header.columns().get(column), place);
    }

    boolean has(String column) {
        return !cell(column).isEmpty();
    }

    boolean hasText(String column) {
        return has(column) && !FIGURE.matcher(cell(column)).matches();
    }

    String cell(String column) {
        int at = header.columns().getOrDefault(column, cells.size());
        return at < cells.size() ? cells.get(at) : "";
    }

    List<Figure> figures(Numbers numbers) {
        List<Figure> figures = new ArrayList<>();
        for (int at = place; at < cells.size(); at++) {
            Matcher figure = FIGURE.matcher(cells.get(at));
            if (figure.matches()) {
                String number = figure.group("number");
                boolean isOtherTotal = underColumns
                        && at > place
                        && (!header.columns().containsValue(at)
                                || Objects.equals(header.columns().get("price"), at));
                figures.add(new Figure(
                        numbers.money(label(), number),
                        at,
                        !isOtherTotal && !DATE.matcher(number).matches()));
            }
        }
        return figures;
    }
}
