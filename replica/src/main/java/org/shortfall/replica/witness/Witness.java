package org.shortfall.replica.witness;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.shortfall.consensus.ChunkRead;
import org.shortfall.consensus.EntryRead;
import org.shortfall.consensus.Host;
import org.shortfall.consensus.KnownBoots;
import org.shortfall.consensus.MalformedException;
import org.shortfall.consensus.Sequencer;
import org.shortfall.consensus.Settings;
import org.shortfall.consensus.Snapshot;
import org.shortfall.consensus.Status;
import org.shortfall.model.Clock;
import org.shortfall.model.InvalidInputException;
import org.shortfall.prices.WitnessClock;
import org.shortfall.protocol.ByteReader;
import org.shortfall.replica.Environment;
import org.shortfall.replica.ShardMember;
import org.shortfall.replica.files.JournalWriter;
import org.shortfall.replica.files.Recovered;
import org.shortfall.replica.peers.Topic;
import org.shortfall.storage.DamagedFileException;
import org.shortfall.storage.DataFolder;
import org.shortfall.storage.Journal;

/**
 * One of the six voters of nine that have a journal and no ledger. Like a replica it has no threads, sockets or clock of its own, and is driven on
 * the sequencer's thread.
 */
public final class Witness implements ShardMember {
    private static final long ROOM_REVIEWED_EVERY_NS = TimeUnit.MILLISECONDS.toNanos(250);

    /** Room for the segment that is being prepared, and for what arrives between two reviews. */
    private static final long DISK_RESERVE_BYTES = 128L << 20;

    /** Each entry takes 16 bytes of a table that doubles as it grows, and most of the heap must be left for messages. */
    private static final int HEAP_BYTES_PER_ENTRY = 160;

    /**
     * Where a witness's work runs. Each executor runs one task at a time, in order.
     *
     * @param files for all disk work but appending to the journal
     */
    public record Threads(Executor sequencer, Executor journal, Executor files) {}

    private final Threads threads;
    private final Clock clock;
    private final Environment environment;
    private final DataFolder folder;
    private final WitnessFiles files;
    private final WitnessClock time;
    private final Journal journal;
    private final JournalWriter writer;
    private final Sequencer sequencer;
    private final List<String> names;
    private boolean isStoringStart;
    private boolean isMeasuringDisk;
    private boolean isFull;
    private boolean hasLoggedUnreadable;
    private long roomReviewedAtNs;

    /**
     * Recovers from the folder, which blocks on the disk.
     *
     * @param names of all nine voters
     * @param random must differ at each start
     */
    public Witness(
            Settings settings,
            List<String> names,
            DataFolder folder,
            Threads threads,
            Clock clock,
            RandomGenerator random,
            Environment environment) {
        this.names = names;
        this.folder = folder;
        this.threads = threads;
        this.clock = clock;
        this.environment = environment;
        files = new WitnessFiles(folder);
        time = new WitnessClock(clock);
        Recovered recovered = Recovered.ofWitness(folder, settings, threads.files(), environment::log);
        journal = recovered.journal();
        writer = new JournalWriter(journal, threads.journal(), this::onDurable);
        roomReviewedAtNs = clock.monotonicNs() - ROOM_REVIEWED_EVERY_NS;
        sequencer =
                new Sequencer(settings, recovered.disk(), recovered.log(), random, new Effects(), clock.monotonicNs());
        sequencer.beginFencing();
    }

    @Override
    public long tick() {
        long nowNs = clock.monotonicNs();
        trimIfDue();
        if (!isMeasuringDisk && nowNs - roomReviewedAtNs >= ROOM_REVIEWED_EVERY_NS) {
            roomReviewedAtNs = nowNs;
            isMeasuringDisk = true;
            threads.files().execute(() -> {
                if (folder.freeBytes() < DISK_RESERVE_BYTES) {
                    folder.dropSpares();
                }
                long freeBytes = folder.freeBytes();
                threads.sequencer().execute(() -> reviewRoom(freeBytes));
            });
        }
        return sequencer.tick(nowNs);
    }

    /** Replicas send their other topics to whoever leads, and a witness has no use for them. It only tells the time. */
    @Override
    public void onPeerMessage(int member, byte[] message) {
        try {
            if (Topic.of(message) == Topic.SEQUENCER) {
                sequencer.onMessage(member, ByteBuffer.wrap(message, 1, message.length - 1), clock.monotonicNs());
            } else if (Topic.of(message) == Topic.PRICES) {
                ByteReader in = new ByteReader(message, 1, message.length - 1);
                // The asker checks the header, which says how it names instruments, against its own.
                byte[] header = in.raw(Integer.BYTES);
                time.answer(in.raw(in.remaining()))
                        .ifPresent(pong -> environment.send(member, Topic.PRICES.wrap(List.of(header, pong)), false));
            }
        } catch (InvalidInputException | MalformedException e) {
            if (!hasLoggedUnreadable) {
                hasLoggedUnreadable = true;
                environment.log("dropped a message from " + names.get(member) + ": " + e.getMessage());
            }
        }
    }

    @Override
    public void onMessagesLost(int member) {}

    @Override
    public void onLinkRestored(int member) {
        sequencer.onLinkRestored(member);
    }

    public Status status() {
        return sequencer.status();
    }

    /** Call once none of its threads runs any more. */
    public void close() {
        files.closeCursors();
        journal.close();
    }

    private void onDurable(long writeNumber) {
        threads.sequencer().execute(() -> sequencer.onPersisted(writeNumber, clock.monotonicNs()));
    }

    private void trimIfDue() {
        Snapshot start = isStoringStart ? null : sequencer.laterLogStart();
        if (start != null) {
            isStoringStart = true;
            storeStart(start, () -> {
                isStoringStart = false;
                sequencer.compact(start);
            });
        }
    }

    private void storeStart(Snapshot start, Runnable then) {
        writer.whenDurable(() -> threads.files().execute(() -> {
            files.startLogAt(start);
            threads.sequencer().execute(then);
        }));
    }

    private void reviewRoom(long freeDiskBytes) {
        isMeasuringDisk = false;
        boolean isDiskFull = freeDiskBytes < DISK_RESERVE_BYTES;
        boolean wasFull = isFull;
        isFull = isDiskFull || sequencer.logLength() > environment.heap().sizeBytes() / HEAP_BYTES_PER_ENTRY;
        if (isFull != wasFull) {
            sequencer.setPaused(isFull);
            environment.log(
                    isFull
                            ? "takes no more entries, as its %s is full. It drops entries only once two replicas have them in snapshots"
                                    .formatted(isDiskFull ? "disk" : "heap")
                            : "has room for entries again");
        }
    }

    private final class Effects implements Host {
        @Override
        public void send(int to, List<byte[]> parts, boolean urgent) {
            environment.send(to, Topic.SEQUENCER.wrap(parts), urgent);
        }

        @Override
        public void write(long writeNumber, byte[] record, long entryIndex) {
            writer.append(writeNumber, record, entryIndex);
        }

        @Override
        public void readEntries(EntryRead read) {
            threads.files().execute(() -> {
                try {
                    files.fill(read);
                    threads.sequencer().execute(() -> sequencer.onEntriesRead(read));
                } catch (DamagedFileException e) {
                    threads.sequencer().execute(() -> environment.rebuild(String.valueOf(e.getMessage())));
                }
            });
        }

        @Override
        public void installSnapshot(Snapshot snapshot) {
            storeStart(snapshot, () -> sequencer.onSnapshotInstalled(snapshot));
        }

        /** Its timers change with its role. */
        @Override
        public void onLeaderChanged(int leader, long term) {
            threads.sequencer().execute(environment::tickSoon);
        }

        @Override
        public void onReadConfirmed(long ticket, long index) {}

        @Override
        public void readChunk(ChunkRead read) {
            throw new IllegalStateException("a witness was asked for a snapshot");
        }

        @Override
        public void writeChunk(Snapshot snapshot, long offset, byte[] bytes) {
            throw new IllegalStateException("a witness was sent a snapshot");
        }

        @Override
        public void onHistoryGivenUp() {
            folder.condemnAsAbandoned();
            environment.rebuild(
                    "its journal is from before a recovery or from an image of its memory, and may hold entries that the shard gave up");
        }

        @Override
        public KnownBoots knownBoots() {
            return environment.knownBoots();
        }

        @Override
        public void keep(KnownBoots boots) {
            environment.keep(boots);
        }

        @Override
        public void onReplaced() {
            environment.standDown();
        }

        @Override
        public String nameOf(int member) {
            return names.get(member);
        }

        @Override
        public void onEvent(String description) {
            environment.log(description);
        }
    }
}
