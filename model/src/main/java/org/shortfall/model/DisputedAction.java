package org.shortfall.model;

import java.util.Locale;

/**
 * Tells every shard that the deciding one was sent a corporate action or a change of terms which may be right, and could not book it. Whoever
 * holds the instrument or has held it is flagged until it is confirmed.
 *
 * @param figures what the action said. The same figures flag the instrument only once
 * @param isCorrection it contradicts one that is booked. Any other dispute also ends once the action is booked
 */
public record DisputedAction(String instrument, Sort sort, String figures, boolean isCorrection)
        implements Input.ForEveryShard {
    public enum Sort {
        SPLIT,
        DIVIDEND,
        SETTLEMENT,
        SYMBOL_CHANGE,
        ADJUSTMENT,
        @Added(since = Version.V8)
        CHANGE_OF_TERMS
    }

    public DisputedAction {
        Limits.name("instrument", instrument);
        figures = Reason.storable(figures);
    }

    /** For a refused row that would have given the instrument these terms. The figures are stored, so their form must never change. */
    public static DisputedAction ofTerms(String instrument, Kind kind, Multiplier multiplier, String currency) {
        String figures = "kind %s, multiplier %s and currency %s"
                .formatted(
                        kind.name().toLowerCase(Locale.ROOT),
                        multiplier.toBigDecimal().stripTrailingZeros().toPlainString(),
                        currency);
        return new DisputedAction(instrument, Sort.CHANGE_OF_TERMS, figures, false);
    }
}
