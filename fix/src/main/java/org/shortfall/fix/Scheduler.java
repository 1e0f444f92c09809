package org.shortfall.fix;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.shortfall.model.Clock;

/** A session's time and threads, as a dependency, so that a simulation can supply its own. */
interface Scheduler extends Clock {
    Scheduler SYSTEM = new Scheduler() {
        @Override
        public long monotonicNs() {
            return Clock.SYSTEM.monotonicNs();
        }

        @Override
        public long wallNs() {
            return Clock.SYSTEM.wallNs();
        }

        @Override
        public void after(Duration delay, Runnable task) {
            CompletableFuture.delayedExecutor(delay.toNanos(), NANOSECONDS, Thread::startVirtualThread)
                    .execute(task);
        }

        @Override
        public Runnable repeat(Job job) {
            return Thread.ofPlatform().name(job.name()).daemon().start(() -> {
                try {
                    while (!Thread.interrupted()) {
                        job.turn().run();
                    }
                } catch (InterruptedException e) {
                    Thread.currentThread().interrupt();
                } finally {
                    job.onEnded().run();
                }
            })::interrupt;
        }
    };

    interface Turn {
        void run() throws InterruptedException;
    }

    /** Each turn first waits for work, unless {@code hasWork}. */
    record Job(String name, BooleanSupplier hasWork, Turn turn, Runnable onEnded) {}

    /** Runs a task outside the caller's locks. */
    void after(Duration delay, Runnable task);

    /** Gives the job one turn after another, until what this returns is run. */
    Runnable repeat(Job job);
}
