package org.shortfall.storage;

import java.nio.ByteBuffer;

/** A snapshot file's raw bytes, for a peer's {@link SnapshotReceiver}. They stay readable until this is closed. */
public final class SnapshotSource implements AutoCloseable {
    private final DiskFile file;

    SnapshotSource(DiskFile file) {
        this.file = file;
    }

    public long size() {
        return file.size();
    }

    /** Fills {@code into}, stopping short only at the end of the file. */
    public void read(long offset, ByteBuffer into) {
        file.read(offset, into);
    }

    @Override
    public void close() {
        file.close();
    }
}
