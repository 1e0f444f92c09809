package org.shortfall.margin.engine;

import org.shortfall.margin.accounts.ReadAhead;
import org.shortfall.margin.rules.Reference;

/**
 * A store of <i>nets</i>. A net is one account's positions in one {@linkplain FamilyKeys family} and one currency, and those
 * positions are its legs. It keeps in the {@link Totals} what it is charged, less what {@link Positions} charges its legs alone.
 *
 * <p>A net remembers what it has added to the totals, so it can be taken out whatever has happened to terms and marks since.
 * One that does not fit in longs adds nothing, and is {@link SetAside}.
 */
sealed interface Nets permits PairedNets, StressedNets {
    /** An amount that could reach this is left to the {@link Reference}. */
    long MOST_CHARGE = 1L << 58;

    /** Gives a net with no legs, which is charged to this sleeve. */
    int open(int sleeve, int family);

    /**
     * Adds, changes or removes a leg. The net may move, and then tells its owner's {@link Entries}.
     *
     * @param leg what this last returned for the instrument, or {@link PackedRecords#NO_SLOT} for a new leg
     * @param isWide whether the quantity only stands in for one that is too large
     */
    int setLeg(int net, int leg, int instrument, long millionths, boolean isWide);

    int legCount(int net);

    /** For a net that has no legs left. */
    void close(int net);

    boolean isEmpty();

    /** Takes a net out of the totals. {@link #restore} must follow. */
    void withdraw(int net);

    void restore(int net);

    /** Reads this object ahead. */
    long touch();

    /** Names the memory of a net that is about to change. */
    void expectNet(int net, ReadAhead reads);
}
