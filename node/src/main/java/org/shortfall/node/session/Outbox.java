package org.shortfall.node.session;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import org.shortfall.protocol.service.Failure;
import org.shortfall.protocol.wire.Response;
import org.shortfall.protocol.wire.ResponseCodec;
import org.shortfall.transport.Connection;

/** Sends one connection's responses. Those that may be long wait their turn and go in parts, which short ones pass. */
final class Outbox {
    static final int PART_BYTES = 128 << 10;
    static final long MAX_WAITING_BYTES = 32 << 20;

    private static final Failure TOO_SLOW = Failure.unavailable("the client is not reading fast enough");

    private final Connection connection;
    private final AtomicLong waitingBytes = new AtomicLong();
    private final Queue<byte[]> waiting = new ArrayDeque<>();
    private int sentOfFirst;

    Outbox(Connection connection) {
        this.connection = connection;
    }

    /** Any thread. */
    void send(Response response) {
        connection.send(ResponseCodec.encode(response));
    }

    /** Any thread; one thread's responses keep their order. If too much waits, fails the call and returns false. */
    boolean sendLong(Response response) {
        boolean hasRoom = waitingBytes.get() < MAX_WAITING_BYTES;
        if (hasRoom) {
            byte[] frame = ResponseCodec.encode(response);
            waitingBytes.addAndGet(frame.length);
            onLoop(() -> {
                waiting.add(frame);
                sendParts();
            });
        } else {
            send(new Response.Failed(response.id(), TOO_SLOW));
        }
        return hasRoom;
    }

    /** Any thread. */
    void onLoop(Runnable task) {
        try {
            connection.loop().execute(task);
        } catch (RejectedExecutionException _) {
            // The node is stopping, and the connection has closed with its loop.
        }
    }

    /** On the loop. */
    void sendParts() {
        while (!waiting.isEmpty() && connection.isWritable()) {
            byte[] frame = waiting.element();
            int end = Math.min(frame.length, sentOfFirst + PART_BYTES);
            boolean last = end == frame.length;
            send(new Response.Part(last, Arrays.copyOfRange(frame, sentOfFirst, end)));
            waitingBytes.addAndGet((long) sentOfFirst - end);
            sentOfFirst = last ? 0 : end;
            if (last) {
                waiting.remove();
            }
        }
    }
}
