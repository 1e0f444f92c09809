package org.shortfall.ledger.backoffice.flags;

import static java.util.Objects.requireNonNullElse;
import static org.shortfall.ledger.backoffice.flags.Connection.LEASE_NS;
import static org.shortfall.ledger.backoffice.flags.Connection.NEVER;
import static org.shortfall.ledger.backoffice.flags.Connection.UNDATED;

import org.shortfall.model.SessionBookmark.Origin;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;

/** The span of time over which one FIX session has delivered every report, and how far other copies have stood in for it. */
final class Coverage {
    /** Snapshots hold these names. */
    private enum State {
        /** It has never logged on, or left by a Logout with nothing missing. */
        LOGGED_OUT,
        RUNNING,
        /** Its last connection was written off, so reports may have been dropped before its next Logon. */
        BROKEN
    }

    private static final Origin FROM_BEFORE_VERSION_7 = new Origin(0, false);

    private State state = State.LOGGED_OUT;
    private long sinceNs = UNDATED;
    private long untilNs = NEVER;

    /** Whatever the session itself lacks from before this time has come by another copy. */
    private long coveredUntilNs = NEVER;

    /** That of the sequence which spans {@link #sinceNs} to {@link #untilNs}. */
    private Origin origin = FROM_BEFORE_VERSION_7;

    /** A break before this time needs no judgement: the session had never come, or the loss has been flagged. */
    private long settledNs = NEVER;

    /** Messages were skipped between this time and {@link #sinceNs}, and another copy may yet prove to have brought them. */
    private long skippedFromNs = UNDATED;

    /**
     * Follows each judgement of the session's connections. A span begins at a Logon, and grows only by proofs of the same sequence.
     *
     * @param firstLogonEndsBreak the counterparty may have traded before its first Logon
     */
    void extend(Session session, long nowNs, boolean firstLogonEndsBreak) {
        if (state == State.BROKEN) {
            sinceNs = nowNs;
        }
        state = session.hasWholeConnection() ? State.RUNNING : State.LOGGED_OUT;
        session.wholeOrLoggedOut().forEach(connection -> extend(connection, firstLogonEndsBreak));
        // The clock may have stepped back.
        sinceNs = hasBegun() ? Math.min(sinceNs, nowNs) : sinceNs;
        untilNs = Math.min(untilNs, nowNs);
        settledNs = Math.min(settledNs, nowNs);
        coveredUntilNs = Math.min(coveredUntilNs, nowNs);
    }

    private void extend(Connection connection, boolean firstLogonEndsBreak) {
        boolean isReset = connection.latest.logonNumber() == 1;
        Origin its = requireNonNullElse(
                connection.latest.bookmark().origin(),
                isReset && !connection.hasCaughtUp
                        ? new Origin(connection.latest.connection(), false)
                        : FROM_BEFORE_VERSION_7);
        // Until it has caught up, only a connection that can bring nothing from before its Logon tells anything.
        if (connection.aliveNs <= untilNs && !isReset && !its.followsSkip()) {
            return;
        }
        if (!hasBegun()) {
            sinceNs = connection.openedNs;
            settledNs = firstLogonEndsBreak ? settledNs : sinceNs;
        } else if (!its.equals(origin) && connection.openedNs > untilNs) {
            skippedFromNs = its.followsSkip() ? savedUntilNs() : skippedFromNs;
            sinceNs = Math.max(sinceNs, connection.openedNs);
        }
        if (connection.aliveNs > untilNs || connection.openedNs > untilNs) {
            origin = its;
        }
        untilNs = Math.max(untilNs, connection.aliveNs);
    }

    /** Whether the connection is of the sequence that is spanned, or none is yet. */
    boolean mayGoOnWith(Connection connection) {
        return !hasBegun() || origin.equals(connection.latest.bookmark().origin());
    }

    boolean hasBegun() {
        return sinceNs != UNDATED;
    }

    /** The session itself has nothing more to deliver from before this time. */
    long savedUntilNs() {
        return hasBegun() ? Math.min(skippedFromNs, Math.max(sinceNs, untilNs)) : NEVER;
    }

    /** Whether the break before {@link #sinceNs} needs no judgement. */
    boolean isSettled() {
        return sinceNs <= settledNs;
    }

    /** A gap that only an operator ends has opened for all that is missing by now. */
    void settle(long nowNs) {
        settledNs = nowNs;
        skippedFromNs = UNDATED;
    }

    /** An operator has accepted the break that the next judgement dates. {@link #extend} brings this time back to the same. */
    void acceptBreak() {
        settledNs = Long.MAX_VALUE;
    }

    /** Skipped messages are a loss once no other copy can have brought them. */
    void judgeSkip(Session session, long nowNs) {
        if (coveredUntilNs >= sinceNs) {
            skippedFromNs = UNDATED;
        } else if (skippedFromNs != UNDATED && !isCoveredAt(nowNs)) {
            session.loseAbsence(skippedFromNs);
            settle(nowNs);
        }
    }

    boolean isCoveredAt(long nowNs) {
        return coveredUntilNs > nowNs - LEASE_NS;
    }

    /** In the place of {@link #extend} before version 7. */
    void update(Session session, long nowNs) {
        if (session.hasWholeConnection()) {
            if (state != State.RUNNING) {
                // Copies never log on at quite the same moment, and a counterparty queues reports until its Logon.
                // That allowance must not reach back over a break that came before the last Logout.
                long queuedSinceNs = Math.max(nowNs - LEASE_NS, sinceNs == UNDATED ? NEVER : sinceNs);
                sinceNs = state == State.LOGGED_OUT ? Math.min(queuedSinceNs, nowNs) : nowNs;
            }
            state = State.RUNNING;
        } else if (state == State.RUNNING) {
            state = State.LOGGED_OUT;
        }
        untilNs = Math.min(nowNs, state == State.BROKEN ? untilNs : Math.max(untilNs, session.caughtUpNs()));
        coveredUntilNs = Math.min(coveredUntilNs, nowNs);
    }

    /** Some of the session's own reports may never come, so it can stand in for another copy only from its next proof on. */
    void interrupt() {
        state = State.BROKEN;
    }

    /** Another copy has delivered every report between these times. {@code savedNs} is how far this session has by itself. */
    void cover(long otherSinceNs, long otherUntilNs, long savedNs) {
        if (otherSinceNs <= Math.max(savedNs, coveredUntilNs)) {
            coveredUntilNs = Math.max(coveredUntilNs, otherUntilNs);
        }
    }

    boolean isLoggedOut() {
        return state == State.LOGGED_OUT;
    }

    ProvedSpan span() {
        return new ProvedSpan(sinceNs, untilNs);
    }

    long coveredUntilNs() {
        return coveredUntilNs;
    }

    void writeTo(ByteWriter out) {
        out.string(state.name()).i64(sinceNs).i64(untilNs).i64(coveredUntilNs);
    }

    void writeProofTo(ByteWriter out) {
        out.i64(origin.connection()).bool(origin.followsSkip()).i64(settledNs).i64(skippedFromNs);
    }

    void restoreProof(ByteReader in) {
        origin = new Origin(in.i64(), in.bool());
        settledNs = in.i64();
        skippedFromNs = in.i64();
    }

    void restore(ByteReader in) {
        state = State.valueOf(in.string());
        sinceNs = in.i64();
        untilNs = in.i64();
        coveredUntilNs = in.i64();
    }
}
