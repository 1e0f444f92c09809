package org.shortfall.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.ToIntFunction;
import org.shortfall.model.Answer;
import org.shortfall.model.FirmOrder;
import org.shortfall.model.GapDismissal;
import org.shortfall.model.Input;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.SettledRange;
import org.shortfall.model.SpanPart;
import org.shortfall.model.Subject;
import org.shortfall.model.Timing;
import org.shortfall.model.Trade;
import org.shortfall.protocol.NameSpace;
import org.shortfall.protocol.service.Gate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The loop's side of a client: it deals work out to the shards, and keeps time for everything. */
final class Dispatcher {
    private static final Logger LOG = LoggerFactory.getLogger(Dispatcher.class);

    private static final long BUSY_TICK_NS = MILLISECONDS.toNanos(5);
    private static final long IDLE_TICK_NS = SECONDS.toNanos(1);
    private static final long IDLE_AFTER_NS = MILLISECONDS.toNanos(250);
    private static final long SETTLE_EVERY_NS = SECONDS.toNanos(1);

    /** Inputs are held after a send for one spacing for each shard that it went to, up to this many. */
    private static final int MOST_SPACINGS = 2;

    /**
     * With this many readers in the last send, the next is held back about as long as for inputs. Fewer readers mean a
     * shorter hold, and a lone caller that waits for each answer is never held.
     */
    private static final int READERS_PER_SPACING = 25;

    /**
     * The most time that one tick counts toward a node's silence. A longer gap between ticks means that this process
     * was paused, which says nothing about the node.
     */
    private static final long MAX_LISTENED_NS = 2 * BUSY_TICK_NS;

    /** Something that lives as long as its user wants, such as a feed or a subscription. */
    interface Standing {
        void tick(long nowNs);

        void onClientClosed();
    }

    private final Context context;
    private final List<ShardRouter> routers = new ArrayList<>();
    private final List<Batcher> batchers = new ArrayList<>();
    private final SettledRanges settled;
    private final Races races = new Races();

    private final Set<Standing> standing = new LinkedHashSet<>();
    private Future<?> nextTick = CompletableFuture.completedFuture(null);
    private boolean idle = true;
    private boolean closed;
    private int readers;

    private long tickedNs = System.nanoTime();
    private long busyNs = tickedNs;
    private long settledNs = tickedNs;

    Dispatcher(Context context, SettledRanges settled) {
        this.context = context;
        this.settled = settled;
        for (int shard = 1; shard <= context.cluster().shardCount(); shard++) {
            routers.add(new ShardRouter(context, shard));
        }
        List<CarriedWaits> otherShards = routers.stream()
                .filter(router -> router.shard() != FirmOrder.DECIDING_SHARD)
                .map(router -> new CarriedWaits(context, router))
                .toList();
        routers.forEach(router -> batchers.add(new Batcher(context, router, settled, otherShards)));
    }

    List<ShardRouter> routers() {
        return routers;
    }

    ShardRouter router(int shard) {
        return routers.get(shard - 1);
    }

    private Batcher batcherOf(String account) {
        return batchers.get(batchers.size() == 1 ? 0 : context.cluster().shardOf(account) - 1);
    }

    void add(Standing one) {
        standing.add(one);
    }

    void remove(Standing one) {
        standing.remove(one);
    }

    void submit(List<? extends Input> inputs, Sending sending, boolean withAnswers, Handler<Ack> handler) {
        context.dictionary().expectInputs(inputs);
        ToIntFunction<String> shardOf = context.cluster()::shardOf;
        if (inputs.stream().anyMatch(OpeningPosition.class::isInstance)) {
            batchers.forEach(batcher -> batcher.makeRoomFor(inputs.size()));
        }
        for (int index = 0; index < inputs.size(); index++) {
            announceAny(settled.takeBefore(inputs.get(index), shardOf));
            submit(inputs.get(index), sending, withAnswers, handler, index);
        }
        batchers.forEach(Batcher::endOfCaller);
    }

    /** The handler counts from the run's first row. */
    void submit(TradeColumns rows, int from, int to, Sending sending, boolean withAnswers, Handler<Ack> handler) {
        context.dictionary().expect(NameSpace.ACCOUNT, rows.accounts, from, to);
        context.dictionary().expect(NameSpace.INSTRUMENT, rows.instruments, from, to);
        ToIntFunction<String> shardOf = context.cluster()::shardOf;
        for (int row = from; row < to; row++) {
            int number = context.dictionary().accountNumber(rows.accounts, row);
            String account = context.dictionary().name(NameSpace.ACCOUNT, number);
            if (!rows.isExecution(row)) {
                announceAny(settled.takeBefore(rows.sources[row], rows.sequences[row], account, shardOf));
            }
            batcherOf(account).submit(rows, row, number, sending, withAnswers, handler, row - from);
        }
        batchers.forEach(Batcher::endOfCaller);
    }

    private void announceAny(List<SettledRange> ranges) {
        if (!ranges.isEmpty()) {
            // A token for some accounts may settle nothing, and the refusal must not take its caller's records along.
            batchers.forEach(Batcher::endOfCaller);
            announce(ranges);
        }
    }

    private void submit(Input input, Sending sending, boolean withAnswers, Handler<Ack> handler, int index) {
        Subject subject = input instanceof Trade ? null : Subject.of(input);
        if (subject != null) {
            Handler<Ack> watched = races.watch(subject, input, sending, handler, (again, row) -> {
                submit(again, new Sending(sending.caller, 1), withAnswers, handler, row);
                batchers.forEach(Batcher::endOfCaller);
            });
            batcherOf(input).submit(input, sending, true, withAnswers, watched, index);
        } else if (input instanceof Input.ForAccount || FirmOrder.isOrdered(input)) {
            boolean needsStamp = input instanceof GapDismissal || (input instanceof SpanPart part && part.isLast());
            batcherOf(input).submit(input, sending, needsStamp, withAnswers, handler, index);
        } else {
            Handler<Ack> every = new EveryShard<>(batchers.size(), Ack::and, handler);
            batchers.forEach(batcher -> batcher.submit(input, sending, false, withAnswers, every, index));
        }
    }

    private Batcher batcherOf(Input input) {
        return input instanceof Input.ForAccount owned
                ? batcherOf(owned.account())
                : batchers.get(FirmOrder.DECIDING_SHARD - 1);
    }

    void read(List<String> accounts, Handler<Optional<Answer>> handler) {
        readers++;
        context.dictionary().expectAccounts(accounts);
        for (int index = 0; index < accounts.size(); index++) {
            batcherOf(accounts.get(index)).readInSession(accounts.get(index), handler, index);
        }
    }

    void read(String account, Gate gate, Handler<Optional<Answer>> handler) {
        readers++;
        batcherOf(account).read(account, gate, handler);
    }

    /** Sends the open batches, and watches the links closely from now on. Returns how long to hold the next back. */
    long flush() {
        long holdNs = sendBatches();
        busyNs = System.nanoTime();
        if (idle && !closed) {
            nextTick.cancel(false);
            tick();
        }
        return holdNs;
    }

    private long sendBatches() {
        int shards = 0;
        for (Batcher batcher : batchers) {
            shards += batcher.sendAll() ? 1 : 0;
        }
        long readsHoldNs = Math.clamp(readers - 1, 0, READERS_PER_SPACING) * Timing.SPACING_NS / READERS_PER_SPACING;
        readers = 0;
        return Math.max(readsHoldNs, Math.min(shards, MOST_SPACINGS) * Timing.SPACING_NS);
    }

    void close() {
        sendBatches();
        closed = true;
        nextTick.cancel(false);
        List.copyOf(standing).forEach(Standing::onClientClosed);
        batchers.forEach(batcher -> batcher.close(ShortfallException.closed()));
    }

    private void tick() {
        long nowNs = System.nanoTime();
        if (!standing.isEmpty() || routers.stream().anyMatch(ShardRouter::isBusy)) {
            busyNs = nowNs;
        }
        idle = nowNs - busyNs > IDLE_AFTER_NS;
        nextTick = context.loop().schedule(this::tick, idle ? IDLE_TICK_NS : BUSY_TICK_NS);
        long listenedNs = Math.min(nowNs - tickedNs, MAX_LISTENED_NS);
        tickedNs = nowNs;
        if (batchers.stream().allMatch(Batcher::isIdle)) {
            context.dictionary().follow(context.generation());
        }
        routers.forEach(router -> router.tick(nowNs, listenedNs));
        List.copyOf(standing).forEach(one -> one.tick(nowNs));
        if (nowNs - settledNs >= SETTLE_EVERY_NS) {
            settledNs = nowNs;
            announce(settled.take());
        }
    }

    private void announce(List<SettledRange> ranges) {
        submit(ranges, new Sending(Caller.now(), ranges.size()), false, new Handler<>() {
            @Override
            public void onResult(int index, Ack ack) {}

            @Override
            public void onFailure(int index, ShortfallException failure) {
                LOG.debug("The shards were not told of {}: {}", ranges.get(index), failure.getMessage());
            }
        });
    }
}
