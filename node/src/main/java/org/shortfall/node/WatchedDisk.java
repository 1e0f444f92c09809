package org.shortfall.node;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.shortfall.storage.Disk;
import org.shortfall.storage.DiskFile;
import org.shortfall.storage.StorageException;

/** Reads a folder that may hang, as on a dead mount. A call that takes too long fails, and so does every other until that one ends. */
final class WatchedDisk implements Disk {
    private static final Executor CALLS = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("watched-disk").daemon().factory());

    private final String name;
    private final Supplier<Disk> folder;
    private final Watch watch;

    /** Opening the folder may hang too, so each call does it. */
    WatchedDisk(String name, Supplier<Disk> folder, Duration patience) {
        this(name, folder, new Watch(name, patience));
    }

    private WatchedDisk(String name, Supplier<Disk> folder, Watch watch) {
        this.name = name;
        this.folder = folder;
        this.watch = watch;
    }

    @Override
    public List<String> list() {
        return watch.call(() -> folder.get().list());
    }

    @Override
    public boolean exists(String file) {
        return watch.call(() -> folder.get().exists(file));
    }

    @Override
    public DiskFile open(String file) {
        return new WatchedFile(watch.call(() -> folder.get().open(file)), watch);
    }

    @Override
    public Disk subfolder(String subfolder) {
        Disk opened = watch.call(() -> folder.get().subfolder(subfolder));
        return new WatchedDisk(opened.toString(), () -> opened, watch);
    }

    @Override
    public long freeBytes() {
        return watch.call(() -> folder.get().freeBytes());
    }

    @Override
    public DiskFile create(String file) {
        throw readOnly();
    }

    @Override
    public void rename(String from, String to) {
        throw readOnly();
    }

    @Override
    public void delete(String file) {
        throw readOnly();
    }

    @Override
    public void syncFolder() {
        throw readOnly();
    }

    @Override
    public Lock lock() {
        throw readOnly();
    }

    @Override
    public String toString() {
        return name;
    }

    private static IllegalStateException readOnly() {
        return new IllegalStateException("a watched folder is only read");
    }

    private static final class Watch {
        private final String name;
        private final Duration patience;
        private volatile CompletableFuture<?> overdue = CompletableFuture.completedFuture(true);

        Watch(String name, Duration patience) {
            this.name = name;
            this.patience = patience;
        }

        <T> T call(Supplier<T> work) {
            if (overdue.isDone()) {
                CompletableFuture<T> call = CompletableFuture.supplyAsync(work, CALLS);
                try {
                    return call.copy()
                            .orTimeout(patience.toNanos(), TimeUnit.NANOSECONDS)
                            .join();
                } catch (CompletionException e) {
                    if (!(e.getCause() instanceof TimeoutException)) {
                        throw e.getCause() instanceof RuntimeException cause ? cause : e;
                    }
                    overdue = call;
                }
            }
            throw new StorageException(name + " does not answer");
        }
    }

    private record WatchedFile(DiskFile file, Watch watch) implements DiskFile {
        @Override
        public long size() {
            return watch.call(file::size);
        }

        /** A read that ends late must not write to the caller's buffer. */
        @Override
        public void read(long offset, ByteBuffer into) {
            ByteBuffer own = ByteBuffer.allocate(into.remaining());
            into.put(watch.call(() -> {
                file.read(offset, own);
                return own.flip();
            }));
        }

        @Override
        public MemorySegment map(long offset, long sizeBytes, Arena arena) {
            return file.map(offset, sizeBytes, arena);
        }

        @Override
        public void write(long offset, ByteBuffer bytes) {
            throw readOnly();
        }

        @Override
        public void sync() {
            throw readOnly();
        }

        /** It would wait for a read that hangs. */
        @Override
        public void close() {
            var _ = watch.overdue.whenCompleteAsync((_, _) -> file.close(), CALLS);
        }
    }
}
