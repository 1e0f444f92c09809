package org.shortfall.cli.csv;

import static java.math.BigDecimal.ZERO;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Instrument;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.rows.Fields;

/** How many rows a file has and what they add up to, to hold against its trailers and what the user expects. */
public final class ControlTotals {
    private record Stated(Trailer trailer, List<Trailer.Figure> figures) {}

    private final Header header;
    private final @Nullable String column;
    private final boolean inCurrencies;
    private final Map<String, BigDecimal> netByCurrency = new TreeMap<>();
    private final List<Stated> trailers = new ArrayList<>();
    private BigDecimal gross = ZERO;
    private long rows;
    private int lastRowLine;

    ControlTotals(Header header) {
        this.header = header;
        boolean isGiven = header.columns().containsKey(header.figure())
                || header.qualifiers().containsKey(Qualifier.MINUS.column());
        column = isGiven ? header.figure() : null;
        inCurrencies = "amount".equals(column);
    }

    void add(Fields row, int line) {
        rows++;
        lastRowLine = line;
        if (column != null && row.has(column)) {
            BigDecimal value = column.equals("quantity") ? row.quantity(column).toBigDecimal() : row.amount(column);
            netByCurrency.merge(
                    inCurrencies ? row.name("currency", Instrument.BASE_CURRENCY) : "", value, BigDecimal::add);
            gross = gross.add(value.abs());
        }
    }

    void add(Trailer trailer, List<Trailer.Figure> figures) {
        trailers.add(new Stated(trailer, figures));
    }

    /** Takes in the totals of the file's next part, whose lines were counted from {@code linesBefore}. */
    void addPart(ControlTotals next, int linesBefore) {
        rows += next.rows;
        lastRowLine = next.rows > 0 ? linesBefore + next.lastRowLine : lastRowLine;
        next.netByCurrency.forEach((currency, net) -> netByCurrency.merge(currency, net, BigDecimal::add));
        gross = gross.add(next.gross);
        next.trailers.forEach(stated -> add(stated.trailer.after(linesBefore), stated.figures));
    }

    /** Names each trailer that does not agree with the rows. Those of a file with bad rows can't be judged. */
    public void checkTrailers(BadRows badRows) {
        boolean isWhole = badRows.count() == 0;
        for (Stated stated : trailers) {
            Trailer trailer = stated.trailer;
            // A section of a statement may end with totals that are all of other columns.
            boolean endsASection =
                    trailer.place() > 0 && stated.figures.stream().noneMatch(Trailer.Figure::mustMatch);
            if (trailer.line() < lastRowLine && !endsASection) {
                badRows.add(trailer.line(), "'" + trailer.label() + "' is a row of totals, but more rows follow it");
            }
            stated.figures.stream()
                    .filter(figure -> isWhole && figure.mustMatch() && !agrees(trailer, figure))
                    .forEach(figure -> badRows.add(
                            trailer.line(),
                            "'%s' states %s, but the file has %s"
                                    .formatted(trailer.label(), plain(figure.value()), rowsAndSums())));
        }
    }

    /** Refuses the file unless it has this many rows and this sum. Null expects nothing. */
    public void require(@Nullable Long expectedRows, @Nullable BigDecimal expectedSum) {
        if (expectedRows != null && expectedRows != rows) {
            throw new InvalidInputException(expectedRows + " rows were expected, but it has " + rowsAndSums());
        }
        if (expectedSum != null && expectedSum.compareTo(net()) != 0) {
            throw new InvalidInputException(
                    "a total of " + plain(expectedSum) + " was expected, but it has " + rowsAndSums());
        }
    }

    /** Such as {@code 2 rows, with quantity adding up to 600, as its trailer states}. */
    @Override
    public String toString() {
        List<BigDecimal> checked = trailers.stream()
                .flatMap(stated -> stated.figures.stream())
                .filter(Trailer.Figure::mustMatch)
                .map(Trailer.Figure::value)
                .toList();
        boolean isUnsigned =
                gross.compareTo(net()) != 0 && checked.stream().anyMatch(value -> value.compareTo(gross) == 0);
        return rowsAndSums()
                + (isUnsigned ? " (" + plain(gross) + " without signs)" : "")
                + (checked.isEmpty() ? "" : ", as its trailer states");
    }

    private boolean agrees(Trailer trailer, Trailer.Figure figure) {
        BigDecimal value = figure.value();
        boolean isColumnsTotal = trailer.underColumns()
                && column != null
                && Objects.equals(header.columns().get(column), figure.place());
        boolean isSum = (inCurrencies && trailer.hasText("currency"))
                ? value.compareTo(netByCurrency.getOrDefault(trailer.cell("currency"), ZERO)) == 0
                : column != null && (value.compareTo(net()) == 0 || value.compareTo(gross) == 0);
        return isSum || (!isColumnsTotal && value.compareTo(BigDecimal.valueOf(rows)) == 0);
    }

    private BigDecimal net() {
        return netByCurrency.values().stream().reduce(ZERO, BigDecimal::add);
    }

    private String rowsAndSums() {
        String count = String.format(Locale.ROOT, rows == 1 ? "%,d row" : "%,d rows", rows);
        return netByCurrency.isEmpty()
                ? count
                : netByCurrency.entrySet().stream()
                        .map(net -> (plain(net.getValue()) + " " + net.getKey()).strip())
                        .collect(Collectors.joining(" and ", count + ", with " + column + " adding up to ", ""));
    }

    private static String plain(BigDecimal value) {
        return value.stripTrailingZeros().toPlainString();
    }
}
