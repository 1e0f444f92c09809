package org.shortfall.ledger.backoffice.flags;

import java.time.Duration;
import org.shortfall.model.SessionProgress;
import org.shortfall.model.SessionProgress.State;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;
import org.shortfall.protocol.Smile;

/** A shard's record of one connection of a drop copy. Epochs give all its times, so that only one clock is involved. */
final class Connection {
    /** It outlasts a failover and a prompt reconnection, and ends within the five seconds in which a flag is promised. */
    static final long LEASE_NS = Duration.ofMillis(4250).toNanos();

    /** After the latest epoch. The next one dates it. */
    static final long UNDATED = Long.MAX_VALUE;

    static final long NEVER = Long.MIN_VALUE / 2;

    /** The time that a node has to learn of a dismissal. */
    private static final long DISMISSAL_NS = Duration.ofMillis(2500).toNanos();

    /** Snapshots hold these names. */
    enum Standing {
        /** Reports from before its Logon may be missing. */
        UNPROVEN,
        /** Nothing from before its Logon is missing, so it speaks for the session. */
        WHOLE,
        /** It fell silent while another copy went on. */
        COVERED,
        /** It logged out, or its loss has been told or dismissed. */
        CLOSED,
        /** A later connection has taken it up. */
        REPLACED
    }

    SessionProgress latest;
    Standing standing = Standing.UNPROVEN;
    boolean hasCaughtUp;

    /** It was not connected at the latest epoch. */
    private boolean hasEnded;

    int writtenOffBefore;
    long openedNs = UNDATED;
    long takenNs = UNDATED;

    /** When its node last had it. */
    long heardNs = UNDATED;

    /** All that it had sent by then is saved. Its lease runs from here. */
    long provedNs = NEVER;

    /** It was still alive then: that is proved, and its counterparty has been heard since. */
    long aliveNs = NEVER;

    /** When it was closed, or its gap dismissed. */
    long settledNs = NEVER;

    /** When the connection began that was taken for its new sequence, while that is the session's only such loss. */
    long rivalOpenedNs = UNDATED;

    Connection(SessionProgress first) {
        latest = first;
    }

    /** {@code epochNs} is the time of the latest epoch. */
    void take(SessionProgress report, long epochNs) {
        SessionProgress.Timing timing = report.timing();
        if (timing != null && timing.sinceSerial() == latest.serial()) {
            long sinceNs = Math.min(takenNs, epochNs);
            heardNs = Math.max(heardNs, sinceNs + timing.madeNs());
            if (timing.provedNs() != null) {
                provedNs = Math.max(provedNs, sinceNs + timing.provedNs());
                aliveNs = Math.max(aliveNs, sinceNs + Math.min(timing.provedNs(), timing.heardNs()));
                hasCaughtUp = true;
            }
        }
        openedNs = latest.state() == State.OPENING ? UNDATED : openedNs;
        boolean isWrittenOff =
                report.state() != State.MISSING_MESSAGES && report.bookmark().firstMissing() >= writtenOffBefore;
        if (isWrittenOff || report.bookmark().next() < writtenOffBefore) {
            // The number would mean something else in a later sequence.
            writtenOffBefore = 0;
        }
        latest = report;
        takenNs = UNDATED;
    }

    void date(long nowNs) {
        // This also keeps a clock that has stepped back from lengthening a lease.
        openedNs = Math.min(openedNs, nowNs);
        takenNs = Math.min(takenNs, nowNs);
        heardNs = Math.min(heardNs, nowNs);
        provedNs = Math.min(provedNs, nowNs);
        aliveNs = Math.min(aliveNs, nowNs);
        settledNs = Math.min(settledNs, nowNs);
    }

    /** Returns whether it has ended since the epoch before. */
    boolean noteIfEnded(long nowNs) {
        boolean hadEnded = hasEnded;
        hasEnded = !isConnectedAt(nowNs);
        return hasEnded && !hadEnded;
    }

    void close(Standing how) {
        standing = how;
        settledNs = UNDATED;
    }

    /** One that was given up may prove to be alive, as a second copy with the very same numbers does. */
    void reopenIfAlive() {
        boolean isConnected = latest.state() == State.LOGGED_ON || latest.state() == State.MISSING_MESSAGES;
        if (!isOpen() && isConnected && (standing == Standing.REPLACED ? aliveNs : heardNs) > settledNs) {
            standing = standing == Standing.CLOSED ? Standing.UNPROVEN : Standing.WHOLE;
            openedNs = heardNs;
        }
    }

    /** Whether the report is from after the exchange of Logons. */
    static boolean isLoggedOn(SessionProgress report) {
        return report.state() != State.OPENING && report.state() != State.ABANDONED;
    }

    boolean isAbandoned() {
        return latest.state() == State.ABANDONED;
    }

    /** Whether it logged on after the other, which has been silent since. Logons have no dates before version 6. */
    boolean cameAfter(Connection other) {
        return latest.logonSentNs() > other.latest.logonSentNs() && other.aliveNs <= openedNs;
    }

    /** Whether it came after the other, with no number or one that the other had reached. */
    boolean mayHaveReset(Connection other) {
        int unused =
                Math.max(other.latest.logonNumber() + 1, other.latest.bookmark().next());
        return cameAfter(other) && latest.logonNumber() < unused;
    }

    boolean isOpen() {
        return standing == Standing.UNPROVEN || isWhole();
    }

    boolean isWhole() {
        return standing == Standing.WHOLE;
    }

    /** It was dialled, its node has told of no answer, and nothing else has been made of it. */
    boolean isCall() {
        return standing == Standing.UNPROVEN && latest.state() == State.OPENING && latest.logonNumber() == 0;
    }

    /** Whether a connection that goes on with its sequence lacks nothing from before. */
    boolean leavesNothingOut() {
        return isWhole() || (standing == Standing.COVERED && latest.bookmark().fingerprint() != 0);
    }

    boolean vouchesAt(long nowNs) {
        return isWhole() && provedNs > nowNs - LEASE_NS;
    }

    boolean isConnectedAt(long nowNs) {
        return latest.state() != State.DROPPED && heardNs > nowNs - LEASE_NS;
    }

    /** Nothing is sent before the Logons are exchanged, so a connection counts once that is so, or its node is silent. */
    boolean mayHaveSentAt(long nowNs) {
        return isOpen() && !(latest.state() == State.OPENING && isConnectedAt(nowNs));
    }

    boolean lacksMessages() {
        return isOpen() && latest.state() == State.MISSING_MESSAGES && heardNs - DISMISSAL_NS > settledNs;
    }

    /** The next time at which it may be judged otherwise with no report. */
    long dueAfter(long nowNs) {
        if (takenNs == UNDATED || settledNs == UNDATED) {
            return 0;
        }
        long leaseEndNs = isOpen() && provedNs > nowNs - LEASE_NS ? provedNs + LEASE_NS : Long.MAX_VALUE;
        return isOpen() && isConnectedAt(nowNs) ? Math.min(leaseEndNs, heardNs + LEASE_NS) : leaseEndNs;
    }

    void writeTo(ByteWriter out) {
        out.bytes(Smile.encode(latest))
                .string(standing.name())
                .bool(hasCaughtUp)
                .bool(hasEnded)
                .signed(writtenOffBefore);
        out.i64(openedNs)
                .i64(takenNs)
                .i64(heardNs)
                .i64(provedNs)
                .i64(aliveNs)
                .i64(settledNs)
                .i64(rivalOpenedNs);
    }

    static Connection read(ByteReader in) {
        Connection connection = new Connection(Smile.decode(in.bytes(), SessionProgress.class));
        connection.standing = Standing.valueOf(in.string());
        connection.hasCaughtUp = in.bool();
        connection.hasEnded = in.bool();
        connection.writtenOffBefore = (int) in.signed();
        connection.openedNs = in.i64();
        connection.takenNs = in.i64();
        connection.heardNs = in.i64();
        connection.provedNs = in.i64();
        connection.aliveNs = in.i64();
        connection.settledNs = in.i64();
        connection.rivalOpenedNs = in.i64();
        return connection;
    }
}
