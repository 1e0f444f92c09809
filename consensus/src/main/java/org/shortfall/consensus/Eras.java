package org.shortfall.consensus;

import java.util.random.RandomGenerator;

/**
 * A recovery goes on without entries that were committed, so two logs that it has parted don't agree up to their commit indexes. Each
 * recovery therefore begins an era, which is the high bits of every later term. It is the recovery's time and some random bits, since nobody is left who knows what
 * terms and eras the lost log had. So a log that was given up loses every election to one that went on, unless a clock was wrong. For
 * that case, no history shares an era with another ({@link #firstTermAfter}, {@link Standing#mayLeadInEra}), and an era that only one
 * disk knows of decides no election ({@link Candidate#loneClaimant}).
 */
final class Eras {
    /** An era whose terms are used up ends as in a recovery. */
    private static final int TERM_BITS = 20;

    /** They part two recoveries whose clocks show the same second. */
    private static final int RANDOM_BITS = 11;

    /** Twelve days, in seconds. */
    private static final long SPREAD = 1 << 20;

    /** A time from 2101 on is wrong, and would leave no room for later eras. */
    private static final long MOST_SECONDS = (1L << 32) - 128 * SPREAD;

    private Eras() {}

    /** It is 0 until the first recovery. */
    static long of(long term) {
        return secondsOf(term) == 0 ? 0 : term >>> TERM_BITS;
    }

    /** It names a recovery within one history, where each has a later second than the one before. */
    static long secondsOf(long term) {
        return term >>> (RANDOM_BITS + TERM_BITS);
    }

    /** If the clock is behind, the very next second would be the one that a lost history took for the same reason. */
    static long firstTermAfter(long term, long unixSeconds, RandomGenerator random) {
        long seconds = unixSeconds > secondsOf(term) && unixSeconds < MOST_SECONDS
                ? unixSeconds
                : secondsOf(term) + 1 + random.nextLong(SPREAD);
        return (seconds << RANDOM_BITS | random.nextLong(1 << RANDOM_BITS)) << TERM_BITS;
    }

    /** Whether no recovery can have parted a log with this end from that of a term's leader. An entry of term 0 is no leader's. */
    static boolean areOneHistory(LogEnd end, long leadersTerm) {
        return end.term() == 0 || of(end.term()) == of(leadersTerm);
    }
}
