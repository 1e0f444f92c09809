package org.shortfall.client;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Collectors;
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
 *
 * <p>Once a stretch has failed as unavailable, those that have waited for a whole timeout and would hold up others fail unsent.
 * Otherwise each would add a timeout to the wait of a healthy shard's fills.
 */
final class Stretches {
    /** Part of a list that has room in the window. It waits for the end of {@code before}, if there is one. */
    private record Run(
            @Nullable Stretch before,
            @Nullable Stretch own,
            long sinceNs,
            Runnable send,
            Consumer<ShortfallException> fail) {}

    private final Window window;
    private final Inbox inbox;
    private final boolean hasSeveralShards;
    private final long timeoutNs;

    /** Only for the loop. No queue is empty. */
    private final Map<Thread, Queue<Run>> waiting = new HashMap<>();

    /** Only for the loop: by caller and account, how many stretches have amendments on their way. No map is empty. */
    private final Map<Thread, Map<String, Integer>> amending = new HashMap<>();

    Stretches(Window window, Inbox inbox, boolean hasSeveralShards, long timeoutNs) {
        this.timeoutNs = timeoutNs;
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
                            System.nanoTime(),
                            () -> run.start(offset + from, offset + to, acks),
                            failure -> IntStream.range(0, to - from).forEach(index -> acks.onFailure(index, failure))));
            release(caller, false);
        });
    }

    private void release(Thread caller, boolean dropsOverdue) {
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
            if (failure == null
                    && dropsOverdue
                    && own != null
                    && own.holdsUpOthers()
                    && System.nanoTime() - next.sinceNs > timeoutNs) {
                failure = ShortfallException.unavailable(
                        "the input was not sent, as its time ran out behind an earlier one that failed");
            }
            if (failure == null) {
                if (own != null) {
                    own.start();
                }
                next.send.run();
            } else {
                next.fail.accept(failure);
            }
        }
    }

    private int endOf(List<Input> inputs, int from) {
        boolean isOrdered = FirmOrder.isOrdered(inputs.get(from));
        Set<String> amended = new HashSet<>();
        for (int to = from; to < inputs.size(); to++) {
            Input input = inputs.get(to);
            if ((hasSeveralShards && FirmOrder.isOrdered(input) != isOrdered) || mayDependOn(amended, input)) {
                return to;
            }
            if (input instanceof Amendment.OfFill amendment) {
                amended.add(amendment.account());
            }
        }
        return inputs.size();
    }

    /** Another account's input need not wait, and must not, as the amendment's shard may be down. */
    private static boolean mayDependOn(Set<String> amended, Input input) {
        return !amended.isEmpty()
                && dependsOnOrder(input)
                && (!(input instanceof Input.ForAccount own) || amended.contains(own.account()));
    }

    /** Trades, their amendments and cash give the same result in any order. */
    private static boolean dependsOnOrder(Input input) {
        return !(input instanceof Report || input instanceof OrderFill || input instanceof CashMovement);
    }

    private final class Stretch implements Handler<Ack> {
        private final Thread caller = Thread.currentThread();
        private final int from;
        private final boolean isLast;
        private final Set<String> amended;
        private final List<Input> dependent;
        private final Handler<Ack> handler;
        private final AtomicInteger open;

        /** Of the whole list. */
        private final AtomicInteger taken;

        private volatile @Nullable ShortfallException failed;

        /** Only for the loop. */
        private boolean isStarted;

        Stretch(@Nullable Stretch before, List<Input> list, int from, int to, Handler<Ack> handler) {
            this.from = from;
            isLast = to == list.size();
            amended = list.subList(from, to).stream()
                    .filter(Amendment.OfFill.class::isInstance)
                    .map(input -> ((Amendment) input).account())
                    .collect(Collectors.toSet());
            dependent = list.subList(from, to).stream()
                    .filter(Stretches::dependsOnOrder)
                    .toList();
            this.handler = handler;
            open = new AtomicInteger(to - from);
            taken = before == null ? new AtomicInteger() : before.taken;
        }

        boolean holdsUpOthers() {
            return !amended.isEmpty() || !isLast;
        }

        boolean awaitsAmendment() {
            Map<String, Integer> counts = isStarted ? null : amending.get(caller);
            return counts != null && dependent.stream().anyMatch(input -> mayDependOn(counts.keySet(), input));
        }

        void start() {
            if (!isStarted) {
                isStarted = true;
                countAmendments(1);
            }
        }

        private void countAmendments(int change) {
            for (String account : amended) {
                Map<String, Integer> counts = amending.computeIfAbsent(caller, _ -> new HashMap<>());
                counts.merge(account, change, Integer::sum);
                if (counts.remove(account, 0) && counts.isEmpty()) {
                    amending.remove(caller);
                }
            }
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
            if (open.decrementAndGet() == 0 && holdsUpOthers()) {
                inbox.offer(() -> {
                    if (isStarted) {
                        countAmendments(-1);
                    }
                    release(caller, ShortfallException.is(ShortfallException.Reason.UNAVAILABLE, failed));
                });
            }
        }
    }
}
