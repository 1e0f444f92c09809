package org.shortfall.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.OutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Writes a log on a thread of its own, so that nothing waits for a reader that has stalled, as a container's log driver can. What does
 * not fit the queue is dropped, and the log then says how much that was.
 */
public final class QueuedLog extends OutputStream {
    static final int MOST_QUEUED_BYTES = 1 << 20;

    private final BlockingQueue<byte[]> queue = new LinkedBlockingQueue<>();
    private final Semaphore room = new Semaphore(MOST_QUEUED_BYTES);
    private final AtomicLong droppedBytes = new AtomicLong();
    private final PrintStream target;

    public QueuedLog(PrintStream target) {
        this.target = target;
        Thread.ofPlatform().daemon().name("log").start(this::copy);
    }

    /** Each line that is printed to it is queued or dropped whole. */
    public PrintStream asPrintStream() {
        return new PrintStream(this, false, UTF_8);
    }

    @Override
    public void write(int octet) {
        write(new byte[] {(byte) octet}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
        if (room.tryAcquire(length)) {
            queue.add(Arrays.copyOfRange(bytes, offset, offset + length));
        } else {
            droppedBytes.addAndGet(length);
        }
    }

    /** Waits until all that is queued has been written, or for so long. */
    public void drain(Duration patience) {
        try {
            if (room.tryAcquire(MOST_QUEUED_BYTES, patience.toNanos(), TimeUnit.NANOSECONDS)) {
                room.release(MOST_QUEUED_BYTES);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void copy() {
        try {
            while (true) {
                byte[] next = queue.take();
                target.writeBytes(next);
                if (queue.isEmpty() && droppedBytes.get() > 0) {
                    target.printf(
                            "WARN %d bytes of this log were dropped, as nobody read it%n", droppedBytes.getAndSet(0));
                }
                target.flush();
                room.release(next.length);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
