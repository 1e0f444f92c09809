package org.shortfall.cli.csv;

import java.math.BigDecimal;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.shortfall.cli.csv.Spelling.Fractions;
import org.shortfall.model.Decimals;
import org.shortfall.model.Instrument;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Kind;

/** Reads prices in 32nds, such as a Treasury's {@code 111'085} or {@code 99-16+}, and in eighths, such as corn's {@code 452'6}. */
final class FractionalPrices {
    private static final Pattern FORM = Pattern.compile(
            "(?<points>[0-9]{1,3})(?<mark>['\u2019-])(?<ticks>[0-2][0-9]|3[01])(?<rest>\\+|[0-8]|\\.[0-9]{1,3})?");
    private static final Pattern EIGHTHS =
            Pattern.compile("(?<points>[0-9]{1,4})['\u2019-](?<padding>0?)(?<eighths>[0-7])");
    private static final BigDecimal TICK = new BigDecimal("0.03125");
    private static final BigDecimal EIGHTH = new BigDecimal("0.125");

    /** A futures exchange writes the first decimal of the eighths: 0.375 is 3, and 0.5 is 5. */
    private static final String EXCHANGE_DIGITS = "01235678";

    private static final String DEALERS_DIGITS = "01234567";

    private FractionalPrices() {}

    /**
     * Null if the text is not a fraction.
     *
     * @param kind null if the instrument's is not known
     * @param defined whose price settles whether an apostrophe marks 32nds or, as in Switzerland, thousands
     */
    static @Nullable BigDecimal read(
            String column, String text, @Nullable Kind kind, @Nullable Instrument defined, @Nullable Fractions stated) {
        Matcher parts = EIGHTHS.matcher(text);
        if (kind == Kind.FUTURE && parts.matches()) {
            int eighths = Integer.parseInt(parts.group("eighths"));
            if (stated == null && eighths != 0) {
                throw new InvalidInputException(
                        "%s '%s' could be in 32nds or in eighths: give --fractions treasury, grain or cme"
                                .formatted(column, text));
            }
            boolean isIn32nds = stated == Fractions.TREASURY
                    || (stated == Fractions.CME && !parts.group("padding").isEmpty());
            return (isIn32nds ? TICK : EIGHTH)
                    .multiply(BigDecimal.valueOf(eighths))
                    .add(new BigDecimal(parts.group("points")));
        }
        BigDecimal price = in32nds(column, text, kind, defined);
        if (price != null && kind == Kind.FUTURE && stated == Fractions.GRAIN) {
            throw new InvalidInputException("%s '%s' is not in eighths".formatted(column, text));
        }
        return price;
    }

    private static @Nullable BigDecimal in32nds(
            String column, String text, @Nullable Kind kind, @Nullable Instrument defined) {
        Matcher parts = FORM.matcher(text);
        if (!parts.matches()) {
            return null;
        }
        String rest = parts.group("rest") == null ? "" : parts.group("rest");
        boolean apostrophe = !parts.group("mark").equals("-");
        boolean mayBeThousands = apostrophe && rest.length() == 1 && !rest.equals("+");
        if (mayBeThousands && (kind == Kind.STOCK || isNear(1000, parts, defined))) {
            return null;
        }
        if ((kind != Kind.BOND && kind != Kind.FUTURE) || (mayBeThousands && !isNear(1, parts, defined))) {
            throw new InvalidInputException("%s '%s' may be in 32nds, %s: write it as a decimal"
                    .formatted(column, text, mayBeThousands ? "or thousands" : "as only a bond's or future's is"));
        }
        String digits = apostrophe || kind == Kind.FUTURE ? EXCHANGE_DIGITS : DEALERS_DIGITS;
        BigDecimal ticks = new BigDecimal(parts.group("ticks") + (rest.startsWith(".") ? rest : ""));
        int eighths = rest.equals("+") ? 4 : rest.length() == 1 ? digits.indexOf(rest) : 0;
        if (eighths < 0) {
            throw new InvalidInputException("%s '%s' ends in no part of a 32nd".formatted(column, text));
        }
        return ticks.add(EIGHTH.multiply(BigDecimal.valueOf(eighths)))
                .multiply(TICK)
                .add(new BigDecimal(parts.group("points")));
    }

    /** The same for an undefined instrument, to within an eighth of a 32nd: only its kind says how to read a third digit. */
    static @Nullable BigDecimal readRoughly(
            String column, String text, @Nullable Kind kind, @Nullable Fractions stated) {
        // Only an exchange writes an 8, and only a dealer a 4.
        Kind likely = text.endsWith("8") ? Kind.FUTURE : Kind.BOND;
        return read(column, text, kind == null ? likely : kind, null, stated);
    }

    /** Whether the points, so many times over, are within tenfold of the instrument's price. */
    private static boolean isNear(int times, Matcher parts, @Nullable Instrument defined) {
        long read = times * Long.parseLong(parts.group("points")) * Decimals.ONE;
        return defined != null && defined.price() <= 10 * read && read <= 10 * defined.price();
    }
}
