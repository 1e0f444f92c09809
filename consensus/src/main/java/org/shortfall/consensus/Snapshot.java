package org.shortfall.consensus;

/**
 * A durable snapshot file, which covers the log through {@code index}.
 *
 * @param position the host's own label, carried along in transfers
 * @param mode from {@link Sequencer#modeAt}. The host stores it with the file
 */
public record Snapshot(long index, long term, long position, long sizeBytes, SiteMode mode) {
    public static final Snapshot NONE = new Snapshot(0, 0, 0, 0);

    /** For a shard of three voters, whose mode never changes. */
    public Snapshot(long index, long term, long position, long sizeBytes) {
        this(index, term, position, sizeBytes, SiteMode.INITIAL);
    }
}
