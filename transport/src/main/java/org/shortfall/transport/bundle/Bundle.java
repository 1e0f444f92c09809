package org.shortfall.transport.bundle;

import io.netty.buffer.ByteBuf;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One end of a bundle. Each message taken arrives exactly once, however lanes stall, close and are replaced. After any
 * other call, its owner calls {@link #poll} soon, and again at the time that poll returns. Times are positive.
 *
 * <p>A frame is its number (0 if it asks for no receipt), a flag and a receipt if set, and then a {@link Payload} if
 * bytes remain. A receipt is the first missing segment and the {@link Receipts}.
 */
public final class Bundle {
    public static final long NEVER = Long.MAX_VALUE;

    private static final long PROBE_INTERVAL_NS = 500_000_000;
    /**
     * How often lanes are probed. They are all probed together, so that it takes one wake-up and one receipt. A quiet
     * lane is probed in every second round.
     */
    private static final long PROBE_ROUND_NS = 375_000_000;

    private static final long MIN_RECEIPT_WAIT_NS = 2_000_000;
    private static final long MAX_RECEIPT_WAIT_NS = 4_000_000;

    /**
     * With a single lane nothing is ever resent, and a receipt only reopens the sender's window. It can therefore wait
     * this long for an outgoing frame to carry it.
     */
    private static final long SINGLE_LANE_RECEIPT_WAIT_NS = 25_000_000;

    private final Shape shape;
    private final Lanes lanes;
    private final Sender sender;
    private final Receiver receiver;
    private final Receipts receipts;
    private long nextFrame = 1;
    private long probedNs;

    public Bundle(Shape shape, Consumer<byte[]> sink) {
        this.shape = shape;
        lanes = new Lanes(shape.lanes());
        sender = new Sender(shape, lanes, this::write);
        receiver = new Receiver(shape, sink);
        receipts = new Receipts(shape.lanes());
    }

    /** Takes the message, unless the window is full. */
    public boolean offer(Outgoing message) {
        if (sender.backlogBytes() >= shape.windowBytes()) {
            return false;
        }
        sender.add(message);
        return true;
    }

    public boolean hasBacklog() {
        return sender.backlogBytes() > 0;
    }

    /** How many have arrived, with none missing before them. */
    public long confirmedSegments() {
        return sender.confirmedSegments();
    }

    public boolean isHalfEmpty() {
        return sender.backlogBytes() <= shape.windowBytes() / 2;
    }

    /** Opens a lane, in place of any that had the index. */
    public void open(int index, LaneOutput wire, long nowNs) {
        close(index);
        lanes.set(index, new Lane(wire, nowNs));
    }

    public void close(int index) {
        Lane lane = lanes.get(index);
        if (lane != null) {
            sender.reclaim(lane);
            lanes.set(index, null);
        }
    }

    /** For how long a lane has failed to work in one direction or the other; {@link #NEVER} if it is closed. */
    public long stalledNs(int index, long nowNs) {
        Lane lane = lanes.get(index);
        return lane == null ? NEVER : Math.max(lane.stalledNs(nowNs), nowNs - lane.heardNs - PROBE_INTERVAL_NS);
    }

    /** Takes a frame from an open lane. Throws if it is malformed. */
    public void receive(int index, ByteBuf frame, long nowNs) {
        Lane lane = lanes.get(index);
        if (lane == null) {
            throw new IllegalStateException("a frame arrived on closed lane " + index);
        }
        lane.heardNs = nowNs;
        long number = frame.readLong();
        if (number != 0) {
            receipts.arrived(index, number, frame.readableBytes(), receiptWaitNs(), nowNs);
        }
        if (frame.readBoolean()) {
            sender.confirmBefore(frame.readLong());
            lanes.confirm(Receipts.read(frame), nowNs);
        }
        if (frame.isReadable()) {
            receiver.accept(frame);
        }
    }

    /**
     * Sends an empty frame on each lane that has been quiet, so that the other end can tell quiet from dead. Returns
     * false, and needs no poll, if it is not yet time.
     */
    public boolean probe(long nowNs) {
        if (nowNs - probedNs < PROBE_ROUND_NS) {
            return false;
        }
        probedNs = nowNs;
        for (int index = 0; index < lanes.count(); index++) {
            Lane lane = lanes.get(index);
            if (lane != null && nowNs - lane.wroteNs >= PROBE_INTERVAL_NS && lane.isEmpty()) {
                write(lane, null, null, nowNs);
            }
        }
        return true;
    }

    /** Sends and flushes all that is due, and returns when more will be. */
    public long poll(long nowNs) {
        long dueNs = sender.poll(nowNs);
        Lane lane = receipts.dueNs() <= nowNs ? lanes.nextForReceipt() : null;
        if (lane != null) {
            writeFrame(lane, 0, null, nowNs);
        }
        lanes.flush();
        return lanes.openCount() == 0 ? NEVER : Math.min(dueNs, receipts.dueNs());
    }

    /** The usual time from sending a frame to its receipt. */
    public long roundTripNs() {
        return lanes.roundTripNs();
    }

    public long leastRoundTripNs() {
        return lanes.leastRoundTripNs();
    }

    /** The most that one packet holds, or 0 until a lane has opened. */
    public int packetBytes() {
        return lanes.packetBytes();
    }

    private long receiptWaitNs() {
        return shape.lanes() == 1
                ? SINGLE_LANE_RECEIPT_WAIT_NS
                : Math.clamp(roundTripNs() / 8, MIN_RECEIPT_WAIT_NS, MAX_RECEIPT_WAIT_NS);
    }

    private void write(Lane lane, @Nullable Payload payload, @Nullable SentSegment segment, long nowNs) {
        lane.add(new Lane.Sent(nextFrame, nowNs, payload == null ? 0 : payload.weightBytes(), segment));
        writeFrame(lane, nextFrame++, payload, nowNs);
    }

    private void writeFrame(Lane lane, long number, @Nullable Payload payload, long nowNs) {
        boolean withReceipt = payload == null || receipts.isRipe(nowNs);
        int receiptBytes = withReceipt ? Long.BYTES + receipts.encodedBytes() : 0;
        lane.wire.write(Long.BYTES + 1 + receiptBytes + (payload == null ? 0 : payload.encodedBytes()), frame -> {
            frame.writeLong(number).writeBoolean(withReceipt);
            if (withReceipt) {
                receipts.write(frame.writeLong(receiver.firstMissing()), nowNs);
            }
            if (payload != null) {
                payload.write(frame);
            }
        });
        lane.wroteNs = nowNs;
        lane.unflushed = true;
    }
}
