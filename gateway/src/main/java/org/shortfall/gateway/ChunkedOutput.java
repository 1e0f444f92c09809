package org.shortfall.gateway;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.handler.codec.http.DefaultHttpContent;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Sends text a piece at a time and waits for each, so a reader holds one piece however long the whole is. */
final class ChunkedOutput extends OutputStream {
    private static final int PIECE_BYTES = 32 << 10;

    private final Channel channel;
    private final Runnable requireAccess;
    private final ByteArrayOutputStream piece = new ByteArrayOutputStream();
    private LongSupplier deadlineNs = System::nanoTime;
    private long piecesSent;

    /** @param requireAccess is run before each piece, and throws {@link HttpFailure} once the reader's token has ended */
    ChunkedOutput(Channel channel, Runnable requireAccess) {
        this.requireAccess = requireAccess;
        this.channel = channel;
    }

    /** It is asked as each piece is sent. Writing fails if the reader has not taken the piece by then. */
    void setDeadline(LongSupplier ns) {
        deadlineNs = ns;
    }

    long piecesSent() {
        return piecesSent;
    }

    @Override
    public void write(int value) {
        piece.write(value);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        piece.write(bytes, offset, length);
        if (piece.size() >= PIECE_BYTES) {
            send();
        }
    }

    /** Sends what has gathered. Flushing and closing do nothing, as the JSON writer does both after every value. */
    void send() throws IOException {
        requireAccess.run();
        long leftNs = deadlineNs.getAsLong() - System.nanoTime();
        ChannelFuture written =
                channel.writeAndFlush(new DefaultHttpContent(Unpooled.wrappedBuffer(piece.toByteArray())));
        piece.reset();
        piecesSent++;
        if (!written.awaitUninterruptibly(Math.max(0, leftNs), TimeUnit.NANOSECONDS) || !written.isSuccess()) {
            throw new IOException("the reader did not keep up");
        }
    }
}
