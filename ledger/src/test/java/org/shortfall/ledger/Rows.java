package org.shortfall.ledger;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.Collectors;
import org.shortfall.model.Decimals;
import org.shortfall.model.Input;
import org.shortfall.model.rows.Fields;
import org.shortfall.model.rows.RowKind;

/** A row written as {@code column=value} pairs. Times are in seconds. */
record Rows(Map<String, String> cells) implements Fields {
    static Input of(RowKind kind, String pairs) {
        return kind.read(fields(pairs));
    }

    static Rows fields(String pairs) {
        return new Rows(Arrays.stream(pairs.split(" ", -1))
                .map(pair -> pair.split("=", 2))
                .collect(Collectors.toMap(pair -> pair[0], pair -> pair[1])));
    }

    static Input terms(String pairs) {
        return of(RowKind.INSTRUMENTS, "instrument=" + pairs);
    }

    @Override
    public boolean has(String column) {
        return cells.containsKey(column);
    }

    @Override
    public String name(String column) {
        return cells.get(column);
    }

    @Override
    public long whole(String column) {
        return Long.parseLong(name(column));
    }

    @Override
    public BigDecimal count(String column) {
        return new BigDecimal(name(column));
    }

    @Override
    public long price(String column) {
        return Decimals.parse(column, name(column));
    }

    @Override
    public long rate(String column, long otherwise) {
        return price(column, otherwise);
    }

    @Override
    public BigDecimal money(String column) {
        return count(column);
    }

    @Override
    public LocalDate dateOrNull(String column) {
        return has(column) ? LocalDate.parse(name(column)) : null;
    }

    @Override
    public long timeNsOrNow(String column) {
        return has(column) ? whole(column) * Desk.SECOND : nowNs();
    }

    @Override
    public long nowNs() {
        return whole("now", 0) * Desk.SECOND;
    }
}
