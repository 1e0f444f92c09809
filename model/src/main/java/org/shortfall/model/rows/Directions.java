package org.shortfall.model.rows;

import java.math.BigDecimal;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.shortfall.model.InvalidInputException;

/** The words that give an unsigned figure its sign. */
@SuppressWarnings("ImmutableEnumChecker") // The sets can't be modified.
public enum Directions {
    /** Of a trade or a position. A cancelled purchase, which is written {@code BUY (Ca.)}, is undone by a sale. */
    QUANTITY(
            "buy, sell, long or short",
            "b buy buys bot bought p purchase bto btc bc buycover buytoopen buytoclose buytocover buyopen buyclose cover l long"
                    + " kauf achat compra sellca",
            "s sell sells sld sold sale sto stc sse ssx selltoopen selltoclose sellopen sellclose selllong ss sshort sellshort"
                    + " shortsell shortsale soldshort sellshortexempt short verkauf vente venta buyca"),
    /** Of cash, as the account's statement shows it. */
    CASH("credit or debit", "c cr crdt credit dep deposit in", "d dr db dbit debit wdl withdrawal withdraw out");

    /** The column that holds the word. */
    public static final String COLUMN = "side";

    private static final Pattern WITH_ORDER_TYPE = Pattern.compile("(?:market|limit|stop|stoplimit)(?<side>buy|sell)");

    private final String expected;
    private final Set<String> positive;
    private final Set<String> negative;

    Directions(String expected, String positive, String negative) {
        this.expected = expected;
        this.positive = Set.of(positive.split(" "));
        this.negative = Set.of(negative.split(" "));
    }

    /** 1 or -1, or 0 for another word. Case, spaces, punctuation and an order type, as in {@code Limit sell}, don't count. */
    public int signOf(String text) {
        StringBuilder letters = new StringBuilder();
        text.toLowerCase(Locale.ROOT).chars().filter(Character::isLetterOrDigit).forEach(letters::appendCodePoint);
        String word = letters.toString();
        if (positive.contains(word) || negative.contains(word)) {
            return positive.contains(word) ? 1 : -1;
        }
        Matcher order = WITH_ORDER_TYPE.matcher(word);
        return this == QUANTITY && order.matches() ? signOf(order.group("side")) : 0;
    }

    int signOf(Fields row) {
        int sign = signOf(row.name(COLUMN));
        if (sign == 0) {
            throw new InvalidInputException("%s '%s' is not %s".formatted(COLUMN, row.name(COLUMN), expected));
        }
        return sign;
    }

    /** Some exports give a sale both its side and a minus, which is one sale. A minus on a purchase could be either. */
    BigDecimal signed(Fields row, String column, BigDecimal value) {
        if (!row.has(COLUMN)) {
            return value;
        }
        if (signOf(row) < 0) {
            return value.abs().negate();
        }
        if (value.signum() < 0) {
            throw new InvalidInputException("%s %s is negative, but %s is '%s'"
                    .formatted(column, value.toPlainString(), COLUMN, row.name(COLUMN)));
        }
        return value;
    }
}
