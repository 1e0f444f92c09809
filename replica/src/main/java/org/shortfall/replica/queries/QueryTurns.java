package org.shortfall.replica.queries;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;

/**
 * Lets only a few heavy queries run at once, which bounds their copies and their memory. Subjects, such as accounts, take
 * turns, and each runs one query at a time. So many calls about one subject delay a call about another by one at most.
 * Safe on any thread.
 */
final class QueryTurns {
    static final int MOST_WAITING = 64;

    private record Waiter(Runnable start, Runnable refuse) {}

    private final int mostRunning;
    private final SequencedMap<String, Deque<Waiter>> bySubject = new LinkedHashMap<>();
    private final Set<String> running = new HashSet<>();
    private int waiting;

    QueryTurns(int mostRunning) {
        this.mostRunning = mostRunning;
    }

    /** Runs {@code start} in the call's turn, which lasts until {@link #end}, or {@code refuse} if too many calls wait. */
    void ask(String subject, Runnable start, Runnable refuse) {
        Runnable next;
        synchronized (this) {
            next = running.size() < mostRunning && running.add(subject)
                    ? start
                    : enqueue(subject, new Waiter(start, refuse));
        }
        next.run();
    }

    /**
     * Returns the refusal that keeps the queue within its bound. A subject that holds over half of a full queue loses its
     * newest call, so a flood about one subject gets only its own calls refused.
     */
    private Runnable enqueue(String subject, Waiter waiter) {
        Runnable refusal = () -> {};
        if (waiting < MOST_WAITING) {
            waiting++;
        } else {
            Optional<Deque<Waiter>> flood = bySubject.entrySet().stream()
                    .filter(each -> each.getValue().size() > MOST_WAITING / 2
                            && !each.getKey().equals(subject))
                    .findAny()
                    .map(Map.Entry::getValue);
            if (flood.isEmpty()) {
                return waiter.refuse;
            }
            refusal = flood.get().removeLast().refuse;
        }
        bySubject.computeIfAbsent(subject, _ -> new ArrayDeque<>()).add(waiter);
        return refusal;
    }

    void end(String subject) {
        Optional<Runnable> next;
        synchronized (this) {
            running.remove(subject);
            next = bySubject.keySet().stream()
                    .filter(each -> !running.contains(each))
                    .findFirst()
                    .map(this::begin);
        }
        next.ifPresent(Runnable::run);
    }

    private Runnable begin(String subject) {
        Deque<Waiter> queue = Objects.requireNonNull(bySubject.remove(subject));
        Runnable start = queue.remove().start;
        if (!queue.isEmpty()) {
            bySubject.put(subject, queue);
        }
        waiting--;
        running.add(subject);
        return start;
    }
}
