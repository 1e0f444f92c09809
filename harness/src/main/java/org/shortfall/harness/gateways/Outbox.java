package org.shortfall.harness.gateways;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Execution;
import org.shortfall.model.Token;

/** Fills that wait for a connection, and the bound on those that are not yet saved. */
final class Outbox {
    /** A second of the busiest FIX session at the peak. It bounds the memory, and what a move must resend. */
    private static final int MOST_UNSAVED = 1 << 17;

    private static final int ENOUGH_FOR_ONE_SEND = 2_048;

    record Parcel(List<Execution> fills, FillGateway.Receipt receipt) {}

    private final BlockingQueue<Parcel> waiting = new LinkedBlockingQueue<>();
    private final Semaphore room = new Semaphore(MOST_UNSAVED);

    void add(List<Execution> fills, FillGateway.Receipt receipt) {
        room.acquireUninterruptibly(fills.size());
        waiting.add(new Parcel(fills, receipt));
    }

    /** What has gathered, or nothing if none came in this time. */
    List<Parcel> take(Duration patience) throws InterruptedException {
        List<Parcel> taken = new ArrayList<>();
        int fills = 0;
        for (Parcel next = waiting.poll(patience.toNanos(), TimeUnit.NANOSECONDS);
                next != null;
                next = fills < ENOUGH_FOR_ONE_SEND ? waiting.poll() : null) {
            taken.add(next);
            fills += next.fills.size();
        }
        return taken;
    }

    void saved(Parcel parcel, int duplicates, @Nullable Token token) {
        parcel.receipt.onSaved(duplicates, token);
        room.release(parcel.fills.size());
    }

    void awaitAllSaved() {
        room.acquireUninterruptibly(MOST_UNSAVED);
        room.release(MOST_UNSAVED);
    }
}
