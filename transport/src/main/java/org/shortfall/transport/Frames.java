package org.shortfall.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import org.shortfall.model.InvalidInputException;

/** On every socket a frame is a 4-byte length and that many bytes. */
final class Frames {
    static final int MAX_MESSAGE_BYTES = 16 << 20;

    private Frames() {}

    static void decodeOn(Channel channel) {
        channel.config().setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(2 << 10, 16 << 10, 256 << 10));
        channel.pipeline()
                .addLast(new LengthFieldBasedFrameDecoder(
                        MAX_MESSAGE_BYTES + Integer.BYTES, 0, Integer.BYTES, 0, Integer.BYTES));
    }

    /** A buffer that holds the length, for the caller to fill with that many bytes. */
    static ByteBuf start(Channel channel, int length) {
        return channel.alloc().ioBuffer(Integer.BYTES + length).writeInt(length);
    }

    static ByteBuf of(Channel channel, byte[] message) {
        return start(channel, message.length).writeBytes(message);
    }

    static void checkSize(int length, int maxBytes) {
        if (length > maxBytes) {
            throw new InvalidInputException("a message of " + length + " bytes is over the limit of " + maxBytes);
        }
    }
}
