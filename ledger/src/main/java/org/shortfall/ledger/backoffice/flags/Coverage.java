package org.shortfall.ledger.backoffice.flags;

import static org.shortfall.ledger.backoffice.flags.Connection.LEASE_NS;
import static org.shortfall.ledger.backoffice.flags.Connection.NEVER;
import static org.shortfall.ledger.backoffice.flags.Connection.UNDATED;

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

    private State state = State.LOGGED_OUT;
    private long sinceNs = UNDATED;
    private long untilNs = NEVER;

    /** Whatever the session itself lacks from before this time has come by another copy. */
    private long coveredUntilNs = NEVER;

    /** Follows each judgement of the session's connections. */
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

    long sinceNs() {
        return sinceNs;
    }

    long untilNs() {
        return untilNs;
    }

    long coveredUntilNs() {
        return coveredUntilNs;
    }

    void writeTo(ByteWriter out) {
        out.string(state.name()).i64(sinceNs).i64(untilNs).i64(coveredUntilNs);
    }

    void restore(ByteReader in) {
        state = State.valueOf(in.string());
        sinceNs = in.i64();
        untilNs = in.i64();
        coveredUntilNs = in.i64();
    }
}
