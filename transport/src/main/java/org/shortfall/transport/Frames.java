package org.shortfall.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.codec.TooLongFrameException;
import java.nio.ByteOrder;
import org.shortfall.model.InvalidInputException;

/** On every socket a frame is a 4-byte length and that many bytes. */
final class Frames {
    static final int MAX_MESSAGE_BYTES = 16 << 20;

    /** Enough for a greeting or a token. Nothing longer is kept for a caller that has not shown who it is. */
    static final int MAX_STRANGERS_BYTES = 4 << 10;

    private Frames() {}

    private static final class Decoder extends LengthFieldBasedFrameDecoder {
        int mostBytes = MAX_STRANGERS_BYTES;

        Decoder() {
            super(MAX_MESSAGE_BYTES + Integer.BYTES, 0, Integer.BYTES, 0, Integer.BYTES);
        }

        @Override
        protected long getUnadjustedFrameLength(ByteBuf bytes, int offset, int length, ByteOrder order) {
            long announced = super.getUnadjustedFrameLength(bytes, offset, length, order);
            if (announced > mostBytes) {
                bytes.skipBytes(bytes.readableBytes());
                throw new TooLongFrameException("a frame is over the limit of " + mostBytes + " bytes");
            }
            return announced;
        }

        int heldBytes() {
            return internalBuffer().capacity();
        }
    }

    static void decodeOn(Channel channel) {
        channel.config().setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(2 << 10, 16 << 10, 256 << 10));
        channel.pipeline().addLast(new Decoder());
    }

    /** Takes frames of any size from now on. On the channel's loop. */
    static void trust(Channel channel) {
        Decoder decoder = channel.pipeline().get(Decoder.class);
        if (decoder != null) {
            decoder.mostBytes = MAX_MESSAGE_BYTES;
        }
    }

    /** The memory that holds the start of a frame. On the channel's loop. */
    static int unfinishedBytes(Channel channel) {
        Decoder decoder = channel.pipeline().get(Decoder.class);
        return decoder == null ? 0 : decoder.heldBytes();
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
