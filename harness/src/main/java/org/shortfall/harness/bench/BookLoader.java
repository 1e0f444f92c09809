package org.shortfall.harness.bench;

import static java.util.function.Predicate.not;

import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.shortfall.client.Ack;
import org.shortfall.client.ClientOptions;
import org.shortfall.client.Consistency;
import org.shortfall.client.ShortfallClient;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.harness.results.TrafficShare;
import org.shortfall.harness.workload.BookShape;
import org.shortfall.harness.workload.OpeningBook;
import org.shortfall.harness.workload.Workload;
import org.shortfall.harness.workload.WorkloadInstruments;
import org.shortfall.harness.workload.WorkloadSchedules;
import org.shortfall.model.Account;
import org.shortfall.model.CutOff;
import org.shortfall.model.Input;
import org.shortfall.model.Instrument;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Kind;
import org.shortfall.model.LoadNotice;
import org.shortfall.model.Method;
import org.shortfall.model.Outcome;
import org.shortfall.model.PriceConfirmation;
import org.shortfall.model.Times;
import org.shortfall.protocol.service.Query;

/**
 * Loads the opening book into a cluster. Its last step defines an empty account named after the book, by which any load
 * host can tell that the whole of the right book is there.
 */
public final class BookLoader {
    /** How the name starts of the account that marks a book as loaded. */
    public static final String MARKER_START = "bench-scale-";

    /** The book's cut-off. It is the same for every load, so that one which was cut short can be run again. */
    private static final long OPENED_NS = Times.toNs(Instant.parse("2025-01-01T00:00:00Z"));

    private static final int BATCH = 4_096;
    private static final int MAX_CLIENTS = 4;
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final Duration BETWEEN_LOOKS = Duration.ofMillis(100);

    private final ClientOptions options;
    private final Workload workload;
    private final TrafficShare part;

    public BookLoader(ClusterFolder folder, String site, Workload workload) {
        this(folder, new TrafficShare(site, 1, 1), workload);
    }

    /** One of several loaders that share the work, and must run at the same time. */
    public BookLoader(ClusterFolder folder, TrafficShare part, Workload workload) {
        this.part = part;
        this.options =
                ClientOptions.of(folder, part.site(), folder.adminToken()).withTimeout(PATIENCE);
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
            CompletableFuture<List<Account>> accounts = CompletableFuture.supplyAsync(() -> book.accounts(part::takes));
            WorkloadInstruments instruments = workload.instruments();
            shareInstruments(i -> Stream.of(instruments.definition(i)).filter(not(BookLoader::isOption)));
            meetOtherParts(client, "underlyings");
            shareInstruments(i -> Stream.of(instruments.definition(i)).filter(BookLoader::isOption));
            shareInstruments(instruments::scenarios);
            meetOtherParts(client, "options");
            send(client, accounts.join().stream().map(account -> CutOff.ofOpening(account.account(), OPENED_NS)));
            send(client, accounts.join().stream());
            WorkloadSchedules schedules = new WorkloadSchedules(workload);
            send(client, schedules.inputs());
            send(client, schedules.assignments(part::takes, Instant.now()));
            share(workload.accounts().count(), book::positions);
            meetOtherParts(client, "positions");
            send(client, accounts.join().stream().map(account -> LoadNotice.endOfOpening(account.account())));
            send(client, premiumsConfirmed());
            mark(client, marker());
        }
    }

    public void requireLoaded() {
        try (ShortfallClient client = ShortfallClient.open(options)) {
            if (!isLoaded(client)) {
                throw new InvalidInputException(
                        "the cluster does not hold this book: run `bench load` first, with the same --scale, --share, --seed, --wide, --tidy, --vectors, --long-chains, --grouped-stocks and --schedules");
            }
        }
    }

    /** The book's options on futures have paid their premium, so its opening cash is right. */
    private Stream<PriceConfirmation> premiumsConfirmed() {
        long nowNs = Times.toNs(Instant.now());
        return workload.instruments()
                .definitions()
                .filter(terms -> terms.kind() == Kind.FUTURE)
                .map(future -> new PriceConfirmation(future.instrument(), "bench", "premiums are paid", nowNs));
    }

    private String marker() {
        BookShape shape = workload.shape();
        return MARKER_START + shape.scale() + "-seed-" + shape.seed() + (shape.wide() ? "-wide" : "")
                + (shape.untidy() ? "-untidy" : "") + (shape.share() > 1 ? "-share-" + shape.share() : "")
                + shape.market().differences().stream().map(name -> "-" + name).collect(Collectors.joining());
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

    private static boolean isOption(Instrument instrument) {
        return instrument.kind().isOption();
    }

    /** In runs, so that the shards number them much as if they had come in order. */
    private void shareInstruments(IntFunction<Stream<? extends Input>> inputsAt) {
        int count = workload.instruments().count();
        share(
                Math.ceilDiv(count, BATCH),
                run -> IntStream.range(run * BATCH, Math.min(count, (run + 1) * BATCH))
                        .boxed()
                        .flatMap(inputsAt::apply));
    }

    /** Sends the inputs of this part's indexes below the count, through a few clients at once. */
    private void share(int count, IntFunction<Stream<? extends Input>> inputsAt) {
        int clients = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, MAX_CLIENTS);
        IntStream.range(0, clients).parallel().forEach(hand -> {
            try (ShortfallClient client = ShortfallClient.open(options)) {
                send(
                        client,
                        IntStream.range(0, count)
                                .filter(index -> part.takes(index) && index / part.parts() % clients == hand)
                                .boxed()
                                .flatMap(inputsAt::apply));
            }
        });
    }

    /** The parts tell each other of a finished step by an empty account each. */
    private void meetOtherParts(ShortfallClient client, String step) {
        if (part.parts() == 1) {
            return;
        }
        IntFunction<String> markerOf = number -> marker() + "-" + step + "-" + number + "-of-" + part.parts();
        mark(client, markerOf.apply(part.number()));
        long deadlineNs = System.nanoTime() + PATIENCE.toNanos();
        for (int number = 1; number <= part.parts(); number++) {
            while (client.read(markerOf.apply(number)).join().isEmpty()) {
                if (System.nanoTime() - deadlineNs > 0) {
                    throw new InvalidInputException(
                            "part " + number + " has not loaded its " + step + ": run every part at the same time");
                }
                LockSupport.parkNanos(BETWEEN_LOOKS.toNanos());
            }
        }
    }

    private static void mark(ShortfallClient client, String account) {
        send(client, Stream.of(Account.complete(account, Method.RULES, BigDecimal.ZERO)));
    }

    /** Returns once all are saved. The client's bound on what is in flight sets the pace. */
    static void send(ShortfallClient client, Stream<? extends Input> inputs) {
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
