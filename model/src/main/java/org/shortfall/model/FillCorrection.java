package org.shortfall.model;

/**
 * Gives a {@link Fill} a new quantity and price. Of two that don't name one another, the higher sequence stands.
 *
 * @param quantity negative for a sale
 */
public record FillCorrection(String source, long sequence, Fill fill, long quantity, long price)
        implements Amendment.OfFill {
    public FillCorrection {
        fill.requireOther(source, sequence);
        Limits.quantity("new_quantity", quantity);
        Limits.price("new_price", price);
    }
}
