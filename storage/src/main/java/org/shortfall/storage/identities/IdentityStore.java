package org.shortfall.storage.identities;

import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.shortfall.storage.Disk;
import org.shortfall.storage.PendingFile;

/**
 * One ledger's {@linkplain KeyedLog logs}. The ledger's thread calls it, unless a method says otherwise, and all writing is
 * done on a background executor in the order of those calls. So once that executor reaches a task, every segment that was
 * sealed before the task was given is durable.
 */
public final class IdentityStore implements AutoCloseable {
    /** 8 MiB, which is about half a second of the peak. */
    public static final int SEGMENT_PAGES = 256;

    /** Enough for a second at ten times the peak. */
    private static final int MOST_WAITING_SEGMENTS = 24;

    final KeyHash keyHash;
    final PageCache pages;
    final Queue<HeapSegment> spares = new ArrayDeque<>();

    private final StoreFolder folder;
    private final int segmentPages;
    private final Executor ledgerThread;
    private final Executor background;
    private final Keeper keeper;
    private final Runnable afterClose;
    private final ByteBuffer block = ByteBuffer.allocate(RunLayout.BLOCK_BYTES);
    private final AtomicInteger waitingSegments = new AtomicInteger();
    private final List<Runnable> awaitingRoom = new ArrayList<>();
    private final List<KeyedLog> logs = new ArrayList<>();
    private long probes;
    private long blocksRead;

    /** @param segmentPages must be the same at every replica of a shard */
    public IdentityStore(Disk disk, KeyHash keyHash, int segmentPages, Executor ledgerThread, Executor background) {
        this(new StoreFolder(disk), keyHash, segmentPages, ledgerThread, background, () -> {});
    }

    private IdentityStore(
            StoreFolder folder,
            KeyHash keyHash,
            int segmentPages,
            Executor ledgerThread,
            Executor background,
            Runnable afterClose) {
        this.keyHash = keyHash;
        this.folder = folder;
        this.segmentPages = segmentPages;
        this.ledgerThread = ledgerThread;
        this.background = background;
        this.afterClose = afterClose;
        pages = new PageCache(folder);
        keeper = new Keeper(this, folder, background);
    }

    /** A store that works on its caller's thread, and writes to the temporary folder if it outgrows the heap. */
    public static IdentityStore temporary() {
        return forReplay(List.of());
    }

    /** The same, with the files in these folders, which it does not change. It throws if it lacks a segment. */
    public static IdentityStore forReplay(List<Disk> borrowed) {
        return forReplay(borrowed, SEGMENT_PAGES);
    }

    /**
     * A store for a replay that makes lost segments again. Each of them that it finds or seals is taken out of {@code lost}, and copied to a node's folder.
     *
     * @param segmentPages that node's
     */
    public static IdentityStore forRemaking(List<Disk> borrowed, int segmentPages, Set<String> lost, Disk to) {
        IdentityStore store = forReplay(borrowed, segmentPages);
        Consumer<String> restore = name -> {
            if (lost.contains(name) && store.folder.has(name)) {
                PendingFile.copy(store.folder.holderOf(name), name, to, name);
                lost.remove(name);
            }
        };
        List.copyOf(lost).forEach(restore);
        store.keeper.whenWritten(restore);
        return store;
    }

    private static IdentityStore forReplay(List<Disk> borrowed, int segmentPages) {
        TemporaryFolder scratch = new TemporaryFolder();
        IdentityStore store = new IdentityStore(
                new StoreFolder(scratch::create, borrowed),
                KeyHash.ofRunsIn(borrowed, new SecureRandom()),
                segmentPages,
                Runnable::run,
                new CallerRuns(),
                scratch::delete);
        store.whenMissing(() -> {
            throw StoreFolder.lacks(store.missing().findFirst().orElseThrow());
        });
        return store;
    }

    /** The size for segments that should take no more than these bytes. */
    public static int pagesWithin(long bytes) {
        return Math.clamp(bytes / Page.BYTES, 1, SEGMENT_PAGES);
    }

    public KeyedLog create(long log) {
        return begin(new KeyedLog(this, log, segmentPages, new long[0]));
    }

    /** A new log is a new trade date, so the others will get little more. */
    private KeyedLog begin(KeyedLog log) {
        logs.forEach(KeyedLog::shrink);
        logs.add(log);
        return log;
    }

    /** A log as a snapshot names it. Nothing may be looked up until the store {@linkplain #whenWhole is whole}. */
    public KeyedLog restore(long log, int pagesOfItsSegments, long[] digests) {
        KeyedLog restored = begin(new KeyedLog(this, log, pagesOfItsSegments, digests));
        background.execute(() -> keeper.open(restored, digests));
        return restored;
    }

    /** Calls back on the ledger's thread once every segment is here and indexed. */
    public void whenWhole(Runnable done) {
        background.execute(() -> keeper.whenWhole(() -> ledgerThread.execute(done)));
    }

    /** Whether the disk lags so far that the ledger should be given no more for now. Safe on any thread. */
    public boolean isBehind() {
        return waitingSegments.get() >= MOST_WAITING_SEGMENTS;
    }

    /** Safe on any thread. */
    public void whenNotBehind(Runnable task) {
        if (isBehind()) {
            ledgerThread.execute(() -> {
                awaitingRoom.add(task);
                release(0);
            });
        } else {
            task.run();
        }
    }

    /**
     * Deletes the files that neither the ledger nor any snapshot needs. For the background executor, in a task that the ledger
     * gave at this position, after it was restored.
     */
    public void sweep(long position, long oldestSnapshotPosition) {
        keeper.sweep(position, oldestSnapshotPosition);
    }

    /** How many keys the ledger's thread has hashed, to look them up or to add them. */
    public long probes() {
        return probes;
    }

    /** How often the ledger's thread has read a run's entries, for a repeat or because a filter erred. */
    public long blocksRead() {
        return blocksRead;
    }

    /** The listener hears, on the background executor, whenever segments are {@link #missing}. Safe on any thread. */
    public void whenMissing(Runnable listener) {
        background.execute(() -> keeper.whenMissing(listener));
    }

    /** The names of the segments that must come from a peer. For the background executor. */
    public Stream<String> missing() {
        return keeper.missing();
    }

    /** For the background executor. */
    public long missingCount() {
        return keeper.missingCount();
    }

    /** Of the live logs' files. For the background executor. */
    public long sizeBytes() {
        return keeper.sizeBytes();
    }

    /** A segment was fetched, or was deleted as damaged. For the background executor. */
    public void recheck(SegmentFile file) {
        keeper.recheck(file);
    }

    /** Leaves indexing to the folder's next store. This one still answers, and writes segments. For the background executor. */
    public void retire() {
        keeper.retire();
    }

    @Override
    public void close() {
        background.execute(keeper::close);
        afterClose.run();
    }

    /** For when the executors run no more. */
    public void closeNow() {
        keeper.close();
    }

    void seal(KeyedLog log, HeapSegment segment) {
        waitingSegments.incrementAndGet();
        background.execute(() -> keeper.add(log, segment));
    }

    void loadFilters(KeyedLog log) {
        background.execute(() -> keeper.loadFilters(log));
    }

    void drop(KeyedLog log, int segmentsOnHeap) {
        logs.remove(log);
        release(segmentsOnHeap);
        background.execute(() -> keeper.drop(log));
    }

    /** Called on the background executor. */
    void publish(KeyedLog log, Indexed index, List<Run> replaced) {
        ledgerThread.execute(() -> {
            release(log.adopt(index));
            if (!replaced.isEmpty()) {
                background.execute(() -> replaced.forEach(Run::close));
            }
        });
    }

    boolean has(SegmentFile segment) {
        return folder.has(segment.name());
    }

    long hashForProbe(byte[] key, int length) {
        probes++;
        return keyHash.of(key, 0, length);
    }

    long[] addressesOf(Run run, long lowestHash, long highestHash) {
        blocksRead++;
        return run.addressesOf(lowestHash, highestHash, block);
    }

    private void release(int segments) {
        waitingSegments.addAndGet(-segments);
        while (!isBehind() && !awaitingRoom.isEmpty()) {
            awaitingRoom.removeFirst().run();
        }
    }

    /** A task that is given by another runs after it, and not inside it. */
    private static final class CallerRuns implements Executor {
        private final Queue<Runnable> tasks = new ArrayDeque<>();
        private boolean running;

        @Override
        public void execute(Runnable task) {
            tasks.add(task);
            if (running) {
                return;
            }
            running = true;
            try {
                while (!tasks.isEmpty()) {
                    tasks.remove().run();
                }
            } finally {
                running = false;
                tasks.clear();
            }
        }
    }
}
