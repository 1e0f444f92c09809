package org.shortfall.cli;

import java.io.PrintWriter;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Aligned columns for a person to read. Numbers go to the right, and decimals are money. */
final class TextTable {
    private final List<List<Object>> rows = new ArrayList<>();

    /** Keeps a name from moving the terminal's cursor. */
    static String printable(String text) {
        return text.replaceAll("\\p{Cc}", "?");
    }

    /** A number that is not money, which keeps all its digits. */
    record Plain(@Nullable BigDecimal number) {
        @Override
        public String toString() {
            return number == null ? "" : number.toPlainString();
        }
    }

    TextTable add(Object... cells) {
        rows.add(Arrays.asList(cells));
        return this;
    }

    void print(PrintWriter out) {
        List<String> formats = new ArrayList<>();
        for (int column = 0; column < rows.getFirst().size(); column++) {
            formats.add(formatOf(column));
        }
        String format = String.join("  ", formats);
        for (List<Object> row : rows) {
            out.println(format.formatted(row.stream().map(TextTable::text).toArray())
                    .stripTrailing());
        }
    }

    private String formatOf(int column) {
        int width = 1;
        boolean numeric = false;
        for (List<Object> row : rows) {
            width = Math.max(width, text(row.get(column)).length());
            numeric |= row.get(column) instanceof Number || row.get(column) instanceof Plain;
        }
        return "%" + (numeric ? "" : "-") + width + "s";
    }

    static String text(Object cell) {
        return cell instanceof BigDecimal money
                ? String.format(Locale.ROOT, "%,.2f", money.setScale(2, RoundingMode.UP))
                : printable(cell.toString());
    }
}
