// From a built checkout's root: sh journal/prototypes/other-engines/run.sh EngineBench -Ddesign=book|pull|hybrid|anchored [-Dday=CRASH] [-Dsimd=true] [-Dworkers=5]
// Other options: -DnoCertificates=true -DnoLots=true -Danswered=70 -Dreads=50000 -DepochMs=25 -Dsteady=true -DleadMs=3 -DasVersion2=true -DliveRules=true -Dseconds=20 -Dseed=2
package org.shortfall.margin;

import static org.shortfall.harness.workload.Tape.*;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.TreeMap;
import java.util.concurrent.Phaser;
import java.util.function.IntConsumer;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.shortfall.harness.workload.Holding;
import org.shortfall.harness.workload.Tape;
import org.shortfall.model.Margin;
import org.shortfall.model.Method;
import org.shortfall.model.PackedMargins;
import org.shortfall.model.Quantity;
import org.shortfall.model.Version;

/**
 * Plays one tape through the present Book or through PullBook, and prints CPU time, waits, and a hash of every answer and of
 * every crossing, which must be the same for all designs. As in RevaluationBench, idle time is skipped and not slept.
 */
public final class EngineBench {
    private static final String DESIGN = System.getProperty("design", "hybrid");
    /** A portfolio account with so many net positions is kept current. */
    private static final int DENSE_FROM = DESIGN.equals("hybrid") ? Integer.getInteger("denseFrom", 1_000) : Integer.MAX_VALUE;
    /** How long before its place in the journal an epoch is known: the wait for its commit. Only design `anchored` uses that. */
    private static final long LEAD_NS = Integer.getInteger("leadMs", 0) * 1_000_000L;
    private static final int WORKERS = Integer.getInteger("workers", 5);
    /** The prototypes keep lots, cash and provenance in a Book that is never valued, so that a fill's bookkeeping is counted. */
    private static final boolean LOTS = !Boolean.getBoolean("noLots");
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private final Tape tape = new Tape();
    private final long[][][] events = tape.events(WORKERS);
    private final Layout layout = new Layout(tape.opening, tape.instruments);
    private final Sheet[] sheets = new Sheet[tape.end];
    private final long[][] moves = new long[tape.end][];
    private final Version3 version3 = DESIGN.equals("anchored") ? new Version3(tape, layout) : null;

    private abstract class Worker {
        final int index;
        final int accounts;
        final Book book = new Book();
        final long[] waitsNs = new long[(tape.end - tape.first) * BATCHES], knownNs = new long[tape.end - tape.first];
        final long[] stepsNs = new long[tape.end - tape.first];
        long clockNs, cpuNs, epochsNs, batchesNs, answersHash, crossingsHash, crossings;
        int epoch;

        Worker(int index) {
            this.index = index;
            accounts = Math.ceilDiv(tape.accounts - index, WORKERS);
        }

        abstract void load();

        abstract void startEpoch();

        abstract boolean slice();

        abstract void batch(long[] batch);

        void startMeasuring() {}

        /** Applies some of the next epoch ahead of its place, and returns whether all of it has been. */
        boolean sliceOfNext() {
            return true;
        }

        void loadBook() {
            book.activate(Version.CURRENT);
            book.keepProvenance();
            for (int id = 0; id < tape.instruments; id++) {
                MarkedTerms listing = tape.opening.listing(id);
                book.defineInstrument(id, listing.terms(), listing.mark());
                book.setScenarios(id, listing.scenarios());
            }
            book.setDate(tape.opening.today());
            book.setVectors(tape.options, tape.openingVectors);
            for (int id = 0; id < accounts; id++) {
                List<Holding> held = tape.held(global(id));
                book.defineAccount(id, tape.method(global(id)));
                book.addCash(id, Terms.USD, tape.cash(global(id), held));
                for (Holding each : held) {
                    book.open(id, each.book(), each.instrument(), each.quantity() * Quantity.ONE);
                }
            }
        }

        int global(int account) {
            return account * WORKERS + index;
        }

        void expect(long[] batch, int from) {
            for (int at = from; at < Math.min(batch.length, from + WIDTH * Book.PREFETCH_FILLS); at += WIDTH) {
                if (batch[at + KIND] != READ) {
                    book.expectFill((int) batch[at + ACCOUNT], (int) batch[at + BOOK], (int) batch[at + INSTRUMENT]);
                }
            }
            book.prefetch();
        }

        void bookFill(long[] batch, int at) {
            book.fill((int) batch[at + ACCOUNT], (int) batch[at + BOOK], (int) batch[at + INSTRUMENT], batch[at + QUANTITY] * Quantity.ONE, batch[at + PRICE]);
        }

        /** Returns how long it took. */
        long bookLots(long[] batch) {
            long start = System.nanoTime();
            for (int at = 0; LOTS && at < batch.length; at += WIDTH) {
                if (at % (WIDTH * Book.PREFETCH_FILLS) == 0) {
                    expect(batch, at);
                }
                if (batch[at + KIND] != READ) {
                    bookFill(batch, at);
                }
            }
            return System.nanoTime() - start;
        }

        void answered(int account, long equityCents, long requirementCents) {
            answersHash += mix(mix(mix(epoch * 1_000_003L + global(account)) + equityCents) + requirementCents);
        }

        void crossed(int account) {
            crossings++;
            crossingsHash += mix(epoch * 1_000_003L + global(account));
        }

        /** The clock runs while it works, and jumps while it would be idle. Fills go before slices. */
        void run(int next) {
            epoch = next;
            int measured = epoch - tape.first;
            if (measured == 0) {
                cpuNs = -THREADS.getCurrentThreadCpuTime();
                epochsNs = batchesNs = crossings = 0;
                startMeasuring();
            }
            clockNs = measured <= 0 ? epoch * EPOCH_NS : Math.max(clockNs, epoch * EPOCH_NS);
            long last = System.nanoTime(), longest = 0, known = 0;
            long endNs = (epoch + 1) * EPOCH_NS;
            boolean isDone = false, isNextDone = LEAD_NS == 0 || epoch == tape.end - 1;
            for (int batch = epoch * BATCHES, end = batch + BATCHES, step = 0; batch < end || !isDone || !isNextDone && clockNs < endNs; step++) {
                boolean isOfEpoch = step == 0 || !isDone && (batch == end || clockNs < batch * BATCH_NS);
                boolean isOfNext = !isOfEpoch && !isNextDone && Math.max(clockNs, endNs - LEAD_NS) < batch * BATCH_NS;
                if (step == 0) {
                    startEpoch();
                } else if (isOfEpoch) {
                    isDone = slice();
                } else if (isOfNext) {
                    clockNs = Math.max(clockNs, endNs - LEAD_NS);
                    isNextDone = sliceOfNext();
                } else {
                    clockNs = Math.max(clockNs, batch * BATCH_NS);
                    batch(events[index][batch]);
                }
                long took = System.nanoTime() - last;
                last += took;
                clockNs += took;
                if (isOfEpoch || isOfNext) {
                    epochsNs += took;
                    longest = Math.max(longest, took);
                    known = isOfEpoch ? clockNs - epoch * EPOCH_NS : known;
                } else {
                    batchesNs += took;
                    if (measured >= 0) {
                        waitsNs[batch - tape.first * BATCHES] = clockNs - batch * BATCH_NS;
                    }
                    batch++;
                }
            }
            if (measured >= 0) {
                stepsNs[measured] = longest;
                knownNs[measured] = known;
            }
            if (epoch == tape.end - 1) {
                cpuNs += THREADS.getCurrentThreadCpuTime();
            }
        }
    }

    /** The engine as it is. */
    private final class Present extends Worker {
        private final PackedMargins answer = new PackedMargins(1, 0);
        private Pass sweep;

        Present(int index) {
            super(index);
        }

        @Override
        void load() {
            loadBook();
        }

        @Override
        void startEpoch() {
            while (!book.reprice(tape.changed[epoch], tape.marks[epoch], tape.renewed[epoch], tape.vectors[epoch], Book.MARKS_IN_SLICE)) {}
            sweep = book.sweep((account, _) -> crossed(account));
        }

        @Override
        boolean slice() {
            sweep.advance(Pass.SLICE);
            return sweep.isDone();
        }

        @Override
        void batch(long[] batch) {
            for (int at = 0; at < batch.length; at += WIDTH) {
                if (at % (WIDTH * Book.PREFETCH_FILLS) == 0) {
                    expect(batch, at);
                }
                if (batch[at + KIND] != READ) {
                    bookFill(batch, at);
                }
                if (batch[at + KIND] != FILL) {
                    book.value((int) batch[at + ACCOUNT], answer, 0);
                    answered((int) batch[at + ACCOUNT], answer.equityCents(0), answer.requirementCents(0));
                }
            }
        }
    }

    /** Large portfolio accounts in a DenseBook, and the rest in a PullBook. */
    private final class Pull extends Worker {
        final PullBook pull = new PullBook(layout, accounts, this::crossed);
        DenseBook dense;
        /** Each account's number in the DenseBook, or -1. */
        final short[] denseIds = new short[accounts];
        long lotsNs, denseNs, compileNs;

        Pull(int index) {
            super(index);
        }

        @Override
        void load() {
            if (LOTS) {
                loadBook();
            }
            long[][] legs = IntStream.range(0, accounts).mapToObj(account -> legs(tape, layout, global(account))).toArray(long[][]::new);
            long[] cash = IntStream.range(0, accounts).mapToLong(account -> cash(tape, global(account))).toArray();
            compileNs = -THREADS.getCurrentThreadCpuTime();
            int[] large = IntStream.range(0, accounts).filter(account -> legs[account].length >= DENSE_FROM && tape.method(global(account)) == Method.PORTFOLIO).toArray();
            dense = new DenseBook(layout, large.length, id -> crossed(large[id]));
            for (int account = 0; account < accounts; account++) {
                denseIds[account] = (short) Math.max(-1, Arrays.binarySearch(large, account));
                if (denseIds[account] >= 0) {
                    dense.load(denseIds[account], cash[account], legs[account]);
                } else {
                    pull.compile(account, tape.method(global(account)) == Method.PORTFOLIO, cash[account], legs[account]);
                }
            }
            compileNs += THREADS.getCurrentThreadCpuTime();
        }

        @Override
        void startMeasuring() {
            lotsNs = denseNs = dense.walkedLegs = dense.chargedLegs = 0;
            pull.askedAccounts = pull.askedWords = pull.sweptAccounts = pull.sweptWords = pull.debits = 0;
        }

        @Override
        void startEpoch() {
            pull.startEpoch(sheets[epoch]);
            if (DENSE_FROM < Integer.MAX_VALUE) {
                denseNs -= System.nanoTime();
                dense.epoch(sheets[epoch]);
                denseNs += System.nanoTime();
            }
        }

        @Override
        boolean slice() {
            return pull.slice();
        }

        @Override
        void batch(long[] batch) {
            lotsNs += bookLots(batch);
            for (int at = 0; at < batch.length; at += WIDTH) {
                int account = (int) batch[at + ACCOUNT];
                if (denseIds[account] < 0) {
                    pull.touch(account, (int) batch[at + INSTRUMENT]);
                } else if (batch[at + KIND] != READ) {
                    dense.expect(denseIds[account], (int) batch[at + INSTRUMENT]);
                }
            }
            dense.readAhead();
            for (int at = 0; at < batch.length; at += WIDTH) {
                if (denseIds[(int) batch[at + ACCOUNT]] < 0) {
                    pull.touchAgain((int) batch[at + ACCOUNT], (int) batch[at + INSTRUMENT]);
                }
            }
            for (int at = 0; at < batch.length; at += WIDTH) {
                int account = (int) batch[at + ACCOUNT], id = denseIds[account];
                if (batch[at + KIND] != READ && id >= 0) {
                    dense.fill(id, (int) batch[at + INSTRUMENT], batch[at + QUANTITY], batch[at + PRICE]);
                } else if (batch[at + KIND] != READ) {
                    pull.fill(account, (int) batch[at + INSTRUMENT], batch[at + QUANTITY], batch[at + PRICE]);
                }
                if (batch[at + KIND] != FILL) {
                    answered(account, equityCents(account), requirementCents(account));
                }
            }
        }

        long equityCents(int account) {
            return denseIds[account] >= 0 ? dense.equityCents(denseIds[account]) : PullBook.equityCents(pull.current(account));
        }

        long requirementCents(int account) {
            return denseIds[account] >= 0 ? dense.requirementCents(denseIds[account]) : PullBook.requirementCents(pull.current(account));
        }
    }

    /** Version 3's rules, so its hashes are its own. */
    private final class Anchored extends Worker {
        final AnchoredBook anchored = new AnchoredBook(layout, accounts, this::crossed);
        long lotsNs, loadNs;
        boolean hasBegun;

        Anchored(int index) {
            super(index);
        }

        @Override
        void load() {
            if (LOTS) {
                loadBook();
            }
            long[][] legs = IntStream.range(0, accounts).mapToObj(account -> legs(tape, layout, global(account))).toArray(long[][]::new);
            long[] cash = IntStream.range(0, accounts).mapToLong(account -> cash(tape, global(account))).toArray();
            loadNs = -THREADS.getCurrentThreadCpuTime();
            anchored.open(version3.moves, version3.sheet);
            for (int account = 0; account < accounts; account++) {
                anchored.load(account, tape.method(global(account)) == Method.PORTFOLIO, cash[account], legs[account]);
            }
            loadNs += THREADS.getCurrentThreadCpuTime();
        }

        @Override
        void startMeasuring() {
            lotsNs = anchored.walked = anchored.recharged = anchored.rechargeNs = 0;
        }

        @Override
        void startEpoch() {
            if (!hasBegun) {
                anchored.begin(moves[epoch], sheets[epoch], false);
            }
            anchored.takeEffect();
            hasBegun = false;
        }

        @Override
        boolean sliceOfNext() {
            if (hasBegun) {
                return anchored.slice();
            }
            anchored.begin(moves[epoch + 1], sheets[epoch + 1], true);
            hasBegun = true;
            return false;
        }

        @Override
        boolean slice() {
            return true;
        }

        @Override
        void batch(long[] batch) {
            lotsNs += bookLots(batch);
            for (int at = 0; at < batch.length; at += WIDTH) {
                if (batch[at + KIND] != READ) {
                    anchored.expect((int) batch[at + ACCOUNT], (int) batch[at + INSTRUMENT]);
                }
            }
            anchored.readAhead();
            for (int at = 0; at < batch.length; at += WIDTH) {
                int account = (int) batch[at + ACCOUNT];
                if (batch[at + KIND] != READ) {
                    anchored.fill(account, (int) batch[at + INSTRUMENT], batch[at + QUANTITY], batch[at + PRICE]);
                }
                if (batch[at + KIND] != FILL) {
                    answered(account, anchored.equityCents(account), anchored.requirementCents(account));
                }
            }
        }
    }

    /** The account's opening positions, netted over its books: units above slots, in the order of the slots. */
    static long[] legs(Tape tape, Layout layout, int account) {
        TreeMap<Integer, Long> nets = new TreeMap<>();
        for (Holding each : tape.held(account)) {
            int row = Layout.INFO * each.instrument(), slot = layout.info[row];
            nets.merge(slot, each.quantity() * (slot >= layout.firstScan ? 1 : layout.info[row + Layout.MULTIPLIER]), Long::sum);
        }
        return nets.entrySet().stream().mapToLong(net -> net.getValue() << Evaluator.UNITS_SHIFT | net.getKey()).toArray();
    }

    static long cash(Tape tape, int account) {
        return tape.cash(account, tape.held(account)).movePointRight(8).longValueExact();
    }

    /** Every account in one PullBook. */
    static PullBook compileAll(Tape tape, Layout layout) {
        PullBook book = new PullBook(layout, tape.accounts, _ -> {});
        long[][] legs = IntStream.range(0, tape.accounts).parallel().mapToObj(account -> legs(tape, layout, account)).toArray(long[][]::new);
        for (int account = 0; account < tape.accounts; account++) {
            book.compile(account, tape.method(account) == Method.PORTFOLIO, cash(tape, account), legs[account]);
        }
        return book;
    }

    public static void main(String[] args) throws InterruptedException {
        new EngineBench().run();
    }

    private long pricingNs, sheetsNs, onWorkersNs;

    private void run() throws InterruptedException {
        boolean isPull = DESIGN.equals("pull") || DESIGN.equals("hybrid");
        long heapBefore = heapBytes();
        List<Worker> workers = IntStream.range(0, WORKERS).<Worker>mapToObj(index -> isPull ? new Pull(index) : version3 != null ? new Anchored(index) : new Present(index)).toList();
        workers.parallelStream().forEach(Worker::load);
        List<IntConsumer> jobs = new ArrayList<>();
        workers.forEach(worker -> jobs.add(worker::run));
        if (isPull) {
            SheetMaker maker = new SheetMaker(layout, tape.opening, tape.options, tape.openingVectors);
            workers.forEach(worker -> ((Pull) worker).dense.open(maker.latest()));
            makeSheet(maker, 0);
            jobs.add(epoch -> makeSheet(maker, epoch + 1));
        }
        if (version3 != null) {
            anchor(0);
        }
        System.gc();
        Phaser together = new Phaser(jobs.size()) {
            @Override
            protected boolean onAdvance(int epoch, int parties) {
                // Between epochs, as the workers need both sheets while they apply one early. Its time is counted apart.
                if (version3 != null) {
                    long start = THREADS.getCurrentThreadCpuTime();
                    anchor(epoch + 1);
                    onWorkersNs += epoch > tape.first ? THREADS.getCurrentThreadCpuTime() - start : 0;
                }
                return false;
            }
        };
        List<Thread> threads = jobs.stream().map(job -> Thread.ofPlatform().start(() -> {
            for (int epoch = 0; epoch < tape.end; epoch++) {
                together.arriveAndAwaitAdvance();
                try {
                    job.accept(epoch);
                } catch (RuntimeException failure) {
                    failure.printStackTrace();
                    System.exit(1);
                }
            }
        })).toList();
        for (Thread thread : threads) {
            thread.join();
        }
        report(workers, isPull);
        if (!DESIGN.equals("book") && LOTS) {
            checkAgainstReference(workers);
        }
        Arrays.fill(tape.vectors, null);
        print("heap grew %d MiB", heapBytes() - heapBefore >> 20);
        java.lang.ref.Reference.reachabilityFence(workers);
    }

    /** It runs an epoch ahead of the workers, as it could while the epoch waits for its commit. */
    private void makeSheet(SheetMaker maker, int epoch) {
        if (epoch < tape.end) {
            long cpu = THREADS.getCurrentThreadCpuTime();
            for (RiskVector vector : tape.vectors[epoch]) {
                vector.gains();
            }
            long priced = THREADS.getCurrentThreadCpuTime();
            sheets[epoch] = maker.make(tape.changed[epoch], tape.marks[epoch], tape.renewed[epoch], tape.vectors[epoch]);
            if (epoch >= tape.first) {
                pricingNs += priced - cpu;
                sheetsNs += THREADS.getCurrentThreadCpuTime() - priced;
            }
        }
    }

    private void anchor(int epoch) {
        if (epoch < tape.end) {
            version3.next(epoch);
            moves[epoch] = version3.moves;
            sheets[epoch] = version3.sheet;
            if (epoch >= 2) {
                moves[epoch - 2] = null;
            }
            pricingNs = version3.pricingNs;
            sheetsNs = version3.sheetsNs;
            tape.anchoringNs = version3.anchoringNs;
        }
    }

    private void report(List<Worker> workers, boolean isPull) {
        double epochs = tape.end - tape.first, perEpoch = 1e6 * epochs;
        long cpuNs = sum(workers, each -> each.cpuNs) + pricingNs + sheetsNs - onWorkersNs;
        print("%s %s: %.2f CORES; ms of CPU an epoch %.2f; by the clock: epoch's work %.2f, fills and answers %.2f; anchoring (apart) %.2f",
                DESIGN, CRASH ? "crash" : "calm", cpuNs / epochs / EPOCH_NS, cpuNs / perEpoch, sum(workers, each -> each.epochsNs) / perEpoch,
                sum(workers, each -> each.batchesNs) / perEpoch, tape.anchoringNs / perEpoch);
        if (isPull) {
            List<Pull> pulls = workers.stream().map(Pull.class::cast).toList();
            print("  pricing %.2f, sheet %.2f, lots %.2f, dense walk %.2f ms (%.0fk legs, %.0fk recharged); an epoch valued %.0f accounts (%.0fk words) when asked and %.0f (%.0fk) to judge; %.0fk debits; %d MiB; compiled in %d ms of CPU",
                    pricingNs / perEpoch, sheetsNs / perEpoch, sum(pulls, each -> each.lotsNs) / perEpoch, sum(pulls, each -> each.denseNs) / perEpoch,
                    sum(pulls, each -> each.dense.walkedLegs) / epochs / 1e3, sum(pulls, each -> each.dense.chargedLegs) / epochs / 1e3,
                    sum(pulls, each -> each.pull.askedAccounts) / epochs, sum(pulls, each -> each.pull.askedWords) / epochs / 1e3,
                    sum(pulls, each -> each.pull.sweptAccounts) / epochs, sum(pulls, each -> each.pull.sweptWords) / epochs / 1e3,
                    sum(pulls, each -> each.pull.debits) / epochs / 1e3, sum(pulls, each -> each.pull.bytes() + each.dense.bytes()) >> 20, sum(pulls, each -> each.compileNs) / 1_000_000);
        }
        if (version3 != null) {
            List<Anchored> books = workers.stream().map(Anchored.class::cast).toList();
            print("  pricing %.2f (%.0f vectors), figures %.2f, lots %.2f, recharging %.2f ms (%.0fk legs and strategies); walked %.0fk records; %d MiB; loaded in %d ms of CPU",
                    pricingNs / perEpoch, version3.priced / epochs, sheetsNs / perEpoch, sum(books, each -> each.lotsNs) / perEpoch, sum(books, each -> each.anchored.rechargeNs) / perEpoch,
                    sum(books, each -> each.anchored.recharged) / epochs / 1e3, sum(books, each -> each.anchored.walked) / epochs / 1e3,
                    sum(books, each -> each.anchored.bytes()) >> 20, sum(books, each -> each.loadNs) / 1_000_000);
        }
        print("  ms p50/p99/max: an epoch's longest step %s; a batch's wait %s; crossings known %s",
                spread(workers.stream().map(each -> each.stepsNs).toList()), spread(workers.stream().map(each -> each.waitsNs).toList()),
                spread(workers.stream().map(each -> each.knownNs).toList()));
        print("  answers %016x, crossings %016x (%.0f an epoch)", sum(workers, each -> each.answersHash), sum(workers, each -> each.crossingsHash),
                sum(workers, each -> each.crossings) / epochs);
    }

    /** The 50 largest accounts and one in forty of the rest, at the end of the tape. */
    private void checkAgainstReference(List<Worker> workers) {
        long[] counts = new long[2];
        for (Worker worker : workers) {
            for (int epoch = 0; epoch < tape.end; epoch++) {
                worker.book.setMarks(tape.changed[epoch], tape.marks[epoch], tape.changed[epoch].length);
                worker.book.setVectors(tape.renewed[epoch], tape.vectors[epoch]);
            }
            for (int account = 0; account < worker.accounts; account += worker.global(account) < 50 ? 1 : 40) {
                Holdings holdings = worker.book.holdings(account);
                Margin wanted = version3 != null ? version3.reference(holdings, worker.book.market()) : Reference.value(holdings, worker.book.market()).margin();
                boolean isRight = wanted.equity().movePointRight(2).longValueExact() == (worker instanceof Pull pull ? pull.equityCents(account) : ((Anchored) worker).anchored.equityCents(account))
                        && wanted.requirement().movePointRight(2).longValueExact() == (worker instanceof Pull pull ? pull.requirementCents(account) : ((Anchored) worker).anchored.requirementCents(account));
                counts[isRight ? 0 : 1]++;
            }
        }
        print("  against Reference: %d equal, %d differ", counts[0], counts[1]);
    }

    private static <T> long sum(List<T> list, ToLongFunction<T> part) {
        return list.stream().mapToLong(part).sum();
    }

    /** Of the slowest worker each time. */
    private static String spread(List<long[]> timesNs) {
        double[] ms = IntStream.range(0, timesNs.getFirst().length)
                .mapToDouble(i -> timesNs.stream().mapToLong(each -> each[i]).max().orElseThrow() / 1e6).sorted().toArray();
        return String.format(Locale.ROOT, "%.2f/%.2f/%.2f", ms[ms.length / 2], ms[ms.length * 99 / 100], ms[ms.length - 1]);
    }

    static long mix(long value) {
        value = (value ^ value >>> 31) * 0x9E3779B97F4A7C15L;
        return value ^ value >>> 29;
    }

    static void print(String format, Object... values) {
        System.out.println(String.format(Locale.ROOT, format, values));
    }

    private static long heapBytes() {
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }
}
