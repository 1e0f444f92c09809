package org.shortfall.ledger.backoffice.flags;

import static org.shortfall.ledger.backoffice.flags.Connection.LEASE_NS;
import static org.shortfall.ledger.backoffice.flags.Connection.NEVER;
import static org.shortfall.ledger.backoffice.flags.Connection.UNDATED;

import org.shortfall.ledger.doubts.Phrase;
import org.shortfall.ledger.doubts.Wording;
import org.shortfall.model.SessionDeclarations.Declaration;
import org.shortfall.model.SessionHours;
import org.shortfall.model.SessionHours.Period;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;

/**
 * Opens a gap when a FIX session is logged out within its hours. The gap ends if the session, or another copy, catches up within
 * the same period. After that only an operator ends it, because the next day's Logon says nothing about the day that was missed.
 */
final class Attendance {
    private final Gaps gaps;
    private Declaration declared;
    private SessionHours hours;
    private long absentSinceNs = UNDATED;

    /** An operator has accepted the absence until this time, or until the session next logs on. */
    private long excusedUntilNs = NEVER;

    private boolean isGapOpen;

    Attendance(Declaration declared, Gaps gaps) {
        this.gaps = gaps;
        this.declared = declared;
        hours = declared.parseHours();
    }

    /** New hours open no gap for the past. They end one that the old hours opened by mistake, as on a holiday that was left out. */
    void redeclare(Declaration changed) {
        if (!changed.equals(declared)) {
            declared = changed;
            hours = changed.parseHours();
            absentSinceNs = isGapOpen ? absentSinceNs : UNDATED;
            excusedUntilNs = excusedUntilNs == Long.MAX_VALUE ? NEVER : excusedUntilNs;
        }
    }

    /** @param caughtUpNs the latest time at which this session or another copy was logged on with nothing missing */
    void judge(long nowNs, boolean isLoggedOn, long caughtUpNs) {
        absentSinceNs = Math.min(absentSinceNs, nowNs);
        if (isGapOpen) {
            Period missed = missedPeriod();
            boolean hasReturned = caughtUpNs > missed.startNs() && nowNs < missed.endNs();
            if (!hasReturned && nowNs - LEASE_NS >= missed.startNs()) {
                return;
            }
            closeGap();
        }
        excusedUntilNs = isLoggedOn ? NEVER : excusedUntilNs;
        absentSinceNs = isLoggedOn ? nowNs : Math.max(absentSinceNs, caughtUpNs);
        if (!isLoggedOn && nowNs - LEASE_NS >= missedPeriod().startNs()) {
            isGapOpen = true;
            gaps.open(
                    declared.source(),
                    gapName(),
                    Phrase.of(
                            declared.hours() == null ? Wording.ABSENT_WITH_NO_HOURS : Wording.ABSENT_SESSION,
                            declared.source(),
                            Gaps.secondOf(missedPeriod().startNs())));
        }
    }

    /** The first part of its hours that the absence covers. A Logout in the last seconds of a period misses nothing. */
    private Period missedPeriod() {
        long fromNs = Math.max(absentSinceNs, excusedUntilNs);
        Period period = hours.periodFrom(fromNs == Long.MAX_VALUE ? fromNs : fromNs + LEASE_NS);
        return new Period(Math.max(period.startNs(), fromNs), period.endNs());
    }

    /** The operator has dismissed this gap, or the session's own while it was logged on nowhere. */
    void excuse(long nowNs) {
        Period present = hours.periodFrom(nowNs);
        excusedUntilNs = present.startNs() <= nowNs ? present.endNs() : nowNs;
    }

    void dismiss(long nowNs) {
        if (isGapOpen) {
            isGapOpen = false;
            excuse(nowNs);
        }
    }

    void closeGap() {
        if (isGapOpen) {
            isGapOpen = false;
            gaps.close(gapName());
        }
    }

    String gapName() {
        return Gaps.named("absent-", declared.session());
    }

    boolean isGapOpen() {
        return isGapOpen;
    }

    /** When an epoch is needed to open the gap, if nothing else happens. */
    long dueNs() {
        if (absentSinceNs == UNDATED) {
            return 0;
        }
        long startNs = isGapOpen ? Long.MAX_VALUE : missedPeriod().startNs();
        return startNs == Long.MAX_VALUE ? startNs : startNs + LEASE_NS;
    }

    void writeTo(ByteWriter out) {
        out.i64(absentSinceNs).i64(excusedUntilNs).bool(isGapOpen);
    }

    void restore(ByteReader in) {
        absentSinceNs = in.i64();
        excusedUntilNs = in.i64();
        isGapOpen = in.bool();
    }
}
