package org.shortfall.model.naming;

import static java.util.Objects.requireNonNullElse;

import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.shortfall.model.Instrument;
import org.shortfall.model.Kind;

/**
 * What a report may claim of its instrument: its kind, its units and its currency, in that order and each optional. The
 * words are stored and compared, so they must not change.
 */
public final class Claims {
    public static final String IN_CONTRACTS = "in contracts";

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
        return Stream.of("", of(defined.kind()))
                .flatMap(kind -> units.stream().map(unit -> (kind + " " + unit).strip()))
                .flatMap(start -> currencies.stream().map(currency -> (start + " " + currency).strip()));
    }
}
