package org.shortfall.model;

import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The names of instruments that an input can bring to a shard without their being defined. */
public final class InstrumentsNamed {
    private InstrumentsNamed() {}

    public static Stream<String> by(Input input) {
        return switch (input) {
            case Trade trade -> of(trade.instrument());
            case OpeningPosition position -> of(position.instrument());
            case Amendment.OfFill amendment -> by(amendment.fill());
            case ExecutionCorrection correction -> of(correction.instrument());
            case CashMovement cash -> of(foreign(cash.currency()));
            case Delivery delivery -> of(delivery.option());
            case Instrument terms -> of(terms.instrument(), terms.underlying(), foreign(terms.currency()));
            case InstrumentChange terms -> of(terms.instrument(), terms.underlying(), foreign(terms.currency()));
            case Scenarios scenarios -> of(scenarios.instrument());
            case SymbolChange change -> of(change.newSymbol());
            case OptionAdjustment adjustment -> of(adjustment.newSymbol());
            case Alias alias -> of(alias.alias());
            default -> Stream.of();
        };
    }

    private static @Nullable String foreign(@Nullable String currency) {
        return Instrument.BASE_CURRENCY.equals(currency) ? null : currency;
    }

    private static Stream<String> of(@Nullable String... names) {
        return Stream.of(names)
                .map(name -> Objects.requireNonNullElse(name, ""))
                .filter(name -> !name.isEmpty());
    }
}
