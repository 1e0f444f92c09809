package org.shortfall.ledger.effects;

/** An account, which need not be defined, leaves the shard. */
public record Removal() implements Effect {}
