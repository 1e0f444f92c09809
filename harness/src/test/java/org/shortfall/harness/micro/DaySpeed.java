package org.shortfall.harness.micro;

import static org.shortfall.harness.micro.ConflatedTicks.NOON_NS;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.shortfall.harness.workload.BookShape;
import org.shortfall.harness.workload.Day;
import org.shortfall.harness.workload.DoubtsDay;
import org.shortfall.harness.workload.FillStream;
import org.shortfall.harness.workload.OpeningBook;
import org.shortfall.harness.workload.Schedule;
import org.shortfall.harness.workload.Source;
import org.shortfall.harness.workload.TermsDay;
import org.shortfall.harness.workload.Workload;
import org.shortfall.harness.workload.WorkloadAccounts;
import org.shortfall.harness.workload.WorkloadInstruments;
import org.shortfall.ledger.Applied;
import org.shortfall.ledger.Crossings;
import org.shortfall.ledger.Ledger;
import org.shortfall.ledger.LedgerListener;
import org.shortfall.ledger.MarketRehearsal;
import org.shortfall.ledger.SnapshotSink;
import org.shortfall.ledger.StateDigest;
import org.shortfall.ledger.TaggedValuation;
import org.shortfall.ledger.TermsRehearsal;
import org.shortfall.ledger.Valuations;
import org.shortfall.margin.engine.CrashRehearsal;
import org.shortfall.model.Account;
import org.shortfall.model.Answer;
import org.shortfall.model.CutOff;
import org.shortfall.model.Expiry;
import org.shortfall.model.Fill;
import org.shortfall.model.Input;
import org.shortfall.model.Kind;
import org.shortfall.model.LoadNotice;
import org.shortfall.model.Margin;
import org.shortfall.model.Outcome;
import org.shortfall.model.PriceConfirmation;
import org.shortfall.model.Reason;
import org.shortfall.model.Tag;
import org.shortfall.model.Times;
import org.shortfall.model.Version;
import org.shortfall.protocol.Activation;
import org.shortfall.protocol.Body;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;
import org.shortfall.protocol.Epoch;
import org.shortfall.protocol.Marks;
import org.shortfall.protocol.Postings;
import org.shortfall.protocol.Records;
import org.shortfall.protocol.Timed;
import org.shortfall.protocol.service.AnswerRows;
import org.shortfall.protocol.service.Listing;
import org.shortfall.protocol.wire.ReasonLists;
import org.shortfall.protocol.wire.Response;
import org.shortfall.protocol.wire.ResponseCodec;
import org.shortfall.storage.identities.IdentityStore;

/**
 * Plays one of the benchmark's days, which is the argument, through a ledger and its workers with the whole book. Fills and epochs take
 * turns, so it needs only a few cores. For each second it prints the CPU ms of each kind of work, including the coding of one site's
 * answers. Two builds agree if they print the same hash, which covers those answers and every crossing, with their reasons.
 * With {@code -Druns=2}, the second run shows the cost once the JVM has compiled the day's code.
 */
public final class DaySpeed implements LedgerListener, Valuations.Ages {
    private static final long MS = 1_000_000;
    private static final int EPOCH_MS = 25;
    private static final int BATCH_MS = Integer.getInteger("batchMs", 5);
    private static final int SECONDS = Integer.getInteger("seconds", 8);
    private static final int WORKERS = Integer.getInteger("workers", 4);
    private static final long SEED = Long.getLong("seed", 1);
    private static final long OPENED_NS = NOON_NS - Times.NS_PER_DAY;
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private final Queue<Thread> threads = new ConcurrentLinkedQueue<>();
    private final Ledger ledger = new Ledger(
            1,
            thread("ledger"),
            Stream.generate(() -> thread("book")).limit(WORKERS).toList(),
            this,
            IdentityStore.temporary());
    private final Workload workload = new Workload(new BookShape(1, SEED, false, true));
    private final Schedule schedule;
    private final TermsDay terms;
    private final List<FillStream> sources;
    private final ConflatedTicks ticks;
    private final Semaphore sweeps = new Semaphore(0);
    private final Queue<Crossings> crossed = new ConcurrentLinkedQueue<>();
    private final ReasonLists written = new ReasonLists();
    private final ReasonLists read = new ReasonLists();
    private long nowNs = -MS;
    private long requests;
    private long hash;

    /** What one second has cost. */
    private static final class Costs {
        final Cpu fills = new Cpu();
        final Cpu epochs = new Cpu();
        long encodingNs;
        long decodingNs;
        long answers;
        long reasons;
        long bytes;
        long events;
        long longestEventNs;
    }

    private static final class Cpu {
        long ledgerNs;
        long workersNs;
        long longestNs;

        @Override
        public String toString() {
            return "ledger %4d, workers %5d, longest wait %4d".formatted(ledgerNs / MS, workersNs / MS, longestNs / MS);
        }
    }

    private DaySpeed(Day day) {
        schedule = new Schedule(
                SEED, day, true, 0, SECONDS, List.of(workload.shape().peak()));
        terms = TermsDay.of(workload, schedule);
        sources = Source.all().stream()
                .map(source -> workload.fills(schedule, source))
                .toList();
        sources.forEach(FillStream::next);
        ticks = new ConflatedTicks(
                workload, schedule, IntStream.range(0, workload.shape().feeds()), 1);
    }

    public static void main(String[] args) throws IOException {
        CrashRehearsal.run();
        MarketRehearsal.run();
        TermsRehearsal.run();
        for (int run = 0; run < Integer.getInteger("runs", 1); run++) {
            DaySpeed day = new DaySpeed(Day.valueOf(args[0]));
            day.openBook(Path.of(System.getProperty("book", "book-" + SEED + ".bin")));
            day.prepare();
            IntStream.range(0, SECONDS).forEach(day::play);
            System.out.printf("hash %016x%n", day.hash);
        }
    }

    private Executor thread(String name) {
        return Executors.newSingleThreadExecutor(task -> {
            Thread thread = Thread.ofPlatform().daemon().name(name).unstarted(task);
            threads.add(thread);
            return thread;
        });
    }

    /** Loading takes a minute, so the first run leaves a snapshot in this file for the later ones. */
    private void openBook(Path file) throws IOException {
        CompletableFuture<Tag> done = new CompletableFuture<>();
        if (Files.exists(file)) {
            for (ByteReader in = new ByteReader(Files.readAllBytes(file)); in.remaining() > 0; ) {
                ledger.restore(in.bytes(), () -> {});
            }
            ledger.finishRestore(done::complete);
            done.join();
            return;
        }
        loadBook();
        ByteWriter out = new ByteWriter();
        ledger.snapshot(new SnapshotSink() {
            @Override
            public void begin(Tag tag) {}

            @Override
            public void write(byte[] chunk, Runnable written) {
                out.bytes(chunk);
                written.run();
            }

            @Override
            public void finish(Tag tag, StateDigest digest) {
                done.complete(tag);
            }
        });
        done.join();
        Files.write(file, out.toArray());
    }

    /** Ids are given in order of first mention, so they are the workload's indexes. */
    private void loadBook() {
        WorkloadInstruments instruments = workload.instruments();
        OpeningBook book = new OpeningBook(workload);
        List<Account> accounts = book.accounts();
        instruments.definitions().forEach(each -> ledger.names().instruments().intern(each.instrument()));
        apply(new Activation(Version.CURRENT));
        load(instruments.definitions());
        load(instruments.scenarios());
        load(accounts.stream().map(account -> CutOff.ofOpening(account.account(), OPENED_NS)));
        load(accounts.stream());
        load(IntStream.range(0, accounts.size()).boxed().flatMap(book::positions));
        load(accounts.stream().map(account -> LoadNotice.endOfOpening(account.account())));
        load(instruments
                .definitions()
                .filter(definition -> definition.kind() == Kind.FUTURE)
                .map(future -> new PriceConfirmation(future.instrument(), "bench", "premiums are paid", NOON_NS)));
        load(IntStream.range(0, WorkloadAccounts.MAX_BOOKS)
                .mapToObj(id -> new Fill(
                        "venue" + id,
                        0,
                        accounts.getFirst().account(),
                        WorkloadAccounts.bookName(id),
                        instruments.name(0),
                        1,
                        instruments.openingCents(0) * WorkloadInstruments.CENT,
                        NOON_NS + nowNs)));
    }

    private void prepare() {
        // The snapshot remembers the ids of the requests that loaded it.
        requests = Integer.MAX_VALUE;
        applyEpoch(ConflatedTicks.mentioningAll(workload, NOON_NS + nowNs));
        if (schedule.day() == Day.DOUBTS) {
            load(new DoubtsDay(workload).misprints(NOON_NS - MS).stream());
            load(new DoubtsDay(workload).opening(NOON_NS - MS / 2).stream());
        }
        load(terms.expiryDates(LocalDate.ofEpochDay(NOON_NS / Times.NS_PER_DAY), NOON_NS).stream());
        load(terms.splits(NOON_NS + terms.eventNs(), NOON_NS).stream());
        System.gc();
    }

    private void load(Stream<? extends Input> inputs) {
        inputs.<Input>map(input -> input)
                .gather(Gatherers.windowFixed(Records.MAX_INPUTS))
                .forEach(batch -> {
                    CompletableFuture<Applied> done = new CompletableFuture<>();
                    ledger.apply(
                            ByteBuffer.wrap(new Timed(NOON_NS + nowNs, new Records(++requests, batch)).encode()),
                            false,
                            done::complete);
                    if (done.join().outcomes().contains(Outcome.REFUSED)) {
                        throw new IllegalStateException(
                                done.join().reasons().values().iterator().next());
                    }
                });
    }

    private void play(int second) {
        long startMs = System.currentTimeMillis();
        Costs costs = new Costs();
        for (int ms = 1_000 * second; ms < 1_000 * (second + 1); ms += EPOCH_MS) {
            playFills(ms, costs);
            nowNs = (ms + EPOCH_MS) * MS;
            for (Marks marks : ticks.until(nowNs)) {
                // The splits fall between two epochs, so that fills are the first to show that their time has come.
                measure(costs.epochs, () -> applyEpoch(Epoch.of(NOON_NS + nowNs - 1, marks)));
            }
            for (Crossings crossings; (crossings = crossed.poll()) != null; ) {
                code(crossings, costs);
            }
            if (terms.eventNs() == ms * MS) {
                changeTerms();
            }
        }
        System.out.printf(
                "%2d (at %d) fills: %s; epochs: %s; encoding %3d, decoding %3d; %.1f reasons and %d bytes an answer; %d events, longest %d%n",
                second,
                startMs,
                costs.fills,
                costs.epochs,
                costs.encodingNs / MS,
                costs.decodingNs / MS,
                (double) costs.reasons / costs.answers,
                costs.bytes / costs.answers,
                costs.events,
                costs.longestEventNs / MS);
    }

    private void changeTerms() {
        List<Input> changes = terms.changes(NOON_NS + nowNs);
        changes.stream().map(Input::getClass).distinct().forEach(kind -> {
            long startMs = System.currentTimeMillis();
            Cpu cpu = new Cpu();
            measure(cpu, () -> load(changes.stream().filter(kind::isInstance)));
            System.out.printf("%s (at %d): %s%n", kind.getSimpleName(), startMs, cpu);
        });
        load(changes.stream()
                .filter(Expiry.class::isInstance)
                .map(expiry -> Reason.of(Reason.Cause.AWAITED_DELIVERY).withInstrument(((Expiry) expiry).instrument()))
                .filter(terms::explains)
                .map(lapse ->
                        new PriceConfirmation(lapse.instrument(), "bench", "it lapsed at the close", NOON_NS + nowNs)));
    }

    /** A node answers the batches that it took itself, which here are the first site's. */
    private void playFills(int fromMs, Costs costs) {
        for (int ms = fromMs + BATCH_MS; ms <= fromMs + EPOCH_MS; ms += BATCH_MS) {
            List<Postings> bySite = fillsUntil(ms * MS);
            CompletableFuture<Applied> done = new CompletableFuture<>();
            measure(costs.fills, () -> {
                bySite.stream().skip(1).forEach(this::apply);
                ledger.apply(ByteBuffer.wrap(bySite.getFirst().encode()), true, done::complete);
            });
            code(done.join().answers(), costs);
        }
    }

    private List<Postings> fillsUntil(long endNs) {
        List<Postings> bySite = Stream.generate(() -> new Postings(Postings.Type.FILLS, 0))
                .limit(Source.SITES)
                .toList();
        for (Source source : Source.all()) {
            Postings batch = bySite.get(source.site());
            int venue = ledger.names().sources().id("venue" + source.index());
            FillStream fill = sources.get(source.index());
            for (; fill.timeNs() < endNs && batch.size() < Postings.MAX_ROWS; fill.next()) {
                batch.addFill(
                        venue,
                        fill.sequence() + 1,
                        fill.account(),
                        ledger.names().books().id(WorkloadAccounts.bookName(fill.book())),
                        fill.instrument(),
                        fill.quantity(),
                        fill.priceCents() * WorkloadInstruments.CENT,
                        NOON_NS + fill.timeNs());
            }
        }
        return bySite;
    }

    private void code(Valuations values, Costs costs) {
        long startNs = THREADS.getCurrentThreadCpuTime();
        byte[] frame = ResponseCodec.encode(new Response.Answered(1, values.answers(this), 0), written);
        long encodedNs = THREADS.getCurrentThreadCpuTime();
        AnswerRows answers = ((Response.Answered) ResponseCodec.read(1, read, new ByteReader(frame))).answers();
        costs.decodingNs += THREADS.getCurrentThreadCpuTime() - encodedNs;
        costs.encodingNs += encodedNs - startNs;
        costs.answers += answers.size();
        costs.bytes += frame.length;
        for (int row = 0; row < answers.size(); row++) {
            costs.reasons += answers.margins().reasons(row).size();
            addToHash(answers.margins().get(row));
        }
    }

    private void code(Crossings crossings, Costs costs) {
        long startNs = THREADS.getCurrentThreadCpuTime();
        Listing sent = new Listing(
                        crossings.tag(),
                        answers(crossings.accounts()),
                        crossings.accounts().size(),
                        0,
                        false)
                .withDoubtful(answers(crossings.flagged()), crossings.flagged().size());
        byte[] frame = ResponseCodec.encode(new Response.Streamed(1, Response.Event.CHANGES, sent, 0));
        Listing heard = ((Response.Streamed) ResponseCodec.read(1, new ByteReader(frame)))
                .listing()
                .agedBy(1);
        List<Answer> all = Stream.concat(heard.answers().stream(), heard.doubtful().stream())
                .toList();
        costs.longestEventNs = Math.max(costs.longestEventNs, THREADS.getCurrentThreadCpuTime() - startNs);
        costs.events += all.size();
        all.forEach(answer -> addToHash(answer.margin()));
    }

    private static List<Answer> answers(List<TaggedValuation> values) {
        return values.stream()
                .map(value -> new Answer(value.account(), value.margin(), value.tag(), 0, value.staleReasons()))
                .toList();
    }

    private void addToHash(Margin margin) {
        hash = 31 * hash + Objects.hash(margin.equity(), margin.requirement(), margin.incomplete());
        for (Reason reason : margin.reasons()) {
            hash = 31 * hash + Objects.hash(reason.cause().label(), reason.instrument(), reason.detail());
        }
    }

    private void measure(Cpu cpu, Runnable work) {
        cpu.ledgerNs -= cpuNs("ledger");
        cpu.workersNs -= cpuNs("book");
        long startNs = System.nanoTime();
        work.run();
        CompletableFuture<Tag> done = new CompletableFuture<>();
        ledger.whenApplied(done::complete);
        done.join();
        cpu.longestNs = Math.max(cpu.longestNs, System.nanoTime() - startNs);
        cpu.ledgerNs += cpuNs("ledger");
        cpu.workersNs += cpuNs("book");
    }

    private long cpuNs(String name) {
        return threads.stream()
                .filter(thread -> thread.getName().equals(name))
                .mapToLong(thread -> THREADS.getThreadCpuTime(thread.threadId()))
                .sum();
    }

    private void applyEpoch(Epoch epoch) {
        apply(epoch);
        sweeps.acquireUninterruptibly();
    }

    private void apply(Body body) {
        ledger.apply(ByteBuffer.wrap(body.encode()));
    }

    @Override
    public void swept(Crossings crossings) {
        crossed.add(crossings);
        sweeps.release();
    }

    @Override
    public int ageMs(long epoch, long feeds, List<Reason> doubts) {
        return 0;
    }

    @Override
    public List<Reason> staleReasons(int ageMs, long feeds, List<Reason> doubts) {
        return doubts;
    }
}
