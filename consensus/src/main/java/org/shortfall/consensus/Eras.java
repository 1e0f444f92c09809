package org.shortfall.consensus;

import java.util.random.RandomGenerator;

/**
 * A recovery goes on without entries that were committed, so two logs that it has parted don't agree up to their commit indexes. Each
 * recovery therefore begins an era, which is the high bits of every later term. It is the recovery's time, since nobody is left who knows what
 * terms and eras the lost log had. So a log that was given up loses every election to one that went on, unless a clock was wrong. For
 * that case, no history shares an era with another ({@link #firstTermAfter}, {@link Standing#mayLeadInEra}), and an era that only one
 * disk knows of decides no election ({@link Candidate#loneClaimant}).
 */
final class Eras {
    private static final int TERM_BITS = 26;

    /** Twelve days, in seconds. */
    private static final long SPREAD = 1 << 20;

    private Eras() {}

    /** It is 0 until the first recovery. */
    static long of(long term) {
        return term >>> TERM_BITS;
    }

    /** If the clock is behind, the very next era would be the one that a lost history took for the same reason. */
    static long firstTermAfter(long term, long unixSeconds, RandomGenerator random) {
        long era = unixSeconds > of(term) ? unixSeconds : of(term) + 1 + random.nextLong(SPREAD);
        return era << TERM_BITS;
    }

    /** Whether no recovery can have parted a log with this end from that of a term's leader. An entry of term 0 is no leader's. */
    static boolean areOneHistory(LogEnd end, long leadersTerm) {
        return end.term() == 0 || of(end.term()) == of(leadersTerm);
    }
}
