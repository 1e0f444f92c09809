package org.shortfall.ledger;

import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Input;
import org.shortfall.model.Instrument;
import org.shortfall.model.InstrumentChange;
import org.shortfall.model.Kind;
import org.shortfall.model.Multiplier;

/** Tells the changes of terms that would make a holding another thing: a new kind, multiplier or currency. */
public final class Redefinitions {
    private record Stated(
            String name,
            @Nullable Kind kind,
            @Nullable Multiplier multiplier,
            @Nullable String currency) {}

    private Redefinitions() {}

    /**
     * The present terms of the instrument that the input changes so, or null.
     *
     * @param restated what a multiplier that is stated for a defined instrument means now
     */
    public static @Nullable Instrument changedBy(
            Input input,
            Function<String, @Nullable Instrument> defined,
            BiFunction<String, Multiplier, Multiplier> restated) {
        Stated stated = switch (input) {
            case Instrument given ->
                new Stated(given.instrument(), given.kind(), given.exactMultiplier(), given.currency());
            case InstrumentChange change ->
                new Stated(change.instrument(), change.kind(), change.multiplier(), change.currency());
            default -> null;
        };
        Instrument old = stated == null ? null : defined.apply(stated.name);
        if (stated == null || old == null) {
            return null;
        }
        Multiplier multiplier = stated.multiplier == null ? null : restated.apply(stated.name, stated.multiplier);
        boolean changes = differs(stated.kind, old.kind())
                || differs(multiplier, old.exactMultiplier())
                || differs(stated.currency, old.currency());
        return changes ? old : null;
    }

    private static <T> boolean differs(@Nullable T stated, T present) {
        return stated != null && !stated.equals(present);
    }
}
