package org.shortfall.storage;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;

/** An open file. Writes are durable only after {@link #sync()}. */
public interface DiskFile extends AutoCloseable {
    long size();

    /** Fills {@code into}, stopping short only at the end of the file. */
    void read(long offset, ByteBuffer into);

    /** Writes all that remains in {@code bytes}. */
    void write(long offset, ByteBuffer bytes);

    /** Bytes that will never change, for reading until the arena is closed. A real file's stay out of the heap. */
    default MemorySegment map(long offset, long sizeBytes, Arena arena) {
        ByteBuffer copy = ByteBuffer.allocate(Math.toIntExact(sizeBytes));
        read(offset, copy);
        return MemorySegment.ofArray(copy.array());
    }

    void sync();

    @Override
    void close();
}
