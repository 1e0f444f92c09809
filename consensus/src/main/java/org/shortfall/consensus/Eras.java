package org.shortfall.consensus;

/**
 * A recovery goes on without entries that were committed, so two logs that it has parted don't agree up to their commit indexes. Each
 * recovery therefore begins an era, which is the high bits of every later term. It is the recovery's time, since nobody is left who knows what
 * terms and eras the lost log had. So no term is used twice, and a log that was given up loses every election to one that went on.
 */
final class Eras {
    private static final int TERM_BITS = 26;

    private Eras() {}

    /** It is 0 until the first recovery. */
    static long of(long term) {
        return term >>> TERM_BITS;
    }

    static long firstTermAfter(long term, long unixSeconds) {
        return Math.max(of(term) + 1, unixSeconds) << TERM_BITS;
    }

    /** Whether no recovery can have parted a log with this end from that of a term's leader. An entry of term 0 is no leader's. */
    static boolean areOneHistory(LogEnd end, long leadersTerm) {
        return end.term() == 0 || of(end.term()) == of(leadersTerm);
    }
}
