package org.shortfall.ledger.backoffice.bookings;

import static java.util.Objects.requireNonNullElse;

import org.shortfall.ledger.doubts.Phrase;
import org.shortfall.ledger.doubts.StoredReason;
import org.shortfall.ledger.doubts.Wording;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.Execution;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.OrderFill;
import org.shortfall.model.Reason;

/**
 * Checks a source that says its spreads come only as summaries. A fill may be a leg that is booked twice if it has a summary's order,
 * or the time and figures of one of its legs.
 */
final class DoubledLegs {
    private static final int BY_ITSELF = 1;
    private static final int IN_SUMMARY = 2;

    private final Sections state;

    /** The forms in which an order, or a set of figures, has come. */
    private final Notes<Integer> forms;

    DoubledLegs(Sections state) {
        this.state = state;
        forms = new Notes<>(state.reports, "forms of ", bits -> new byte[] {bits.byteValue()}, bytes -> (int) bytes[0]);
    }

    /** @param order empty if it names none */
    void add(Execution fill, String order, boolean isInSummary) {
        ExecutionId id = fill.id();
        int form = isInSummary ? IN_SUMMARY : BY_ITSELF;
        boolean hasSameFigures = isSecondForm(
                id.withExecId(fill.exactSize().millionths() + " " + fill.price() + " " + fill.timeNs()), form);
        if ((!order.isEmpty() && isSecondForm(OrderCharges.idOf(id, order), form)) || hasSameFigures) {
            state.doubts.raise(
                    state.names.accounts().id(id.account()),
                    StoredReason.of(Reason.Cause.REJECTED_REPORT)
                            .withInput(Phrase.of(
                                    Wording.SPREADS_OF_ORDER,
                                    order.isEmpty() ? OrderFill.NO_ORDER : order,
                                    id.source(),
                                    id.tradeDate()))
                            .withDetail(Wording.MAY_BE_A_LEG, id.execId()));
        }
    }

    private boolean isSecondForm(ExecutionId name, int form) {
        int before = requireNonNullElse(forms.of(name), 0);
        if ((before & form) == 0) {
            forms.put(name, before | form);
        }
        return (before & ~form) != 0;
    }
}
