package org.shortfall.model;

import org.jspecify.annotations.Nullable;

/**
 * A report that a shard has saved.
 *
 * @param timeNs when the trade was made; 0 for a bust or correction
 * @param trade the one that it is, names or amends, as that stands or stood when it was busted; null if that is not known
 * @param correctedNs when a correction was made, by which it is ranked; otherwise 0
 */
public record Sighting(
        ExecutionId id, long timeNs, @Nullable Execution trade, long correctedNs) {}
