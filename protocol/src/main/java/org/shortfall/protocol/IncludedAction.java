package org.shortfall.protocol;

import org.jspecify.annotations.Nullable;
import org.shortfall.model.Instrument;
import org.shortfall.model.OptionAdjustment;

/**
 * A split or an adjustment that the figures of a {@link Carried} input allow for.
 *
 * @param input the index of that input in its batch
 * @param before the instrument's terms until the action
 * @param stated the adjustment, or null for a split
 */
public record IncludedAction(
        int input,
        long effectiveNs,
        Instrument before,
        @Nullable OptionAdjustment stated) {
    public IncludedAction ofInput(int index) {
        return new IncludedAction(index, effectiveNs, before, stated);
    }
}
