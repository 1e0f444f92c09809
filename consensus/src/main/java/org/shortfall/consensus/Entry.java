package org.shortfall.consensus;

/** One entry of the log. A new leader's first entry has an empty payload. Nobody may change a payload. */
@SuppressWarnings("ArrayRecordComponent")
public record Entry(long index, long term, byte[] payload) {}
