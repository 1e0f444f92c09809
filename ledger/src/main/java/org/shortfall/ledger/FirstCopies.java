package org.shortfall.ledger;

import java.util.BitSet;
import java.util.function.IntPredicate;
import org.agrona.collections.Long2ObjectHashMap;
import org.shortfall.ledger.core.Verdicts;
import org.shortfall.protocol.InputBatch;

/**
 * Which inputs each recent batch saved. A client that gets no answer sends the same batch elsewhere, and the copy that is
 * answered may be the second in the journal. Its caller sent it once, so it is told what the first copy did. This is no
 * part of the replicated state, as it changes only a receipt.
 */
final class FirstCopies {
    /** How many batches are remembered: more than arrive within a client's timeout at the peak rate. */
    private static final int REMEMBERED = 1 << 16;

    private final Long2ObjectHashMap<IntPredicate> savedByBatch = new Long2ObjectHashMap<>();
    private final long[] ring = new long[REMEMBERED];
    private int next;

    /** {@code provisional} verdicts may yet be changed by a worker. */
    void note(long batch, Verdicts verdicts, boolean provisional) {
        if (batch == InputBatch.NO_BATCH) {
            return;
        }
        IntPredicate before = savedByBatch.get(batch);
        IntPredicate saved = provisional ? verdicts.saved() : frozen(verdicts);
        if (before != null) {
            verdicts.setSavedBefore(before);
            savedByBatch.put(batch, before.or(saved));
            return;
        }
        savedByBatch.remove(ring[next]);
        ring[next] = batch;
        next = (next + 1) % REMEMBERED;
        savedByBatch.put(batch, saved);
    }

    boolean has(long batch) {
        return savedByBatch.containsKey(batch);
    }

    private static IntPredicate frozen(Verdicts verdicts) {
        BitSet unsaved = verdicts.unsaved();
        return unsaved.isEmpty() ? _ -> true : input -> !unsaved.get(input);
    }
}
