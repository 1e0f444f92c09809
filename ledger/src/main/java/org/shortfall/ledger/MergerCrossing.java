package org.shortfall.ledger;

import org.shortfall.protocol.service.Inventory;

/** Some accounts as of one cut-off, as the shard would have stated them just before a later merger and just after it. */
public record MergerCrossing(Inventory before, Inventory after) {}
