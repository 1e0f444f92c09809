package org.shortfall.margin;

import org.shortfall.model.Margin;

/**
 * An account's value.
 *
 * @param feedMask a bit for the feed of each instrument held, each held option's underlying and each currency used
 */
public record Valuation(Margin margin, long feedMask) {}
