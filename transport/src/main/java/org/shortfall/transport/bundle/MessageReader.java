package org.shortfall.transport.bundle;

import io.netty.handler.codec.CorruptedFrameException;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Joins what {@link Segmenter} cut. */
final class MessageReader {
    private final int maxMessageBytes;
    private final Consumer<byte[]> sink;
    private byte @Nullable [] message;
    private int filled;

    MessageReader(int maxMessageBytes, Consumer<byte[]> sink) {
        this.maxMessageBytes = maxMessageBytes;
        this.sink = sink;
    }

    void read(byte[] bytes) {
        ByteBuffer segment = ByteBuffer.wrap(bytes);
        while (segment.hasRemaining()) {
            byte[] current = message != null ? message : allocate(segment.getInt());
            int length = Math.min(segment.remaining(), current.length - filled);
            segment.get(current, filled, length);
            filled += length;
            message = current;
            if (filled == current.length) {
                message = null;
                filled = 0;
                sink.accept(current);
            }
        }
    }

    private byte[] allocate(int length) {
        if (length < 0 || length > maxMessageBytes) {
            throw new CorruptedFrameException("a message of " + length + " bytes is outside the limit");
        }
        return new byte[length];
    }
}
