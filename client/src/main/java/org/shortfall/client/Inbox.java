package org.shortfall.client;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;

/**
 * Carries callers' work to the loop. Whatever arrived while the loop was busy is taken together, so batches grow with
 * the load and a lone call waits for nothing. The {@link Window}s bound it.
 */
final class Inbox {
    /** The loop turns to its sockets this often. */
    private static final long SLICE_NS = 250_000;

    private final Executor loop;
    private final Runnable afterSlice;
    private Queue<Runnable> arriving = new ArrayDeque<>();
    private Queue<Runnable> taken = new ArrayDeque<>();
    private boolean scheduled;
    private boolean closed;

    Inbox(Executor loop, Runnable afterSlice) {
        this.loop = loop;
        this.afterSlice = afterSlice;
    }

    /** Any thread. False if the inbox is closed. */
    synchronized boolean offer(Runnable task) {
        if (closed) {
            return false;
        }
        arriving.add(task);
        if (!scheduled) {
            scheduled = true;
            loop.execute(this::runSlice);
        }
        return true;
    }

    /** Any thread. Takes one more task, and nothing after it. */
    synchronized void closeWith(Runnable last) {
        offer(last);
        closed = true;
    }

    private void runSlice() {
        try {
            if (taken.isEmpty()) {
                takeArrivals();
            }
            long endNs = System.nanoTime() + SLICE_NS;
            while (!taken.isEmpty() && System.nanoTime() - endNs < 0) {
                taken.remove().run();
            }
            afterSlice.run();
        } finally {
            continueIfNeeded();
        }
    }

    private synchronized void takeArrivals() {
        Queue<Runnable> emptied = taken;
        taken = arriving;
        arriving = emptied;
    }

    private synchronized void continueIfNeeded() {
        scheduled = !taken.isEmpty() || !arriving.isEmpty();
        if (scheduled) {
            loop.execute(this::runSlice);
        }
    }
}
