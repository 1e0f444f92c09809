package org.shortfall.replica.queries;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;

/**
 * Lets heavy queries start one at a time, so that the ledger makes copies for only one and only one takes memory.
 * Subjects take turns, so many calls about the largest account delay a call about another by one. Safe on any thread.
 */
final class QueryTurns {
    static final int MOST_WAITING = 64;

    private final SequencedMap<String, Queue<Runnable>> bySubject = new LinkedHashMap<>();
    private int waiting;
    private boolean taken;

    /** Returns false if too many wait. Otherwise {@code start} runs in its turn, which lasts until {@link #end}. */
    boolean ask(String subject, Runnable start) {
        synchronized (this) {
            if (taken) {
                if (waiting == MOST_WAITING) {
                    return false;
                }
                waiting++;
                return bySubject
                        .computeIfAbsent(subject, _ -> new ArrayDeque<>())
                        .add(start);
            }
            taken = true;
        }
        start.run();
        return true;
    }

    void end() {
        Runnable next;
        synchronized (this) {
            Map.Entry<String, Queue<Runnable>> first = bySubject.pollFirstEntry();
            if (first == null) {
                taken = false;
                return;
            }
            waiting--;
            next = first.getValue().remove();
            if (!first.getValue().isEmpty()) {
                bySubject.put(first.getKey(), first.getValue());
            }
        }
        next.run();
    }
}
