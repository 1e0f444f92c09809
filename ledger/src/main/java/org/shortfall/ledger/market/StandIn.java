package org.shortfall.ledger.market;

/** The mark of an instrument that a split, an expiry or an operator has priced, in place of its latest tick. */
public record StandIn(long mark, boolean overridden, boolean isSettled) {}
