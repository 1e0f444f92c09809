package org.shortfall.node.order;

import java.math.BigDecimal;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Collectors;

/** One row of a file of this kind, by the manual's columns. */
record Row(String kind, Map<String, String> cells) {
    /** Takes columns and values in turn, and leaves out the empty ones. */
    static Row of(String kind, Object... pairs) {
        return new Row(kind, Map.of()).with(pairs);
    }

    Row with(Object... pairs) {
        Map<String, String> more = new LinkedHashMap<>(cells);
        for (int i = 0; i < pairs.length; i += 2) {
            if (pairs[i + 1] != null && !text(pairs[i + 1]).isEmpty()) {
                more.put((String) pairs[i], text(pairs[i + 1]));
            }
        }
        return new Row(kind, more);
    }

    static String text(Object value) {
        return value instanceof BigDecimal number ? number.stripTrailingZeros().toPlainString() : value.toString();
    }

    @Override
    public String toString() {
        return cells.entrySet().stream()
                .map(cell -> cell.getKey() + "=" + cell.getValue())
                .collect(Collectors.joining(", ", kind + ": ", ""));
    }
}
