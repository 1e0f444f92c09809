package org.shortfall.ledger;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.names.Names;
import org.shortfall.margin.engine.Book;
import org.shortfall.model.Reason;
import org.shortfall.model.Tag;

/**
 * Starts each epoch's sweep, delivers the results in order and keeps the latest for subscribers who resume. It lives on
 * the apply thread. None of this is replicated state: it follows from the epochs that this replica has valued.
 */
final class Sweeps {
    /** The history holds this many crossings, in whole epochs. */
    static final int REMEMBERED_CROSSINGS = 262_144;

    private static final long NOT_KNOWN = Long.MAX_VALUE;

    /** Something to deliver in its turn, once the workers have finished it. */
    private static final class Turn {
        @Nullable
        Runnable delivery;
    }

    /** Times the apply thread's own work on epochs. */
    final Stopwatch epochWork;

    private final Executor applyThread;
    private final Workers workers;
    private final Names accounts;
    private final LedgerListener listener;
    private final Queue<Turn> turns = new ArrayDeque<>();
    private final Deque<Crossings> history = new ArrayDeque<>();
    private List<Consumer<Census>> awaitingEpoch = new ArrayList<>();
    private int crossingsInHistory;
    private long knownAfterEpoch;
    private long lastEpoch;
    private int inShortfall;
    private int incomplete;
    private List<Reason> staleMarksInUse = List.of();
    private volatile int unswept;

    Sweeps(Executor applyThread, Workers workers, Names accounts, LedgerListener listener) {
        this.applyThread = applyThread;
        this.workers = workers;
        this.accounts = accounts;
        this.listener = listener;
        epochWork = new Stopwatch(listener);
    }

    /** May be called from any thread. */
    int unsweptEpochs() {
        return unswept;
    }

    int inShortfall() {
        return inShortfall;
    }

    /** How many accounts were incomplete at the last epoch, for whatever cause. */
    int incomplete() {
        return incomplete;
    }

    /** An account that a sweep found in shortfall has left the shard. */
    void uncount() {
        inShortfall--;
    }

    boolean isUnpricedHeld() {
        return staleMarksInUse.stream().anyMatch(reason -> reason.cause() == Reason.Cause.NEVER_PRICED);
    }

    void listAtNextEpoch(Consumer<Census> done) {
        awaitingEpoch.add(done);
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // Only the apply thread writes it.
    void sweep(Tag tag) {
        // A recovery skips the epochs that it may have lost, and a subscriber may have heard of those.
        if (tag.epoch() != lastEpoch + 1) {
            skip();
        }
        lastEpoch = tag.epoch();
        unswept++;
        Consumer<Findings> swept = inTurn(crossed -> {
            unswept--;
            deliver(tag, crossed);
        });
        workers.collect(accounts, tag, Book::sweep, Findings.Order.BY_ID, swept);
        if (!awaitingEpoch.isEmpty()) {
            List<Consumer<Census>> waiting = awaitingEpoch;
            awaitingEpoch = new ArrayList<>();
            Consumer<Findings> listed = inTurn(list ->
                    waiting.forEach(done -> done.accept(new Census(tag, list, list.flagged(), list.feedsInUse()))));
            workers.collect(accounts, tag, Book::valueShortfalls, Findings.Order.WORST_FIRST, listed);
        }
    }

    /** An epoch goes by without a sweep, or the state comes from a snapshot. */
    void skip() {
        Turn turn = new Turn();
        turn.delivery = this::forget;
        turns.add(turn);
        deliverFinished();
    }

    @Nullable
    List<Crossings> after(long epoch) {
        if (knownAfterEpoch == NOT_KNOWN || epoch < knownAfterEpoch) {
            return null;
        }
        List<Crossings> latestFirst = new ArrayList<>();
        for (Iterator<Crossings> older = history.descendingIterator(); older.hasNext(); ) {
            Crossings crossings = older.next();
            if (crossings.tag().epoch() <= epoch) {
                break;
            }
            latestFirst.add(crossings);
        }
        return latestFirst.reversed();
    }

    private Consumer<Findings> inTurn(Consumer<Findings> delivery) {
        Turn turn = new Turn();
        turns.add(turn);
        return findings -> applyThread.execute(() -> {
            turn.delivery = () -> delivery.accept(findings);
            deliverFinished();
        });
    }

    private void deliverFinished() {
        for (Turn turn = turns.peek(); turn != null && turn.delivery != null; turn = turns.peek()) {
            Runnable delivery = turn.delivery;
            turns.remove();
            delivery.run();
        }
    }

    /** The first sweep after a break compares with an unknown past, so it only sets the baseline. */
    private void deliver(Tag tag, Findings crossed) {
        int entered = crossed.inShortfall();
        inShortfall += entered - (crossed.size() - entered);
        incomplete = crossed.incomplete();
        boolean isBaseline = knownAfterEpoch == NOT_KNOWN;
        Crossings crossings =
                isBaseline ? new Crossings(tag, List.of(), List.of()) : new Crossings(tag, crossed, crossed.flagged());
        if (isBaseline) {
            knownAfterEpoch = tag.epoch();
        } else if (crossings.size() > 0) {
            remember(crossings);
        }
        staleMarksInUse = crossed.staleMarksInUse();
        listener.marksInUse(crossed.feedsInUse(), staleMarksInUse);
        listener.swept(crossings);
        long workNs = epochWork.takeNs();
        for (Worker worker : workers.all()) {
            workNs = Math.max(workNs, worker.epochWork.takeNs());
        }
        listener.epochTook(workNs);
    }

    private void remember(Crossings crossings) {
        history.add(crossings);
        crossingsInHistory += crossings.size();
        while (crossingsInHistory > REMEMBERED_CROSSINGS) {
            Crossings dropped = history.remove();
            crossingsInHistory -= dropped.size();
            knownAfterEpoch = dropped.tag().epoch();
        }
    }

    private void forget() {
        if (knownAfterEpoch != NOT_KNOWN) {
            knownAfterEpoch = NOT_KNOWN;
            history.clear();
            crossingsInHistory = 0;
            listener.streamBroken();
        }
    }
}
