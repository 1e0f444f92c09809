package org.shortfall.prices;

import java.util.BitSet;
import java.util.stream.IntStream;
import org.agrona.collections.Long2LongHashMap;

/**
 * The instruments for which one copy of a feed has another price than the journal's for the same time, and which have yet to
 * be judged. Most such copies are only late, and agree once they have caught up.
 */
final class Disagreements {
    /** The source times of the ticks that may be corrections, and that the journal will not get without a dispute. */
    private final Long2LongHashMap withheldNs = new Long2LongHashMap(-1);

    private final BitSet unseen = new BitSet();

    /** The copy's own tick raised these, so they can be judged as soon as it has reached the journal's watermark. */
    private final BitSet ticked = new BitSet();

    // Two generations share one time, so that a feed with coarse times costs a bit for each tick.
    private final BitSet newer = new BitSet();
    private final BitSet older = new BitSet();
    private long olderNotedByNs;

    void watch(int id) {
        newer.set(id);
        older.clear(id);
    }

    /** The copy's tick has lost to the standing mark. */
    void lost(int id) {
        watch(id);
        ticked.set(id);
    }

    /** @param isUnseen the copy did not see what led to this tick */
    void withhold(int id, long sourceNs, boolean isUnseen) {
        lost(id);
        withheldNs.put(id, sourceNs);
        unseen.set(id, isUnseen);
    }

    void remove(int id) {
        newer.clear(id);
        older.clear(id);
        withheldNs.remove(id);
        unseen.clear(id);
        ticked.clear(id);
    }

    /**
     * Those that were noted before the source time which the copy has now reached. By then it has had whatever the journal
     * had when they were noted.
     */
    BitSet takeOverdue(long reachedNs, long sourceNowNs) {
        BitSet overdue = new BitSet();
        if (reachedNs >= olderNotedByNs) {
            overdue.or(older);
            older.clear();
        }
        if (older.isEmpty()) {
            older.or(newer);
            newer.clear();
            olderNotedByNs = sourceNowNs;
        }
        return overdue;
    }

    boolean isEmpty() {
        return newer.isEmpty() && older.isEmpty();
    }

    boolean isWithholding() {
        return !withheldNs.isEmpty();
    }

    IntStream all() {
        return IntStream.concat(newer.stream(), older.stream());
    }

    IntStream ticked() {
        return ticked.stream();
    }

    boolean isWithheld(int id) {
        return withheldNs.containsKey(id);
    }

    long sourceNs(int id) {
        return withheldNs.get(id);
    }

    boolean isUnseen(int id) {
        return unseen.get(id);
    }
}
