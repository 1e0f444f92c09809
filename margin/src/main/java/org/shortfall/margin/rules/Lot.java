package org.shortfall.margin.rules;

import java.math.BigDecimal;
import org.shortfall.model.Decimals;

/** What one book of an account holds of one instrument. */
public record Lot(int instrument, int book, BigDecimal quantity) {
    public Lot {
        quantity = Decimals.shortest(quantity);
    }
}
