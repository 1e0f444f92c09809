package org.shortfall.model;

import java.math.BigDecimal;

/** Prices, rates and per-unit charges are longs that count hundred-millionths. */
public final class Decimals {
    public static final int PLACES = 8;
    public static final long ONE = 100_000_000L;

    private Decimals() {}

    /** Reads a decimal such as {@code -37.63}. {@code what} names the value in the refusal. */
    public static long parse(String what, String text) {
        return of(what, parseNumber(what, text));
    }

    /** Reads a decimal of any size. */
    public static BigDecimal parseNumber(String what, String text) {
        if (text.length() > Limits.MAX_NAME_LENGTH) {
            throw new InvalidInputException(what + " is too long to be a number");
        }
        try {
            return new BigDecimal(text);
        } catch (NumberFormatException e) {
            throw new InvalidInputException(what + " '" + text + "' is not a number");
        }
    }

    public static long of(String what, BigDecimal value) {
        try {
            return Limits.amount(what, value).movePointRight(PLACES).longValueExact();
        } catch (ArithmeticException e) {
            throw new InvalidInputException(what + " " + value + " is too large");
        }
    }

    public static BigDecimal toBigDecimal(long value) {
        return BigDecimal.valueOf(value, PLACES);
    }

    public static String format(long value) {
        return toBigDecimal(value).stripTrailingZeros().toPlainString();
    }
}
