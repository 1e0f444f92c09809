package org.shortfall.replica.queries;

import java.io.UncheckedIOException;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.shortfall.audit.Audit;
import org.shortfall.model.Clock;
import org.shortfall.storage.StorageException;

/** How far back the node's files go. Finding out reads the disk, so a report gives what the one before it found. */
public final class HistoryReach {
    private static final long RENEW_NS = TimeUnit.SECONDS.toNanos(5);

    private record Found(long earliestNs, boolean isWhole) {}

    private final Supplier<Audit> files;
    private final Executor executor;
    private final Clock clock;
    private volatile Found found = new Found(0, true);
    private volatile boolean looking;
    private long renewAtNs;

    public HistoryReach(Supplier<Audit> files, Executor executor, Clock clock) {
        this.files = files;
        this.executor = executor;
        this.clock = clock;
        renewAtNs = clock.monotonicNs();
    }

    /** For one thread at a time. */
    Map<String, Long> gauges() {
        Found last = found;
        if (!looking && clock.monotonicNs() - renewAtNs >= 0) {
            looking = true;
            renewAtNs = clock.monotonicNs() + RENEW_NS;
            executor.execute(this::look);
        }
        long reachNs = last.earliestNs == 0 ? 0 : Math.max(0, clock.wallNs() - last.earliestNs);
        return Map.of("history_ms", TimeUnit.NANOSECONDS.toMillis(reachNs), "history_whole", last.isWhole ? 1L : 0L);
    }

    private void look() {
        try {
            Audit audit = files.get();
            found = new Found(audit.earliestTimeNs(), audit.isWhole());
        } catch (StorageException | UncheckedIOException e) {
            // The oldest files may have been dropped as they were read. The last finding stands until the next look.
        } finally {
            looking = false;
        }
    }
}
