package org.shortfall.ledger.backoffice.statements;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.backoffice.bookings.Bookings;
import org.shortfall.ledger.backoffice.bookings.Need;
import org.shortfall.ledger.backoffice.bookings.Suspense;
import org.shortfall.ledger.backoffice.payouts.Deliveries;
import org.shortfall.ledger.core.Verdict;
import org.shortfall.ledger.names.Names;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.Booking;
import org.shortfall.model.CashMovement;
import org.shortfall.model.Delivery;
import org.shortfall.model.Trade;

/** Books what a cut-off holds back, once an operator has found that the statement lacks it. */
public record LateInputs(Sections state, Bookings bookings, Deliveries deliveries) {
    public Verdict book(Booking booking) {
        int account = state.names.accounts().id(booking.account());
        if (account == Names.UNKNOWN) {
            return Verdict.refused("there is no account " + booking.account());
        }
        if (booking.position() >= state.progress.position()) {
            return Verdict.refused("the account's shard has not reached position " + booking.position());
        }
        Suspense.Waiting waiting = state.suspense.at(account, booking.position());
        if (waiting == null) {
            return Verdict.DUPLICATE;
        }
        // What waited for something else is judged by the cut-off again when that comes, so it could not stay let past.
        Need other = state.suspense.isHeldByCutOff(waiting) ? needBesidesCutOff(waiting) : waiting.need();
        if (other != null) {
            return Verdict.refused("it can't be booked yet, as it waits for "
                    + state.suspense.describe(
                            new Suspense.Waiting(waiting.position(), waiting.input(), other),
                            state.instruments::isListed));
        }
        state.cutOffs.pastChanged(account, state.progress.position());
        switch (state.suspense.drop(account, waiting.position())) {
            case Trade trade -> bookings.bookLate(waiting.position(), trade);
            case CashMovement cash -> bookings.bookLate(cash);
            case Delivery delivery -> {
                List<Long> others = Objects.requireNonNullElse(state.lateDeliveries.get(account), List.of());
                state.lateDeliveries.put(
                        account,
                        Stream.concat(others.stream(), Stream.of(waiting.position()))
                                .toList());
                deliveries.place(waiting.position(), delivery);
            }
            case null, default -> throw new IllegalStateException("a cut-off holds back " + waiting);
        }
        return Verdict.SAVED;
    }

    private @Nullable Need needBesidesCutOff(Suspense.Waiting waiting) {
        return switch (waiting.input()) {
            case Trade trade -> bookings.needBesidesCutOff(trade);
            case CashMovement cash -> bookings.needBesidesCutOff(cash);
            default -> null;
        };
    }
}
