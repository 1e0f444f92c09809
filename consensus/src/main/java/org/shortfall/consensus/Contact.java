package org.shortfall.consensus;

/**
 * Proof of being current: at {@code atNs} on the local monotonic clock, no entry after {@code index} had been
 * committed anywhere. The entry at {@code index} is committed here; the proof holds for answers once it is applied.
 */
public record Contact(long atNs, long index) {}
