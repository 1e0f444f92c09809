package org.shortfall.ledger.backoffice.flags;

import static org.shortfall.ledger.backoffice.flags.Connection.LEASE_NS;
import static org.shortfall.ledger.backoffice.flags.Connection.NEVER;
import static org.shortfall.ledger.backoffice.flags.Connection.UNDATED;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.doubts.Phrase;
import org.shortfall.ledger.doubts.Wording;
import org.shortfall.model.RuleChange;
import org.shortfall.model.SessionDeclarations.Declaration;
import org.shortfall.model.SessionHours;
import org.shortfall.model.SessionHours.Period;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;

/**
 * Opens a gap for the hours of a FIX session that no {@link ProvedSpan} covers. It ends if one comes to cover them within the same
 * period. If the session returns with a broken sequence instead, none ever can, and the absence is a loss.
 */
final class Attendance {
    private final Gaps gaps;
    private Declaration declared;
    /** When it must be logged on. */
    private SessionHours hours;
    /** Its hours before this time are accounted for. */
    private long absentSinceNs = UNDATED;

    /** The counterparty is stated to make no report before this time. */
    private long tradesFromNs;

    /** An operator has accepted the absence until this time, or until the session next logs on. */
    private long excusedUntilNs = NEVER;

    private boolean isGapOpen;

    /** It was due, and no copy was there, at the latest epoch. */
    private boolean isMissed;

    Attendance(Declaration declared, Gaps gaps) {
        this.gaps = gaps;
        this.declared = declared;
        hours = declared.parseHours();
        tradesFromNs = Declaration.parseStart(declared.tradesFrom()).orElse(NEVER);
        absentSinceNs = tradesFromNs == NEVER ? UNDATED : tradesFromNs;
    }

    /** New hours open no gap for the past. They end one that the old hours opened by mistake, as on a holiday that was left out. */
    void redeclare(Declaration changed) {
        boolean differsBeyondOffsets = !changed.withOffsets(declared.offsets()).equals(declared);
        declared = changed;
        hours = changed.parseHours();
        if (differsBeyondOffsets) {
            tradesFromNs = Declaration.parseStart(changed.tradesFrom()).orElse(NEVER);
            absentSinceNs = isGapOpen ? absentSinceNs : UNDATED;
            excusedUntilNs = excusedUntilNs == Long.MAX_VALUE ? NEVER : excusedUntilNs;
        }
    }

    /** @param session null if it has never had a connection */
    void judge(long nowNs, @Nullable Session session, Coverage own, List<ProvedSpan> copies) {
        boolean isLoggedOn = session != null && session.mayHaveSentAt(nowNs);
        absentSinceNs = Math.min(isLoggedOn ? Math.max(absentSinceNs, excusedUntilNs) : absentSinceNs, nowNs);
        ProvedSpan span = own.span();
        long provedNs = Math.max(absentSinceNs, tradesFromNs);
        boolean isStoodInFor = false;
        for (ProvedSpan copy : copies) {
            if (!own.hasBegun() || !hasHoursBetween(provedNs, copy.sinceNs())) {
                provedNs = Math.max(provedNs, copy.untilNs());
                isStoodInFor |= copy.untilNs() > nowNs - LEASE_NS;
            }
        }
        if (session != null && own.hasBegun()) {
            boolean isBroken = !own.isSettled() && hasHoursBetween(provedNs, span.sinceNs());
            if (isBroken && !isStoodInFor) {
                session.loseAbsence(periodAfter(hours.ofTrading(), provedNs).startNs());
                own.settle(nowNs);
                closeGap();
            }
            if (!isBroken || !isStoodInFor) {
                provedNs = Math.max(provedNs, Math.max(span.sinceNs(), span.untilNs()));
            }
        }
        noteAbsence(!isLoggedOn && !isStoodInFor, nowNs);
        if (!staysOpen(nowNs, provedNs)) {
            absentSinceNs = provedNs;
            openIfOverdue(nowNs, isLoggedOn);
        }
    }

    /** Another absence while the gap is open counts as a new opening, so that no earlier dismissal holds for it. */
    private void noteAbsence(boolean isAway, long nowNs) {
        boolean wasMissed = isMissed;
        isMissed = isAway && (!isGapOpen || hours.periodFrom(nowNs + LEASE_NS).startNs() <= nowNs);
        if (isGapOpen && isMissed && !wasMissed) {
            gaps.noteOpened(gapName());
        }
    }

    /** @param caughtUpNs the latest time at which this session or another copy was logged on with nothing missing */
    void judgeBeforeVersion7(long nowNs, boolean isLoggedOn, long caughtUpNs) {
        absentSinceNs = Math.min(absentSinceNs, nowNs);
        if (!staysOpen(nowNs, caughtUpNs)) {
            absentSinceNs = isLoggedOn ? nowNs : Math.max(absentSinceNs, caughtUpNs);
            openIfOverdue(nowNs, isLoggedOn);
        }
    }

    private boolean staysOpen(long nowNs, long caughtUpNs) {
        if (isGapOpen) {
            Period missed = missedPeriod();
            boolean hasReturned = caughtUpNs > missed.startNs() && nowNs < missed.endNs();
            if (hasReturned || nowNs - LEASE_NS < missed.startNs()) {
                closeGap();
            }
        }
        return isGapOpen;
    }

    private void openIfOverdue(long nowNs, boolean isLoggedOn) {
        excusedUntilNs = isLoggedOn ? NEVER : excusedUntilNs;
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

    /** Whether its hours say that the counterparty has not traded since then.  */
    boolean isClosedSince(long sinceNs, long nowNs) {
        return hours.isClosedAt(nowNs) && periodAfter(hours, sinceNs).startNs() > nowNs;
    }

    /** Clocks differ, so a Logon in the first seconds of a period misses nothing. */
    private boolean hasHoursBetween(long fromNs, long toNs) {
        if (toNs <= fromNs) {
            return false;
        }
        long dueNs = periodAfter(hours.ofTrading(), fromNs).startNs();
        return dueNs == fromNs || dueNs <= toNs - LEASE_NS;
    }

    private Period missedPeriod() {
        return periodAfter(hours, Math.max(Math.max(absentSinceNs, tradesFromNs), excusedUntilNs));
    }

    /** The first part of its hours from this time on. A Logout in the last seconds of a period misses nothing. */
    private static Period periodAfter(SessionHours hours, long fromNs) {
        Period period = hours.periodFrom(fromNs == Long.MAX_VALUE ? fromNs : fromNs + LEASE_NS);
        return new Period(Math.max(period.startNs(), fromNs), period.endNs());
    }

    /** The operator has dismissed this gap, or the session's own while it was logged on nowhere. */
    void excuse(long nowNs) {
        boolean needsProof = gaps.state().versions.has(RuleChange.SESSIONS_PROVE_THEIR_HOURS);
        Period present = (needsProof ? hours.ofTrading() : hours).periodFrom(nowNs);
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

    /** Whether the counterparty may have made reports, and discarded them, before the session's first Logon. */
    boolean firstLogonEndsBreak() {
        return isGapOpen
                || (gaps.state().versions.has(RuleChange.FIRST_LOGONS_ARE_BREAKS) && !declared.tradesFromFirstLogon());
    }

    boolean isGapOpen() {
        return isGapOpen;
    }

    /** When an epoch is needed to open the gap, if nothing else happens. */
    long dueAfter(long nowNs) {
        if (absentSinceNs == UNDATED) {
            return 0;
        }
        long startNs = isGapOpen ? Long.MAX_VALUE : missedPeriod().startNs();
        // If that time has passed, the session is logged on, and its own lease asks for the epoch.
        return startNs == Long.MAX_VALUE || startNs + LEASE_NS <= nowNs ? Long.MAX_VALUE : startNs + LEASE_NS;
    }

    void writeTo(ByteWriter out) {
        out.i64(absentSinceNs).i64(excusedUntilNs).bool(isGapOpen);
    }

    void writeProofTo(ByteWriter out) {
        out.bool(isMissed);
    }

    void restoreProof(ByteReader in) {
        isMissed = in.bool();
    }

    void restore(ByteReader in) {
        absentSinceNs = in.i64();
        excusedUntilNs = in.i64();
        isGapOpen = in.bool();
    }
}
