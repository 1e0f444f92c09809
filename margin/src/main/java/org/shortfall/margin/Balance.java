package org.shortfall.margin;

import java.math.BigInteger;

/** Cash in one currency, in hundred-millionths. It has no limit, and makes no garbage below 10^28. */
final class Balance {
    private static final int NARROW_BITS = 120;

    private final Int128 narrow = new Int128();
    private BigInteger spilled = BigInteger.ZERO;

    /** Takes out the cost of a trade. */
    void pay(long quantity, Terms terms, long price) {
        long units = quantity * terms.multiplier();
        if (Math.multiplyHigh(quantity, terms.multiplier()) != units >> 63) {
            add(Rules.units(terms, BigInteger.valueOf(quantity)).multiply(BigInteger.valueOf(-price)));
            return;
        }
        narrow.addProduct(units, -price);
        if (!narrow.fits(NARROW_BITS)) {
            add(BigInteger.ZERO);
        }
    }

    void add(BigInteger amount) {
        BigInteger total = amount().add(amount);
        narrow.clear();
        if (total.bitLength() > NARROW_BITS) {
            spilled = total;
        } else {
            spilled = BigInteger.ZERO;
            narrow.add(total);
        }
    }

    BigInteger amount() {
        return spilled.add(narrow.toBigInteger());
    }

    boolean isZero() {
        return spilled.signum() == 0 ? narrow.isZero() : amount().signum() == 0;
    }

    /** Adds the balance to {@code sum}, unless it is too large for that. Returns whether it did. */
    boolean addTo(Int128 sum) {
        if (spilled.signum() != 0) {
            return false;
        }
        sum.add(narrow);
        return true;
    }
}
