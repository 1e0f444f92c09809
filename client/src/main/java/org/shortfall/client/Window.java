package org.shortfall.client;

import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Bounds the items that are in flight, and passes those that it admits to the loop. Any thread may call it. */
final class Window {

    /** A long list enters in runs of this many, so that it need not fit at once. */
    static final int MAX_RUN = 1024;

    private final Context context;
    private final Inbox inbox;
    private final String what;
    private final Semaphore room;
    private final int maxRun;

    Window(Context context, Inbox inbox, String what) {
        this.context = context;
        this.inbox = inbox;
        this.what = what;
        room = new Semaphore(context.options().maxInFlight());
        maxRun = Math.min(MAX_RUN, context.options().maxInFlight());
    }

    int maxRun() {
        return maxRun;
    }

    /** Runs {@code start} on the loop for each run of the items, with a handler that counts from the run's start. */
    <I, T> void admit(List<I> items, Handler<T> handler, BiConsumer<List<I>, Handler<T>> start) {
        admit(items.size(), handler, (from, to, admitted) -> start.accept(items.subList(from, to), admitted));
    }

    interface Run<T> {
        void start(int from, int to, Handler<T> handler);
    }

    /** The same, for items that are known by their indexes. */
    <T> void admit(int count, Handler<T> handler, Run<T> run) {
        for (int next = 0; next < count; next += maxRun) {
            int from = next;
            int size = Math.min(maxRun, count - from);
            Handler<T> admitted = new Admitted<>(handler, from, size, size);
            ShortfallException failure = enter(size, () -> run.start(from, from + size, admitted));
            if (failure != null) {
                for (int index = from; index < count; index++) {
                    handler.onFailure(index, failure);
                }
                return;
            }
        }
    }

    /** Admits one item that takes the room of {@code weight}, or of the whole window if that is less. */
    <T> void admitAsOne(int weight, Handler<T> handler, Consumer<Handler<T>> start) {
        int permits = Math.clamp(weight, 1, context.options().maxInFlight());
        ShortfallException failure = enter(permits, () -> start.accept(new Admitted<>(handler, 0, 1, permits)));
        if (failure != null) {
            handler.onFailure(0, failure);
        }
    }

    private @Nullable ShortfallException enter(int permits, Runnable task) {
        if (!makeRoom(permits)) {
            return overloaded();
        }
        if (!inbox.offer(task)) {
            room.release(permits);
            return ShortfallException.closed();
        }
        return null;
    }

    private boolean makeRoom(int count) {
        if (room.tryAcquire(count)) {
            return true;
        }
        // Only the loop frees room, so it must not wait for any.
        if (!context.options().waitsForRoom() || context.loop().inLoop()) {
            return false;
        }
        try {
            return room.tryAcquire(count, context.timeoutNs(), TimeUnit.NANOSECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return false;
        }
    }

    private ShortfallException overloaded() {
        return new ShortfallException(
                ShortfallException.Reason.OVERLOADED,
                "the client is at its limit of " + context.options().maxInFlight() + " " + what + " in flight");
    }

    /** Gives a run's room back as its last item ends. */
    private final class Admitted<T> implements Handler<T> {
        private final Handler<T> handler;
        private final int offset;
        private final int permits;
        private int open;

        Admitted(Handler<T> handler, int offset, int items, int permits) {
            this.handler = new GuardedHandler<>(handler);
            this.offset = offset;
            this.open = items;
            this.permits = permits;
        }

        @Override
        public void onResult(int index, T result) {
            countEnd();
            handler.onResult(offset + index, result);
        }

        @Override
        public void onFailure(int index, ShortfallException failure) {
            countEnd();
            handler.onFailure(offset + index, failure);
        }

        private void countEnd() {
            if (--open == 0) {
                room.release(permits);
            }
        }
    }
}
