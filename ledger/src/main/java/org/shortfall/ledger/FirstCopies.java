package org.shortfall.ledger;

import java.util.BitSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.IntPredicate;
import org.agrona.collections.Long2ObjectHashMap;
import org.shortfall.ledger.core.Verdicts;
import org.shortfall.model.Amendment;
import org.shortfall.model.Input;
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

    /** A bust or correction that is saved only once its original has been looked up, by a later body. */
    private record Asked(int row, Input input) {}

    private final SequencedMap<Long, List<Asked>> askedByBatch = new LinkedHashMap<>();
    private int askedCount;

    /** {@code provisional} verdicts may yet be changed by a worker. */
    void note(long batch, Verdicts verdicts, boolean provisional) {
        if (batch == InputBatch.NO_BATCH) {
            return;
        }
        if (!verdicts.compared().isEmpty()) {
            noteCompared(InputBatch.ofComparisons(batch), verdicts);
            return;
        }
        IntPredicate before = savedByBatch.get(batch);
        noteAsked(batch, verdicts);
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

    private void noteAsked(long batch, Verdicts verdicts) {
        if (verdicts.questions().isEmpty() || askedByBatch.containsKey(batch)) {
            return;
        }
        List<Asked> asked = verdicts.questions().entrySet().stream()
                .filter(question -> question.getValue().input() instanceof Amendment)
                .map(question ->
                        new Asked(question.getKey(), question.getValue().input()))
                .toList();
        if (!asked.isEmpty()) {
            askedByBatch.put(batch, asked);
            askedCount += asked.size();
        }
        while (askedCount > REMEMBERED) {
            askedCount -= askedByBatch.pollFirstEntry().getValue().size();
        }
    }

    /** What a batch's comparisons save counts as saved by the batch. They keep its order, and may leave some of it out. */
    private void noteCompared(long batch, Verdicts verdicts) {
        IntPredicate before = savedByBatch.get(batch);
        List<Asked> asked = askedByBatch.get(batch);
        if (before == null || asked == null) {
            return;
        }
        Iterator<Asked> rest = asked.iterator();
        BitSet comparedBefore = new BitSet();
        BitSet savedNow = new BitSet();
        for (int i = 0; i < verdicts.compared().size(); i++) {
            Input input = verdicts.compared().get(i);
            while (input instanceof Amendment && rest.hasNext()) {
                Asked next = rest.next();
                if (next.input.equals(input)) {
                    comparedBefore.set(i, before.test(next.row));
                    savedNow.set(next.row, verdicts.saved().test(i));
                    break;
                }
            }
        }
        verdicts.setSavedBefore(comparedBefore::get);
        savedByBatch.put(batch, before.or(savedNow::get));
    }

    boolean has(long batch) {
        return savedByBatch.containsKey(batch);
    }

    private static IntPredicate frozen(Verdicts verdicts) {
        BitSet unsaved = verdicts.unsaved();
        return unsaved.isEmpty() ? _ -> true : input -> !unsaved.get(input);
    }
}
