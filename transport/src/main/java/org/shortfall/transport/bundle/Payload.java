package org.shortfall.transport.bundle;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.CorruptedFrameException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The XOR of {@code count} consecutive segments, each padded with zeros to the longest. With a count of one it is the
 * segment itself.
 *
 * @param lengths the XOR of their lengths
 */
@SuppressWarnings("ArrayRecordComponent") // never compared
record Payload(long first, int count, int lengths, byte[] bytes) {
    static final int MAX_COUNT = 8;
    private static final int HEADER_BYTES = Long.BYTES + Byte.BYTES + Short.BYTES;

    static Payload segment(long number, byte[] bytes) {
        return new Payload(number, 1, bytes.length, bytes);
    }

    /** The parity of consecutive segments. */
    static Payload parity(List<Payload> group) {
        return group.size() == 1 ? group.getFirst() : xor(group.getFirst().first(), group.size(), group);
    }

    static Payload xor(long first, int count, List<Payload> parts) {
        byte[] sum = new byte
                [parts.stream().mapToInt(part -> part.bytes.length).max().orElseThrow()];
        int lengths = 0;
        for (Payload part : parts) {
            lengths ^= part.lengths;
            byte[] bytes = part.bytes;
            for (int i = 0; i < bytes.length; i++) {
                sum[i] ^= bytes[i];
            }
        }
        return new Payload(first, count, lengths, sum);
    }

    /** Null if all its segments come before the given one, as with most copies and parities. */
    static @Nullable Payload readUnlessBefore(long wanted, ByteBuf frame) {
        long first = frame.readLong();
        int count = frame.readByte();
        int lengths = frame.readUnsignedShort();
        if (count < 1 || count > MAX_COUNT || frame.readableBytes() > Shape.MAX_SEGMENT_BYTES) {
            throw new CorruptedFrameException(frame.readableBytes() + " bytes stand for " + count + " segments");
        }
        return first + count <= wanted ? null : new Payload(first, count, lengths, ByteBufUtil.getBytes(frame));
    }

    long end() {
        return first + count;
    }

    int weightBytes() {
        return bytes.length + Shape.OVERHEAD_BYTES;
    }

    int encodedBytes() {
        return HEADER_BYTES + bytes.length;
    }

    void write(ByteBuf frame) {
        frame.writeLong(first).writeByte(count).writeShort(lengths).writeBytes(bytes);
    }
}
