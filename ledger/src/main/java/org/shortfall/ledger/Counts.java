package org.shortfall.ledger;

import org.shortfall.model.Tag;

/** The size of a shard's state, for status and metrics. */
public record Counts(
        Tag tag,
        int accounts,
        int instruments,
        int openSources,
        long identityBytes,
        int suspended,
        int inShortfall,
        int incomplete,
        int doubts,
        boolean isUnpricedHeld) {}
