package org.shortfall.model;

import java.util.List;

/** A shard's splits, expiries and standing overrides. */
public record ActionList(
        int shard,
        List<Split> splitsToCome,
        List<Split> splitsInEffect,
        List<Expiry> expiries,
        List<Standing> overrides) {

    /**
     * An override that has not been released.
     *
     * @param mark the override's price, converted by any split since
     * @param marketPrice what the mark would be without it
     */
    public record Standing(PriceOverride override, long mark, long marketPrice) {}
}
