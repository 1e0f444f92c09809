package org.shortfall.model;

/**
 * A stock split of {@code newShares} for every {@code oldShares}, which also adjusts the options on the stock. It
 * shares its source's numbering with fills.
 *
 * @param effectiveNs ticks and fills dated at this time or later are in the new shares
 * @param sentNs the sender's time. A split that is effective by then takes effect as it is journaled. If the two are equal, the
 *     sender has stated no time, and the split is refused
 * @param undated set by the deciding shard if the sender gave no time, as every split that it carries in effect looks immediate
 */
public record Split(
        String source,
        long sequence,
        String instrument,
        long newShares,
        long oldShares,
        long effectiveNs,
        long sentNs,
        @Added boolean undated)
        implements Input.ForEveryShard {
    public static final long MAX_SHARES = 1_000_000_000L;

    public Split {
        Limits.name("source", source);
        Limits.sequence(sequence);
        Limits.name("instrument", instrument);
        Limits.whole("new_shares", newShares, 1, MAX_SHARES);
        Limits.whole("old_shares", oldShares, 1, MAX_SHARES);
        Limits.whole("effective", effectiveNs, 1, Long.MAX_VALUE - 1);
        if (newShares == oldShares) {
            throw new InvalidInputException("new_shares and old_shares are both " + newShares + ", which is no split");
        }
    }

    public Split(
            String source,
            long sequence,
            String instrument,
            long newShares,
            long oldShares,
            long effectiveNs,
            long sentNs) {
        this(source, sequence, instrument, newShares, oldShares, effectiveNs, sentNs, false);
    }

    /** A split that took effect at a time which has passed. */
    public static Split inEffect(
            String source, long sequence, String instrument, long newShares, long oldShares, long effectiveNs) {
        return new Split(source, sequence, instrument, newShares, oldShares, effectiveNs, effectiveNs + 1);
    }

    /** The same split, naming its stock by another of its names. */
    public Split of(String symbol) {
        return new Split(source, sequence, symbol, newShares, oldShares, effectiveNs, sentNs, undated);
    }

    public Split asUndated() {
        return new Split(source, sequence, instrument, newShares, oldShares, effectiveNs, sentNs, true);
    }

    public boolean isImmediate() {
        return effectiveNs == sentNs;
    }

    public boolean hasIdentityOf(Split other) {
        return sequence == other.sequence && source.equals(other.source);
    }

    public Split timed(long newEffectiveNs, long newSentNs) {
        return new Split(source, sequence, instrument, newShares, oldShares, newEffectiveNs, newSentNs, undated);
    }

    /** Whether this has the opposite ratio of another split of its stock, and states that one's time. */
    public boolean withdraws(Split other) {
        return !isImmediate()
                && instrument.equals(other.instrument)
                && effectiveNs == other.effectiveNs
                && newShares * other.newShares == oldShares * other.oldShares;
    }

    /** Whether this says the same as an earlier split. An immediate one says nothing about the time. */
    public boolean repeats(Split earlier) {
        return instrument.equals(earlier.instrument)
                && newShares * earlier.oldShares == earlier.newShares * oldShares
                && (effectiveNs == earlier.effectiveNs || isImmediate());
    }
}
