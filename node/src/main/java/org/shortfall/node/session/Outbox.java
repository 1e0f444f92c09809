package org.shortfall.node.session;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.shortfall.protocol.service.Failure;
import org.shortfall.protocol.wire.ReasonLists;
import org.shortfall.protocol.wire.Response;
import org.shortfall.protocol.wire.ResponseCodec;
import org.shortfall.transport.Connection;
import org.shortfall.transport.SendBudget;

/** Sends one connection's responses. Those that may be long wait their turn and go in parts, which short ones pass. */
final class Outbox {
    static final int PART_BYTES = 128 << 10;
    static final long MAX_WAITING_BYTES = 32 << 20;

    private static final Failure TOO_SLOW = Failure.unavailable("the client is not reading fast enough");

    /** All connections share it, as they share the process's heap. */
    private static final SendBudget BUDGET = SendBudget.ofHeap();

    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    private record Waiting(byte[] frame, Runnable end) {}

    private final Connection connection;
    private final BooleanSupplier isCurrent;
    private final AtomicLong waitingBytes = new AtomicLong();
    private final Queue<Waiting> waiting = new ArrayDeque<>();
    private int sentOfFirst;
    /** Null unless the client keeps reasons between frames. */
    private @Nullable ReasonLists keptReasons;

    /** @param isCurrent false once accounts may have left the shard, when nothing that it says would be right for this client */
    Outbox(Connection connection, BooleanSupplier isCurrent) {
        this.isCurrent = isCurrent;
        this.connection = connection;
        connection.whenClosed(this::sendParts);
    }

    /** Any thread. */
    void send(Response response) {
        send(ResponseCodec.encode(response));
    }

    /** On the loop, for a response that may have answers. */
    void sendResult(Response response) {
        if (response instanceof Response.Changed) {
            sendLong(response);
            return;
        }
        send(ResponseCodec.encode(response, keptReasons == null ? new ReasonLists() : keptReasons));
        if (keptReasons != null && keptReasons.isFull()) {
            renumberReasons();
        }
    }

    /** On the loop. */
    void renumberReasons() {
        keptReasons = new ReasonLists();
        send(new Response.ReasonsRenumbered());
    }

    private void send(byte[] frame) {
        if (isCurrent.getAsBoolean()) {
            connection.send(frame);
        } else {
            onLoop(connection::close);
        }
    }

    /** Any thread; one thread's stream events keep their order. If too much waits, fails the call and returns false. */
    boolean sendLong(Response response) {
        boolean isEvent = response instanceof Response.Streamed || response instanceof Response.StreamGap;
        boolean isFull = waitingBytes.get() >= MAX_WAITING_BYTES;
        if (isEvent && isFull) {
            return refuse(response);
        }
        byte[] frame = ResponseCodec.encode(response);
        if (!isEvent && frame.length <= PART_BYTES) {
            send(frame);
            return true;
        }
        // A reader that keeps up needs none of the budget, and so can't be harmed by those who don't.
        boolean needsLease = waitingBytes.get() + frame.length > PART_BYTES;
        SendBudget.Lease lease = needsLease && !isFull ? BUDGET.lease(frame.length, connection::close) : null;
        if (needsLease && lease == null) {
            return refuse(response);
        }
        if (lease == null && !connection.hold(frame.length)) {
            return false;
        }
        waitingBytes.addAndGet(frame.length);
        onLoop(() -> {
            waiting.add(new Waiting(frame, lease == null ? () -> connection.release(frame.length) : lease::end));
            sendParts();
        });
        return true;
    }

    private boolean refuse(Response response) {
        send(new Response.Failed(response.id(), TOO_SLOW));
        return false;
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
            byte[] frame = waiting.element().frame;
            int end = Math.min(frame.length, sentOfFirst + PART_BYTES);
            boolean last = end == frame.length;
            Response part = new Response.Part(last, Arrays.copyOfRange(frame, sentOfFirst, end));
            waitingBytes.addAndGet((long) sentOfFirst - end);
            sentOfFirst = last ? 0 : end;
            if (last) {
                waiting.remove().end.run();
            }
            // This comes last, as it may close the connection and so empty the queue.
            send(part);
        }
        while (!waiting.isEmpty() && !connection.isOpen()) {
            waiting.remove().end.run();
        }
    }
}
