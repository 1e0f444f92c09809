package org.shortfall.transport;

import io.netty.channel.EventLoop;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * One daemon thread that serves sockets and runs tasks in order. What a task throws goes to the thread's
 * uncaught-exception handler, where Netty would only log it.
 */
public final class NetworkLoop implements Executor, AutoCloseable {
    /** Netty's default is a second, for which a task that resubmits itself would keep the sockets unread. */
    private static final long TASK_QUANTUM_MS = 1;

    private final EventLoop loop;

    public NetworkLoop(String threadName) {
        loop = new SingleThreadIoEventLoop(
                null,
                new DefaultThreadFactory(threadName, true),
                Sockets.ioHandlerFactory(),
                Integer.MAX_VALUE,
                RejectedExecutionHandlers.reject(),
                TASK_QUANTUM_MS);
    }

    @Override
    public void execute(Runnable task) {
        loop.execute(() -> runGuarded(task));
    }

    public Future<?> schedule(Runnable task, long delayNs) {
        return loop.schedule(() -> runGuarded(task), delayNs, TimeUnit.NANOSECONDS);
    }

    /** Schedules a task that nobody will cancel. */
    public void after(long delayNs, Runnable task) {
        var _ = schedule(task, delayNs);
    }

    /** Repeats a task until the result is cancelled. Turns missed in a pause are not made up. */
    public Future<?> every(long periodNs, Runnable task) {
        return loop.scheduleWithFixedDelay(() -> runGuarded(task), periodNs, periodNs, TimeUnit.NANOSECONDS);
    }

    public boolean inLoop() {
        return loop.inEventLoop();
    }

    /** Closes the loop's sockets and ends its thread. Waits for that, unless called on the loop. */
    @Override
    public void close() {
        var ended = loop.shutdownGracefully(0, 1, TimeUnit.SECONDS);
        if (!inLoop()) {
            ended.awaitUninterruptibly();
        }
    }

    EventLoop netty() {
        return loop;
    }

    /** Runs a task on the loop and waits for it. */
    void await(Runnable task) {
        if (inLoop()) {
            task.run();
        } else if (!loop.isShuttingDown()) {
            loop.submit(task).syncUninterruptibly();
        }
    }

    static void runGuarded(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException | Error failure) {
            Thread thread = Thread.currentThread();
            thread.getUncaughtExceptionHandler().uncaughtException(thread, failure);
        }
    }
}
