package org.shortfall.transport.bundle;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;

/** Queues messages, and cuts them into segments. A message is a 4-byte length, which is never split, and its bytes. */
final class Segmenter {
    private final boolean splitsMessages;
    private final ArrayDeque<Outgoing> messages = new ArrayDeque<>();
    private boolean headStarted;
    private int headOffset;
    private long queuedBytes;

    Segmenter(boolean splitsMessages) {
        this.splitsMessages = splitsMessages;
    }

    void add(Outgoing message) {
        messages.add(message);
        queuedBytes += Integer.BYTES + message.length();
    }

    long queuedBytes() {
        return queuedBytes;
    }

    long weightBytes() {
        return queuedBytes + (long) Shape.OVERHEAD_BYTES * messages.size();
    }

    /** The next segment, of at most {@code maxBytes} unless that would split a message that must stay whole. */
    byte[] cut(int maxBytes) {
        ByteBuffer segment = ByteBuffer.allocate(nextLength(maxBytes));
        while (segment.hasRemaining()) {
            Outgoing head = messages.getFirst();
            if (!headStarted) {
                segment.putInt(head.length());
                headStarted = true;
            }
            headOffset += head.copy(headOffset, segment);
            if (headOffset == head.length()) {
                messages.removeFirst();
                headStarted = false;
                headOffset = 0;
            }
        }
        queuedBytes -= segment.capacity();
        return segment.array();
    }

    private int nextLength(int maxBytes) {
        int length = headStarted ? -Integer.BYTES - headOffset : 0;
        for (Outgoing message : messages) {
            int withMessage = length + Integer.BYTES + message.length();
            if (withMessage > maxBytes) {
                if (splitsMessages && length + Integer.BYTES <= maxBytes) {
                    return maxBytes;
                }
                return length > 0 ? length : withMessage;
            }
            length = withMessage;
        }
        return length;
    }
}
