package org.shortfall.consensus;

/**
 * A durable snapshot file, which covers the log through {@code index}.
 *
 * @param position the host's own label, carried along in transfers
 */
public record Snapshot(long index, long term, long position, long sizeBytes) {
    public static final Snapshot NONE = new Snapshot(0, 0, 0, 0);
}
