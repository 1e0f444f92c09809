package org.shortfall.harness.workload;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Phaser;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.collections.IntArrayList;
import org.shortfall.margin.Book;
import org.shortfall.margin.MarkedTerms;
import org.shortfall.margin.Membership;
import org.shortfall.margin.RiskProfile;
import org.shortfall.margin.RiskVector;
import org.shortfall.margin.Terms;
import org.shortfall.model.Account;
import org.shortfall.model.PackedMargins;
import org.shortfall.model.Quantity;
import org.shortfall.model.Version;

/**
 * Compares two ways to share a shard's work among threads, on the same traffic: each holds whole accounts, or each holds
 * some risk families of every account. It prints each kind of work's CPU time. Options are system properties.
 *
 * <p>By family it does the work of joining the parts, but not exactly: parts are rounded before they are summed, and the
 * totals that an epoch copies and sums are arrays of the right size. Waking threads costs nothing in either way.
 */
public final class PartitionBench {
    private static final boolean BY_FAMILY = Boolean.getBoolean("byFamily");
    private static final boolean WIDE = Boolean.getBoolean("wide");
    private static final Day DAY = Day.valueOf(System.getProperty("day", "PEAK"));
    private static final int PARTITIONS = 5;
    private static final long EPOCH_NS = Integer.getInteger("epochMs", 10) * 1_000_000L;
    private static final int FILLS_PER_S = Integer.getInteger("fills", 400_000);
    private static final int READS_PER_S = Integer.getInteger("reads", 17_000);
    private static final int TICKS_PER_S = WIDE ? 10_000_000 : 1_500_000;
    /** A node answers the fills that it received itself. */
    private static final int ANSWER_EVERY = 3;

    private static final long BATCH_NS = 500_000;
    private static final int BATCHES_PER_EPOCH = (int) (EPOCH_NS / BATCH_NS);
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private enum Work {
        FILLS,
        ANSWERS,
        READS,
        MARKS,
        SWEEP
    }

    private record Fill(int account, int book, int instrument, long quantity, long price) {}

    /** One partition's share of half a millisecond. */
    private record Batch(List<Fill> fills, IntArrayList answers, IntArrayList reads) {
        Batch() {
            this(new ArrayList<>(), new IntArrayList(), new IntArrayList());
        }
    }

    private final Workload workload = new Workload(new BookShape(1, 1, WIDE, !Boolean.getBoolean("tidy")));
    private final Schedule schedule = new Schedule(1, DAY, true, 2, 2, List.of(new Load(FILLS_PER_S, TICKS_PER_S, 0)));
    private final int epochs = (int) (schedule.endNs() / EPOCH_NS);
    private final List<Account> accounts = new OpeningBook(workload).accounts();
    private final Valuer valuer = new Valuer(workload, workload.instruments()::openingCents);
    private final int[] ownerOfInstrument = new int[workload.instruments().count()];
    private final Phaser together = new Phaser(PARTITIONS);
    private final List<Partition> partitions =
            IntStream.range(0, PARTITIONS).mapToObj(Partition::new).toList();

    private final class Partition {
        final int index;
        final Book book = new Book();
        final List<Batch> batches = Stream.generate(Batch::new)
                .limit((long) epochs * BATCHES_PER_EPOCH)
                .toList();
        final int[][] marked = new int[epochs][];
        final long[][] marks = new long[epochs][];
        final Refreshes.Vectors[] refreshed = new Refreshes.Vectors[epochs];
        final long[][] cpuNs = new long[Work.values().length][epochs];
        final long[] totals = new long[BY_FAMILY ? 2 * accounts.size() : 0];
        final long[] published = totals.clone();
        long shortAccounts;

        Partition(int index) {
            this.index = index;
        }

        void load(Refreshes.Vectors opening) {
            book.activate(Version.CURRENT);
            for (int instrument = 0; instrument < ownerOfInstrument.length; instrument++) {
                if (has(instrument)) {
                    MarkedTerms listing = valuer.listing(instrument);
                    book.defineInstrument(instrument, listing.terms(), listing.mark());
                    book.setScenarios(instrument, listing.scenarios());
                }
            }
            book.setDate(valuer.today());
            book.setVectors(own(opening).options(), own(opening).vectors());
            for (int account = BY_FAMILY ? 0 : index;
                    account < accounts.size();
                    account += BY_FAMILY ? 1 : PARTITIONS) {
                int id = localId(account);
                book.defineAccount(id, accounts.get(account).method());
                book.addCash(id, Terms.USD, accounts.get(account).cash());
                for (Holding held : workload.positions().of(account)) {
                    if (has(held.instrument())) {
                        book.addCash(id, Terms.USD, valuer.carriedValue(held).negate());
                        book.open(id, held.book(), held.instrument(), held.quantity() * Quantity.ONE);
                    }
                }
                book.value(id);
            }
        }

        Refreshes.Vectors own(Refreshes.Vectors all) {
            int[] rows = IntStream.range(0, all.options().length)
                    .filter(row -> has(all.options()[row]))
                    .toArray();
            return new Refreshes.Vectors(
                    Arrays.stream(rows).map(row -> all.options()[row]).toArray(),
                    Arrays.stream(rows).mapToObj(row -> all.vectors()[row]).toArray(RiskVector[]::new));
        }

        boolean has(int instrument) {
            return !BY_FAMILY || ownerOfInstrument[instrument] == index;
        }

        void run(int epoch) {
            together.arriveAndAwaitAdvance();
            time(Work.MARKS, epoch, () -> {
                while (!book.reprice(
                        marked[epoch],
                        marks[epoch],
                        refreshed[epoch].options(),
                        refreshed[epoch].vectors(),
                        Book.MARKS_IN_SLICE)) {
                    // A node would answer reads here.
                }
            });
            if (BY_FAMILY) {
                time(Work.SWEEP, epoch, () -> System.arraycopy(totals, 0, published, 0, totals.length));
                together.arriveAndAwaitAdvance();
                time(Work.SWEEP, epoch, this::sumParts);
            } else {
                time(
                        Work.SWEEP,
                        epoch,
                        () -> book.sweep((_, _) -> shortAccounts++).finish());
            }
            for (Batch batch : batches.subList(epoch * BATCHES_PER_EPOCH, (epoch + 1) * BATCHES_PER_EPOCH)) {
                time(Work.FILLS, epoch, () -> trade(batch.fills));
                time(Work.ANSWERS, epoch, () -> value(batch.answers));
                time(Work.READS, epoch, () -> value(batch.reads));
            }
        }

        /** Each thread sums the five parts of a fifth of the accounts. */
        void sumParts() {
            long[][] parts = partitions.stream().map(each -> each.published).toArray(long[][]::new);
            int share = accounts.size() / PARTITIONS;
            for (int account = index * share; account < (index + 1) * share; account++) {
                long excess = 0;
                for (long[] part : parts) {
                    excess += part[2 * account] - part[2 * account + 1];
                }
                shortAccounts += excess >>> 63;
            }
        }

        void trade(List<Fill> fills) {
            for (int from = 0; from < fills.size(); from += Book.PREFETCH_FILLS) {
                List<Fill> next = fills.subList(from, Math.min(fills.size(), from + Book.PREFETCH_FILLS));
                next.forEach(fill -> book.expectFill(fill.account, fill.book, fill.instrument));
                book.prefetch();
                next.forEach(fill ->
                        book.fill(fill.account, fill.book, fill.instrument, fill.quantity * Quantity.ONE, fill.price));
            }
        }

        void value(IntArrayList valued) {
            int[] ids = valued.toIntArray();
            book.prefetchValues(ids, ids.length);
            PackedMargins values = new PackedMargins(ids.length, 1);
            for (int row = 0; row < ids.length; row++) {
                book.value(ids[row], values, row);
            }
        }

        @SuppressWarnings("EnumOrdinal")
        void time(Work work, int epoch, Runnable task) {
            long startNs = THREADS.getCurrentThreadCpuTime();
            task.run();
            cpuNs[work.ordinal()][epoch] += THREADS.getCurrentThreadCpuTime() - startNs;
        }
    }

    public static void main(String[] args) throws InterruptedException {
        new PartitionBench().run();
    }

    private void run() throws InterruptedException {
        List<NavigableMap<Integer, Long>> byEpoch = marksByEpoch();
        dealFamilies(byEpoch);
        dealFills();
        dealReads();
        Refreshes refreshes = new Refreshes(
                IntStream.range(0, ownerOfInstrument.length)
                        .mapToObj(valuer::listing)
                        .toArray(MarkedTerms[]::new),
                valuer.today());
        Refreshes.Vectors opening = refreshes.opening();
        dealMarks(byEpoch, refreshes);
        partitions.parallelStream().forEach(partition -> partition.load(opening));
        System.gc();
        List<Thread> threads = partitions.stream()
                .map(partition -> Thread.ofPlatform()
                        .start(() -> IntStream.range(0, epochs).forEach(partition::run)))
                .toList();
        for (Thread thread : threads) {
            thread.join();
        }
        print();
    }

    private int familyOf(int instrument) {
        Terms terms = valuer.listing(instrument).terms();
        int head = terms.kind().isOption() ? terms.underlying() : instrument;
        int named = valuer.listing(head).terms().risk().riskClass();
        int riskClass = named == RiskProfile.NO_CLASS ? head : named;
        Membership group = valuer.groupOf(riskClass);
        return group == null ? riskClass : group.group().hashCode();
    }

    private static int localId(int account) {
        return BY_FAMILY ? account : account / PARTITIONS;
    }

    private List<Partition> holdersOf(int account) {
        return BY_FAMILY ? partitions : List.of(partitions.get(account % PARTITIONS));
    }

    private void dealFills() {
        long count = 0;
        for (Source source : Source.all()) {
            for (FillStream fill = workload.fills(schedule, source); fill.next(); ) {
                int batch = (int) (fill.timeNs() / BATCH_NS);
                int id = localId(fill.account());
                partitions
                        .get(BY_FAMILY ? ownerOfInstrument[fill.instrument()] : fill.account() % PARTITIONS)
                        .batches
                        .get(batch)
                        .fills
                        .add(new Fill(
                                id,
                                fill.book(),
                                fill.instrument(),
                                fill.quantity(),
                                fill.priceCents() * WorkloadInstruments.CENT));
                if (count++ % ANSWER_EVERY == 0) {
                    holdersOf(fill.account())
                            .forEach(each -> each.batches.get(batch).answers.addInt(id));
                }
            }
        }
    }

    private void dealReads() {
        SplittableRandom random = new SplittableRandom(1);
        for (long left = READS_PER_S * schedule.endNs() / 1_000_000_000; left > 0; left--) {
            int account = random.nextInt(accounts.size());
            int batch = random.nextInt(epochs * BATCHES_PER_EPOCH);
            holdersOf(account).forEach(each -> each.batches.get(batch).reads.addInt(localId(account)));
        }
    }

    private List<NavigableMap<Integer, Long>> marksByEpoch() {
        List<NavigableMap<Integer, Long>> byEpoch = Stream.<NavigableMap<Integer, Long>>generate(TreeMap::new)
                .limit(epochs)
                .toList();
        for (int feed = 0; feed < workload.instruments().feeds(); feed++) {
            for (TickStream tick = workload.ticks(schedule, feed); tick.next(); ) {
                byEpoch.get((int) (tick.timeNs() / EPOCH_NS))
                        .put(tick.instrument(), tick.priceCents() * WorkloadInstruments.CENT);
            }
        }
        return byEpoch;
    }

    /** The dearest family first, each to the thread with the least so far. It knows the traffic, which a node would not. */
    private void dealFamilies(List<NavigableMap<Integer, Long>> byEpoch) {
        int[] ticks = new int[ownerOfInstrument.length];
        byEpoch.forEach(marks -> marks.keySet().forEach(id -> ticks[id]++));
        int[] families = IntStream.range(0, ticks.length).map(this::familyOf).toArray();
        Map<Integer, Long> costs = new HashMap<>();
        for (int account = 0; account < accounts.size(); account++) {
            for (Holding held : workload.positions().of(account)) {
                int underlying = valuer.listing(held.instrument()).terms().underlying();
                costs.merge(
                        families[held.instrument()],
                        (long) ticks[held.instrument()] + (underlying < 0 ? 0 : ticks[underlying]),
                        Long::sum);
            }
        }
        long[] loads = new long[PARTITIONS];
        Map<Integer, Integer> owners = new HashMap<>();
        costs.entrySet().stream()
                .sorted(Map.Entry.<Integer, Long>comparingByValue().reversed())
                .forEach(family -> {
                    int least = IntStream.range(0, PARTITIONS)
                            .boxed()
                            .min(Comparator.comparingLong(index -> loads[index]))
                            .orElseThrow();
                    loads[least] += family.getValue();
                    owners.put(family.getKey(), least);
                });
        Arrays.setAll(ownerOfInstrument, id -> owners.getOrDefault(families[id], 0));
    }

    private void dealMarks(List<NavigableMap<Integer, Long>> byEpoch, Refreshes refreshes) {
        for (int epoch = 0; epoch < epochs; epoch++) {
            NavigableMap<Integer, Long> latest = byEpoch.get(epoch);
            Refreshes.Vectors vectors = refreshes.after(
                    latest.keySet().stream().mapToInt(id -> id).toArray(),
                    latest.values().stream().mapToLong(mark -> mark).toArray(),
                    epoch * EPOCH_NS,
                    (epoch + 1) * EPOCH_NS);
            for (Partition partition : partitions) {
                partition.refreshed[epoch] = partition.own(vectors);
                partition.marked[epoch] = latest.keySet().stream()
                        .mapToInt(id -> id)
                        .filter(partition::has)
                        .toArray();
                partition.marks[epoch] = Arrays.stream(partition.marked[epoch])
                        .mapToLong(latest::get)
                        .toArray();
            }
        }
    }

    /** The first half warms up, and a crash takes the first half of the last second. */
    @SuppressWarnings("EnumOrdinal")
    private void print() {
        int from = DAY == Day.CRASH ? epochs * 3 / 4 : epochs / 2;
        int to = DAY == Day.CRASH ? epochs * 7 / 8 : epochs;
        double[] threadMs = new double[PARTITIONS];
        for (Work work : Work.values()) {
            double ms = 0;
            for (Partition partition : partitions) {
                double own = Arrays.stream(partition.cpuNs[work.ordinal()], from, to)
                                .average()
                                .orElseThrow()
                        / 1e6;
                threadMs[partition.index] += own;
                ms += own;
            }
            System.out.printf(Locale.ROOT, "%s %.2f, ", work.name().toLowerCase(Locale.ROOT), ms);
        }
        System.out.printf(
                Locale.ROOT,
                "all %.2f, busiest thread %.2f ms an epoch; %,d MiB%n",
                Arrays.stream(threadMs).sum(),
                Arrays.stream(threadMs).max().orElseThrow(),
                heapMiB());
    }

    private static long heapMiB() {
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() >> 20;
    }
}
