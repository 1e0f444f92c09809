package org.shortfall.client;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.FirmOrder;
import org.shortfall.model.Input;

/**
 * Keeps one list's order where there are several shards. Firm-wide inputs reach a shard by way of another, so each
 * stretch of them waits for the inputs before it, and those after it wait for the stretch. Whatever the same thread
 * submits meanwhile waits behind them. Other threads' calls do not.
 */
final class Stretches {
    /** Part of a list that has room in the window. It waits for the end of {@code before}, if there is one. */
    private record Run(@Nullable Stretch before, Runnable send, Consumer<ShortfallException> fail) {}

    private final Window window;
    private final Inbox inbox;

    /** Only for the loop. No queue is empty. */
    private final Map<Thread, Queue<Run>> waiting = new HashMap<>();

    Stretches(Window window, Inbox inbox) {
        this.window = window;
        this.inbox = inbox;
    }

    /** Any thread, which may block for room. For rows that need not wait for one another. */
    void send(int count, Handler<Ack> handler, Window.Run<Ack> run) {
        admit(null, 0, count, handler, run);
    }

    /** The same, for any list. Once an input has failed, later stretches fail unsent. */
    void send(List<Input> inputs, Handler<Ack> handler, Window.Run<Ack> run) {
        Stretch before = null;
        for (int from = 0, to; from < inputs.size(); from = to) {
            to = endOf(inputs, from);
            Stretch stretch = new Stretch(before, from, to, to == inputs.size(), handler);
            admit(before, from, to - from, stretch, run);
            before = stretch;
        }
    }

    /** On the loop. */
    void close(ShortfallException failure) {
        List<Run> unsent = waiting.values().stream().flatMap(Queue::stream).toList();
        waiting.clear();
        unsent.forEach(run -> run.fail.accept(failure));
    }

    private void admit(@Nullable Stretch before, int offset, int count, Handler<Ack> handler, Window.Run<Ack> run) {
        Thread caller = Thread.currentThread();
        window.admit(count, handler, (from, to, acks) -> {
            waiting.computeIfAbsent(caller, _ -> new ArrayDeque<>(1))
                    .add(new Run(
                            before,
                            () -> run.start(offset + from, offset + to, acks),
                            failure -> IntStream.range(0, to - from).forEach(index -> acks.onFailure(index, failure))));
            release(caller);
        });
    }

    private void release(Thread caller) {
        for (Queue<Run> runs; (runs = waiting.get(caller)) != null; ) {
            Stretch before = runs.element().before;
            if (before != null && before.open.get() > 0) {
                return;
            }
            Run next = runs.remove();
            if (runs.isEmpty()) {
                waiting.remove(caller);
            }
            ShortfallException failure = before == null ? null : before.endOfList();
            if (failure == null) {
                next.send.run();
            } else {
                next.fail.accept(failure);
            }
        }
    }

    private static int endOf(List<Input> inputs, int from) {
        int to = from;
        while (to < inputs.size() && FirmOrder.isOrdered(inputs.get(to)) == FirmOrder.isOrdered(inputs.get(from))) {
            to++;
        }
        return to;
    }

    private final class Stretch implements Handler<Ack> {
        private final Thread caller = Thread.currentThread();
        private final int from;
        private final boolean isLast;
        private final Handler<Ack> handler;
        private final AtomicInteger open;

        /** Of the whole list. */
        private final AtomicInteger taken;

        private volatile @Nullable ShortfallException failed;

        Stretch(@Nullable Stretch before, int from, int to, boolean isLast, Handler<Ack> handler) {
            this.from = from;
            this.isLast = isLast;
            this.handler = handler;
            open = new AtomicInteger(to - from);
            taken = before == null ? new AtomicInteger() : before.taken;
        }

        /** Why the rest is not sent. Once part of the list is taken, an invalid input is only a refused row. */
        @Nullable
        ShortfallException endOfList() {
            return taken.get() > 0 && ShortfallException.is(ShortfallException.Reason.INVALID, failed) ? null : failed;
        }

        @Override
        public void onResult(int index, Ack ack) {
            taken.incrementAndGet();
            countEnd();
            handler.onResult(from + index, ack);
        }

        @Override
        public void onFailure(int index, ShortfallException failure) {
            if (failed == null || failure.reason() != ShortfallException.Reason.INVALID) {
                failed = failure;
            }
            countEnd();
            handler.onFailure(from + index, failure);
        }

        private void countEnd() {
            if (open.decrementAndGet() == 0 && !isLast) {
                inbox.offer(() -> release(caller));
            }
        }
    }
}
