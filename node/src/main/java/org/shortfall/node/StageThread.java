package org.shortfall.node;

import java.lang.management.ManagementFactory;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.shortfall.ledger.CallerRunsExecutor;

/** Runs tasks one at a time and in order: on its own thread, or on that of a caller who borrows a turn. */
final class StageThread implements CallerRunsExecutor, AutoCloseable {
    private static final Runnable LAST = () -> {};

    private final Consumer<Runnable> runner;
    private final Queue<Runnable> queue = new ConcurrentLinkedQueue<>();

    /**
     * How many tasks are waiting or running. Whoever raises it from zero gains the sole right to run tasks, and either
     * runs its own or wakes the thread.
     */
    private final AtomicInteger unfinished = new AtomicInteger();

    private final CompletableFuture<Boolean> ended = new CompletableFuture<>();
    private final Thread thread;
    private volatile boolean threadHasTurn;

    /** @param runner runs a task, and throws nothing */
    StageThread(String name, Consumer<Runnable> runner) {
        this.runner = runner;
        thread = Thread.ofPlatform().daemon().name(name).unstarted(this::work);
        thread.start();
    }

    @Override
    public void execute(Runnable task) {
        queue.add(task);
        if (unfinished.getAndIncrement() == 0) {
            wake();
        }
    }

    @Override
    public boolean runIfIdle(Runnable task) {
        if (unfinished.get() != 0 || !unfinished.compareAndSet(0, 1)) {
            return false;
        }
        // A count of zero does not prove that the queue is empty, because a task is queued before it is counted. A
        // queued task must run first, to keep the order.
        boolean idle = queue.isEmpty();
        if (idle) {
            runner.accept(task);
        }
        if (unfinished.decrementAndGet() > 0) {
            wake();
        }
        return idle;
    }

    /** What its own thread has used, without the turns that callers borrowed. */
    long cpuNs() {
        return Math.max(0, ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId()));
    }

    /** Waits for the tasks before this call. Later ones never run. */
    @Override
    public void close() {
        execute(LAST);
        ended.join();
    }

    private void wake() {
        threadHasTurn = true;
        LockSupport.unpark(thread);
    }

    private void work() {
        while (true) {
            while (!threadHasTurn) {
                LockSupport.park(this);
            }
            threadHasTurn = false;
            do {
                Runnable task = Objects.requireNonNull(queue.poll());
                if (LAST.equals(task)) {
                    ended.complete(true);
                    return;
                }
                runner.accept(task);
            } while (unfinished.decrementAndGet() > 0);
        }
    }
}
