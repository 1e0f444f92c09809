package org.shortfall.cli.csv;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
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
    private final SideWords sides;

    UnreadColumns(Header header) {
        this.header = header;
        this.sides = new SideWords(header);
        this.columns = header.unread().stream().map(Column::new).toList();
    }

    void see(QualifiedRow row, int line) {
        sides.see(row);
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
            // A second column that agrees with every row's side confirms it.
            return columns.stream().anyMatch(column -> column.hasSides) ? List.of() : sides.refusal();
        }
        List<String> lines = new ArrayList<>(sides.refusal());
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
        List<String> choices = refused.stream()
                .map(column -> column.choice(refused))
                .filter(Objects::nonNull)
                .distinct()
                .toList();
        boolean settlesSides = sides.refusal().isEmpty() || columns.stream().anyMatch(column -> column.hasSides);
        if (choices.isEmpty() && settlesSides) {
            lines.add("If they change nothing else, these options load it: "
                    + refused.stream().map(Column::options).distinct().collect(Collectors.joining(" ")));
        }
        lines.addAll(choices);
        return lines;
    }

    private final class Column {
        final int place;
        final String heading;
        final List<Harmless> excuses;
        final boolean mindsZero;
        volatile boolean isUsed;
        /** Whether some cell is nothing but a word for a side. */
        volatile boolean hasSides;
        /** A cell that speaks of the opposite side to its row's, and its line. */
        volatile @Nullable String contradiction;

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
            }
            if (!hasSides && (fault != null || excuses.contains(Harmless.SAME_SIDE)) && sides.isSide(value, row)) {
                hasSides = true;
            }
            if (fault != null && contradiction == null && sides.contradicts(value, row)) {
                contradiction = "'" + Row.shortened(value) + "' in line " + line;
            }
        }

        /** Our column that this one seems to hold, or empty. */
        String holds() {
            if (excuses.contains(Harmless.WHOLE_QUANTITY)) {
                return "quantity";
            } else if (excuses.contains(Harmless.SAME_PRICE)) {
                return "price";
            }
            return hasSides && sides.areLacking() ? Directions.COLUMN : "";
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

        /** What the user must decide, if any options that we could print for this column might misread the file. */
        @Nullable
        String choice(List<Column> refused) {
            String holds = holds();
            List<String> rivals = refused.stream()
                    .filter(other -> other.holds().equals(holds))
                    .map(other -> quoted(other.heading))
                    .toList();
            if (!holds.isEmpty() && rivals.size() > 1) {
                return "Any of %s could be the %s: give --column %2$s=THEIRS for the right one, and ignore the others."
                        .formatted(String.join(", ", rivals), holds);
            }
            return holds.isEmpty() && contradiction != null
                    ? "Column %s has %s, but that row would be booked on the other side. Find which is right before you ignore either."
                            .formatted(quoted(heading), contradiction)
                    : null;
        }

        /** To ignore an order's filled quantity, its average price or its side would book what was not traded. */
        String options() {
            String holds = holds();
            if (holds.isEmpty()) {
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
