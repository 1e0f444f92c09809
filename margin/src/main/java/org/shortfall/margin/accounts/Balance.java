package org.shortfall.margin.accounts;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import org.shortfall.margin.rules.Mixed;
import org.shortfall.model.Decimals;

/** Cash in one currency, in hundred-millionths. It has no limit, and ordinary trades make no garbage. */
public final class Balance {
    /** A trade's value has the decimals of a quantity, a multiplier and a price together. */
    static final int PLACES = Mixed.PLACES + Decimals.PLACES;

    private long narrow;
    private BigInteger spilled = BigInteger.ZERO;
    /** As in a {@link Mixed}. */
    private long part;

    /** The size of the amount must be under 2^62. */
    public void add(long amount) {
        narrow += amount;
        if (Math.abs(narrow) >= 1L << 62) {
            add(BigInteger.ZERO);
        }
    }

    /** The same, and a part of one more. */
    public void add(long amount, long itsPart) {
        part += itsPart;
        boolean carries = part >= Mixed.PARTS;
        part -= carries ? Mixed.PARTS : 0;
        add(carries ? amount + 1 : amount);
    }

    /** {@code amount} is in the currency, with at most {@link #PLACES} decimals. */
    public void add(BigDecimal amount) {
        add(wholeOf(amount));
        add(0, partOf(amount));
    }

    /** The hundred-millionths in an amount, rounded down. */
    public static BigInteger wholeOf(BigDecimal amount) {
        return amount.setScale(Decimals.PLACES, RoundingMode.FLOOR).unscaledValue();
    }

    /** What {@link #wholeOf} leaves. */
    public static long partOf(BigDecimal amount) {
        return amount.scale() <= Decimals.PLACES
                ? 0
                : amount.subtract(amount.setScale(Decimals.PLACES, RoundingMode.FLOOR))
                        .movePointRight(PLACES)
                        .longValueExact();
    }

    /** Puts together what those two take apart. It has 8 decimals, or as many more as it needs. */
    public static BigDecimal amountOf(BigInteger whole, long part) {
        BigDecimal amount = new BigDecimal(whole, Decimals.PLACES);
        return part == 0 ? amount : amount.add(BigDecimal.valueOf(part, PLACES).stripTrailingZeros());
    }

    private void add(BigInteger amount) {
        BigInteger total = whole().add(amount);
        boolean fits = total.bitLength() < 62;
        narrow = fits ? total.longValue() : 0;
        spilled = fits ? BigInteger.ZERO : total;
    }

    void set(Balance other) {
        narrow = other.narrow;
        spilled = other.spilled;
        part = other.part;
    }

    long prefetch() {
        return narrow;
    }

    public BigDecimal amount() {
        return amountOf(whole(), part);
    }

    public boolean isZero() {
        return part == 0 && whole().signum() == 0;
    }

    private BigInteger whole() {
        return spilled.add(BigInteger.valueOf(narrow));
    }
}
