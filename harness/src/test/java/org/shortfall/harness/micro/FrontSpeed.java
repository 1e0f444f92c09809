package org.shortfall.harness.micro;

import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.ToIntFunction;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.shortfall.harness.workload.BookShape;
import org.shortfall.harness.workload.Day;
import org.shortfall.harness.workload.FillStream;
import org.shortfall.harness.workload.Load;
import org.shortfall.harness.workload.Schedule;
import org.shortfall.harness.workload.Source;
import org.shortfall.harness.workload.Workload;
import org.shortfall.harness.workload.WorkloadAccounts;
import org.shortfall.harness.workload.WorkloadInstruments;
import org.shortfall.ledger.Ledger;
import org.shortfall.ledger.LedgerListener;
import org.shortfall.ledger.SnapshotSink;
import org.shortfall.ledger.StateDigest;
import org.shortfall.model.Account;
import org.shortfall.model.Fill;
import org.shortfall.model.Input;
import org.shortfall.model.Quantity;
import org.shortfall.model.Side;
import org.shortfall.model.Tag;
import org.shortfall.model.Times;
import org.shortfall.model.Version;
import org.shortfall.protocol.Activation;
import org.shortfall.protocol.Body;
import org.shortfall.protocol.Epoch;
import org.shortfall.protocol.Marks;
import org.shortfall.protocol.Mentions;
import org.shortfall.protocol.Postings;
import org.shortfall.protocol.Records;
import org.shortfall.storage.identities.IdentityStore;

/**
 * Prints what the benchmark's fills, epochs and snapshots cost the ledger's front, whose workers drop their work. The
 * arguments are the book's scale, the fills a second and, if they are not numbered, their {@link Ids}.
 * There is a shard for each unit of scale, and this is one.
 */
public final class FrontSpeed {
    private static final long MS = 1_000_000;
    private static final int SECONDS = 8;
    private static final int ROUND_MS = 48;
    private static final int WORKERS = 5;

    private enum Ids {
        NUMBERED,
        TEXT,
        /** Text, and each fill is an order of its own. */
        ORDERS
    }

    /** Walking this between bodies empties every cache. */
    private final long[] ballast = new long[8 << 20];

    private final Ids ids;
    private final Workload workload;
    private final Schedule schedule;
    private final int shards;
    private final Queue<Runnable> frontQueue = new ArrayDeque<>();
    private final Ledger ledger;
    private final List<FillStream> sources;
    private final List<ConflatedTicks> feeds;
    private long requests;

    private FrontSpeed(BookShape shape, long fillsPerS, Ids ids) {
        this.ids = ids;
        workload = new Workload(shape);
        schedule = new Schedule(
                1,
                Day.PEAK,
                true,
                0,
                SECONDS + 1,
                List.of(new Load(fillsPerS, shape.peak().ticksPerS(), 0)));
        shards = (int) Math.max(1, shape.scale());
        Executor dropping = _ -> {};
        ledger = new Ledger(
                1,
                frontQueue::add,
                Collections.nCopies(WORKERS, dropping),
                new LedgerListener() {},
                IdentityStore.temporary());
        ledger.apply(ByteBuffer.wrap(new Activation(Version.CURRENT).encode()));
        sources = Source.all().stream()
                .map(source -> workload.fills(schedule, source))
                .toList();
        sources.forEach(FillStream::next);
        feeds = ConflatedTicks.byFeed(workload, schedule);
    }

    public static void main(String[] args) {
        Ids ids = args.length > 2 ? Ids.valueOf(args[2].toUpperCase(Locale.ROOT)) : Ids.NUMBERED;
        new FrontSpeed(new BookShape(Double.parseDouble(args[0]), 1, false), Long.parseLong(args[1]), ids).run();
    }

    private void run() {
        defineBook();
        for (int second = 0; second < SECONDS; second++) {
            boolean cold = second >= SECONDS - 2;
            System.out.printf(
                    "%s: %.1f ns a fill, %.1f ns a mark, %s%n",
                    cold ? "caches emptied" : "steady",
                    nsPerItem(fillsIn(second), cold, Body::inputCount),
                    nsPerItem(
                            epochsIn(second),
                            cold,
                            body -> ((Epoch) body).marks().size()),
                    snapshot());
        }
    }

    /** Ids are given in order of first mention, so they are the workload's indexes. */
    private void defineBook() {
        WorkloadAccounts accounts = workload.accounts();
        Stream<Input> definitions = IntStream.range(0, accounts.count() / shards)
                .mapToObj(id -> new Account(accounts.name(id), accounts.method(id), BigDecimal.TEN));
        Stream<Input> names = IntStream.range(0, WorkloadAccounts.MAX_BOOKS)
                .mapToObj(id -> new Fill(
                        "venue" + id, 1L << 40, accounts.name(0), WorkloadAccounts.bookName(id), "STK0", 1, 1, 0));
        Stream.of(workload.instruments().definitions(), workload.instruments().scenarios(), definitions, names)
                .<Input>flatMap(inputs -> inputs)
                .gather(Gatherers.windowFixed(Records.MAX_INPUTS))
                .forEach(inputs -> apply(new Records(++requests, inputs).encode()));
        WorkloadInstruments instruments = workload.instruments();
        List<Mentions> images = IntStream.range(0, instruments.feeds())
                .mapToObj(feed -> new Mentions(
                        WorkloadInstruments.feedName(feed),
                        IntStream.of(instruments.instrumentsOn(feed))
                                .sorted()
                                .boxed()
                                .toList()))
                .toList();
        apply(new Epoch(ConflatedTicks.NOON_NS, 0, 0, Epoch.KEEP_DATES, Marks.NONE, List.of(), images).encode());
    }

    /** A batch from each site in each millisecond. Each also has its copy of another site's source. */
    private List<Body> fillsIn(int second) {
        List<Body> batches = new ArrayList<>();
        for (long ms = 1_000L * second + 1; ms <= 1_000L * (second + 1); ms++) {
            List<Postings> bySite = Stream.generate(
                            () -> new Postings(ids == Ids.NUMBERED ? Postings.Type.FILLS : Postings.Type.EXECUTIONS, 0))
                    .limit(Source.SITES)
                    .toList();
            for (Source source : Source.all()) {
                int nextSite = (source.site() + 1) % Source.SITES;
                FillStream fills = sources.get(source.index());
                for (; fills.timeNs() < ms * MS; fills.next()) {
                    add(source, fills, bySite.get(source.site()));
                    if (source.equals(Source.copiedTo(nextSite))) {
                        add(source, fills, bySite.get(nextSite));
                    }
                }
            }
            batches.addAll(bySite);
        }
        return batches;
    }

    private void add(Source source, FillStream fill, Postings batch) {
        if (fill.account() % shards != 0) {
            return;
        }
        if (ids == Ids.NUMBERED) {
            batch.addFill(
                    source.index(),
                    fill.sequence(),
                    fill.account() / shards,
                    fill.book(),
                    fill.instrument(),
                    fill.quantity(),
                    fill.priceCents() * WorkloadInstruments.CENT,
                    ConflatedTicks.NOON_NS + fill.timeNs());
            return;
        }
        batch.addExecution(
                source.index(),
                ConflatedTicks.NOON_NS / Times.NS_PER_DAY,
                fill.account() / shards,
                fill.quantity() < 0 ? Side.SELL : Side.BUY,
                fill.book(),
                fill.instrument(),
                fill.quantity() * Quantity.ONE,
                fill.priceCents() * WorkloadInstruments.CENT,
                ConflatedTicks.NOON_NS + fill.timeNs());
        String execId = "X" + (1_000_000_000_000_000_000L + fill.sequence());
        batch.executions().execIds().add(execId);
        batch.executions().orders().add(ids == Ids.ORDERS ? "O" + execId : "");
    }

    private List<Body> epochsIn(int second) {
        List<Body> epochs = new ArrayList<>();
        int turnMs = ROUND_MS / feeds.size();
        for (int turn = 1_000 * second / turnMs + 1; turn <= 1_000 * (second + 1) / turnMs; turn++) {
            long endNs = MS * turn * turnMs;
            feeds.get(turn % feeds.size())
                    .until(endNs)
                    .forEach(marks -> epochs.add(Epoch.of(ConflatedTicks.NOON_NS + endNs, marks)));
        }
        return epochs;
    }

    /** When cold, the caches are emptied after each 3,000 items, which is a millisecond's fills at 3 million a second. */
    private double nsPerItem(List<Body> bodies, boolean cold, ToIntFunction<Body> size) {
        long busyNs = 0;
        long items = 0;
        long nextColdItem = 0;
        for (Body body : bodies) {
            if (cold && items >= nextColdItem) {
                nextColdItem = items + 3_000;
                for (int at = 0; at < ballast.length; at += 8) {
                    ballast[at]++;
                }
            }
            busyNs += apply(body.encode());
            items += size.applyAsInt(body);
        }
        return (double) busyNs / items;
    }

    private long apply(byte[] body) {
        ledger.apply(ByteBuffer.wrap(body));
        return runFront();
    }

    /** The checksum shows whether two builds write the same bytes. */
    private String snapshot() {
        CRC32C checksum = new CRC32C();
        ledger.snapshot(new SnapshotSink() {
            @Override
            public void begin(Tag tag) {}

            @Override
            public void write(byte[] chunk, Runnable written) {
                checksum.update(chunk);
                written.run();
            }

            @Override
            public void finish(Tag tag, StateDigest digest) {}
        });
        long startNs = System.nanoTime();
        frontQueue.remove().run();
        long frozenNs = System.nanoTime() - startNs;
        return String.format(
                "%.2f ms to freeze, %.0f ms to write (checksum %08x)",
                frozenNs / 1e6, runFront() / 1e6, checksum.getValue());
    }

    private long runFront() {
        long startNs = System.nanoTime();
        while (!frontQueue.isEmpty()) {
            frontQueue.remove().run();
        }
        return System.nanoTime() - startNs;
    }
}
