package org.shortfall.cli.csv;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.shortfall.model.InvalidInputException;

/** Reads the units that a heading gives its figures, as in {@code Amount (EUR)} or {@code Face (000s)}. */
final class HeadingUnits {
    /** Holds the heading's currency among a file's fixed values, for a row that names its own to be checked against. */
    static final String CURRENCY = "the heading's currency";

    private static final List<String> MONEY = List.of("price", "amount", "cash", "plus", "minus");
    private static final Pattern SCALE =
            Pattern.compile("(?i:000|thousand|[mb]illion|(?<=\\P{L})(?:k|m|mm|mn|bn)(?!\\p{L}))"
                    + "|\\p{Lu}{3}(?:k|m|mm|mn|bn)(?!\\p{L})|(?<!\\p{L})[km]\\p{Lu}{3}");
    private static final Pattern NAMED_CURRENCY = Pattern.compile(
            "(?i)(?<!\\p{L})(?:yen|yuan|pounds?|sterling|pence|cents|euros?|francs?|rupees?|pesos?)(?!\\p{L})");
    private static final Pattern BETWEEN_WORDS = Pattern.compile("[^\\p{L}$]+|(?<=\\p{Ll})(?=\\p{Lu}{3})");

    /** These are currencies only in capitals. */
    private static final Set<String> ENGLISH = Set.of("all", "top", "try", "cup", "std");

    /** A dollar sign says only that the figures are money. */
    private static final Pattern FOREIGN_SIGN = Pattern.compile("[\\p{Sc}&&[^$]]");

    private HeadingUnits() {}

    /** The currency of every row, if a heading names it. A scale is refused. */
    static Optional<String> currencyIn(List<String> headings, Map<String, Integer> columns) {
        Optional<String> currency = Optional.empty();
        for (String column : List.of("quantity", "price", "amount", "cash", "plus", "minus")) {
            String heading = columns.containsKey(column) ? headings.get(columns.get(column)) : "";
            if (SCALE.matcher(heading).find()) {
                throw new InvalidInputException("column '" + heading + "' is scaled: give its figures in full");
            }
            if (MONEY.contains(column)) {
                if (NAMED_CURRENCY.matcher(heading).find()) {
                    throw unclear(heading);
                }
                for (String unit : unitsIn(heading)) {
                    CurrencyMark mark = CurrencyMark.in(unit);
                    if (mark == null
                            || mark.codes().size() > 1
                            || currency.filter(other -> !mark.codes().contains(other))
                                    .isPresent()) {
                        throw unclear(heading);
                    }
                    currency = Optional.of(mark.codes().getFirst());
                }
            }
        }
        return currency;
    }

    private static InvalidInputException unclear(String heading) {
        return new InvalidInputException("column '" + heading
                + "' leaves the currency unclear: take it out of the heading, and give each row its own");
    }

    /** Its words that are currencies, or else its signs. */
    private static List<String> unitsIn(String heading) {
        List<String> codes = BETWEEN_WORDS
                .splitAsStream(heading)
                .map(word -> isCode(word) || ENGLISH.contains(word.toLowerCase(Locale.ROOT))
                        ? word
                        : word.toUpperCase(Locale.ROOT))
                .filter(HeadingUnits::isCode)
                .toList();
        return codes.isEmpty()
                ? FOREIGN_SIGN
                        .matcher(heading)
                        .results()
                        .map(MatchResult::group)
                        .toList()
                : codes;
    }

    private static boolean isCode(String word) {
        CurrencyMark mark = word.equals("$") ? null : CurrencyMark.in(word);
        return mark != null && mark.number().isEmpty();
    }
}
