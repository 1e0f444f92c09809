package org.shortfall.cli.csv;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.shortfall.model.rows.Directions;
import org.shortfall.model.rows.Layout;
import org.shortfall.model.rows.RowKind;
import org.shortfall.model.rows.ScheduleRows;

/**
 * Where a file's columns are.
 *
 * @param columns the place of each column of this kind of file
 * @param qualifiers the place of each {@link Qualifier}, by our name for it
 * @param fixed the values of columns that the file lacks
 * @param unread the places of the others, but for those that the user said to pass over
 * @param headings the cells of the header
 * @param guessesSide the side comes from a column that is not called so, and that no option named
 * @param figure the column of a row's quantity or amount, or empty
 */
record Header(
        char separator,
        int line,
        int titleRows,
        int width,
        Map<String, Integer> columns,
        Map<String, Integer> qualifiers,
        Map<String, String> fixed,
        Set<String> fixedQualifiers,
        List<Integer> unread,
        List<String> headings,
        boolean guessesSide,
        String figure,
        Layout layout) {
    private static final List<String> CONTRACT_COLUMNS = Stream.of(
                    Qualifier.SECURITY_TYPE,
                    Qualifier.PUT_CALL,
                    Qualifier.STRIKE,
                    Qualifier.EXPIRY,
                    Qualifier.MULTIPLIER)
            .map(Qualifier::column)
            .toList();

    boolean definesTerms() {
        return layout == RowKind.INSTRUMENTS;
    }

    boolean isOfSchedules() {
        return layout.equals(ScheduleRows.LAYOUT);
    }

    boolean hasSide() {
        return columns.containsKey(Directions.COLUMN) || qualifiers.containsKey(Directions.COLUMN);
    }

    /** Whether this is given, and is no column of this kind of file. */
    boolean qualifies(String column) {
        return qualifiers.containsKey(column) || fixedQualifiers.contains(column);
    }

    /** Whether a row's instrument may be another than the one that it names. */
    boolean describesContracts() {
        return !(qualifiers.isEmpty() && fixedQualifiers.isEmpty())
                && CONTRACT_COLUMNS.stream().anyMatch(this::qualifies);
    }

    /** A row may leave out the empty cells after this one. */
    int lastRequiredPlace() {
        return layout.required().stream()
                .mapToInt(column -> columns.getOrDefault(column, 0))
                .max()
                .orElse(0);
    }
}
