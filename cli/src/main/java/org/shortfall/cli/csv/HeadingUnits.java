package org.shortfall.cli.csv;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.shortfall.model.InvalidInputException;

/** Reads the units that a heading gives its figures, as in {@code Amount (EUR)} or {@code Face (000s)}. */
final class HeadingUnits {
    /** Holds the heading's currency among a file's fixed values, for a row that names its own to be checked against. */
    static final String CURRENCY = "the heading's currency";

    private static final List<String> MONEY = List.of("price", "amount", "cash", "plus", "minus");
    private static final Pattern SCALE =
            Pattern.compile("(?i)000|thousands|millions|\\((?:in )?\\p{Sc}?(?:k|m|mm|mn)\\)");
    private static final Pattern BETWEEN_WORDS = Pattern.compile("[ _()\\[\\]]+");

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
            String[] words = BETWEEN_WORDS.split(heading, 0);
            Matcher sign = FOREIGN_SIGN.matcher(heading);
            boolean hasSign = sign.find();
            String unit = hasSign ? sign.group() : words.length > 1 ? words[words.length - 1] : "";
            CurrencyMark mark = unit.equals("$") ? null : CurrencyMark.in(unit);
            if (MONEY.contains(column)
                    && (hasSign || (mark != null && mark.number().isEmpty()))) {
                if (mark == null
                        || mark.codes().size() > 1
                        || currency.filter(other -> !mark.codes().contains(other))
                                .isPresent()) {
                    throw new InvalidInputException("column '" + heading
                            + "' leaves the currency unclear: take it out of the heading, and give each row its own");
                }
                currency = Optional.of(mark.codes().getFirst());
            }
        }
        return currency;
    }
}
