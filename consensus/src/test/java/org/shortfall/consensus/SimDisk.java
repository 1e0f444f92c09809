package org.shortfall.consensus;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/** What survives a power cut: the synced records, and the snapshot files. */
final class SimDisk {
    @SuppressWarnings("ArrayRecordComponent")
    record Write(long number, byte[] record, long entryIndex) {}

    @SuppressWarnings("ArrayRecordComponent")
    record File(Snapshot snapshot, byte[] bytes) {}

    final List<Write> records = new ArrayList<>();
    final TreeMap<Long, File> snapshots = new TreeMap<>();

    /** What the next start will report. It lasts until that start has written something. */
    DiskState found = DiskState.INTACT;

    static SimDisk empty() {
        SimDisk disk = new SimDisk();
        disk.found = DiskState.EMPTY;
        return disk;
    }

    SimDisk copy() {
        SimDisk copy = new SimDisk();
        copy.records.addAll(records);
        copy.snapshots.putAll(snapshots);
        copy.found = found;
        return copy;
    }

    void corruptFrom(int record) {
        records.subList(record, records.size()).clear();
        found = DiskState.DAMAGED;
    }

    Snapshot latestSnapshot() {
        return snapshots.isEmpty()
                ? Snapshot.NONE
                : snapshots.lastEntry().getValue().snapshot();
    }

    /** Deletes the oldest records, as far as a snapshot covers them but not including the given one. */
    void trim(long snapshotIndex, Write kept) {
        int count = 0;
        while (!records.get(count).equals(kept) && records.get(count).entryIndex() <= snapshotIndex) {
            count++;
        }
        records.subList(0, count).clear();
    }

    StartState read() {
        return readInto(new StartState(latestSnapshot()));
    }

    StartState readInto(StartState start) {
        records.forEach(write -> start.accept(ByteBuffer.wrap(write.record())));
        return start;
    }
}
