package org.shortfall.fix;

import java.time.Duration;
import java.util.List;
import org.shortfall.cluster.FixSession;
import org.shortfall.model.SessionHours;

/**
 * When a node dials a counterparty. A node that dies while its Logon is unanswered leaves a gap, because nobody can tell whether
 * the counterparty sent it fills, so nodes do not dial while the counterparty is closed.
 */
final class DialSchedule {
    /** The session should be logged on by the time its hours begin. */
    private static final long LEAD_NS = Duration.ofMinutes(5).toNanos();

    private final SessionHours hours;

    DialSchedule(FixSession session) {
        hours = SessionHours.NONE.equals(session.hours())
                ? SessionHours.parse(SessionHours.ALWAYS, List.of())
                : session.declaration().parseHours();
    }

    boolean isOpenAt(long wallNs) {
        return hours.periodFrom(wallNs).startNs() - LEAD_NS <= wallNs;
    }
}
