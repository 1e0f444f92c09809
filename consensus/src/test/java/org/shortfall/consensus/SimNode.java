package org.shortfall.consensus;

import static org.shortfall.consensus.Checker.require;
import static org.shortfall.consensus.Timeline.MS;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/** One boot of a voter, with a simulated host whose state machine is a running hash. */
final class SimNode implements Host {
    private record Read(long ticket, long requestedAtNs) {}

    final int id;
    final Sequencer sequencer;
    final List<String> events = new ArrayList<>();
    /** The peers that have ever sent this boot a promise. */
    final boolean[] promisedBy = new boolean[3];

    boolean up = true;
    boolean applying = true;
    boolean isReplaced;
    boolean hasHung;
    boolean isCutOff;
    long fsyncNs;
    long appliedIndex;
    long stateHash;
    long confirmedReads;
    long installedSnapshots;
    long entryReads;
    boolean snapshotsHang;
    long longestProgressGapNs;
    double badTransfers;

    private final SimCluster cluster;
    private final Timeline time;
    private final SimDisk disk;
    private final SplittableRandom random;
    private long clockOffsetNs;
    private final List<SimDisk.Write> unsynced = new ArrayList<>();
    private final ArrayDeque<Read> reads = new ArrayDeque<>();
    private final ByteArrayOutputStream incoming = new ByteArrayOutputStream();
    private final ArrayDeque<Runnable> heldByPause = new ArrayDeque<>();
    private final int[] restores = {0};
    private long appliedAtNs;
    private long snapshotStartedIndex;
    private long pausedUntilNs;
    private long diskStalledUntilNs;
    private long tickAtNs = Long.MAX_VALUE;
    private long trimAfterWrite;
    private long trimThroughIndex;
    private boolean syncing;
    private Contact checkedContact;

    SimNode(int id, SimCluster cluster, SimDisk disk) {
        this.id = id;
        this.cluster = cluster;
        this.time = cluster.time;
        this.disk = disk;
        this.random = cluster.random.split();
        this.clockOffsetNs = random.nextLong(-1L << 60, 1L << 60);
        this.fsyncNs = cluster.fsyncNs;
        if (!disk.snapshots.isEmpty()) {
            load(disk.snapshots.lastEntry().getValue());
        }
        sequencer = new Sequencer(
                cluster.settings.apply(id),
                disk.found,
                isWitness()
                        ? disk.readInto(new StartState(disk.latestSnapshot(), cluster.settings.apply(id)))
                        : disk.read(),
                cluster.luck.apply(random.split()),
                this,
                clockNs());
        if (cluster.isFencing) {
            sequencer.beginFencing();
        }
        later(0, () -> {});
        if (cluster.parent != null && !isWitness()) {
            review(new Founding(sequencer, task -> later(0, task), clockNs()));
        }
    }

    private void review(Founding founding) {
        founding.review(clockNs(), cluster.parent::ask);
        later(10 * MS, () -> review(founding));
    }

    /** Cuts the power. Some of the unsynced writes may have reached the disk. */
    void crash() {
        up = false;
        persist(random.nextInt(unsynced.size() + 1));
    }

    void pause(long durationNs) {
        pausedUntilNs = Math.max(pausedUntilNs, time.nowNs() + durationNs);
        time.at(pausedUntilNs, () -> {
            for (int held = heldByPause.size(); held > 0; held--) {
                run(heldByPause.poll());
            }
        });
    }

    void wake() {
        up = true;
        hasHung = true;
        pause(0);
    }

    MemoryImage image() {
        return new MemoryImage(this, time, cluster, restores);
    }

    /** What the machine had under way when it was put back never ends, and what the image had under way begins again. */
    void onRestored() {
        restores[0]++;
        syncing = false;
        sync();
        run(() -> {});
    }

    /** The machine's monotonic clock goes back, as it does when a hypervisor restores it with the memory. */
    void putClockBack(long byNs) {
        clockOffsetNs -= byNs;
    }

    void stallDisk(long durationNs) {
        diskStalledUntilNs = time.nowNs() + durationNs;
    }

    boolean running() {
        return up && time.nowNs() >= pausedUntilNs;
    }

    void read() {
        run(() -> reads.add(new Read(sequencer.requestRead(clockNs()), time.nowNs())));
    }

    int waitingReads() {
        return reads.size();
    }

    long contactAgeNs() {
        return clockNs() - sequencer.lastContact().atNs();
    }

    void resetProgressGap() {
        longestProgressGapNs = 0;
        appliedAtNs = time.nowNs();
    }

    /** Makes a call on the sequencer as its thread would, followed by a tick and by applying what is committed. */
    void run(Runnable call) {
        if (!running()) {
            heldByPause.add(call);
            return;
        }
        call.run();
        sequencer.setHasSnapshotFiles(true);
        long dueNs = sequencer.tick(clockNs()) - clockOffsetNs;
        require(dueNs > time.nowNs(), "a tick asked to be called again at once");
        if (dueNs < tickAtNs || tickAtNs <= time.nowNs()) {
            tickAtNs = dueNs;
            time.at(dueNs, () -> {
                if (tickAtNs == dueNs) {
                    run(() -> {});
                }
            });
        }
        cluster.checker.committed(sequencer.commitIndex(), time.nowNs());
        checkContact();
        for (Entry entry; applying && (entry = sequencer.nextCommitted()) != null; ) {
            apply(entry);
        }
        if (isWitness()) {
            appliedIndex = Math.max(appliedIndex, sequencer.commitIndex());
        }
        Snapshot start = isWitness() ? sequencer.laterLogStart() : null;
        if (start != null && start.index() > snapshotStartedIndex) {
            snapshotStartedIndex = start.index();
            store(start, new byte[0]);
        }
    }

    @Override
    public void send(int to, List<byte[]> parts, boolean urgent) {
        if (isCutOff) {
            return;
        }
        byte[] message = WireWriter.join(parts);
        if (urgent && Envelope.decode(ByteBuffer.wrap(message)).message() instanceof Message.Hello hello) {
            if (hello.pairState().vouches()) {
                cluster.checker.vouches(sequencer.lastIndex());
            }
            if (hello.pairState().offer() != null) {
                cluster.node(to).promisedBy[id] = true;
            }
        }
        cluster.network.send(id, to, message.length, urgent, () -> {
            SimNode recipient = cluster.node(to);
            recipient.run(() -> recipient.sequencer.onMessage(id, ByteBuffer.wrap(message), recipient.clockNs()));
        });
    }

    @Override
    public void write(long writeNumber, byte[] record, long entryIndex) {
        unsynced.add(new SimDisk.Write(writeNumber, record, entryIndex));
        sync();
    }

    @Override
    public void onLeaderChanged(int leader, long term) {
        if (leader == id) {
            cluster.checker.leads(id, term);
        }
    }

    @Override
    public void onReadConfirmed(long ticket, long index) {
        require(index <= sequencer.commitIndex(), "a read was confirmed at an index that is not committed");
        while (!reads.isEmpty() && reads.getFirst().ticket() <= ticket) {
            cluster.checker.claimsCurrent(reads.removeFirst().requestedAtNs(), index);
            confirmedReads++;
        }
    }

    @Override
    public void readChunk(ChunkRead read) {
        require(!isWitness(), "a witness was asked for a snapshot");
        SimDisk.File file = disk.snapshots.get(read.snapshot().index());
        require(file != null, "a snapshot was read after the sequencer had released it");
        int from = (int) read.offset();
        later(MS / 4, () -> sequencer.onChunkRead(read, Arrays.copyOfRange(file.bytes(), from, from + read.length())));
    }

    @Override
    public void readEntries(EntryRead read) {
        entryReads++;
        disk.records.stream()
                .takeWhile(_ -> !read.isComplete())
                .forEach(write -> read.accept(ByteBuffer.wrap(write.record())));
        require(
                read.isComplete() || read.afterIndex() < disk.latestSnapshot().index(),
                "an evicted entry is not on the disk");
        later(MS / 4, () -> sequencer.onEntriesRead(read));
    }

    @Override
    public void writeChunk(Snapshot snapshot, long offset, byte[] bytes) {
        if (offset == 0) {
            incoming.reset();
        }
        require(offset == incoming.size(), "chunks came out of order");
        incoming.writeBytes(bytes);
        later(MS / 4, () -> sequencer.onChunkWritten(snapshot, offset + bytes.length));
    }

    @Override
    public void installSnapshot(Snapshot snapshot) {
        SimDisk.File file = new SimDisk.File(snapshot, incoming.toByteArray());
        require(
                isWitness() || file.bytes().length == snapshot.sizeBytes(),
                "an unfinished snapshot would be installed");
        if (random.nextDouble() < badTransfers) {
            later(MS, () -> sequencer.onSnapshotRejected(snapshot));
            return;
        }
        later(5 * MS, () -> {
            cluster.checker.stored(id, snapshot.index());
            disk.snapshots.put(snapshot.index(), file);
            later(5 * MS, () -> {
                require(snapshot.index() > appliedIndex, "a snapshot would take the state machine back");
                load(file);
                installedSnapshots++;
                sequencer.onSnapshotInstalled(snapshot);
            });
        });
    }

    @Override
    public void onHistoryGivenUp() {
        time.after(MS, () -> cluster.restartWith(id, SimDisk.empty()));
    }

    @Override
    public KnownBoots knownBoots() {
        return cluster.keepsKnownBoots ? cluster.knownBoots.getOrDefault(id, KnownBoots.NONE) : KnownBoots.NONE;
    }

    @Override
    public void keep(KnownBoots boots) {
        cluster.knownBoots.put(id, boots);
    }

    @Override
    public void onReplaced() {
        require(hasHung, "a member's latest boot was taken for a replaced one");
        isReplaced = true;
    }

    @Override
    public void onEvent(String description) {
        events.add(description);
    }

    private long clockNs() {
        return time.nowNs() + clockOffsetNs;
    }

    private void later(long delayNs, Runnable call) {
        int restoresSoFar = restores[0];
        time.after(delayNs, () -> {
            if (restores[0] == restoresSoFar) {
                run(call);
            }
        });
    }

    private void sync() {
        if (syncing || unsynced.isEmpty()) {
            return;
        }
        syncing = true;
        int count = unsynced.size();
        long delayNs = Math.max(0, diskStalledUntilNs - time.nowNs()) + fsyncNs / 2 + random.nextLong(fsyncNs);
        later(delayNs, () -> {
            long lastWrite = unsynced.get(count - 1).number();
            persist(count);
            syncing = false;
            sequencer.onPersisted(lastWrite, clockNs());
            sync();
        });
    }

    private void persist(int count) {
        List<SimDisk.Write> batch = unsynced.subList(0, count);
        for (SimDisk.Write write : batch) {
            disk.records.add(write);
            disk.found = DiskState.INTACT;
            cluster.checker.synced(id, write.record());
            if (write.number() == trimAfterWrite) {
                disk.trim(trimThroughIndex, write);
            }
        }
        batch.clear();
    }

    private void checkContact() {
        Contact contact = sequencer.lastContact();
        if (contact != null && !contact.equals(checkedContact)) {
            checkedContact = contact;
            require(contact.atNs() <= clockNs(), "a contact lies in the future");
            // Stamps made within one simulated instant are a nanosecond apart.
            cluster.checker.claimsCurrent(Math.max(0, contact.atNs() - clockOffsetNs - 1000), contact.index());
        }
    }

    private void apply(Entry entry) {
        require(entry.index() == appliedIndex + 1, "entries were applied out of order");
        appliedIndex++;
        stateHash = (stateHash * 1_000_003 + entry.term()) * 1_000_003 + Arrays.hashCode(entry.payload());
        cluster.checker.applied(entry, stateHash);
        longestProgressGapNs = Math.max(longestProgressGapNs, time.nowNs() - appliedAtNs);
        appliedAtNs = time.nowNs();
        if (appliedIndex - snapshotStartedIndex >= cluster.entriesPerSnapshot && !snapshotsHang) {
            takeSnapshot(entry);
        }
    }

    private void takeSnapshot(Entry last) {
        snapshotStartedIndex = last.index();
        byte[] bytes = ByteBuffer.allocate(cluster.snapshotBytes)
                .putLong(cluster.snapshotBytes - Long.BYTES, stateHash)
                .array();
        Snapshot snapshot =
                new Snapshot(last.index(), last.term(), 2 * last.index(), bytes.length, sequencer.modeAt(last.index()));
        store(snapshot, bytes);
    }

    private boolean isWitness() {
        return Quorum.isWitness(id);
    }

    private void store(Snapshot snapshot, byte[] bytes) {
        later(3 * MS, () -> {
            cluster.checker.stored(id, snapshot.index());
            disk.snapshots.put(snapshot.index(), new SimDisk.File(snapshot, bytes));
            sequencer.compact(snapshot);
            disk.snapshots.headMap(sequencer.oldestSnapshotInUse()).clear();
            trimThroughIndex = snapshot.index();
            trimAfterWrite = sequencer.rewriteHardState();
        });
    }

    private void load(SimDisk.File file) {
        appliedIndex = file.snapshot().index();
        snapshotStartedIndex = appliedIndex;
        if (isWitness()) {
            return;
        }
        stateHash = ByteBuffer.wrap(file.bytes()).getLong(file.bytes().length - Long.BYTES);
        cluster.checker.reached(appliedIndex, stateHash);
    }
}
