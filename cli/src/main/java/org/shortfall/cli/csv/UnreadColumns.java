package org.shortfall.cli.csv;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.rows.Directions;

/**
 * Watches the columns that a file's check does not read. Each must be {@link Harmless}, or empty or zero throughout,
 * since no list of dangerous columns could be whole. Any thread may show it rows.
 */
final class UnreadColumns {
    private static final Pattern NOTHING = Pattern.compile("(?i)|--|n/a|[-+(\\p{Sc} ]*[.,]?0[0.,]*[ %)\\p{Sc}]*");

    private final Header header;
    private final List<Column> columns;

    UnreadColumns(Header header) {
        this.header = header;
        this.columns = header.unread().stream().map(Column::new).toList();
    }

    void see(QualifiedRow row, int line) {
        for (Column column : columns) {
            column.see(row, line);
        }
    }

    List<String> headings() {
        return columns.stream()
                .map(column -> column.heading)
                .filter(heading -> !heading.isEmpty())
                .toList();
    }

    /** A line for each column that refuses the file, and then what to do about them. Empty if none does. */
    List<String> refusal() {
        List<Column> refused = columns.stream()
                .filter(column -> column.isUsed && column.fault != null)
                .toList();
        if (refused.isEmpty()) {
            return List.of();
        }
        List<String> lines = new ArrayList<>();
        refused.forEach(column -> lines.add("column '" + column.heading + "' has " + column.fault));
        List<String> lacking = header.layout().optional().stream()
                .filter(ours ->
                        !header.columns().containsKey(ours) && !header.fixed().containsKey(ours))
                .toList();
        lines.add("Leave out rows that have not filled or do not stand, and load fees as cash.");
        if (lacking.contains(Directions.COLUMN) && !header.hasSide()) {
            lines.add("With no side, every row that has no minus adds to its account.");
        }
        lines.add("To read a column, give --column OURS=THEIRS."
                + (lacking.isEmpty() ? "" : " The file has no " + String.join(", ", lacking) + "."));
        List<Column> sides = refused.stream().filter(column -> column.isSide).toList();
        lines.add("If they change nothing else, these options load it: "
                + refused.stream()
                        .map(column -> sides.equals(List.of(column))
                                ? "--column side=" + column.quoted()
                                : "--ignore-column" + (column.heading.matches("(?s)[-@].*") ? "=" : " ")
                                        + column.quoted())
                        .distinct()
                        .collect(Collectors.joining(" ")));
        return lines;
    }

    private final class Column {
        final int place;
        final String heading;
        final List<Harmless> excuses;
        final boolean mindsZero;
        volatile boolean isUsed;
        /** Whether it has a word for a side, in a file that has no side. */
        volatile boolean isSide;

        volatile @Nullable String fault;

        Column(int place) {
            this.place = place;
            this.heading = header.headings().get(place);
            // One of our own columns is unread only if an option has displaced it.
            boolean isOurs = header.layout().columns().stream().anyMatch(ours -> Columns.alike(ours, heading));
            this.excuses = Stream.of(Harmless.values())
                    .filter(excuse -> !isOurs && excuse.covers(heading, header.layout()))
                    .toList();
            this.mindsZero = excuses.stream().anyMatch(Harmless::mindsZero);
        }

        void see(QualifiedRow row, int line) {
            String value = row.row().cell(place);
            if (!isUsed && !value.isEmpty()) {
                isUsed = true;
            }
            if (fault == null && !isHarmless(value, row)) {
                fault = (value.isEmpty() ? "nothing" : "'" + Row.shortened(value) + "'") + " in line " + line;
                isSide = Qualifier.has(header.layout(), Directions.COLUMN)
                        && !header.hasSide()
                        && row.signOf(value) != 0;
            }
        }

        private boolean isHarmless(String value, QualifiedRow row) {
            // In a statement with sections, every row starts with its section's name, as the header does.
            boolean namesSection = place == 0 && value.equals(heading);
            try {
                return namesSection
                        || (!mindsZero && NOTHING.matcher(value).matches())
                        || excuses.stream().anyMatch(excuse -> excuse.allows(value, row));
            } catch (InvalidInputException unreadable) {
                return false;
            }
        }

        /** For a shell. Headings are matched whatever their spacing. */
        String quoted() {
            return "'" + heading.replaceAll("\\p{Cc}+", " ").replace("'", "'\\''") + "'";
        }
    }
}
