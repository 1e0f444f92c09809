package org.shortfall.consensus;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * One link's record of the {@link Stamps} that it has sent and received. A process that was restored from a memory image does not know the
 * stamps that it sent after the image was taken, so a peer that echoes one of them proves the restore.
 */
final class StampExchange {
    /** No machine is imaged, runs on and is restored in less. */
    static final long SHORTEST_RESTORE_NS = 1000 * AwakeClock.MS;

    /** This is about two minutes of messages to a peer that does not answer. Older stamps are no longer checked. */
    private static final int MOST_UNECHOED = 1 << 14;

    /** Two clocks' rates differ by less than one part in this many. */
    private static final int DRIFT = 1000;

    // Stamps on every message would add half to its overhead, so they go this often while the voter writes, and while
    // it does not.
    private static final long BUSY_INTERVAL_NS = 24 * AwakeClock.MS;
    private static final long IDLE_INTERVAL_NS = 250 * AwakeClock.MS;

    private static final long UNKNOWN = Long.MAX_VALUE / 2;

    private final AwakeClock clock;
    private final ArrayDeque<Long> unechoed = new ArrayDeque<>();
    private long checked;
    private long stampedSteps;
    private long greetedAt = AwakeClock.NEVER;
    private long peerStamp;
    private long peerStampCameAt;
    private long peerStampBeforeSilence;
    private long latestEcho;
    private boolean isPeerChecking;
    private long heardAt;
    private long resumedAt;
    private long brokenAt;
    private long mendedAt = AwakeClock.NEVER;

    /** The most by which the peer's stamps can be ahead of this voter's, as of {@link #heardAt}. */
    private long peerLeadNs = UNKNOWN;

    StampExchange(AwakeClock clock) {
        this.clock = clock;
    }

    /** The stamp of a message that is sent now. */
    static long now(AwakeClock clock) {
        return (clock.upNs() / Stamps.UNIT_NS + 1) * Stamps.UNIT_NS;
    }

    void onPeerRestarted() {
        peerStamp = 0;
        peerStampBeforeSilence = 0;
        latestEcho = 0;
        isPeerChecking = false;
        greetedAt = AwakeClock.NEVER;
        noteBreak();
        resumedAt = 0;
        peerLeadNs = UNKNOWN;
    }

    /** Whether this message needs stamps, when the voter has taken so many {@link Steps}. */
    boolean areDue(Message message, long steps) {
        long now = now(clock);
        return isPeerChecking
                || isChecking()
                || message instanceof Message.PreVote
                || message instanceof Message.Vote
                || (steps != stampedSteps && now - lastSent() >= BUSY_INTERVAL_NS)
                || (message instanceof Message.Hello && now - greetedAt >= IDLE_INTERVAL_NS);
    }

    Stamps next(Message message, long steps, long thirdLostNs) {
        long now = now(clock);
        stampedSteps = steps;
        greetedAt = message instanceof Message.Hello ? now : greetedAt;
        if (now > lastSent()) {
            unechoed.add(now);
        }
        if (unechoed.size() > MOST_UNECHOED) {
            checked = unechoed.remove();
        }
        return new Stamps(now, peerStamp, peerStampBeforeSilence, thirdLostNs);
    }

    boolean echoesOnlyOwnStamps(Stamps stamps) {
        return isOwn(stamps.echoedBeforeSilence()) && isOwn(stamps.echoed());
    }

    /** The least time that this voter's clock has missed, going by the peer's. A restore can put the clock back with the memory. */
    long missedNs(Stamps stamps) {
        return stamps.sent() - now(clock) - peerLeadNowNs();
    }

    void onClockMissed(long missedNs) {
        peerLeadNs = Math.min(UNKNOWN, peerLeadNs + missedNs);
    }

    /** Takes any message from the peer's current boot, and returns whether it ends a silence that was long enough for a restore. */
    boolean onHeard(@Nullable Stamps stamps) {
        long now = now(clock);
        boolean resumes = peerStamp != 0 && now - heardAt >= SHORTEST_RESTORE_NS;
        if (resumes) {
            peerStampBeforeSilence = latestEcho >= resumedAt ? peerStamp : peerStampBeforeSilence;
            resumedAt = now;
        }
        if (now - heardAt >= Link.AUDIBLE_FOR_NS) {
            noteBreak();
        }
        peerLeadNs = peerLeadNowNs();
        heardAt = now;
        if (stamps != null) {
            if (stamps.sent() >= peerStamp) {
                peerStamp = stamps.sent();
                peerStampCameAt = now;
                isPeerChecking = stamps.echoedBeforeSilence() != 0;
            }
            latestEcho = Math.max(latestEcho, stamps.echoed());
            if (stamps.echoed() != 0) {
                peerLeadNs = Math.min(peerLeadNs, stamps.sent() - stamps.echoed());
            }
            // Entries travel apart from greetings, so the check stays open for those that were sent before it and come
            // late.
            if (latestEcho >= resumedAt + SHORTEST_RESTORE_NS) {
                peerStampBeforeSilence = 0;
            }
        }
        return resumes;
    }

    /** Whether the peer had heard this voter again, and so had checked its own clock and stamps, when it sent this. */
    boolean isSentAfterCheck(@Nullable Stamps stamps) {
        return stamps == null ? !isChecking() : stamps.echoed() >= resumedAt;
    }

    /** About when the peer was last heard, by its own clock. */
    long heardAtByPeersClock() {
        return peerStamp + heardAt - peerStampCameAt;
    }

    /** How long ago this voter lost the peer. A recent break counts even if the peer has been heard again, as much may have been missed in it. */
    long lostNs() {
        return now(clock) - (hadRecentBreak() ? brokenAt : heardAt);
    }

    private void noteBreak() {
        if (heardAt != 0) {
            brokenAt = hadRecentBreak() ? brokenAt : heardAt;
            mendedAt = now(clock);
        }
    }

    private boolean hadRecentBreak() {
        return now(clock) - mendedAt < Settings.PAIR_AFTER_NS;
    }

    private boolean isChecking() {
        return peerStampBeforeSilence != 0;
    }

    private long lastSent() {
        return unechoed.isEmpty() ? checked : unechoed.getLast();
    }

    private long peerLeadNowNs() {
        return Math.min(UNKNOWN, peerLeadNs + (now(clock) - heardAt) / DRIFT);
    }

    private boolean isOwn(long stamp) {
        while (!unechoed.isEmpty() && unechoed.element() <= stamp) {
            checked = unechoed.remove();
        }
        return stamp <= checked;
    }
}
