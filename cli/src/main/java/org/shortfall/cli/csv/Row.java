package org.shortfall.cli.csv;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Limits;

/** One record's cells, by column name and type. A method that takes a default allows an absent or empty cell. */
record Row(List<String> cells, Header header, Numbers numbers, Dates dates, long nowNs) {
    Row {
        for (int i = header.width(); i < cells.size(); i++) {
            if (!cells.get(i).isEmpty()) {
                throw new InvalidInputException("'%s' has no column above it; a value with '%s' in it needs quotes"
                        .formatted(shortened(cells.get(i)), header.separator()));
            }
        }
    }

    boolean has(String column) {
        return !cell(column).isEmpty();
    }

    String name(String column) {
        String name = required(column);
        for (int i = 0; i < name.length(); i++) {
            if (Character.isISOControl(name.charAt(i))) {
                throw new InvalidInputException(column + " has a line break or other control character in it");
            }
        }
        if (name.charAt(0) == '#' && name.matches("#(N/A|REF!|VALUE!|NAME\\?|DIV/0!|NULL!|NUM!)")) {
            throw new InvalidInputException(column + " '" + name + "' is a spreadsheet's error, not a name");
        }
        return name;
    }

    String name(String column, String otherwise) {
        return has(column) ? name(column) : otherwise;
    }

    long whole(String column) {
        return numbers.whole(column, required(column));
    }

    long whole(String column, long otherwise) {
        return has(column) ? whole(column) : otherwise;
    }

    long price(String column) {
        return numbers.price(column, required(column));
    }

    long price(String column, long otherwise) {
        return has(column) ? price(column) : otherwise;
    }

    long rate(String column, long otherwise) {
        return has(column) ? numbers.rate(column, required(column)) : otherwise;
    }

    BigDecimal money(String column) {
        return numbers.money(column, required(column));
    }

    @Nullable
    LocalDate dateOrNull(String column) {
        return has(column) ? dates.date(column, cell(column)) : null;
    }

    long timeNsOrNow(String column) {
        return has(column) ? dates.timeNs(column, cell(column)) : nowNs;
    }

    <E extends Enum<E>> E choice(String column, E[] choices) {
        String text = required(column);
        for (E choice : choices) {
            if (choice.name().equalsIgnoreCase(text)) {
                return choice;
            }
        }
        throw new InvalidInputException("%s '%s' is not one of %s"
                .formatted(
                        column,
                        text,
                        Arrays.stream(choices)
                                .map(choice -> choice.name().toLowerCase(Locale.ROOT))
                                .collect(Collectors.joining(", "))));
    }

    private String required(String column) {
        return Limits.name(column, cell(column));
    }

    private String cell(String column) {
        Integer place = header.columns().get(column);
        return place == null || place >= cells.size() ? "" : cells.get(place);
    }

    private static String shortened(String text) {
        return text.substring(0, Math.min(text.length(), Limits.MAX_NAME_LENGTH));
    }
}
