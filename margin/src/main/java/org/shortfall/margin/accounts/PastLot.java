package org.shortfall.margin.accounts;

import java.math.BigDecimal;
import org.shortfall.model.Decimals;

/**
 * What one book of an account held of an instrument just before one of its splits. No value depends on it: it is kept
 * so that a late fill or tick can be carried through the split exactly.
 *
 * @param split counts the instrument's splits from 0
 */
public record PastLot(int instrument, int book, int split, BigDecimal quantity) {
    public PastLot {
        quantity = Decimals.shortest(quantity);
    }
}
