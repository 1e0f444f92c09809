package org.shortfall.storage;

import java.nio.ByteBuffer;

/** An open file. Writes are durable only after {@link #sync()}. */
public interface DiskFile extends AutoCloseable {
    long size();

    /** Fills {@code into}, stopping short only at the end of the file. */
    void read(long offset, ByteBuffer into);

    /** Writes all that remains in {@code bytes}. */
    void write(long offset, ByteBuffer bytes);

    void sync();

    @Override
    void close();
}
