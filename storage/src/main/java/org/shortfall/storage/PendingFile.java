package org.shortfall.storage;

import java.nio.ByteBuffer;

/** A file that is written under a temporary name, and appears whole or not at all. */
public final class PendingFile implements AutoCloseable {
    /** A journal sync can wait for whatever else the disk has queued, so little is ever queued. */
    static final int SYNC_EVERY_BYTES = 512 * 1024;

    private static final String SUFFIX = ".tmp";

    private final Disk disk;
    private final String name;
    private final String temporaryName;
    private final DiskFile file;
    private long size;
    private long unsyncedBytes;
    private boolean closed;

    public PendingFile(Disk disk, String name) {
        this.disk = disk;
        this.name = name;
        String free = name + SUFFIX;
        // An abandoned transfer of the same snapshot may still be open.
        while (disk.exists(free)) {
            free += SUFFIX;
        }
        this.temporaryName = free;
        this.file = disk.create(temporaryName);
    }

    public static void deleteLeftovers(Disk disk) {
        disk.list().stream().filter(name -> name.endsWith(SUFFIX)).forEach(disk::delete);
    }

    static boolean isPublished(String name) {
        return !name.endsWith(SUFFIX);
    }

    public static void copy(Disk from, String fromName, Disk to, String toName) {
        copy(from, fromName, to, toName, Long.MAX_VALUE);
    }

    /** Copies only the start of a file that is longer. */
    static void copy(Disk from, String fromName, Disk to, String toName, long mostBytes) {
        try (DiskFile source = from.open(fromName);
                PendingFile copy = new PendingFile(to, toName)) {
            long bytes = Math.min(source.size(), mostBytes);
            ByteBuffer chunk = ByteBuffer.allocate((int) Math.min(bytes, SYNC_EVERY_BYTES));
            while (copy.size < bytes) {
                source.read(copy.size, chunk.clear().limit((int) Math.min(chunk.capacity(), bytes - copy.size)));
                copy.append(chunk.flip());
            }
            copy.publish();
        }
    }

    /** Returns false if the file's owner has deleted it. */
    static boolean copyIfStillThere(Disk from, String name, Disk to, long mostBytes) {
        try {
            copy(from, name, to, name, mostBytes);
            return true;
        } catch (StorageException e) {
            if (from.exists(name)) {
                throw e;
            }
            return false;
        }
    }

    public long size() {
        return size;
    }

    public void append(ByteBuffer bytes) {
        write(size, bytes);
    }

    public void write(long offset, ByteBuffer bytes) {
        int count = bytes.remaining();
        file.write(offset, bytes);
        size = Math.max(size, offset + count);
        unsyncedBytes += count;
        if (unsyncedBytes >= SYNC_EVERY_BYTES) {
            file.sync();
            unsyncedBytes = 0;
        }
    }

    /** Opens what has been written so far. */
    public DiskFile reopen() {
        return disk.open(temporaryName);
    }

    public void publish() {
        file.sync();
        file.close();
        closed = true;
        disk.rename(temporaryName, name);
        disk.syncFolder();
    }

    /** Abandons the file, unless it was published. */
    @Override
    public void close() {
        if (!closed) {
            closed = true;
            file.close();
            disk.delete(temporaryName);
        }
    }
}
