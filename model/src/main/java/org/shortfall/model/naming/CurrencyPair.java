package org.shortfall.model.naming;

import java.util.Locale;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Instrument;

/** A name such as {@code USD/CAD}, whose price is the amount of the quote currency that one unit of the base currency buys. */
public record CurrencyPair(String base, String quote) {
    private static final String DOLLAR = Instrument.BASE_CURRENCY;

    /** A vendor may add a suffix, as in {@code USDCAD=X} or {@code USDCAD Curncy}. */
    private static final Pattern NAME = Pattern.compile("([A-Z]{3})([/._ -]?)([A-Z]{3})([^A-Z0-9].*)?");

    /**
     * Null if the name is not that of a pair. The JDK's list of currencies is not consulted, since replicas may have different ones.
     *
     * @param isCurrency whether a code is that of a defined currency
     */
    public static @Nullable CurrencyPair of(String name, Predicate<String> isCurrency) {
        Matcher parts = NAME.matcher(name.toUpperCase(Locale.ROOT));
        if (!parts.matches()) {
            return null;
        }
        CurrencyPair pair = new CurrencyPair(parts.group(1), parts.group(3));
        return parts.group(2).equals("/") || pair.isPerDollar() || pair.isInDollars() || isCurrency.test(pair.quote)
                ? pair
                : null;
    }

    /** Whether prices under this name are in another currency than dollars, in which every currency is marked. */
    public static boolean isQuotedOtherwise(String name, Predicate<String> isCurrency) {
        CurrencyPair pair = of(name, isCurrency);
        return pair != null && !pair.isInDollars();
    }

    public boolean isPerDollar() {
        return base.equals(DOLLAR) && !isInDollars();
    }

    private boolean isInDollars() {
        return quote.equals(DOLLAR);
    }
}
