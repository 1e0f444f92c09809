package org.shortfall.ledger.backoffice.bookings;

import org.shortfall.model.CashMovement;
import org.shortfall.model.Input;
import org.shortfall.model.Instrument;
import org.shortfall.model.NumberedId;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.Reason;
import org.shortfall.model.Report;
import org.shortfall.model.Scenarios;
import org.shortfall.model.Trade;

/**
 * A saved input that waits for a name to be defined.
 *
 * @param position where the journal has it
 * @param waitsFor such as {@code instrument ACME}
 */
public record Suspended(long position, Input input, String waitsFor) {
    public Reason reason() {
        Reason reason = Reason.of(Reason.Cause.SUSPENSE).withDetail("it waits for " + waitsFor);
        return switch (input) {
            case Trade trade -> reason.withInput(trade.id().toString()).withInstrument(trade.instrument());
            case Report report -> reason.withInput(report.id().toString());
            case CashMovement cash -> reason.withInput(new NumberedId(cash.source(), cash.sequence()).toString());
            case OpeningPosition opening ->
                reason.withInput("an opening position").withInstrument(opening.instrument());
            case Instrument terms -> reason.withInput("the terms").withInstrument(terms.instrument());
            case Scenarios scenarios -> reason.withInput("the scenarios").withInstrument(scenarios.instrument());
            default -> reason.withInput("the input at position " + position);
        };
    }
}
