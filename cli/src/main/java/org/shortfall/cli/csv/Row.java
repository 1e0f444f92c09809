package org.shortfall.cli.csv;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Limits;
import org.shortfall.model.Validator;
import org.shortfall.model.rows.Fields;

/** One record's cells, by column name and type, each taken by itself. */
record Row(List<String> cells, Header header, Numbers numbers, Dates dates, Ids ids, long nowNs) implements Fields {
    private static final Set<String> FILLERS = Set.of("-", "--", "0", "n/a", "na");

    Row {
        for (int i = header.width(); i < cells.size(); i++) {
            if (!cells.get(i).isEmpty()) {
                throw new InvalidInputException("'%s' has no column above it; a value with '%s' in it needs quotes"
                        .formatted(shortened(cells.get(i)), header.separator()));
            }
        }
    }

    @Override
    public boolean has(String column) {
        return !cell(column).isEmpty();
    }

    @Override
    public String name(String column) {
        return Validator.name(column, ids.whole(column, required(column)));
    }

    @Override
    public long whole(String column) {
        return numbers.whole(column, ids.whole(column, required(column)));
    }

    @Override
    public BigDecimal count(String column) {
        return numbers.count(column, required(column));
    }

    @Override
    public long price(String column) {
        return numbers.price(column, required(column));
    }

    @Override
    public long rate(String column, long otherwise) {
        return has(column) ? numbers.rate(column, required(column)) : otherwise;
    }

    @Override
    public BigDecimal money(String column) {
        return numbers.money(column, required(column));
    }

    @Override
    public @Nullable LocalDate dateOrNull(String column) {
        return has(column) ? dates.read(column, cell(column)).day() : null;
    }

    @Override
    public long timeNsOrNow(String column) {
        return has(column) ? dates.timeNs(dates.read(column, cell(column))) : nowNs;
    }

    /** Whether the cell has more than a filler, as a stock's row has in a contract's columns. */
    boolean states(String column) {
        return has(column) && !FILLERS.contains(cell(column).toLowerCase(Locale.ROOT));
    }

    String required(String column) {
        return Limits.name(column, cell(column));
    }

    String cell(String column) {
        Integer place = header.columns().get(column);
        place = place != null ? place : header.qualifiers().get(column);
        return place == null ? header.fixed().getOrDefault(column, "") : cell(place);
    }

    String cell(int place) {
        return place >= cells.size() ? "" : cells.get(place);
    }

    static String shortened(String text) {
        return text.substring(0, Math.min(text.length(), Limits.MAX_NAME_LENGTH));
    }
}
