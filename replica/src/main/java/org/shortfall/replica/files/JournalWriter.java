package org.shortfall.replica.files;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongConsumer;
import org.shortfall.consensus.StartState;
import org.shortfall.storage.Journal;

/** Writes the sequencer's records in groups: all that arrived during one fsync share the next. */
public final class JournalWriter {
    private sealed interface Write {}

    @SuppressWarnings("ArrayRecordComponent")
    private record Append(long number, byte[] record, long entryIndex) implements Write {}

    private record Gap(long snapshotIndex) implements Write {}

    private record Barrier(Runnable then) implements Write {}

    private final Journal journal;
    private final Executor disk;
    private final LongConsumer onDurable;
    // The sequencer bounds this queue: its log stops growing while the disk is behind.
    private final Queue<Write> waiting = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean scheduled = new AtomicBoolean();

    /** @param onDurable hears, on the disk's executor, the number of the last write that is durable */
    public JournalWriter(Journal journal, Executor disk, LongConsumer onDurable) {
        this.journal = journal;
        this.disk = disk;
        this.onDurable = onDurable;
    }

    public void append(long number, byte[] record, long entryIndex) {
        enqueue(new Append(number, record, entryIndex));
    }

    /** The history on disk jumps to a peer's snapshot. */
    void markGap(long snapshotIndex) {
        enqueue(new Gap(snapshotIndex));
    }

    /** Runs {@code then} on the disk's executor once every earlier write is durable. */
    public void whenDurable(Runnable then) {
        enqueue(new Barrier(then));
    }

    private void enqueue(Write write) {
        waiting.add(write);
        if (scheduled.compareAndSet(false, true)) {
            disk.execute(this::writeGroup);
        }
    }

    private void writeGroup() {
        scheduled.set(false);
        long lastNumber = 0;
        List<Runnable> barriers = new ArrayList<>();
        for (Write write = waiting.poll(); write != null; write = waiting.poll()) {
            switch (write) {
                case Barrier barrier -> barriers.add(barrier.then());
                case Gap gap -> journal.markGap(gap.snapshotIndex());
                case Append append -> {
                    store(append);
                    lastNumber = append.number();
                }
            }
        }
        if (lastNumber != 0) {
            journal.sync();
            onDurable.accept(lastNumber);
        }
        barriers.forEach(Runnable::run);
    }

    private void store(Append append) {
        ByteBuffer record = ByteBuffer.wrap(append.record());
        if (append.entryIndex() != 0) {
            journal.appendEntry(append.entryIndex(), record);
        } else if (StartState.isHardState(append.record())) {
            journal.saveState(record);
        } else {
            journal.appendNote(record);
        }
    }
}
