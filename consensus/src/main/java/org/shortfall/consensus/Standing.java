package org.shortfall.consensus;

import static org.shortfall.consensus.AwakeClock.MS;
import static org.shortfall.consensus.Invariant.check;

/** A voter's term, which terms it may still vote in, and how far its disk is trusted. */
final class Standing {
    /** How long a voter that has led badly, by a slow disk or by entries that did not arrive, leaves that to others. */
    private static final long FAILURE_MEMORY_NS = 30_000 * MS;

    /** Time for the other two to elect one of themselves. */
    private static final long ABSTENTION_NS = 1000 * MS;

    /** A link that heals within this time costs no change of leader. */
    private static final long LASTING_DETOUR_NS = 500 * MS;

    private final DiskLog disk;
    private final AwakeClock clock;
    private long term;
    private long termBeganAt;
    private long termWrite;
    private long repairWrite;
    private long spentTerm;
    private long pledgedTerm;
    private long ownEra;
    private long peersEra;
    private boolean owesFirstVote;
    private boolean untraced;
    private boolean givenUp;
    private boolean floorKnown;
    private Trust trust;
    private boolean mayBeRestored;
    private boolean withdrawn;
    private boolean witness;
    private boolean retiring;
    private boolean readyToLead = true;
    private boolean replaying;
    private boolean awaitsFirstState;
    private boolean awaitsFounding;
    private boolean stuck;
    private boolean paused;
    private boolean shortOfMemory;
    private boolean outOfReach;
    private boolean logFull;
    private boolean detoured;
    private long detouredAt;
    private long diskSlowAt = AwakeClock.NEVER;
    private long undeliveredAt = AwakeClock.NEVER;

    Standing(DiskLog disk, AwakeClock clock, long term, boolean damaged) {
        this.disk = disk;
        this.clock = clock;
        this.term = term;
        this.spentTerm = term;
        this.owesFirstVote = term == 0;
        this.trust = damaged ? Trust.DAMAGED : Trust.UNVERIFIED;
        this.termWrite = disk.writeHardState(term, damaged);
    }

    long term() {
        return term;
    }

    void enterTerm(long newTerm) {
        check(newTerm > term, "the term would go back");
        term = newTerm;
        termBeganAt = clock.now();
        termWrite = writeHardState();
    }

    /** The present era was begun by this boot, or by a running peer, so no lost history has entries of it. */
    void noteNewEra(boolean isOwn) {
        if (isOwn) {
            ownEra = Eras.of(term);
        } else {
            peersEra = Eras.of(term);
        }
    }

    boolean beganEra() {
        return ownEra != 0 && ownEra == Eras.of(term);
    }

    /** Terms spread from any disk, also from one of a lost history, whose entries would then pass for this log's. */
    boolean mayLeadInEra(LogEnd end) {
        long era = Eras.of(term);
        return era == Eras.of(end.term()) || era == ownEra || era == peersEra;
    }

    /** Whether this disk has had no part in any election, although the shard's first can't do without it. */
    boolean owesFirstVote() {
        return owesFirstVote && trust == Trust.UNVERIFIED;
    }

    /** Call before the term of a vote is entered, so that one write does for both. */
    void oweNoFirstVote() {
        boolean hasUnstoredTerm = owesFirstVote() && term > 0;
        owesFirstVote = false;
        if (hasUnstoredTerm) {
            termWrite = writeHardState();
        }
    }

    void markDamaged() {
        trust = Trust.DAMAGED;
        termWrite = writeHardState();
    }

    /** See {@link DiskState#UNTRACED}. */
    void markUntraced() {
        untraced = true;
    }

    boolean isUntraced() {
        return untraced;
    }

    /** Returns whether that is news. */
    boolean giveUp() {
        boolean isNews = !givenUp;
        givenUp = true;
        return isNews;
    }

    long termAgeNs() {
        return clock.since(termBeganAt);
    }

    /**
     * Whether the current term is on disk. Writes are ordered, so everything written before the term began is then on
     * disk too.
     */
    boolean termIsDurable() {
        return disk.isDurable(termWrite);
    }

    /** The first term in which this node may still vote, for another or for itself. */
    long firstFreeTerm() {
        return Math.max(term, spentTerm + 1);
    }

    void spendTerm() {
        spendThrough(term);
    }

    /** This boot will neither vote nor win in that term or an earlier one. */
    void spendThrough(long lastTerm) {
        spentTerm = Math.max(spentTerm, lastTerm);
    }

    /** Stores a later term without entering it. A restart forgets the pledge, and so must start in its term. */
    void storePledge(long laterTerm) {
        pledgedTerm = laterTerm;
        termWrite = writeHardState();
    }

    /**
     * Call once the terms of both peers have been heard, or that of a peer which vouches for this node. Any vote by an
     * earlier boot was in the current term or before it, so this boot may safely vote in later terms.
     */
    void fixFloor() {
        floorKnown = true;
        spendTerm();
    }

    boolean floorKnown() {
        return floorKnown;
    }

    /** What this voter's log counts for in an election. */
    Trust trust() {
        return mayBeRestored && trust == Trust.VERIFIED ? Trust.UNVERIFIED : trust;
    }

    /** See {@link RestoreGuard}. */
    void setMayBeRestored(boolean may) {
        mayBeRestored = may;
    }

    boolean mayBeRestored() {
        return mayBeRestored;
    }

    /** A voter that has withdrawn exchanges only greetings and heartbeats with its peers, and appends nothing. */
    void setWithdrawn(boolean isWithdrawn) {
        withdrawn = isWithdrawn;
    }

    boolean isWithdrawn() {
        return withdrawn;
    }

    boolean verified() {
        return trust == Trust.VERIFIED;
    }

    void verify() {
        check(floorKnown, "a node would be verified before it knows its term floor");
        oweNoFirstVote();
        boolean wasDamaged = trust == Trust.DAMAGED;
        trust = Trust.VERIFIED;
        untraced = false;
        if (wasDamaged) {
            repairWrite = writeHardState();
        }
    }

    /**
     * Whether the record that clears the mark of damage is on disk. Until it is, a restart would still find the disk
     * marked as damaged.
     */
    boolean repairIsDurable() {
        return disk.isDurable(repairWrite);
    }

    /** A new disk stores no term that it has only heard of, so that it is still new after a restart. It has promised nothing. */
    long writeHardState() {
        return disk.writeHardState(owesFirstVote() ? 0 : Math.max(term, pledgedTerm), trust == Trust.DAMAGED);
    }

    void becomeWitness() {
        witness = true;
    }

    void retire() {
        retiring = true;
    }

    void setReadyToLead(boolean ready) {
        readyToLead = ready;
    }

    void setReplaying(boolean isReplaying) {
        replaying = isReplaying;
    }

    void setStuck(boolean isStuck) {
        stuck = isStuck;
    }

    void setPaused(boolean isPaused) {
        paused = isPaused;
    }

    boolean isPaused() {
        return paused;
    }

    void setShortOfMemory(boolean isShort) {
        shortOfMemory = isShort;
    }

    boolean isShortOfMemory() {
        return shortOfMemory;
    }

    /** The leader no longer has the entries that this voter needs next. */
    void setOutOfReach(boolean isOutOfReach) {
        outOfReach = isOutOfReach;
    }

    /** It still votes in elections, but counts toward no commit. */
    boolean isWitnessThatCannotStore() {
        return witness && (paused || outOfReach);
    }

    void setAwaitsFirstState(boolean awaits) {
        awaitsFirstState = awaits;
    }

    boolean awaitsFirstState() {
        return awaitsFirstState;
    }

    void setAwaitsFounding(boolean awaits) {
        // Two nodes may begin a forked shard without the third.
        oweNoFirstVote();
        awaitsFounding = awaits;
    }

    boolean awaitsFounding() {
        return awaitsFounding;
    }

    boolean readyToLead() {
        return readyToLead && !detoured;
    }

    void setDetoured(boolean isDetoured) {
        if (isDetoured && !detoured) {
            detouredAt = clock.now();
        }
        detoured = isDetoured;
    }

    /** The log takes no more entries until the host has written a snapshot. */
    void setLogFull(boolean isFull) {
        logFull = isFull;
    }

    boolean logIsFull() {
        return logFull;
    }

    void noteUndelivered() {
        undeliveredAt = clock.now();
    }

    /** The entries that it could not deliver make its log the longest, so it would win any election that it stood in. */
    boolean abstains() {
        return clock.since(undeliveredAt) < ABSTENTION_NS;
    }

    void noteSlowDisk() {
        diskSlowAt = clock.now();
    }

    boolean willingToLead() {
        return !stuck && !mustGiveWay();
    }

    /** Being stuck is not enough to go at once: one slow input stops all three, and one of them is the last to finish it. */
    boolean mustGiveWay() {
        boolean lastingDetour = detoured && clock.since(detouredAt) >= LASTING_DETOUR_NS;
        return retiring
                || witness
                || replaying
                || paused
                || logFull
                || lastingDetour
                || clock.since(Math.max(diskSlowAt, undeliveredAt)) < FAILURE_MEMORY_NS;
    }
}
