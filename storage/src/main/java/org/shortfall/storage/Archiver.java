package org.shortfall.storage;

import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Copies files to the archive one at a time, on a thread of its own, since an archive is often a network's disk that can hang or fail. A file stays in
 * the data folder until it has been copied. All calls come from the thread that trims that folder.
 */
final class Archiver {
    private final Supplier<ArchiveFolder> opener;

    /** For the thread that copies. It is opened again after a failure, which may have left half a file. */
    private @Nullable ArchiveFolder opened;

    private Consumer<StorageException> onFailure = failure -> {
        throw failure;
    };
    private Executor copying = Runnable::run;
    private Runnable onKept = () -> {};
    private UnaryOperator<Disk> view = Disk::exactView;
    private volatile boolean isCopying;
    /** The name of the file that was copied last. */
    private volatile @Nullable String kept;

    Archiver(Supplier<ArchiveFolder> opener) {
        this.opener = opener;
    }

    /** Until this is called, the caller's own thread copies. {@code afterEach} runs on the given one. */
    void copyOn(Executor thread, Runnable afterEach, Consumer<StorageException> failures) {
        copying = thread;
        onKept = afterEach;
        onFailure = failures;
        // An archive that is wrong should be reported now, and not hours later with the first file.
        start(_ -> {}, () -> {});
    }

    /** Whether the archive has the folder's oldest segment. If not, it is copied once the archive is free. */
    boolean has(Segment oldest) {
        UnaryOperator<Disk> now = view;
        return has(oldest.name(), archive -> archive.keep(oldest, now));
    }

    boolean has(SnapshotFile snapshot, Segment oldest) {
        UnaryOperator<Disk> now = view;
        return has(snapshot.name(), archive -> archive.keep(snapshot, oldest, now));
    }

    /**
     * A file that can't be read whole is not copied, as the error may pass. But one bad sector must not fill the disk, so the copies that
     * this pass asks for take what can be read.
     */
    void pastBadSectors(Runnable pass) {
        view = UnaryOperator.identity();
        try {
            pass.run();
        } finally {
            view = Disk::exactView;
        }
    }

    void keepSomeReports(Disk folder) {
        start(archive -> archive.keepSomeReports(folder), () -> {});
    }

    private boolean has(String name, Consumer<ArchiveFolder> copy) {
        if (!name.equals(kept)) {
            start(
                    archive -> {
                        copy.accept(archive);
                        archive.requireMounted();
                        kept = name;
                    },
                    onKept);
        }
        return name.equals(kept);
    }

    private void start(Consumer<ArchiveFolder> copy, Runnable then) {
        if (!isCopying) {
            isCopying = true;
            copying.execute(() -> {
                try {
                    opened = opened == null ? opener.get() : opened;
                    opened.requireMounted();
                    copy.accept(opened);
                } catch (StorageException e) {
                    opened = null;
                    onFailure.accept(e);
                    return;
                } finally {
                    isCopying = false;
                }
                then.run();
            });
        }
    }
}
