package org.shortfall.margin.rules;

import java.util.List;
import org.shortfall.model.Margin;
import org.shortfall.model.Reason;

/**
 * An account's value.
 *
 * @param feedMask a bit for the feed of each instrument held, each held option's underlying and each currency used
 * @param staleReasons the doubts about the age of those marks, and then any notes on it
 */
public record Valuation(Margin margin, long feedMask, List<Reason> staleReasons) {
    public Valuation(Margin margin, long feedMask) {
        this(margin, feedMask, List.of());
    }

    /** Without the notes, which flag nothing. */
    public List<Reason> staleDoubts() {
        return Reason.withoutNotes(staleReasons);
    }

    public Valuation withReasons(List<Reason> incomplete, List<Reason> stale) {
        return incomplete.isEmpty() && stale.isEmpty()
                ? this
                : new Valuation(margin.withReasons(incomplete), feedMask, stale);
    }
}
