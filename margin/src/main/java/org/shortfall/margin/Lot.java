package org.shortfall.margin;

import java.math.BigInteger;

/** What one book of an account holds of one instrument. */
public record Lot(int instrument, int book, BigInteger quantity) {}
