package org.shortfall.fix;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.shortfall.client.Ack;
import org.shortfall.client.ShortfallException;
import org.shortfall.model.Outcome;
import org.shortfall.model.Report;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Saves one session's reports, many at a time. One thread sends whatever has gathered as a batch, and another takes the
 * outcomes in order and sends again, for as long as it takes, any batch whose outcome is unknown. That may reorder
 * reports, which the ledger allows. When the queues are full the session waits, and so does its socket.
 */
final class Pipeline implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Pipeline.class);
    private static final int MOST_IN_BATCH = 1024;
    private static final int MOST_BATCHES_IN_FLIGHT = 16;
    private static final long POLL_MS = 50;
    private static final Duration RETRY_PAUSE = Duration.ofMillis(200);

    /** A report, and the sequence number of its message. */
    record Item(int number, Report report) {}

    /** What the cluster said of a report. */
    record Settled(Outcome outcome, String reason) {}

    private record Batch(List<Item> items, CompletableFuture<List<Ack>> acks) {}

    private interface Step {
        void run() throws InterruptedException, IOException;
    }

    private final Function<List<Report>, CompletableFuture<List<Ack>>> cluster;
    private final SequenceStore store;
    private final BiConsumer<Item, Settled> listener;
    private final BlockingQueue<Item> gathered = new ArrayBlockingQueue<>(4 * MOST_IN_BATCH);
    private final BlockingQueue<Batch> inFlight = new ArrayBlockingQueue<>(MOST_BATCHES_IN_FLIGHT);
    private final List<Thread> threads;
    private volatile boolean stopped;

    Pipeline(
            String name,
            Function<List<Report>, CompletableFuture<List<Ack>>> cluster,
            SequenceStore store,
            BiConsumer<Item, Settled> listener) {
        this.cluster = cluster;
        this.store = store;
        this.listener = listener;
        threads = List.of(
                repeat(name + "-send", this::sendNext),
                repeat(name + "-settle", this::settleNext),
                repeat(name + "-store", this::storeNumber));
    }

    /** Takes the report of the message that the session is handling. It must be called on the session's thread. */
    void add(Report report) {
        Item item = new Item(store.hold(), report);
        try {
            while (!stopped && !gathered.offer(item, POLL_MS, MILLISECONDS)) {
                LOG.trace("Message {} waits for room", item.number);
            }
        } catch (InterruptedException e) {
            stop();
            Thread.currentThread().interrupt();
        }
    }

    private void sendNext() throws InterruptedException {
        List<Item> items = new ArrayList<>(List.of(gathered.take()));
        gathered.drainTo(items, MOST_IN_BATCH - 1);
        inFlight.put(send(items));
    }

    private Batch send(List<Item> items) {
        return new Batch(items, cluster.apply(items.stream().map(Item::report).toList()));
    }

    private void settleNext() throws InterruptedException {
        Batch batch = inFlight.take();
        settle(batch);
        store.release(batch.items.size());
    }

    private void settle(Batch first) throws InterruptedException {
        for (Batch batch = first; ; batch = send(batch.items)) {
            try {
                List<Ack> acks = batch.acks.join();
                for (int i = 0; i < acks.size(); i++) {
                    listener.accept(
                            batch.items.get(i),
                            new Settled(acks.get(i).outcome(), acks.get(i).reason()));
                }
                return;
            } catch (CompletionException e) {
                if (e.getCause() instanceof ShortfallException failure
                        && failure.reason() == ShortfallException.Reason.INVALID) {
                    isolate(batch.items, String.valueOf(failure.getMessage()));
                    return;
                }
                Thread.sleep(RETRY_PAUSE);
                LOG.warn("Sending again from message {}: {}", batch.items.getFirst().number, e.getMessage());
            }
        }
    }

    /** A node refuses a batch whole, and only the report at fault may be rejected. */
    private void isolate(List<Item> items, String reason) throws InterruptedException {
        if (items.size() == 1) {
            listener.accept(items.getFirst(), new Settled(Outcome.REFUSED, reason));
        } else {
            settle(send(items.subList(0, items.size() / 2)));
            settle(send(items.subList(items.size() / 2, items.size())));
        }
    }

    private void storeNumber() throws InterruptedException, IOException {
        Thread.sleep(POLL_MS);
        store.flush();
    }

    private Thread repeat(String name, Step step) {
        return Thread.ofPlatform().name(name).daemon().start(() -> {
            try {
                while (!stopped) {
                    step.run();
                }
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            } finally {
                stop();
            }
        });
    }

    /** Whatever is unsaved stays held, so it is asked for again after a restart. */
    private void stop() {
        stopped = true;
        store.abandon();
    }

    boolean isStopped() {
        return stopped;
    }

    @Override
    public void close() {
        stop();
        threads.forEach(Thread::interrupt);
    }
}
