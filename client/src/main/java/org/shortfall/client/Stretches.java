package org.shortfall.client;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Amendment;
import org.shortfall.model.CashMovement;
import org.shortfall.model.FirmOrder;
import org.shortfall.model.Input;
import org.shortfall.model.OrderFill;
import org.shortfall.model.Report;
import org.shortfall.model.Trade;

/**
 * Keeps one list's order where the journal would not. With several shards, firm-wide inputs reach a shard by way of another, so each
 * stretch of them waits for the inputs before it, and those after it wait for the stretch. The bust or correction of a numbered
 * fill takes effect only once its original has been looked up, so an input that may depend on it waits for its acknowledgement, even
 * in a later call. Whatever the same thread submits meanwhile waits behind them. Other threads' calls do not.
 */
final class Stretches {
    /** Part of a list that has room in the window. It waits for the end of {@code before}, if there is one. */
    private record Run(
            @Nullable Stretch before, @Nullable Stretch own, Runnable send, Consumer<ShortfallException> fail) {}

    private final Window window;
    private final Inbox inbox;
    private final boolean hasSeveralShards;

    /** Only for the loop. No queue is empty. */
    private final Map<Thread, Queue<Run>> waiting = new HashMap<>();

    /** Only for the loop: the stretches whose amendments are on their way. */
    private final Set<Stretch> amending = new LinkedHashSet<>();

    Stretches(Window window, Inbox inbox, boolean hasSeveralShards) {
        this.hasSeveralShards = hasSeveralShards;
        this.window = window;
        this.inbox = inbox;
    }

    /** Any thread, which may block for room. For rows that need not wait for one another. */
    void send(int count, Handler<Ack> handler, Window.Run<Ack> run) {
        admit(null, null, 0, count, handler, run);
    }

    /** The same, for any list. Once an input has failed, later stretches fail unsent. */
    void send(List<Input> inputs, Handler<Ack> handler, Window.Run<Ack> run) {
        if (!hasSeveralShards && inputs.stream().allMatch(Trade.class::isInstance)) {
            send(inputs.size(), handler, run);
            return;
        }
        Stretch before = null;
        for (int from = 0, to; from < inputs.size(); from = to) {
            to = endOf(inputs, from);
            Stretch stretch = new Stretch(before, inputs, from, to, handler);
            admit(before, stretch, from, to - from, stretch, run);
            before = stretch;
        }
    }

    /** On the loop. */
    void close(ShortfallException failure) {
        List<Run> unsent = waiting.values().stream().flatMap(Queue::stream).toList();
        waiting.clear();
        unsent.forEach(run -> run.fail.accept(failure));
    }

    private void admit(
            @Nullable Stretch before,
            @Nullable Stretch own,
            int offset,
            int count,
            Handler<Ack> handler,
            Window.Run<Ack> run) {
        Thread caller = Thread.currentThread();
        window.admit(count, handler, (from, to, acks) -> {
            waiting.computeIfAbsent(caller, _ -> new ArrayDeque<>(1))
                    .add(new Run(
                            before,
                            own,
                            () -> run.start(offset + from, offset + to, acks),
                            failure -> IntStream.range(0, to - from).forEach(index -> acks.onFailure(index, failure))));
            release(caller);
        });
    }

    private void release(Thread caller) {
        for (Queue<Run> runs; (runs = waiting.get(caller)) != null; ) {
            Stretch before = runs.element().before;
            Stretch own = runs.element().own;
            if ((before != null && before.open.get() > 0) || (own != null && own.awaitsAmendment())) {
                return;
            }
            Run next = runs.remove();
            if (runs.isEmpty()) {
                waiting.remove(caller);
            }
            ShortfallException failure = before == null ? null : before.endOfList();
            if (failure == null) {
                if (own != null && own.amends) {
                    amending.add(own);
                }
                next.send.run();
            } else {
                next.fail.accept(failure);
            }
        }
    }

    private int endOf(List<Input> inputs, int from) {
        boolean isOrdered = FirmOrder.isOrdered(inputs.get(from));
        boolean amends = false;
        for (int to = from; to < inputs.size(); to++) {
            Input input = inputs.get(to);
            if ((hasSeveralShards && FirmOrder.isOrdered(input) != isOrdered) || (amends && dependsOnOrder(input))) {
                return to;
            }
            amends |= input instanceof Amendment.OfFill;
        }
        return inputs.size();
    }

    /** Trades, their amendments and cash give the same result in any order. */
    private static boolean dependsOnOrder(Input input) {
        return !(input instanceof Report || input instanceof OrderFill || input instanceof CashMovement);
    }

    private final class Stretch implements Handler<Ack> {
        private final Thread caller = Thread.currentThread();
        private final int from;
        private final boolean isLast;
        private final boolean amends;
        private final boolean dependsOnOrder;
        private final Handler<Ack> handler;
        private final AtomicInteger open;

        /** Of the whole list. */
        private final AtomicInteger taken;

        private volatile @Nullable ShortfallException failed;

        Stretch(@Nullable Stretch before, List<Input> list, int from, int to, Handler<Ack> handler) {
            this.from = from;
            isLast = to == list.size();
            amends = list.subList(from, to).stream().anyMatch(Amendment.OfFill.class::isInstance);
            dependsOnOrder = list.subList(from, to).stream().anyMatch(Stretches::dependsOnOrder);
            this.handler = handler;
            open = new AtomicInteger(to - from);
            taken = before == null ? new AtomicInteger() : before.taken;
        }

        boolean awaitsAmendment() {
            return dependsOnOrder
                    && amending.stream().anyMatch(other -> !other.equals(this) && other.caller.equals(caller));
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
            if (open.decrementAndGet() == 0 && (amends || !isLast)) {
                inbox.offer(() -> {
                    amending.remove(this);
                    release(caller);
                });
            }
        }
    }
}
