package org.shortfall.node;

import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.shortfall.ledger.CallerRunsExecutor;

/** Runs tasks one at a time and in order: on its own thread, on that of a caller who borrows a turn, or on a peer's. */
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

    /** Set while tasks are waiting and nobody is running them. Whoever clears it must run them all. */
    private final AtomicBoolean isTurnOffered = new AtomicBoolean();

    private volatile List<StageThread> peers = List.of();
    private volatile boolean isCovering;
    private volatile boolean isClosed;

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

    /**
     * From now on each of these threads, before it sleeps, runs the tasks of any other that has been woken and has not yet started. A batch
     * of fills waits for the slowest worker, and on a busy machine a thread can wait milliseconds for a core.
     */
    static void coverForEachOther(List<StageThread> threads) {
        threads.forEach(each -> each.peers = threads);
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
        isTurnOffered.set(true);
        LockSupport.unpark(thread);
        if (isCovering) {
            peers.forEach(peer -> LockSupport.unpark(peer.thread));
        }
    }

    private void work() {
        while (!isClosed) {
            if (!takeTurn() && !coverForPeer()) {
                LockSupport.park(this);
            }
        }
    }

    /** Returns whether any peer's turn was on offer, even if another thread then took it. */
    private boolean coverForPeer() {
        for (StageThread peer : peers) {
            if (peer.isTurnOffered.get()) {
                isCovering = true;
                // An offer of this thread's own turn that came before the flag was set has woken no other thread.
                if (!isTurnOffered.get()) {
                    var _ = peer.takeTurn();
                }
                isCovering = false;
                return true;
            }
        }
        return false;
    }

    private boolean takeTurn() {
        if (!isTurnOffered.get() || !isTurnOffered.compareAndSet(true, false)) {
            return false;
        }
        do {
            Runnable task = Objects.requireNonNull(queue.poll());
            if (LAST.equals(task)) {
                isClosed = true;
                LockSupport.unpark(thread);
                ended.complete(true);
                break;
            }
            runner.accept(task);
        } while (unfinished.decrementAndGet() > 0);
        return true;
    }
}
