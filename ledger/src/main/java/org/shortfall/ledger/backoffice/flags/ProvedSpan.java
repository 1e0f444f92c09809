package org.shortfall.ledger.backoffice.flags;

/** A session, or every session of one copy, has delivered all the reports that were made between these times. */
record ProvedSpan(long sinceNs, long untilNs) {
    ProvedSpan overlap(ProvedSpan other) {
        return new ProvedSpan(Math.max(sinceNs, other.sinceNs), Math.min(untilNs, other.untilNs));
    }
}
