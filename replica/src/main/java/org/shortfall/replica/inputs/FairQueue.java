package org.shortfall.replica.inputs;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeMap;
import org.shortfall.protocol.InputBatch;

/**
 * The batches that wait at the leader, in a line for each client's connection. A line keeps its order, and has the
 * priority of its first batch. Lines of one priority get equal shares of bytes, so a flood delays only its sender.
 */
final class FairQueue {
    private record Sender(long origin, long connection) {}

    private static final class Line {
        final Sender sender;
        final TreeMap<Long, Submission> byRequest = new TreeMap<>();
        long servedBytes;

        Line(Sender sender) {
            this.sender = sender;
        }
    }

    private static final class Turns {
        final Queue<Line> lines = new PriorityQueue<>(Comparator.comparingLong(line -> line.servedBytes));
        long leastServedBytes;
    }

    private final Map<Sender, Line> lines = new HashMap<>();
    private final Turns live = new Turns();
    private final Turns backlog = new Turns();
    private final BatchCopies copies = new BatchCopies();
    private long sizeBytes;

    boolean has(Priority priority) {
        return !turnsOf(priority).lines.isEmpty();
    }

    boolean holds(long origin, long connection, long request) {
        Line line = lines.get(new Sender(origin, connection));
        return line != null && line.byRequest.containsKey(request);
    }

    long sizeBytes() {
        return sizeBytes;
    }

    /** Queues a batch in the order of its origin's request numbers. A copy of one that is already queued is dropped. */
    void add(Submission submission) {
        InputBatch batch = submission.batch();
        Line line = lines.computeIfAbsent(new Sender(batch.origin(), submission.connection()), Line::new);
        if (line.byRequest.putIfAbsent(batch.request(), submission) == null) {
            sizeBytes += batch.sizeBytes();
            copies.add(submission);
            if (line.byRequest.size() == 1) {
                awaitTurn(line, 0);
            }
        }
    }

    InputBatch remove(Priority priority) {
        Turns turns = turnsOf(priority);
        Line line = turns.lines.remove();
        InputBatch batch = line.byRequest.pollFirstEntry().getValue().batch();
        turns.leastServedBytes = line.servedBytes;
        onRemoved(batch);
        awaitTurnUnlessEmpty(line, batch.sizeBytes());
        return batch;
    }

    void withdraw(Withdrawal withdrawal) {
        Line line = lines.get(new Sender(withdrawal.origin(), withdrawal.connection()));
        if (line == null) {
            return;
        }
        // Its first batch need not be the one that it was queued for, as an older one may have been sent again since.
        live.lines.remove(line);
        backlog.lines.remove(line);
        for (long request : withdrawal.requests()) {
            Submission dropped = line.byRequest.remove(request);
            if (dropped != null) {
                onRemoved(dropped.batch());
            }
        }
        awaitTurnUnlessEmpty(line, 0);
    }

    /** Drops the copies whose nodes will acknowledge this batch in their place: see {@link BatchCopies}. */
    void dropCopiesOf(InputBatch journaled) {
        for (Submission copy : copies.atOtherOrigins(journaled)) {
            withdraw(new Withdrawal(
                    copy.batch().origin(),
                    copy.connection(),
                    List.of(copy.batch().request())));
        }
    }

    private void onRemoved(InputBatch batch) {
        sizeBytes -= batch.sizeBytes();
        copies.remove(batch);
    }

    void clear() {
        copies.clear();
        lines.clear();
        live.lines.clear();
        backlog.lines.clear();
        sizeBytes = 0;
    }

    private void awaitTurnUnlessEmpty(Line line, long justServedBytes) {
        if (line.byRequest.isEmpty()) {
            lines.remove(line.sender);
        } else {
            awaitTurn(line, justServedBytes);
        }
    }

    private void awaitTurn(Line line, long justServedBytes) {
        Turns turns = turnsOf(line.byRequest.firstEntry().getValue().priority());
        line.servedBytes = turns.leastServedBytes + justServedBytes;
        turns.lines.add(line);
    }

    private Turns turnsOf(Priority priority) {
        return priority == Priority.LIVE ? live : backlog;
    }
}
