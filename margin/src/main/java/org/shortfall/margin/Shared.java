package org.shortfall.margin;

import java.math.BigInteger;

/** What all the accounts of one book share. */
record Shared(Instruments instruments, Bounds bounds, GroupCharge groupCharge) {
    static Shared create() {
        Instruments instruments = new Instruments();
        return new Shared(instruments, new Bounds(), new GroupCharge(instruments));
    }

    /** A netted position in plain form. */
    Lot lot(int instrument, long units) {
        return new Lot(
                instrument,
                0,
                BigInteger.valueOf(units / instruments.terms(instrument).multiplier()));
    }
}
