package org.shortfall.ledger;

import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import org.shortfall.ledger.effects.Effects;
import org.shortfall.ledger.effects.ListedInstrument;
import org.shortfall.model.Reason;
import org.shortfall.model.Tag;
import org.shortfall.protocol.Epoch;

/** Hears what the ledger applies, on the apply thread and in journal order. */
public interface LedgerListener {
    /** An instrument was defined or restored, its terms changed, or a tick record moved its mark. */
    default void listed(ListedInstrument listing) {}

    /** See {@link Effects#named}. */
    default void named(int spelling, String name, int instrument) {}

    /** An epoch was applied, also while catching up. No answer can carry its tag before this returns. */
    default void epoch(Tag tag, Epoch epoch) {}

    /** The state has come from a snapshot. */
    default void restored(Tag tag) {}

    /** A split or an expiry date waits for an epoch of this time or later, however quiet the shard. None does if it is the largest long. */
    default void epochNeededAt(long timeNs) {}

    /** Every price by hand that is not marked old is good until this time at least. */
    default void vouchedUntil(long timeNs) {}

    /** The instruments that their own feeds do not name, those of them whose marks are disputed, and those that are settled. It comes before the epoch that changed them. */
    default void unmentioned(BitSet instruments, BitSet disputed, BitSet settled) {}

    /** The instrument's latest tick is this price less the dividends that have gone ex since. */
    default void wentEx(int instrument, long quote) {}

    /** An epoch's sweep has ended. Called for every epoch that was valued, also when nothing crossed. */
    default void swept(Crossings crossings) {}

    /** Comes with {@link #swept}: how long the busiest thread has worked on epochs since the last, without its waits. */
    default void epochTook(long workNs) {}

    /** The clock by which that work is timed. Any of the ledger's threads may ask. */
    default long monotonicNs() {
        return 0;
    }

    /** Runs a slice of an epoch's work, on whichever of the ledger's threads has it, so that its CPU can be counted. */
    default <T> T workOnEpoch(Supplier<T> slice) {
        return slice.get();
    }

    /** The calling thread's present task is a slice of a snapshot or a list, which uses only the time that inputs leave. */
    default void onBackgroundTask() {}

    /** Epochs went by without valuation, so every subscriber must take the list again. */
    default void streamBroken() {}

    /** Comes just before {@link #swept}: a bit for each feed that an account depends on, and some of the doubts about the age of the marks in use. */
    default void marksInUse(long feeds, List<Reason> stale) {}
}
