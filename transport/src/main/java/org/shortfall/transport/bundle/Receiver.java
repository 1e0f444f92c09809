package org.shortfall.transport.bundle;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.CorruptedFrameException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Takes segments and parities in any order and any number of times, and gives each message once. */
final class Receiver {
    private final boolean ordered;
    private final long maxHeldBytes;
    private final MessageReader reader;

    /** Those past a gap, and the last few before it, which a parity may need. */
    private final Map<Long, Payload> segments = new HashMap<>();

    private final TreeMap<Long, Payload> parities = new TreeMap<>();
    private long heldBytes;
    private long firstMissing;

    Receiver(Shape shape, Consumer<byte[]> sink) {
        ordered = shape.ordered();
        // Twice what a sender can have outstanding with its parities.
        maxHeldBytes =
                4L * (shape.windowBytes() + shape.maxMessageBytes() + Payload.MAX_COUNT * Shape.MAX_SEGMENT_BYTES);
        reader = new MessageReader(shape.maxMessageBytes(), sink);
    }

    long firstMissing() {
        return firstMissing;
    }

    void accept(ByteBuf frame) {
        Payload payload = Payload.readUnlessBefore(firstMissing, frame);
        if (payload == null) {
            return;
        }
        if (payload.count() == 1) {
            addSegment(payload);
        } else if (parities.putIfAbsent(payload.first(), payload) == null) {
            heldBytes += payload.weightBytes();
        }
        Map.Entry<Long, Payload> covering = parities.floorEntry(payload.first());
        if (covering != null && payload.first() < covering.getValue().end()) {
            repair(covering.getValue());
        }
        advance();
        if (heldBytes > maxHeldBytes) {
            throw new CorruptedFrameException("the sender has overrun its window");
        }
    }

    private void addSegment(Payload segment) {
        if (segments.putIfAbsent(segment.first(), segment) == null) {
            heldBytes += segment.weightBytes();
            if (!ordered) {
                reader.read(segment.bytes());
            }
        }
    }

    /** Rebuilds the group's missing segment, if just one is missing. */
    private void repair(Payload parity) {
        List<Payload> parts = new ArrayList<>(List.of(parity));
        long missing = -1;
        for (long number = parity.first(); number < parity.end(); number++) {
            Payload segment = segments.get(number);
            if (segment == null) {
                missing = number;
            } else {
                parts.add(segment);
            }
        }
        if (parts.size() < parity.count()) {
            return;
        }
        parities.remove(parity.first());
        heldBytes -= parity.weightBytes();
        if (missing >= 0) {
            Payload rebuilt = Payload.xor(missing, 1, parts);
            addSegment(Payload.segment(missing, Arrays.copyOf(rebuilt.bytes(), rebuilt.lengths())));
        }
    }

    private void advance() {
        for (Payload next = segments.get(firstMissing); next != null; next = segments.get(firstMissing)) {
            Payload expired = segments.remove(firstMissing - Payload.MAX_COUNT);
            heldBytes -= expired == null ? 0 : expired.weightBytes();
            firstMissing++;
            if (ordered) {
                reader.read(next.bytes());
            }
        }
    }
}
