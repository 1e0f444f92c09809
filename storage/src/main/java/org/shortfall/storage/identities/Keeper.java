package org.shortfall.storage.identities;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.shortfall.storage.DamagedFileException;

/** A store's background half: works on its logs' files, and hands their indexes to the ledger's thread. For one executor. */
final class Keeper {
    private final IdentityStore store;
    private final StoreFolder folder;
    private final Executor executor;
    private final Map<KeyedLog, LogFiles> logs = new LinkedHashMap<>();
    private final List<Runnable> awaitingWhole = new ArrayList<>();
    private Runnable onMissing = () -> {};
    private Consumer<String> onSegment = _ -> {};

    /** The latest trade date whose new ids have needed its filters. */
    private long newestProbed = Long.MIN_VALUE;

    private boolean stepQueued;
    private boolean retired;

    Keeper(IdentityStore store, StoreFolder folder, Executor executor) {
        this.store = store;
        this.folder = folder;
        this.executor = executor;
    }

    void open(KeyedLog log, long[] digests) {
        if (!retired) {
            logs.put(log, new LogFiles(log.id, log.segmentBytes, folder, store.keyHash, digests));
            queueStep();
        }
    }

    /** A replay of the journal finds the segment's file there already. */
    void add(KeyedLog log, HeapSegment segment) {
        if (!logs.containsKey(log)) {
            open(log, new long[0]);
        }
        SegmentFile file = new SegmentFile(log.id, segment.number, segment.digest());
        if (!folder.has(file.name())) {
            file.write(segment, folder.own());
        }
        onSegment.accept(file.name());
        if (!retired) {
            Objects.requireNonNull(logs.get(log)).add(file, segment);
            queueStep();
        }
    }

    void loadFilters(KeyedLog log) {
        if (!retired) {
            Objects.requireNonNull(logs.get(log)).loadFilters();
            newestProbed = Math.max(newestProbed, log.id);
        }
    }

    void drop(KeyedLog log) {
        LogFiles files = logs.remove(log);
        if (files != null) {
            files.close();
        }
    }

    void whenWhole(Runnable done) {
        awaitingWhole.add(done);
        queueStep();
    }

    void whenMissing(Runnable listener) {
        onMissing = listener;
        queueStep();
    }

    void whenWritten(Consumer<String> listener) {
        onSegment = listener;
    }

    Stream<String> missing() {
        return logs.values().stream().flatMap(LogFiles::missing);
    }

    long missingCount() {
        return logs.values().stream().mapToLong(LogFiles::missingCount).sum();
    }

    long sizeBytes() {
        return logs.values().stream().mapToLong(LogFiles::sizeBytes).sum();
    }

    void recheck(SegmentFile file) {
        logs.values().forEach(files -> files.recheck(file));
        queueStep();
    }

    void sweep(long position, long oldestSnapshotPosition) {
        if (!retired) {
            folder.sweep(
                    logs.keySet().stream().map(log -> log.id).collect(Collectors.toSet()),
                    position,
                    oldestSnapshotPosition);
        }
    }

    void retire() {
        retired = true;
        logs.values().forEach(LogFiles::abandonMerges);
    }

    void close() {
        retire();
        logs.values().forEach(LogFiles::close);
        logs.clear();
    }

    /** Steps take turns with the executor's other tasks, so that a long merge holds up no segment and no look-up. */
    private void queueStep() {
        if (!stepQueued) {
            stepQueued = true;
            executor.execute(this::step);
        }
    }

    private void step(KeyedLog log, LogFiles files) {
        if (files.step()) {
            queueStep();
        }
        Indexed index = files.newIndex(log.id == newestProbed);
        if (index != null) {
            store.publish(log, index, files.takeReplaced());
        }
    }

    private void step() {
        stepQueued = false;
        if (retired) {
            return;
        }
        logs.forEach((log, files) -> {
            try {
                step(log, files);
            } catch (DamagedFileException e) {
                // A merge that went on would pass the damage off as sound.
                retire();
                throw e;
            }
        });
        if (missingCount() > 0) {
            onMissing.run();
        } else if (logs.values().stream().allMatch(LogFiles::isWhole)) {
            awaitingWhole.forEach(Runnable::run);
            awaitingWhole.clear();
        }
    }
}
