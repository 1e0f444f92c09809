package org.shortfall.storage.identities;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import org.shortfall.storage.FileDisk;

/**
 * Fills a store, and reports at intervals what a new id costs, the memory, a snapshot's share and a start. Arguments: a
 * folder, {@code rising} or {@code random}, millions of ids, millions between reports, and ids a second or 0 for no limit.
 */
public final class StoreBench {
    private static final int BATCH = 500;
    private static final int ID_BYTES = 13;
    private static final long LOG = 20_000;
    private static final byte[] DIGITS = "0123456789ABCDEFGHJKMNPQRSTVWXYZ".getBytes(StandardCharsets.US_ASCII);
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final ExecutorService background = Executors.newSingleThreadExecutor();
    private final Path folder;
    private final boolean rising;
    private final byte[][] keys = new byte[BATCH][6 + ID_BYTES];
    private final byte[] value = new byte[20];
    private KeyBatch batch;
    private IdentityStore store;
    private KeyedLog log;

    private StoreBench(Path folder, boolean rising) {
        this.folder = folder;
        this.rising = rising;
        store = open();
        batch = new KeyBatch(store);
        log = store.create(LOG);
    }

    public static void main(String[] args) throws IOException {
        StoreBench bench = new StoreBench(Path.of(args[0]), args[1].equals("rising"));
        long step = Long.parseLong(args[3]) * 1_000_000;
        for (long from = 0; from < Long.parseLong(args[2]) * 1_000_000; from += step) {
            bench.fill(from, from + step, Long.parseLong(args[4]));
            bench.restart(from + step);
        }
        bench.store.close();
        bench.background.shutdown();
    }

    /** Six sources and 16,384 accounts, in the layout of an execution's key. */
    static void makeKey(long number, boolean rising, byte[] key) {
        long mixed = Hashing.mix(1, number);
        key[0] = (byte) (number % 6);
        key[1] = (byte) (mixed | 0x80);
        key[2] = (byte) (mixed >>> 8 | 0x80);
        key[3] = 1;
        key[4] = (byte) (mixed >>> 16 & 1);
        key[5] = ID_BYTES;
        long rest = rising ? number : mixed;
        for (int at = key.length - 1; at >= key.length - ID_BYTES; at--) {
            key[at] = DIGITS[(int) (rising ? rest % 10 : rest & 31)];
            rest = rising ? rest / 10 : rest >>> 5;
        }
    }

    private IdentityStore open() {
        return new IdentityStore(
                FileDisk.open(folder), new KeyHash(1, 2), IdentityStore.SEGMENT_PAGES, tasks::add, background);
    }

    private void fill(long from, long to, long perSecond) throws IOException {
        long[] batchNs = new long[(int) ((to - from) / BATCH)];
        long backgroundNs = backgroundCpuNs();
        long blocksRead = store.blocksRead();
        long startNs = System.nanoTime();
        for (int done = 0; done < batchNs.length; done++) {
            while (store.isBehind()
                    || (perSecond > 0 && System.nanoTime() - startNs < done * 1e9 * BATCH / perSecond)) {
                LockSupport.parkNanos(100_000);
                runTasks();
            }
            for (int row = 0; row < BATCH; row++) {
                makeKey(from + (long) done * BATCH + row, rising, keys[row]);
            }
            long beforeNs = System.nanoTime();
            runTasks();
            addBatch();
            batchNs[done] = System.nanoTime() - beforeNs;
        }
        double ids = (double) (to - from);
        double seconds = (System.nanoTime() - startNs) / 1e9;
        Arrays.sort(batchNs);
        System.out.printf(
                "%dM: %.2fM/s; an id %.0f ns, background %.0f ns; a batch p50 %d p99 %d max %d us; %d runs; 1 in %.0f read a block; %s%n",
                to / 1_000_000,
                ids / seconds / 1e6,
                Arrays.stream(batchNs).sum() / ids,
                (backgroundCpuNs() - backgroundNs) / ids,
                batchNs[batchNs.length / 2] / 1000,
                batchNs[batchNs.length * 99 / 100] / 1000,
                batchNs[batchNs.length - 1] / 1000,
                log.indexed().covers.size(),
                ids / (store.blocksRead() - blocksRead),
                memory());
    }

    private void addBatch() {
        batch.clear();
        for (byte[] key : keys) {
            batch.add(LOG, key, key.length);
        }
        batch.readAhead(log);
        for (int row = 0; row < BATCH; row++) {
            if (batch.get(log, row) != null) {
                throw new IllegalStateException("a new id was taken for a repeat");
            }
            batch.put(log, row, value, value.length);
        }
    }

    /** Starts again from a snapshot, once the merges are done, and looks for old ids all over the log. */
    private void restart(long count) {
        KeyedLog.Frozen frozen = log.freeze();
        for (long last = 0, now; (now = backgroundCpuNs()) - last > 1_000_000; last = now) {
            LockSupport.parkNanos(500_000_000);
            runTasks();
        }
        long bytes = CompletableFuture.supplyAsync(store::sizeBytes, background).join();
        store.close();
        backgroundCpuNs();
        long startNs = System.nanoTime();
        store = open();
        batch = new KeyBatch(store);
        log = store.restore(LOG, frozen.segmentPages(), frozen.digests());
        for (int page = 0; page < frozen.openPages(); page++) {
            log.restore(frozen.openPage(page), _ -> {});
        }
        AtomicBoolean whole = new AtomicBoolean();
        store.whenWhole(() -> whole.set(true));
        while (!whole.get()) {
            runTasks();
        }
        long startedNs = System.nanoTime();
        int repeats = 2000;
        for (int i = 0; i < repeats; i++) {
            makeKey(Hashing.scale(Hashing.mix(count, i), count), rising, keys[0]);
            Objects.requireNonNull(log.get(keys[0]), "an old id was lost");
        }
        long scatteredNs = System.nanoTime() - startedNs;
        System.out.printf(
                "    disk %.1f GB; snapshot %d KB of names and %d KB of pages; start %d ms; a scattered repeat %d us, one in order %d ns%n",
                bytes / 1e9,
                frozen.digests().length * Long.BYTES / 1000,
                frozen.openBytes() / 1000,
                (startedNs - startNs) / 1_000_000,
                scatteredNs / repeats / 1000,
                resend(count / 3));
    }

    /** One source's ids, among those of the other five. Returns the time for each. */
    private long resend(long from) {
        int batches = 400;
        long startNs = System.nanoTime();
        for (long done = 0; done < batches; done++) {
            batch.clear();
            for (int row = 0; row < BATCH; row++) {
                makeKey(from + 6 * (done * BATCH + row), rising, keys[0]);
                batch.add(LOG, keys[0], keys[0].length);
            }
            batch.readAhead(log);
            for (int row = 0; row < BATCH; row++) {
                Objects.requireNonNull(batch.get(log, row), "an old id was lost");
            }
        }
        return (System.nanoTime() - startNs) / batches / BATCH;
    }

    private void runTasks() {
        for (Runnable task; (task = tasks.poll()) != null; ) {
            task.run();
        }
    }

    private long backgroundCpuNs() {
        return CompletableFuture.supplyAsync(THREADS::getCurrentThreadCpuTime, background)
                .join();
    }

    private static String memory() throws IOException {
        return Files.readAllLines(Path.of("/proc/self/status")).stream()
                .filter(line -> line.startsWith("RssAnon") || line.startsWith("RssFile"))
                .map(line -> line.substring(0, 7) + " " + Long.parseLong(line.replaceAll("\\D", "")) / 1000 + " MB")
                .collect(Collectors.joining(", "));
    }
}
