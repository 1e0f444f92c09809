package org.shortfall.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * Makes a sector that a disk reports as damaged read as zeros. Every file has checksums, so it is then found and mended just as
 * damage that the disk has not noticed.
 */
final class BadSectors {
    /** EIO, and the two errors of file systems that have checksums of their own. Java gives only their words, which the launcher keeps in English. */
    private static final Set<String> DAMAGE =
            Set.of("Input/output error", "I/O error", "Bad message", "Structure needs cleaning");

    /** As {@link java.nio.channels.FileChannel#read(ByteBuffer, long)}. */
    interface Reader {
        int read(ByteBuffer into, long offset) throws IOException;
    }

    private BadSectors() {}

    /** As {@link DiskFile#read}. A read that fails is tried again, a block at a time. */
    static void read(Reader file, LongSupplier size, long offset, ByteBuffer into) throws IOException {
        int start = into.position();
        if (tryRead(file, offset, into)) {
            return;
        }
        into.position(start);
        long end = Math.min(offset + into.remaining(), size.getAsLong());
        for (long at = offset; at < end; ) {
            int count = (int) Math.min(end - at, Block.BYTES - at % Block.BYTES);
            if (tryRead(file, at, into.slice(into.position(), count))) {
                into.position(into.position() + count);
            } else {
                into.put(new byte[count]);
            }
            at += count;
        }
    }

    static void readExactly(Reader file, long offset, ByteBuffer into) throws IOException {
        long origin = offset - into.position();
        while (into.hasRemaining() && file.read(into, origin + into.position()) >= 0) {}
    }

    private static boolean tryRead(Reader file, long offset, ByteBuffer into) throws IOException {
        try {
            readExactly(file, offset, into);
            return true;
        } catch (IOException e) {
            if (!DAMAGE.contains(String.valueOf(e.getMessage()))) {
                throw e;
            }
            return false;
        }
    }
}
