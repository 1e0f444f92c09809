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
        lines.add("If they change nothing else, these options load it: "
                + refused.stream()
                        .map(column -> column.options(refused))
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
        /** Our column that this one seems to hold, or empty. */
        volatile String holds = "";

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
                boolean lacksSide = Qualifier.has(header.layout(), Directions.COLUMN) && !header.hasSide();
                // Beside a trade, long or short is said of the position that it leaves.
                boolean isSide = row.signOf(value) != 0 && !(row.has("source") && value.matches("(?i)long|short|l"));
                holds = excuses.contains(Harmless.WHOLE_QUANTITY)
                        ? "quantity"
                        : excuses.contains(Harmless.SAME_PRICE)
                                ? "price"
                                : lacksSide && isSide ? Directions.COLUMN : "";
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

        /** To ignore an order's filled quantity or average price would book what was only asked for. */
        String options(List<Column> refused) {
            if (holds.isEmpty()
                    || refused.stream().anyMatch(other -> other.place != place && other.holds.equals(holds))) {
                return ignoring(heading);
            }
            Integer displaced = header.columns().get(holds);
            return "--column " + holds + "=" + quoted(heading)
                    + (displaced == null ? "" : " " + ignoring(header.headings().get(displaced)));
        }
    }

    private static String ignoring(String heading) {
        return "--ignore-column" + (heading.matches("(?s)[-@].*") ? "=" : " ") + quoted(heading);
    }

    /** For a shell. Headings are matched whatever their spacing. */
    private static String quoted(String heading) {
        return "'" + heading.replaceAll("\\p{Cc}+", " ").replace("'", "'\\''") + "'";
    }
}
