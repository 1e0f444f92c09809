package org.shortfall.model;

import java.util.List;
import java.util.Map;

/** A shard's splits, expiries, standing overrides and dividends, and the symbol that each alias stands for. */
public record ActionList(
        int shard,
        List<Split> splitsToCome,
        List<Split> splitsInEffect,
        List<Expiry> expiries,
        List<Standing> overrides,
        List<Dividend> dividendsToCome,
        List<Dividend> dividendsPaid,
        Map<String, String> aliases) {

    /**
     * An override that has not been released.
     *
     * @param mark the override's price, converted by any split since
     * @param marketPrice what the mark would be without it
     */
    public record Standing(PriceOverride override, long mark, long marketPrice) {}
}
