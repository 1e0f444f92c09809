package org.shortfall.client;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.LongSupplier;
import org.shortfall.transport.NetworkLoop;

/**
 * Carries callers' work to the loop. Whatever arrived while the loop was busy is taken together, so batches grow with
 * the load and a lone call waits for nothing. After a send it may rest, and callers then don't even wake the loop. The
 * {@link Window}s bound it.
 */
final class Inbox {
    /** The loop turns to its sockets this often. */
    private static final long SLICE_NS = 250_000;

    private final NetworkLoop loop;
    private final LongSupplier send;
    private final Runnable runSlice = this::runSlice;

    private Queue<Runnable> arriving = new ArrayDeque<>();
    private Queue<Runnable> taken = new ArrayDeque<>();
    private boolean scheduled;
    private boolean closed;

    /** @param send sends what the tasks have gathered, and returns how long to rest */
    Inbox(NetworkLoop loop, LongSupplier send) {
        this.loop = loop;
        this.send = send;
    }

    /** Any thread. False if the inbox is closed. */
    synchronized boolean offer(Runnable task) {
        if (closed) {
            return false;
        }
        arriving.add(task);
        if (!scheduled) {
            scheduled = true;
            loop.execute(runSlice);
        }
        return true;
    }

    /** Any thread. Takes one more task, and nothing after it. */
    synchronized void closeWith(Runnable last) {
        offer(last);
        closed = true;
    }

    private void runSlice() {
        long startNs = System.nanoTime();
        long holdNs = 0;
        try {
            if (taken.isEmpty()) {
                takeArrivals();
            }
            while (!taken.isEmpty() && System.nanoTime() - startNs < SLICE_NS) {
                taken.remove().run();
            }
            if (taken.isEmpty()) {
                holdNs = send.getAsLong();
            }
        } finally {
            long restNs = startNs + holdNs - System.nanoTime();
            if (restNs > 0) {
                loop.after(restNs, runSlice);
            } else {
                continueIfNeeded();
            }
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
            loop.execute(runSlice);
        }
    }
}
