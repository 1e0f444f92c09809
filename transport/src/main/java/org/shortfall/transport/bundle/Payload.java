package org.shortfall.transport.bundle;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.CorruptedFrameException;
import java.util.List;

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

    static Payload read(ByteBuf frame) {
        Payload payload =
                new Payload(frame.readLong(), frame.readByte(), frame.readUnsignedShort(), ByteBufUtil.getBytes(frame));
        if (payload.count < 1 || payload.count > MAX_COUNT || payload.bytes.length > Shape.MAX_SEGMENT_BYTES) {
            throw new CorruptedFrameException(payload.bytes.length + " bytes stand for " + payload.count + " segments");
        }
        return payload;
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
