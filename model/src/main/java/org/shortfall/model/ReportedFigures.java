package org.shortfall.model;

import java.time.LocalDate;
import java.time.YearMonth;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.naming.Description;
import org.shortfall.model.naming.Directory;
import org.shortfall.model.naming.Maturity;
import org.shortfall.model.naming.Symbols;

/**
 * What could be read of a report's contract and figures, to tell it from another report with the same identity. Whatever is not
 * known is null, empty or zero. Prices are as sent, so they may be in other units than the instrument's.
 *
 * @param maturity a month or a date, in ISO form
 */
public record ReportedFigures(
        String symbol,
        @Nullable Side side,
        String maturity,
        @Nullable Kind right,
        long strike,
        Quantity size,
        long price) {
    public ReportedFigures {
        symbol = Reason.storable(symbol);
        var _ = parsed(maturity);
    }

    public static ReportedFigures ofSizeAndPrice(Trade trade) {
        return of("", trade);
    }

    public static ReportedFigures of(String symbol, Trade trade) {
        return new ReportedFigures(
                symbol, null, "", null, 0, trade.exactQuantity().abs(), trade.price());
    }

    /** What all the reports of one order have in common. */
    public ReportedFigures ofOrder() {
        return new ReportedFigures(symbol, side, maturity, right, strike, Quantity.ZERO, 0);
    }

    /** Whether they differ in something that both state. */
    public boolean contradict(ReportedFigures other) {
        return (!symbol.isEmpty() && !other.symbol.isEmpty() && !symbol.equals(other.symbol))
                || (side != null && other.side != null && side != other.side)
                || (maturity.length() == other.maturity.length() && !maturity.equals(other.maturity))
                || (right != null && other.right != null && right != other.right)
                || differInDigits(strike, other.strike)
                || (size.signum() != 0 && other.size.signum() != 0 && !size.equals(other.size))
                || differInDigits(price, other.price);
    }

    /** Whether they describe another contract. The symbol does not count, as it may be a root. */
    public boolean contradict(Instrument defined) {
        return (right != null && right != defined.kind())
                || differInDigits(strike, defined.strike())
                || !maturesWith(defined);
    }

    private boolean maturesWith(Instrument defined) {
        if (maturity.isEmpty() || !Description.CONTRACTS.contains(defined.kind())) {
            return maturity.isEmpty() || defined.kind() == Kind.BOND;
        }
        String name = defined.instrument();
        // A search by root is the stricter, as one by name forgives a wrong date.
        String sought = defined.kind() == Kind.FUTURE && !symbol.equals(name) ? Symbols.rootOf(name) : name;
        try {
            return new Description(sought, sought, Set.of(defined.kind()), parsed(maturity), defined.strike())
                    .identify(Directory.of(List.of(defined)))
                    .equals(name);
        } catch (InvalidInputException contradicted) {
            return false;
        }
    }

    private static @Nullable Maturity parsed(String maturity) {
        try {
            return maturity.isEmpty()
                    ? null
                    : maturity.length() == "2027-01".length()
                            ? new Maturity(YearMonth.parse(maturity), null)
                            : Maturity.on(LocalDate.parse(maturity));
        } catch (DateTimeParseException e) {
            throw new InvalidInputException("a maturity is a month or a date, in ISO form");
        }
    }

    /** A price of the wrong sign is a flaw of its report, and no mark of another trade. */
    private static boolean differInDigits(long one, long other) {
        return Long.signum(one) * Long.signum(other) > 0 && digitsOf(one) != digitsOf(other);
    }

    private static long digitsOf(long number) {
        return number % 10 == 0 ? digitsOf(number / 10) : number;
    }

    /** Doubts store this, so its form must never change. */
    public String inWords() {
        return Stream.of(
                        side == null ? "" : side.name().toLowerCase(Locale.ROOT),
                        size.signum() == 0 ? "" : size.toString(),
                        symbol,
                        maturity,
                        strike == 0 ? "" : Decimals.format(strike),
                        right == null ? "" : right.name().toLowerCase(Locale.ROOT),
                        price == 0 ? "" : "at " + Decimals.format(price))
                .filter(part -> !part.isEmpty())
                .collect(Collectors.joining(" "));
    }
}
