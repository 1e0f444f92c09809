package org.shortfall.ledger;

import org.shortfall.margin.Holdings;
import org.shortfall.model.Tag;

/**
 * An account and the market at one tag, for a breakdown or a what-if by {@link org.shortfall.margin.Reference}. That
 * takes long for a large account, so do it away from the ledger's executors. Ids are those of {@link Ledger#names}.
 */
public record AccountCopy(Tag tag, Holdings holdings, FrozenMarket market) {}
