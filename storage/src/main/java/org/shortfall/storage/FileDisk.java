package org.shortfall.storage;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** A folder of real files. */
public final class FileDisk implements Disk {
    private static final String LOCK_FILE = "lock";
    /** The files name clients and their positions. */
    private static final FileAttribute<?> PRIVATE =
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------"));

    /** Closing any channel to a file frees the process's lock on it, so a held lock file is never opened again. */
    private static final Set<Path> LOCKED_HERE = ConcurrentHashMap.newKeySet();

    private final Path folder;
    private final boolean writable;

    private final Access access;

    private FileDisk(Path folder, boolean writable, Access access) {
        this.access = access;
        this.folder = folder;
        this.writable = writable;
    }

    /** Opens a folder. One that is missing is created, for its owner alone. */
    public static FileDisk open(Path folder) {
        createDurably(folder.toAbsolutePath());
        return new FileDisk(folder, true, new Access());
    }

    /** Opens a folder, which a running node may be using, without changing anything in it. */
    public static FileDisk readOnly(Path folder) {
        if (!Files.isDirectory(folder)) {
            throw new StorageException("There is no folder " + folder);
        }
        return new FileDisk(folder, false, new Access());
    }

    @Override
    public List<String> list() {
        return call("list", folder, () -> {
            try (Stream<Path> files = Files.list(folder)) {
                return files.filter(file -> !Files.isDirectory(file))
                        .map(file -> file.getFileName().toString())
                        .filter(name -> !name.equals(LOCK_FILE))
                        .sorted()
                        .toList();
            }
        });
    }

    @Override
    public boolean exists(String name) {
        return Files.exists(folder.resolve(name));
    }

    @Override
    public DiskFile create(String name) {
        return openFile(toChange(name), CREATE_NEW, READ, WRITE);
    }

    @Override
    public DiskFile open(String name) {
        return writable ? openFile(folder.resolve(name), READ, WRITE) : openFile(folder.resolve(name), READ);
    }

    @Override
    public void rename(String from, String to) {
        Path source = toChange(from);
        run("rename", source, () -> Files.move(source, folder.resolve(to), StandardCopyOption.ATOMIC_MOVE));
    }

    @Override
    public void share(String name, Disk with) {
        Path link = ((FileDisk) with).toChange(name);
        run("link", link, () -> Files.createLink(link, folder.resolve(name)));
    }

    @Override
    public void delete(String name) {
        Path file = toChange(name);
        run("delete", file, () -> Files.delete(file));
    }

    @Override
    public void syncFolder() {
        access.change(() -> sync(folder));
    }

    @Override
    public Disk subfolder(String name) {
        FileDisk opened = writable ? open(folder.resolve(name)) : readOnly(folder.resolve(name));
        return new FileDisk(opened.folder, writable, new Access(access.calls, true, access.isExact));
    }

    @Override
    public Disk readOnlyView() {
        return new FileDisk(folder, false, access);
    }

    @Override
    public Disk exactView() {
        return new FileDisk(folder, writable, new Access(access.calls, access.countsChanges, true));
    }

    @Override
    public OptionalLong oldestRead() {
        return access.calls.underWay.stream().mapToLong(Long::longValue).min();
    }

    @Override
    public long freeBytes() {
        return call("measure", folder, () -> Files.getFileStore(folder).getUsableSpace());
    }

    @Override
    public Lock lock() {
        Path file = call("find", folder, folder::toRealPath).resolve(LOCK_FILE);
        if (!LOCKED_HERE.add(file)) {
            throw inUse();
        }
        try {
            RealFile held = openFile(toChange(LOCK_FILE), CREATE, WRITE);
            if (call("lock", file, () -> held.channel.tryLock() == null)) {
                held.close();
                throw inUse();
            }
            return () -> {
                held.close();
                LOCKED_HERE.remove(file);
            };
        } catch (StorageException e) {
            LOCKED_HERE.remove(file);
            throw e;
        }
    }

    @Override
    public boolean isKnownToBeUnused() {
        return !exists(LOCK_FILE);
    }

    @Override
    public String toString() {
        return folder.toString();
    }

    private StorageException inUse() {
        return new StorageException(folder + " is in use by a running node");
    }

    private Path toChange(String name) {
        if (!writable) {
            throw new IllegalStateException(folder + " was opened read-only");
        }
        return folder.resolve(name);
    }

    private static void createDurably(Path folder) {
        Path parent = folder.getParent();
        if (parent != null && !Files.isDirectory(folder)) {
            createDurably(parent);
            run("create", folder, () -> Files.createDirectories(folder, PRIVATE));
            sync(parent);
        }
    }

    private static void sync(Path folder) {
        run("sync", folder, () -> {
            try (FileChannel channel = FileChannel.open(folder, READ)) {
                channel.force(true);
            }
        });
    }

    private RealFile openFile(Path file, OpenOption... options) {
        return new RealFile(file, call("open", file, () -> FileChannel.open(file, options)), access);
    }

    private static void run(String verb, Path path, IoAction action) {
        call(verb, path, () -> {
            action.run();
            return path;
        });
    }

    private static <T> T call(String verb, Path path, IoCall<T> call) {
        try {
            return call.call();
        } catch (IOException e) {
            String reason = e instanceof FileSystemException failure ? failure.getReason() : e.getMessage();
            throw new StorageException(
                    "Can't %s %s: %s"
                            .formatted(verb, path, reason == null ? e.getClass().getSimpleName() : reason),
                    e);
        }
    }

    /** A folder shares it with its views and subfolders. */
    private record Calls(AtomicLong begun, Set<Long> underWay) {
        void count(Runnable call) {
            Long serial = begun.incrementAndGet();
            underWay.add(serial);
            try {
                call.run();
            } finally {
                underWay.remove(serial);
            }
        }
    }

    /** @param countsChanges false for the top folder, as a journal or snapshot that hangs is noticed by its lag */
    private record Access(Calls calls, boolean countsChanges, boolean isExact) {
        Access() {
            this(new Calls(new AtomicLong(), ConcurrentHashMap.newKeySet()), false, false);
        }

        void change(Runnable call) {
            if (countsChanges) {
                calls.count(call);
            } else {
                call.run();
            }
        }
    }

    private interface IoCall<T> {
        T call() throws IOException;
    }

    private interface IoAction {
        void run() throws IOException;
    }

    private record RealFile(Path path, FileChannel channel, Access access) implements DiskFile {
        @Override
        public long size() {
            return call("measure", path, channel::size);
        }

        @Override
        public void read(long offset, ByteBuffer into) {
            IoAction read = access.isExact
                    ? () -> BadSectors.readExactly(channel::read, offset, into)
                    : () -> BadSectors.read(channel::read, this::size, offset, into);
            access.calls.count(() -> run("read", path, read));
        }

        @Override
        public void write(long offset, ByteBuffer bytes) {
            long origin = offset - bytes.position();
            access.change(() -> run("write", path, () -> {
                while (bytes.hasRemaining()) {
                    channel.write(bytes, origin + bytes.position());
                }
            }));
        }

        @Override
        public MemorySegment map(long offset, long sizeBytes, Arena arena) {
            return call("map", path, () -> channel.map(FileChannel.MapMode.READ_ONLY, offset, sizeBytes, arena));
        }

        @Override
        public void sync() {
            access.change(() -> run("sync", path, () -> channel.force(false)));
        }

        @Override
        public void close() {
            run("close", path, channel::close);
        }
    }
}
