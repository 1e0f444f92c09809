package org.shortfall.storage;

import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Copies files to the archive one at a time, on a thread of its own, since an archive is often a network's disk that can hang. A file stays in
 * the data folder until it has been copied. All calls come from the thread that trims that folder.
 */
final class Archiver {
    private final ArchiveFolder archive;
    private Executor copying = Runnable::run;
    private Runnable onKept = () -> {};
    private volatile boolean isCopying;
    /** The name of the file that was copied last. */
    private volatile @Nullable String kept;

    Archiver(ArchiveFolder archive) {
        this.archive = archive;
    }

    /** Until this is called, the caller's own thread copies. {@code afterEach} runs on the given one. */
    void copyOn(Executor thread, Runnable afterEach) {
        copying = thread;
        onKept = afterEach;
    }

    /** Whether the archive has the folder's oldest segment. If not, it is copied once the archive is free. */
    boolean has(Segment oldest) {
        return has(oldest.name(), () -> archive.keep(oldest));
    }

    boolean has(SnapshotFile snapshot, Segment oldest) {
        return has(snapshot.name(), () -> archive.keep(snapshot, oldest));
    }

    void keepSomeReports(Disk folder) {
        start(() -> archive.keepSomeReports(folder), () -> {});
    }

    private boolean has(String name, Runnable copy) {
        if (!name.equals(kept)) {
            start(
                    () -> {
                        copy.run();
                        kept = name;
                    },
                    onKept);
        }
        return name.equals(kept);
    }

    private void start(Runnable copy, Runnable then) {
        if (!isCopying) {
            isCopying = true;
            copying.execute(() -> {
                try {
                    copy.run();
                } finally {
                    isCopying = false;
                }
                then.run();
            });
        }
    }
}
