package org.shortfall.model.naming;

import static java.util.Objects.requireNonNullElse;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.List;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.shortfall.model.Decimals;
import org.shortfall.model.Instrument;
import org.shortfall.model.Kind;

/**
 * What a report may claim of its instrument: its kind, its units, its currency and its multiplier, in that order and each optional. A
 * position with no price may also claim its value, by itself. The words are stored and compared, so they must not change.
 */
public final class Claims {
    public static final String IN_CONTRACTS = "in contracts";

    /** The values of one unit that can be claimed: 0.01 to 90,000, to one digit. */
    private static final NavigableMap<BigDecimal, String> VALUES = IntStream.rangeClosed(-2, 4)
            .boxed()
            .flatMap(power -> IntStream.rangeClosed(1, 9).mapToObj(digit -> BigDecimal.valueOf(digit, -power)))
            .collect(Collectors.toMap(
                    value -> value,
                    value -> "worth about " + value.toPlainString() + " each, if it is a bond",
                    (one, _) -> one,
                    TreeMap::new));

    private Claims() {}

    public static String of(Kind kind) {
        return kind.name().toLowerCase(Locale.ROOT);
    }

    public static String inContractsOf(BigDecimal size) {
        return IN_CONTRACTS + " of " + size.stripTrailingZeros().toPlainString();
    }

    public static String of(Denomination currency) {
        return "in " + currency;
    }

    public static String withMultiplier(BigDecimal multiplier) {
        return "with a multiplier of " + multiplier.stripTrailingZeros().toPlainString();
    }

    public static String worth(BigDecimal unit) {
        BigDecimal rounded =
                unit.round(new MathContext(1)).max(VALUES.firstKey()).min(VALUES.lastKey());
        return Objects.requireNonNull(VALUES.get(rounded));
    }

    /** Only a bond's opening price is steady enough to show that a factor is missing, and then to within twofold. */
    private static Stream<String> valuesOf(Instrument defined) {
        BigDecimal unit = Decimals.toBigDecimal(defined.price())
                .multiply(defined.exactMultiplier().toBigDecimal());
        return defined.kind() != Kind.BOND || unit.signum() <= 0
                ? VALUES.values().stream()
                : Stream.concat(
                        Stream.of(worth(unit)),
                        VALUES
                                .subMap(unit.divide(BigDecimal.TWO), true, unit.multiply(BigDecimal.TWO), true)
                                .values()
                                .stream());
    }

    /** Those within 1% of a multiplier, roundest first. A row's value shows it no more exactly. */
    public static List<BigDecimal> roundings(BigDecimal multiplier) {
        return IntStream.rangeClosed(1, 3)
                .mapToObj(digits -> multiplier.round(new MathContext(digits)))
                .filter(round -> round.subtract(multiplier).abs().compareTo(multiplier.movePointLeft(2)) <= 0)
                .toList();
    }

    /** Where prices are in cents or per 100 of face, a venue's size is a hundred times the value of a point. */
    public static Stream<BigDecimal> sizesOf(Instrument contract) {
        BigDecimal multiplier = contract.exactMultiplier().toBigDecimal();
        return Stream.of(
                multiplier,
                multiplier.scaleByPowerOfTen(2),
                requireNonNullElse(contract.deliverable(), contract.exactMultiplier())
                        .toBigDecimal());
    }

    /** In a trade of a currency, the stated one says what the quantity counts, so that is left to an operator. */
    public static Stream<String> metBy(Instrument defined) {
        List<String> units = Description.CONTRACTS.contains(defined.kind())
                ? Stream.concat(Stream.of("", IN_CONTRACTS), sizesOf(defined).map(Claims::inContractsOf))
                        .toList()
                : List.of("", defined.kind() == Kind.STOCK ? IN_CONTRACTS : "");
        List<String> currencies = List.of("", defined.kind() == Kind.FX ? "" : of(Denomination.of(defined)));
        BigDecimal multiplier = defined.exactMultiplier().toBigDecimal();
        List<String> multipliers = Stream.concat(Stream.of(multiplier), roundings(multiplier).stream())
                .map(Claims::withMultiplier)
                .distinct()
                .toList();
        // Only a file's row states a multiplier, and it claims no units.
        List<String> kinds = List.of("", of(defined.kind()));
        return Stream.of(
                        joined(joined(kinds.stream(), units), currencies),
                        joined(joined(kinds.stream(), currencies), multipliers),
                        valuesOf(defined))
                .flatMap(claims -> claims);
    }

    private static Stream<String> joined(Stream<String> starts, List<String> ends) {
        return starts.flatMap(start -> ends.stream().map(end -> (start + " " + end).strip()));
    }
}
