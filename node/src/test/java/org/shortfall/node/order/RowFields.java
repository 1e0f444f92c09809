package org.shortfall.node.order;

import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Locale;
import org.shortfall.model.Decimals;
import org.shortfall.model.Input;
import org.shortfall.model.Times;
import org.shortfall.model.rows.Fields;
import org.shortfall.model.rows.RowKind;

/** Gives a row to the product's own readers, as a file or a request does. */
record RowFields(Row row, long nowNs) implements Fields {
    Input input() {
        return RowKind.valueOf(row.kind().toUpperCase(Locale.ROOT).replace('-', '_'))
                .read(this);
    }

    @Override
    public boolean has(String column) {
        return row.cells().containsKey(column);
    }

    @Override
    public String name(String column) {
        return row.cells().get(column);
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
    public long timeNsOrNoon(String column) {
        return timeNsOrNow(column);
    }

    @Override
    public long timeNsOrNow(String column) {
        return has(column) ? Times.toNs(Instant.parse(name(column))) : nowNs;
    }
}
