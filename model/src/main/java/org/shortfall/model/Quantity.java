package org.shortfall.model;

import java.math.BigDecimal;

/** A signed number of shares, contracts or units of face value in one input, with at most 6 decimals. */
public record Quantity(long millionths) {
    public static final int PLACES = 6;

    /** One share, in millionths. */
    public static final long ONE = 1_000_000L;

    public static final long MAX_MILLIONTHS = Limits.MAX_QUANTITY * ONE;
    public static final Quantity ZERO = new Quantity(0);

    public Quantity {
        check(millionths);
    }

    public static Quantity of(long whole) {
        return of("quantity", whole);
    }

    public static Quantity of(BigDecimal value) {
        return of("quantity", value);
    }

    /** Reads a decimal such as {@code -12.5}. */
    public static Quantity parse(String text) {
        return parse("quantity", text);
    }

    /** {@code what} names the value in the refusal. */
    public static Quantity of(String what, long whole) {
        return new Quantity(Limits.quantity(what, whole) * ONE);
    }

    public static Quantity of(String what, BigDecimal value) {
        return new Quantity(Limits.scaled(what, value, PLACES, -MAX_MILLIONTHS, MAX_MILLIONTHS));
    }

    public static Quantity parse(String what, String text) {
        return of(what, Decimals.parseNumber(what, text));
    }

    /** Returns the millionths, or refuses them if no input may have so many. */
    public static long check(long millionths) {
        return Limits.scaled("quantity", millionths, PLACES, -MAX_MILLIONTHS, MAX_MILLIONTHS);
    }

    /** The same for the size of a trade whose side is given apart. */
    public static long checkUnsigned(long millionths) {
        return Limits.scaled("quantity", millionths, PLACES, 0, MAX_MILLIONTHS);
    }

    public boolean isWhole() {
        return millionths % ONE == 0;
    }

    /** Throws {@link ArithmeticException} for a fraction, which is never dropped. */
    public long wholeExact() {
        if (!isWhole()) {
            throw new ArithmeticException("the quantity " + this + " is not whole");
        }
        return millionths / ONE;
    }

    public int signum() {
        return Long.signum(millionths);
    }

    public Quantity negate() {
        return new Quantity(-millionths);
    }

    public Quantity abs() {
        return millionths < 0 ? negate() : this;
    }

    /** With no needless zeros after the point. */
    public BigDecimal toBigDecimal() {
        return toBigDecimal(millionths);
    }

    /** The same for millionths of any size. */
    public static BigDecimal toBigDecimal(long millionths) {
        return millionths % ONE == 0
                ? BigDecimal.valueOf(millionths / ONE)
                : BigDecimal.valueOf(millionths, PLACES).stripTrailingZeros();
    }

    @Override
    public String toString() {
        return toBigDecimal().toPlainString();
    }

    /** Refuses the size of a trade whose side is given apart, if it has a sign of its own. */
    void requireUnsigned() {
        checkUnsigned(millionths);
    }
}
