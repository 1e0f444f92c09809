package org.shortfall.model;

/**
 * Tells every shard that the deciding one was sent a corporate action which may be right, and could not book it. Whoever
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
        ADJUSTMENT
    }

    public DisputedAction {
        Limits.name("instrument", instrument);
        figures = Reason.storable(figures);
    }
}
