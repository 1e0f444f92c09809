package org.shortfall.model;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The new terms of an option, or of a future on a stock, after a corporate action, as its clearing house publishes them. A null keeps that term, and every
 * holding keeps its number of contracts.
 *
 * @param instrument its name until the effective time
 * @param deliverable if it is null and the multiplier changes, the option delivers its new multiplier
 * @param effectiveNs ticks and fills dated at this time or later are in the new terms. {@link #UNSTATED} means the time of
 *     the split or dividend for which the option is flagged, or else {@code sentNs}
 * @param sentNs the sender's time. An adjustment that is effective by then takes effect as it is journaled
 * @param carry for a future whose price falls by more than a new multiplier explains, as after a special dividend
 */
public record OptionAdjustment(
        String instrument,
        @Nullable String newSymbol,
        @Nullable Long strike,
        @Nullable Multiplier multiplier,
        @Nullable Multiplier deliverable,
        long effectiveNs,
        long sentNs,
        @Added(since = Version.V8) @Nullable Carry carry)
        implements Input.ForEveryShard {
    public static final long UNSTATED = 0;

    /**
     * The exchange carries each position in a future from its last settlement price in the old terms to a price in the new, and
     * nobody gains or loses by that.
     */
    public record Carry(long oldPrice, long price) {
        public Carry {
            Limits.decimal("old_price", oldPrice, 1, Limits.MAX_PRICE);
            Limits.decimal("price", price, 1, Limits.MAX_PRICE);
        }
    }

    public OptionAdjustment(
            String instrument,
            @Nullable String newSymbol,
            @Nullable Long strike,
            @Nullable Multiplier multiplier,
            @Nullable Multiplier deliverable,
            long effectiveNs,
            long sentNs) {
        this(instrument, newSymbol, strike, multiplier, deliverable, effectiveNs, sentNs, null);
    }

    public OptionAdjustment {
        Limits.name("instrument", instrument);
        Limits.name("new_symbol", Objects.requireNonNullElse(newSymbol, instrument));
        Limits.decimal("strike", Objects.requireNonNullElse(strike, 1L), 1, Limits.MAX_PRICE);
        Limits.whole("effective", effectiveNs, UNSTATED, Long.MAX_VALUE - 1);
        Limits.whole("the time of sending", sentNs, 1, Long.MAX_VALUE - 1);
    }

    public OptionAdjustment effectiveAt(long timeNs) {
        return new OptionAdjustment(instrument, newSymbol, strike, multiplier, deliverable, timeNs, sentNs, carry);
    }

    /** The same row, naming its option by another of its names. */
    public OptionAdjustment of(String name) {
        return new OptionAdjustment(name, newSymbol, strike, multiplier, deliverable, effectiveNs, sentNs, carry);
    }

    /** Whether this says the same as an earlier adjustment. */
    public boolean repeats(OptionAdjustment earlier) {
        return Objects.equals(newSymbol, earlier.newSymbol)
                && Objects.equals(strike, earlier.strike)
                && Objects.equals(multiplier, earlier.multiplier)
                && Objects.equals(deliverable, earlier.deliverable)
                && Objects.equals(carry, earlier.carry)
                && (effectiveNs == UNSTATED || effectiveNs == earlier.effectiveNs);
    }
}
