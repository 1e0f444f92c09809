package org.shortfall.consensus;

/** A durable snapshot file, which covers the log through {@code index}. */
public record Snapshot(long index, long term, long sizeBytes) {
    public static final Snapshot NONE = new Snapshot(0, 0, 0);
}
