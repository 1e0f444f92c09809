package org.shortfall.margin;

/** Every instrument's terms and mark, by id. A price shock is a market that wraps another. */
@FunctionalInterface
public interface Market {
    Listing listing(int instrument);
}
