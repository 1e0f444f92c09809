package org.shortfall.protocol;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** How a ledger's chunks lie in a snapshot file: each after its length, and a length of -1 at the end. */
public final class SnapshotChunks {
    private static final int END = -1;

    private SnapshotChunks() {}

    public static void write(OutputStream file, byte[] chunk) {
        write(file, chunk.length, chunk);
    }

    public static void end(OutputStream file) {
        write(file, END, new byte[0]);
    }

    /** The next chunk, or null after the last. */
    public static byte @Nullable [] read(InputStream file) {
        try {
            int length = new DataInputStream(file).readInt();
            if (length == END) {
                return null;
            }
            byte[] chunk = new byte[length];
            new DataInputStream(file).readFully(chunk);
            return chunk;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void write(OutputStream file, int length, byte[] chunk) {
        try {
            file.write(ByteBuffer.allocate(Integer.BYTES).putInt(length).array());
            file.write(chunk);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
