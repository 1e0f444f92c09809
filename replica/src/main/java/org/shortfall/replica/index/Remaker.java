package org.shortfall.replica.index;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CancellationException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.shortfall.audit.Audit;
import org.shortfall.audit.Remake;
import org.shortfall.consensus.Entry;
import org.shortfall.consensus.Sequencer;
import org.shortfall.consensus.WitnessedEntries;
import org.shortfall.ledger.identity.Span;
import org.shortfall.replica.Stages;
import org.shortfall.replica.applying.FileWait;
import org.shortfall.replica.room.HeapRoom;
import org.shortfall.storage.Disk;
import org.shortfall.storage.StorageException;

/**
 * Makes the files of the fill index that no peer gives, as their bytes follow from the journal alone. It replays this node's own history, and
 * then the witnesses' journals.
 */
public final class Remaker {
    /** An operator may copy a file in meanwhile, or bring back the archive. */
    private static final long AGAIN_AFTER_NS = TimeUnit.MINUTES.toNanos(1);

    private enum Ending {
        MADE,
        OUT_OF_REACH,
        INTERRUPTED
    }

    private final FillIndex index;
    private final Disk disk;
    private final Supplier<Audit> files;
    private final HeapRoom heap;
    private final Sequencer sequencer;
    private final Stages stages;
    private final Consumer<String> log;
    private final FileWait originalsWait = new FileWait();
    private volatile boolean running;
    private long segmentsTriedAtNs;
    private long originalsTriedAtNs;

    /** {@code log} may be called on any thread. */
    public Remaker(
            FillIndex index,
            Disk disk,
            Supplier<Audit> files,
            HeapRoom heap,
            Sequencer sequencer,
            Stages stages,
            Consumer<String> log,
            long nowNs) {
        this.index = index;
        this.disk = disk;
        this.files = files;
        this.heap = heap;
        this.sequencer = sequencer;
        this.stages = stages;
        this.log = log;
        segmentsTriedAtNs = nowNs - AGAIN_AFTER_NS;
        originalsTriedAtNs = segmentsTriedAtNs;
    }

    /** Call on the sequencer's thread, for as long as the segments have stopped coming. */
    public void onWaitInVain(int segmentPages, long nowNs) {
        if (!running && nowNs - segmentsTriedAtNs >= AGAIN_AFTER_NS) {
            running = true;
            segmentsTriedAtNs = nowNs;
            index.withMissingSegments(names -> remakeSegments(names, segmentPages));
        }
    }

    /** Call often, on the sequencer's thread, with whether the index is asking its peers for originals. */
    public void reviewOriginals(boolean areAskedFor, int segmentPages, long nowNs) {
        List<Span> gaps = index.remakable();
        boolean isInVain =
                originalsWait.isInVain(areAskedFor && !gaps.isEmpty() ? 1 + index.piecesReceived() : 0, nowNs);
        if (isInVain && !running && nowNs - originalsTriedAtNs >= AGAIN_AFTER_NS) {
            running = true;
            originalsTriedAtNs = nowNs;
            remakeOriginals(gaps.getLast(), segmentPages);
        }
    }

    private void remakeSegments(Set<String> names, int segmentPages) {
        Set<String> lost = new TreeSet<>(names);
        log.accept("gets no more files of reports from its peers, and looks for them in its own history");
        run(audit -> audit.remake(lost, segmentPages, disk), () -> index.missingSegments() > 0, _ -> {
            index.recheck(names);
            running = false;
            log.accept("made %d of %d files of reports again".formatted(names.size() - lost.size(), names.size()));
        });
    }

    private void remakeOriginals(Span gap, int segmentPages) {
        log.accept("gets no more originals of fills from its peers, and looks for them in the journals");
        run(
                audit -> audit.remake(gap, index::addRemade, segmentPages, disk),
                () -> index.remakable().stream().anyMatch(gap::overlaps),
                ending -> {
                    index.endRemaking(gap, ending == Ending.OUT_OF_REACH, () -> running = false);
                    log.accept("%s the originals of %d fills again"
                            .formatted(ending == Ending.MADE ? "made" : "could not make", gap.size()));
                });
    }

    private void run(Function<Audit, Remake> begin, BooleanSupplier isNeeded, Consumer<Ending> ended) {
        stages.history().execute(() -> {
            Remake remake;
            try {
                remake = begin.apply(files.get().withCheckpoint(() -> requireUseAndRoom(isNeeded)));
            } catch (RuntimeException e) {
                ended.accept(endingOf(e));
                return;
            }
            goOn(remake, List.of(), ending -> {
                remake.close();
                ended.accept(ending);
            });
        });
    }

    private void goOn(Remake remake, List<Entry> entries, Consumer<Ending> ended) {
        try {
            remake.goOn(entries);
        } catch (RuntimeException e) {
            ended.accept(endingOf(e));
            return;
        }
        if (remake.isDone()) {
            ended.accept(Ending.MADE);
            return;
        }
        stages.sequencer()
                .execute(() -> sequencer.fetchWitnessed(
                        remake.index(),
                        remake.term(),
                        next -> stages.history().execute(() -> onWitnessed(remake, next, ended))));
    }

    private void onWitnessed(Remake remake, WitnessedEntries next, Consumer<Ending> ended) {
        if (next.entries().isEmpty()) {
            ended.accept(next.areGone() ? Ending.OUT_OF_REACH : Ending.INTERRUPTED);
        } else {
            goOn(remake, next.entries(), ended);
        }
    }

    /** The replay only reads, so the replica is as sound as before. */
    private Ending endingOf(RuntimeException failure) {
        log.accept("stopped looking for files of its fill index: " + failure.getMessage());
        return failure instanceof StorageException storage && !storage.isMissingFile()
                ? Ending.OUT_OF_REACH
                : Ending.INTERRUPTED;
    }

    private void requireUseAndRoom(BooleanSupplier isNeeded) {
        if (!isNeeded.getAsBoolean()) {
            throw new CancellationException("it needs none any more");
        } else if (!heap.canKeepLending()) {
            throw new CancellationException("its heap has no room for a replay");
        }
    }
}
