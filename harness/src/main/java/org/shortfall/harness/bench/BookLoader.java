package org.shortfall.harness.bench;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.shortfall.client.Ack;
import org.shortfall.client.ClientOptions;
import org.shortfall.client.Consistency;
import org.shortfall.client.ShortfallClient;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.harness.workload.BookShape;
import org.shortfall.harness.workload.Instruments;
import org.shortfall.harness.workload.OpeningBook;
import org.shortfall.harness.workload.Workload;
import org.shortfall.model.Account;
import org.shortfall.model.Input;
import org.shortfall.model.Instrument;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Method;
import org.shortfall.model.Outcome;
import org.shortfall.protocol.service.Query;

/**
 * Loads the opening book into a cluster. Its last step defines an empty account named after the book, by which any load
 * host can tell that the whole of the right book is there.
 */
public final class BookLoader {
    private static final int BATCH = 4_096;
    private static final int MAX_CLIENTS = 4;
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    private final ClientOptions options;
    private final Workload workload;

    public BookLoader(ClusterFolder folder, String site, Workload workload) {
        this.options = ClientOptions.of(folder, site, folder.adminToken()).withTimeout(PATIENCE);
        this.workload = workload;
    }

    /** Does nothing if the book is there. Refuses a cluster that holds anything else, which may be a real one. */
    public void load() {
        try (ShortfallClient client = ShortfallClient.open(options)) {
            if (isLoaded(client)) {
                return;
            }
            requireNothingElse(client);
            OpeningBook book = new OpeningBook(workload);
            Instruments instruments = workload.instruments();
            send(
                    client,
                    instruments
                            .definitions()
                            .filter(instrument -> !instrument.kind().isOption()));
            send(
                    client,
                    instruments
                            .definitions()
                            .filter(instrument -> instrument.kind().isOption()));
            send(client, instruments.scenarios());
            send(client, book.accounts().stream());
            sendPositions(book);
            send(client, Stream.of(new Account(marker(), Method.RULES, BigDecimal.ZERO)));
        }
    }

    public void requireLoaded() {
        try (ShortfallClient client = ShortfallClient.open(options)) {
            if (!isLoaded(client)) {
                throw new InvalidInputException(
                        "the cluster does not hold this book: run `bench load` first, with the same --scale, --seed and --wide");
            }
        }
    }

    private String marker() {
        BookShape shape = workload.shape();
        return "bench-scale-" + shape.scale() + "-seed-" + shape.seed() + (shape.wide() ? "-wide" : "");
    }

    private boolean isLoaded(ShortfallClient client) {
        return client.read(marker()).join().isPresent();
    }

    /** What is there may be this book's own, from a load that was cut short. */
    private void requireNothingElse(ShortfallClient client) {
        List<Instrument> present = client.query(1, new Query.Instruments(), Consistency.CONFIRMED)
                .join()
                .value()
                .instruments();
        if (!present.isEmpty()
                && !workload.instruments()
                        .definitions()
                        .collect(Collectors.toSet())
                        .containsAll(present)) {
            throw new InvalidInputException(
                    "the cluster already holds another book; the benchmark needs a cluster of its own");
        }
    }

    private void sendPositions(OpeningBook book) {
        int clients = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, MAX_CLIENTS);
        int accounts = workload.accounts().count();
        IntStream.range(0, clients).parallel().forEach(first -> {
            try (ShortfallClient client = ShortfallClient.open(options)) {
                send(
                        client,
                        IntStream.iterate(first, a -> a < accounts, a -> a + clients)
                                .boxed()
                                .flatMap(book::positions));
            }
        });
    }

    /** Returns once all are saved. The client's bound on what is in flight sets the pace. */
    private static void send(ShortfallClient client, Stream<? extends Input> inputs) {
        Deque<CompletableFuture<List<Ack>>> unanswered = new ArrayDeque<>();
        inputs.gather(Gatherers.windowFixed(BATCH)).forEachOrdered(batch -> {
            unanswered.add(client.submitAll(batch));
            while (!unanswered.isEmpty() && unanswered.getFirst().isDone()) {
                requireSaved(unanswered.removeFirst());
            }
        });
        unanswered.forEach(BookLoader::requireSaved);
    }

    private static void requireSaved(CompletableFuture<List<Ack>> acks) {
        for (Ack ack : acks.join()) {
            if (ack.outcome() == Outcome.REFUSED || ack.outcome() == Outcome.CONFLICT) {
                throw new IllegalStateException(
                        "the cluster did not take the book: " + ack.outcome() + " " + ack.reason());
            }
        }
    }
}
