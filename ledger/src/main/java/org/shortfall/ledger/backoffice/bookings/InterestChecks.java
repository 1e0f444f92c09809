package org.shortfall.ledger.backoffice.bookings;

import static java.util.Objects.requireNonNullElse;

import org.shortfall.ledger.doubts.Phrase;
import org.shortfall.ledger.doubts.StoredReason;
import org.shortfall.ledger.doubts.Wording;
import org.shortfall.ledger.reports.Kept;
import org.shortfall.ledger.reports.Rank;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.Charge;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.Quantity;
import org.shortfall.model.Reason;
import org.shortfall.model.Trade;

/** Accrued interest goes with the quantity, so an account is flagged while a trade's was stated for another quantity than stands. */
final class InterestChecks {
    private final Sections state;

    /** By trade, the quantity for which a correction stated its interest. Zero if that is not known. */
    private final Notes<Quantity> statedFor;

    InterestChecks(Sections state, String prefix) {
        this.state = state;
        statedFor = new Notes<>(state.reports, "size in " + prefix, Quantity.class);
    }

    static boolean isInterest(Charge charge) {
        return charge.kind().equals(Charge.INTEREST);
    }

    /** Follows the taking of the interest that a report of this rank states. */
    void stated(Kept.Root root, Trade booked, Rank rank, Charge interest) {
        if (rank.depth() > 0) {
            statedFor.put((ExecutionId) booked.id(), rank.equals(root.rank()) ? booked.exactQuantity() : Quantity.ZERO);
        }
        compare(booked, interest, root.original());
    }

    /** @param first the trade as it stood when the interest was stated, unless that has been noted since */
    void compare(Trade booked, Charge interest, Trade first) {
        ExecutionId id = (ExecutionId) booked.id();
        Quantity stated = requireNonNullElse(statedFor.of(id), first.exactQuantity());
        end(id);
        if (interest.amount().signum() != 0 && !stated.equals(booked.exactQuantity())) {
            statedFor.put(id, stated);
            state.doubts.raise(
                    state.names.accounts().id(id.account()),
                    StoredReason.of(Reason.Cause.REJECTED_REPORT)
                            .withInput(Phrase.of(Wording.INTEREST_OF, id))
                            .withDetail(
                                    Wording.INTEREST_OF_OTHER_SIZE,
                                    booked.exactQuantity().abs().toString()));
        }
    }

    void end(ExecutionId id) {
        state.doubts.end(
                state.names.accounts().id(id.account()),
                Reason.Cause.REJECTED_REPORT,
                Phrase.of(Wording.INTEREST_OF, id));
    }
}
