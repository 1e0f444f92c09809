package org.shortfall.storage;

/**
 * The journal after a start, ready for appending, and what was found in it.
 *
 * @param detail says where, for the operator; empty when the journal is clean
 */
public record Recovery(Journal journal, Condition condition, String detail) {
    public enum Condition {
        CLEAN,
        /**
         * The last write was incomplete and was dropped. Damage to the very last group written before a crash looks
         * the same, and leaves the journal as an older copy of the disk would be.
         */
        TORN_TAIL,
        /** Synced records are lost. The journal holds just those that recovery streamed. */
        DAMAGED
    }
}
