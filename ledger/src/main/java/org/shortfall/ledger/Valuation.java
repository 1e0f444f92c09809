package org.shortfall.ledger;

import org.shortfall.model.Margin;
import org.shortfall.model.Tag;

/**
 * An account's replicated value at one tag: an answer, less the age of its prices.
 *
 * @param feeds a bit for each feed that the value depends on
 */
public record Valuation(String account, Margin margin, long feeds, Tag tag) {
    public static Valuation of(String account, org.shortfall.margin.Valuation value, Tag tag) {
        return new Valuation(account, value.margin(), value.feedMask(), tag);
    }
}
