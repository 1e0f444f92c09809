package org.shortfall.storage;

import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Treats some files as {@link FileDisk} does when every read of them gives EIO. */
final class BadSectorDisk implements Disk {
    final Set<String> unreadable;

    private final Disk disk;
    private final boolean isExact;

    BadSectorDisk(Disk disk) {
        this(disk, new HashSet<>(), false);
    }

    private BadSectorDisk(Disk disk, Set<String> unreadable, boolean isExact) {
        this.disk = disk;
        this.unreadable = unreadable;
        this.isExact = isExact;
    }

    @Override
    public Disk exactView() {
        return new BadSectorDisk(disk, unreadable, true);
    }

    @Override
    public DiskFile open(String name) {
        if (!unreadable.contains(name)) {
            return disk.open(name);
        } else if (isExact) {
            throw new StorageException("Can't read " + name + ": Input/output error");
        }
        DiskFile zeros = new SimulatedDisk(0).create(name);
        try (DiskFile file = disk.open(name)) {
            zeros.write(0, ByteBuffer.allocate((int) file.size()));
        }
        return zeros;
    }

    @Override
    public List<String> list() {
        return disk.list();
    }

    @Override
    public boolean exists(String name) {
        return disk.exists(name);
    }

    @Override
    public DiskFile create(String name) {
        return disk.create(name);
    }

    @Override
    public void rename(String from, String to) {
        disk.rename(from, to);
    }

    @Override
    public void delete(String name) {
        disk.delete(name);
    }

    @Override
    public void syncFolder() {
        disk.syncFolder();
    }

    @Override
    public Disk subfolder(String name) {
        return disk.subfolder(name);
    }

    @Override
    public long freeBytes() {
        return disk.freeBytes();
    }

    @Override
    public Lock lock() {
        return disk.lock();
    }
}
