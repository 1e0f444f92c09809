package org.shortfall.transport.bundle;

import java.nio.ByteBuffer;
import java.util.List;

/** A message to send, in the parts that its sender had at hand. They are first joined in a segment. */
public record Outgoing(List<byte[]> parts, int length) {
    public static Outgoing of(List<byte[]> parts) {
        int length = 0;
        for (byte[] part : parts) {
            length = Math.addExact(length, part.length);
        }
        return new Outgoing(parts, length);
    }

    /** Copies from the offset on, as much as fits, and returns how much that was. */
    int copy(int offset, ByteBuffer to) {
        int startPosition = to.position();
        int partStart = 0;
        for (byte[] part : parts) {
            int skipped = Math.clamp(offset - partStart, 0, part.length);
            to.put(part, skipped, Math.min(part.length - skipped, to.remaining()));
            partStart += part.length;
        }
        return to.position() - startPosition;
    }
}
