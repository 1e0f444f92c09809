package org.shortfall.protocol.service;

/** What a read waits for before it is answered from this replica's committed state. */
public record Gate(Mode mode, long position) {
    public static final Gate CONFIRMED = new Gate(Mode.CONFIRMED, 0);
    public static final Gate STALE_OK = new Gate(Mode.STALE_OK, 0);

    /** How a read keeps its order. */
    public enum Mode {
        /** From a position no older than the given one. */
        AFTER,
        /** From a position no older than the leader's commit when the read arrived. */
        CONFIRMED,
        /** Confirmed if the leader can be reached; else from any position no older than the given one, marked stale. */
        STALE_OK,
        /** Once the shard has taken the deciding shard's batch with the number given as the position. */
        CARRIED
    }

    public static Gate carried(long batch) {
        return new Gate(Mode.CARRIED, batch);
    }

    public static Gate after(long position) {
        return new Gate(Mode.AFTER, position);
    }
}
