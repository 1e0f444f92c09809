package org.shortfall.ledger.backoffice.flags;

import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.shortfall.ledger.doubts.Phrase;
import org.shortfall.ledger.doubts.StoredReason;
import org.shortfall.ledger.doubts.Wording;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.Execution;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.Reason;
import org.shortfall.model.RuleChange;

/**
 * Flags a new report that may have been rejected before version 5, and booked by hand. A dismissal then kept no identity. Its closed doubt
 * is remembered, but only among the latest, and under the names that an older release read.
 */
public record RejectedBefore(Sections state) {
    /** Follows an execution's first sight, before that closes any doubt. */
    public void check(Execution execution) {
        long timeNs = execution.timeNs();
        boolean mayBeRejected = mayBeFromBefore(timeNs)
                && (wasDismissed(execution.id())
                        || (timeNs < state.reports.upgradedNs()
                                && state.sessions.isReadAnew(execution.id().source(), timeNs)));
        if ((mayBeRejected || isFromBeforeTwoUpgrades(execution))
                && execution.exactQuantity().signum() != 0) {
            doubt(execution.id(), execution.instrument());
        }
    }

    /**
     * Release 0.5.0 opened an older folder without asking for the day's statement, which would hold such a report back under any name. A trade
     * from before then that is still new after the next upgrade is no ordinary late report.
     */
    private boolean isFromBeforeTwoUpgrades(Execution execution) {
        return state.arrivals.isBeforeVersion5(execution.timeNs())
                && state.versions.has(RuleChange.REPORTS_FROM_BEFORE_TWO_UPGRADES)
                && state.versions
                        .upgrade()
                        .filter(upgrade -> !upgrade.skippedVersion5())
                        .isPresent();
    }

    /** The same for a bust or correction, of which only the trade date is known. */
    public void checkAmendment(ExecutionId id) {
        long earliestNs = TimeUnit.DAYS.toNanos(id.tradeDate().toEpochDay() - ExecutionId.MOST_DAYS_AHEAD);
        if (mayBeFromBefore(earliestNs) && wasDismissed(id)) {
            doubt(id, "");
        }
    }

    private boolean mayBeFromBefore(long timeNs) {
        return state.reports.unchargedUntilNs() != 0 && timeNs <= state.reports.unchargedUntilNs();
    }

    /** A rejected report's account, side or date may not have been read. */
    private boolean wasDismissed(ExecutionId id) {
        return wasDismissed(id, id.account()) || wasDismissed(id, "");
    }

    private boolean wasDismissed(ExecutionId id, String account) {
        return state.doubts.onAccounts.hasClosed(
                state.names.accounts().id(account),
                Reason.Cause.REJECTED_REPORT,
                () -> Stream.of(id.side(), null)
                        .flatMap(side -> Stream.of(id.tradeDate(), null)
                                .map(date -> Phrase.ofExecution(id.source(), id.execId(), side, date))));
    }

    private void doubt(ExecutionId id, String instrument) {
        state.doubts.raise(
                state.names.accounts().id(id.account()),
                StoredReason.of(Reason.Cause.BOOKED_TWICE)
                        .withInput(id)
                        .withInstrument(instrument)
                        .withDetail(Wording.NEW_FROM_BEFORE_UPGRADE));
    }
}
