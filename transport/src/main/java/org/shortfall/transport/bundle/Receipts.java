package org.shortfall.transport.bundle;

import io.netty.buffer.ByteBuf;

/**
 * What has arrived on each lane, and when the other end must be told. On the wire that is the highest frame number, a
 * count of lanes, and for each how far below the highest its last frame is.
 */
final class Receipts {
    private static final int TOO_FAR_BELOW = 0xffff;
    private static final int MAX_UNREPORTED_BYTES = 256 << 10;

    private final long[] lastArrived;
    private long highest;
    private int usedLanes;
    private long unreportedBytes;
    private long writtenNs;
    private long ripeNs = Bundle.NEVER;
    private long dueNs = Bundle.NEVER;

    Receipts(int lanes) {
        lastArrived = new long[lanes];
    }

    /** The last frame to have arrived on each lane, or 0. */
    static long[] read(ByteBuf frame) {
        long highest = frame.readLong();
        long[] lastArrived = new long[frame.readUnsignedByte()];
        for (int lane = 0; lane < lastArrived.length; lane++) {
            int below = frame.readUnsignedShort();
            lastArrived[lane] = below == TOO_FAR_BELOW ? 0 : highest - below;
        }
        return lastArrived;
    }

    void arrived(int lane, long frame, int bytes, long waitNs, long nowNs) {
        lastArrived[lane] = frame;
        highest = Math.max(highest, frame);
        usedLanes = Math.max(usedLanes, lane + 1);
        unreportedBytes += bytes;
        ripeNs = writtenNs + waitNs / 2;
        dueNs = Math.min(dueNs, unreportedBytes >= MAX_UNREPORTED_BYTES ? nowNs : nowNs + waitNs);
    }

    /** Whether a receipt should ride on a frame that is going anyway. */
    boolean isRipe(long nowNs) {
        return Math.min(ripeNs, dueNs) <= nowNs;
    }

    /** When a receipt must go in a frame of its own. */
    long dueNs() {
        return dueNs;
    }

    int encodedBytes() {
        return Long.BYTES + Byte.BYTES + Short.BYTES * usedLanes;
    }

    void write(ByteBuf frame, long nowNs) {
        writtenNs = nowNs;
        frame.writeLong(highest).writeByte(usedLanes);
        for (int lane = 0; lane < usedLanes; lane++) {
            frame.writeShort((int) Math.min(TOO_FAR_BELOW, highest - lastArrived[lane]));
        }
        unreportedBytes = 0;
        ripeNs = Bundle.NEVER;
        dueNs = Bundle.NEVER;
    }
}
