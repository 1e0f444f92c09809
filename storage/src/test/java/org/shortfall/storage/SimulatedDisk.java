package org.shortfall.storage;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Consumer;

/** A disk in memory that fails on demand, the same way each time for a seed. */
public final class SimulatedDisk implements Disk {
    private final Random random;
    private Map<String, SimulatedFile> files = new TreeMap<>();
    private Map<String, SimulatedFile> durableFiles = new TreeMap<>();
    private final List<Change> unsyncedChanges = new ArrayList<>();
    private long operations;
    private long crashAt = Long.MAX_VALUE;
    private long capacityBytes = Long.MAX_VALUE;
    private boolean failNextSync;
    private boolean locked;
    private int process;
    private OptionalLong oldestRead = OptionalLong.empty();

    /** Only a sync of the folder in which it was made makes a change durable. A subfolder is a prefix of names. */
    private record Change(String folder, Consumer<Map<String, SimulatedFile>> effect) {}

    /** The simulated process died. Every call throws this until the disk's owner says how. */
    public static final class Crash extends Error {}

    public SimulatedDisk(long seed) {
        this.random = new Random(seed);
    }

    /** It only says so: the caller holds up the thread. */
    public void setOldestRead(OptionalLong serial) {
        oldestRead = serial;
    }

    @Override
    public OptionalLong oldestRead() {
        return oldestRead;
    }

    /** How many creates, writes, syncs, renames and deletes there have been. */
    public long operations() {
        return operations;
    }

    /** Lets this many more operations succeed, then throws {@link Crash}. */
    public void crashAfter(long count) {
        crashAt = operations + count;
    }

    /** Ends the process: its files and its lock are closed, but the page cache survives. */
    public void killProcess() {
        process++;
        locked = false;
        crashAt = Long.MAX_VALUE;
    }

    /** Ends the process, and keeps any subset of the unsynced pages and folder changes. */
    public void losePower() {
        killProcess();
        unsyncedChanges.stream()
                .filter(_ -> random.nextBoolean())
                .forEach(change -> change.effect.accept(durableFiles));
        unsyncedChanges.clear();
        durableFiles.values().forEach(file -> file.losePower(random));
        files = new TreeMap<>(durableFiles);
    }

    public void flipBit(String name, long bit) {
        find(name).flipBit(bit);
    }

    public long sizeOf(String name) {
        return find(name).size();
    }

    public long usedBytes() {
        return files.values().stream().mapToLong(SimulatedFile::size).sum();
    }

    /** Writes that would grow the files past this fail. */
    public void setCapacityBytes(long bytes) {
        capacityBytes = bytes;
    }

    public void failNextSync() {
        failNextSync = true;
    }

    /** A backup of all files as they can be read now. */
    public SimulatedDisk copy() {
        SimulatedDisk copy = new SimulatedDisk(random.nextLong());
        copy.restore(this);
        return copy;
    }

    /** Ends the process, and replaces all files with a backup's. */
    public void restore(SimulatedDisk backup) {
        wipe();
        backup.files.forEach((name, file) -> files.put(name, file.durableCopy()));
        durableFiles = new TreeMap<>(files);
    }

    /** Ends the process, and leaves the disk empty. */
    public void wipe() {
        killProcess();
        unsyncedChanges.clear();
        files = new TreeMap<>();
        durableFiles = new TreeMap<>();
    }

    @Override
    public List<String> list() {
        return list("");
    }

    @Override
    public boolean exists(String name) {
        return files.containsKey(name) || !list(name + "/").isEmpty();
    }

    @Override
    public DiskFile create(String name) {
        if (exists(name)) {
            throw new StorageException("Can't create " + name + ": it exists");
        }
        SimulatedFile file = new SimulatedFile();
        change(name, folder -> folder.put(name, file));
        return new Handle(file);
    }

    @Override
    public DiskFile open(String name) {
        return new Handle(find(name));
    }

    @Override
    public void rename(String from, String to) {
        SimulatedFile file = find(from);
        change(from, folder -> {
            folder.values().remove(file);
            folder.put(to, file);
        });
    }

    @Override
    public void delete(String name) {
        SimulatedFile file = find(name);
        change(name, folder -> folder.remove(name, file));
    }

    @Override
    public void syncFolder() {
        sync("");
    }

    @Override
    public Disk subfolder(String name) {
        return new Subfolder(name + "/");
    }

    @Override
    public long freeBytes() {
        return Math.max(0, capacityBytes - usedBytes());
    }

    @Override
    public Lock lock() {
        if (locked) {
            throw new StorageException(this + " is in use by a running node");
        }
        locked = true;
        int owner = process;
        return () -> locked &= owner != process;
    }

    @Override
    public String toString() {
        return "the simulated disk";
    }

    private SimulatedFile find(String name) {
        SimulatedFile file = files.get(name);
        if (file == null) {
            throw new StorageException("Can't open " + name + ": no such file");
        }
        return file;
    }

    private List<String> list(String folder) {
        return files.keySet().stream()
                .filter(name -> folderOf(name).equals(folder))
                .map(name -> name.substring(folder.length()))
                .toList();
    }

    private static String folderOf(String name) {
        return name.substring(0, name.lastIndexOf('/') + 1);
    }

    private void change(String name, Consumer<Map<String, SimulatedFile>> effect) {
        operate();
        effect.accept(files);
        unsyncedChanges.add(new Change(folderOf(name), effect));
    }

    private void sync(String folder) {
        operate();
        failSyncIfDue(() -> {});
        unsyncedChanges.stream()
                .filter(change -> change.folder.equals(folder))
                .forEach(change -> change.effect.accept(durableFiles));
        unsyncedChanges.removeIf(change -> change.folder.equals(folder));
    }

    private void operate() {
        if (operations >= crashAt) {
            throw new Crash();
        }
        operations++;
    }

    private void failSyncIfDue(Runnable effect) {
        if (failNextSync) {
            failNextSync = false;
            effect.run();
            throw new StorageException("Can't sync: Input/output error");
        }
    }

    private final class Subfolder implements Disk {
        private final SimulatedDisk disk = SimulatedDisk.this;
        private final String prefix;

        Subfolder(String prefix) {
            this.prefix = prefix;
        }

        @Override
        public List<String> list() {
            return disk.list(prefix);
        }

        @Override
        public boolean exists(String name) {
            return disk.exists(prefix + name);
        }

        @Override
        public DiskFile create(String name) {
            return disk.create(prefix + name);
        }

        @Override
        public DiskFile open(String name) {
            return disk.open(prefix + name);
        }

        @Override
        public void rename(String from, String to) {
            disk.rename(prefix + from, prefix + to);
        }

        @Override
        public void delete(String name) {
            disk.delete(prefix + name);
        }

        @Override
        public void syncFolder() {
            disk.sync(prefix);
        }

        @Override
        public Disk subfolder(String name) {
            return disk.subfolder(prefix + name);
        }

        @Override
        public long freeBytes() {
            return disk.freeBytes();
        }

        @Override
        public Lock lock() {
            return disk.lock();
        }

        @Override
        public String toString() {
            return prefix + " on " + disk;
        }
    }

    private final class Handle implements DiskFile {
        private final SimulatedFile file;
        private final int owner = process;
        private boolean closed;

        Handle(SimulatedFile file) {
            this.file = file;
        }

        @Override
        public long size() {
            requireOpen();
            return file.size();
        }

        @Override
        public void read(long offset, ByteBuffer into) {
            requireOpen();
            file.read(offset, into);
        }

        @Override
        public void write(long offset, ByteBuffer bytes) {
            requireOpen();
            operate();
            long growth = offset + bytes.remaining() - file.size();
            if (growth > 0 && growth > capacityBytes - usedBytes()) {
                int fitting = (int) Math.max(0, file.size() + Math.max(0, capacityBytes - usedBytes()) - offset);
                file.write(offset, bytes.slice(bytes.position(), fitting));
                throw new StorageException("Can't write: No space left on device");
            }
            file.write(offset, bytes);
        }

        @Override
        public void sync() {
            requireOpen();
            operate();
            failSyncIfDue(file::failSync);
            file.sync();
        }

        @Override
        public void close() {
            closed = true;
        }

        private void requireOpen() {
            if (owner != process) {
                throw new Crash();
            }
            if (closed) {
                throw new StorageException("The file is closed");
            }
        }
    }
}
