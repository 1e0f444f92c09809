package org.shortfall.ledger;

import static java.util.Objects.requireNonNullElse;

import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.DisputedAction;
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
        Stated stated = statedBy(input);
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

    /** What flags the holders once such a change has been refused, or null for any other input. */
    public static @Nullable DisputedAction disputeOf(Input refused, Function<String, @Nullable Instrument> defined) {
        Stated stated = statedBy(refused);
        Instrument old = changedBy(refused, defined, (_, multiplier) -> multiplier);
        return stated == null || old == null
                ? null
                : DisputedAction.ofTerms(
                        old.instrument(),
                        requireNonNullElse(stated.kind, old.kind()),
                        requireNonNullElse(stated.multiplier, old.exactMultiplier()),
                        requireNonNullElse(stated.currency, old.currency()));
    }

    private static @Nullable Stated statedBy(Input input) {
        return switch (input) {
            case Instrument given ->
                new Stated(given.instrument(), given.kind(), given.exactMultiplier(), given.currency());
            case InstrumentChange change ->
                new Stated(change.instrument(), change.kind(), change.multiplier(), change.currency());
            default -> null;
        };
    }

    private static <T> boolean differs(@Nullable T stated, T present) {
        return stated != null && !stated.equals(present);
    }
}
