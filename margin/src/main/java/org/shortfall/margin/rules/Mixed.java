package org.shortfall.margin.rules;

import org.shortfall.model.Decimals;
import org.shortfall.model.Quantity;

/**
 * A mixed number: a long, and a fraction of 14 decimals. A quantity times a multiplier has that many, so it holds any
 * number of units exactly, and what they are worth in hundred-millionths. Like a long it wraps, and callers keep within
 * its range.
 *
 * @param whole the number rounded down
 * @param part the rest, from zero up to {@link #PARTS}
 */
public record Mixed(long whole, long part) {
    public static final int PLACES = Quantity.PLACES + Decimals.PLACES;
    public static final long PARTS = Quantity.ONE * Decimals.ONE;

    public static final Mixed ZERO = new Mixed(0, 0);

    private static final double ONE_PART = 1.0 / PARTS;

    /** The parts may be negative, or make up wholes. */
    static Mixed of(long whole, long parts) {
        long carry = Math.floorDiv(parts, PARTS);
        return new Mixed(whole + carry, parts - carry * PARTS);
    }

    /**
     * So many parts, so many times over, if that is under 2^62. The product may need 128 bits, but a double comes within
     * a few thousand wholes of it, and what that misses is exact in the low 64.
     */
    public static Mixed ofParts(long parts, long times) {
        long nearly = (long) roughly(parts, times);
        return of(nearly, parts * times - nearly * PARTS);
    }

    /** An estimate of {@link #ofParts}, of any size. */
    static double roughly(long parts, long times) {
        return ONE_PART * parts * times;
    }

    public Mixed plus(Mixed other) {
        return of(whole + other.whole, part + other.part);
    }

    public Mixed minus(Mixed other) {
        return of(whole - other.whole, part - other.part);
    }

    public Mixed times(long factor) {
        Mixed ofPart = ofParts(part, factor);
        return new Mixed(whole * factor + ofPart.whole, ofPart.part);
    }

    public Mixed min(Mixed other) {
        return whole < other.whole || (whole == other.whole && part <= other.part) ? this : other;
    }

    public Mixed max(Mixed other) {
        return min(other).equals(this) ? other : this;
    }

    public long ceiling() {
        return whole + Long.signum(part);
    }

    public double roughly() {
        return whole + ONE_PART * part;
    }
}
