package org.shortfall.ledger.backoffice.statements;

import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.backoffice.bookings.Repeats;
import org.shortfall.ledger.backoffice.statements.DatedPostings.Amended;
import org.shortfall.ledger.backoffice.statements.DatedPostings.Paid;
import org.shortfall.ledger.core.Verdict;
import org.shortfall.ledger.doubts.StoredReason;
import org.shortfall.ledger.doubts.Wording;
import org.shortfall.ledger.effects.Effects;
import org.shortfall.ledger.legacy.PossiblePayments;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.Accrual;
import org.shortfall.model.CashMovement;
import org.shortfall.model.CashMovement.Purpose;
import org.shortfall.model.Reason;
import org.shortfall.model.RuleChange;

/** Keeps cash from paying a dividend that its account already has, by the rule of the version that is in effect. */
public final class DividendPayments {
    public final UnlabelledMovements unlabelled;

    private final Sections state;
    private final PossiblePayments byAmount;

    public DividendPayments(Sections state, Effects effects) {
        this.state = state;
        unlabelled = new UnlabelledMovements(state, effects);
        byAmount = new PossiblePayments(state, effects);
    }

    /** Earlier versions store none. */
    public @Nullable Purpose kept(@Nullable Purpose purpose) {
        return state.history.isKept() ? purpose : null;
    }

    /** The refusal of a new movement that says that it pays a dividend, or null. Part of it may be other money, so it flags. */
    public @Nullable Verdict refusal(int account, CashMovement cash) {
        if (cash.purpose() != Purpose.DIVIDEND || !goesByPurpose()) {
            return null;
        }
        StoredReason reason = Repeats.reason(Reason.Cause.REJECTED_REPORT, cash.id(), cash);
        state.doubts.raise(account, reason.withDetail(Wording.PAYS_A_DIVIDEND, reason.detail()));
        return Verdict.refused(CashMovement.PAYS_A_DIVIDEND);
    }

    /** Follows a movement's first sight, before it is booked or put in suspense. */
    public void saved(int account, CashMovement cash, long timeNs) {
        if (!goesByPurpose()) {
            return;
        } else if (cash.purpose() == null) {
            unlabelled.add(account, cash, timeNs);
        } else {
            state.doubts.end(
                    account,
                    Reason.Cause.REJECTED_REPORT,
                    StoredReason.of(Reason.Cause.REJECTED_REPORT)
                            .withInput(cash.id())
                            .input());
        }
    }

    /** Follows a duplicate, which may state the purpose that the first copy lacked. */
    public void repeated(int account, CashMovement cash) {
        if (goesByPurpose() && cash.purpose() != null && cash.purpose() != Purpose.DIVIDEND) {
            unlabelled.explained(account, cash);
        }
    }

    /** Follows the booking of each movement. One that opens a foreign balance is posted with no time. */
    public void moved(CashMovement cash, Paid posted) {
        if (!goesByPurpose()) {
            byAmount.moved(posted);
        } else if (cash.purpose() == null && posted.timeNs() == 0) {
            unlabelled.explained(posted.account(), cash);
        } else if (cash.purpose() == null) {
            unlabelled.booked(posted.account(), cash, posted.timeNs());
        }
    }

    /** Follows a trade or an opening of this time, which may be owed a dividend whose payment has come already. */
    public void accrued(int account, int instrument, long timeNs) {
        if (goesByPurpose()) {
            unlabelled.held(account, instrument, timeNs);
        } else {
            byAmount.accrued(account, instrument, timeNs);
        }
    }

    /** Follows each bust and correction that is booked. */
    public void amended(Amended amended) {
        if (goesByPurpose()) {
            unlabelled.amended.add(amended);
            unlabelled.held(
                    amended.account(),
                    amended.trade().instrument(),
                    amended.trade().timeNs());
        } else {
            byAmount.amended(amended);
        }
    }

    /** Follows the payment of a dividend to its holders. Up to version 5 its check ran here, before the dividend was recorded. */
    public void paid(int instrument, long exTimeNs) {
        if (!goesByPurpose()) {
            byAmount.paid(instrument, exTimeNs);
        }
    }

    /** Follows a dividend that has been recorded as paid, or that a late split has paid again. */
    public void wentEx(int instrument, long exTimeNs) {
        if (goesByPurpose()) {
            unlabelled.wentEx(new Accrual(exTimeNs, instrument));
        }
    }

    private boolean goesByPurpose() {
        return state.versions.has(RuleChange.CASH_KNOWN_BY_PURPOSE);
    }
}
