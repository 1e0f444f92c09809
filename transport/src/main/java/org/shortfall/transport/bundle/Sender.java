package org.shortfall.transport.bundle;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Decides what goes on which lane, and keeps each segment until it has arrived. */
final class Sender {

    /** A backlog goes out over several turns of the loop, which has heartbeats to answer too. */
    private static final int MAX_BYTES_PER_POLL = 128 << 10;

    interface Framer {
        void write(Lane lane, Payload payload, @Nullable SentSegment segment, long nowNs);
    }

    private final Lanes lanes;
    private final Framer framer;
    private final Segmenter segmenter;
    private final Redundancy redundancy;
    private final ArrayDeque<SentSegment> kept = new ArrayDeque<>();
    private final TreeSet<SentSegment> stuck =
            new TreeSet<>(Comparator.comparingLong(segment -> segment.payload.first()));
    private long keptBytes;
    private long nextNumber;

    Sender(Shape shape, Lanes lanes, Framer framer) {
        this.lanes = lanes;
        this.framer = framer;
        segmenter = new Segmenter(shape.ordered());
        redundancy = new Redundancy(shape, lanes);
    }

    long backlogBytes() {
        return keptBytes + segmenter.weightBytes();
    }

    long confirmedSegments() {
        return kept.isEmpty() ? nextNumber : kept.getFirst().payload.first();
    }

    void add(Outgoing message) {
        segmenter.add(message);
    }

    void confirmBefore(long number) {
        while (!kept.isEmpty() && kept.getFirst().payload.first() < number) {
            SentSegment segment = kept.removeFirst();
            segment.arrived = true;
            stuck.remove(segment);
            keptBytes -= segment.payload.weightBytes();
        }
    }

    /** Takes back what was on a lane that has closed. */
    void reclaim(Lane lane) {
        lane.abandon(stuck);
    }

    /** Writes all that is due, and returns when more will be. */
    long poll(long nowNs) {
        lanes.expire(nowNs, stuck);
        resendStuck(nowNs);
        int segmentBytes = lanes.segmentBytes(segmenter.queuedBytes());
        long leaveBytes = segmenter.queuedBytes() - MAX_BYTES_PER_POLL;
        while (segmenter.queuedBytes() > 0) {
            if (segmenter.queuedBytes() <= leaveBytes) {
                return nowNs;
            }
            Lane lane = lanes.nextForNewSegment();
            if (lane == null) {
                break;
            }
            sendNew(lane, segmenter.cut(segmentBytes), nowNs);
        }
        sendParityIfDue(nowNs);
        return Math.min(redundancy.dueNs(), lanes.nextExpiryNs());
    }

    private void resendStuck(long nowNs) {
        while (!stuck.isEmpty()) {
            SentSegment segment = stuck.getFirst();
            if (!segment.arrived) {
                Lane lane = lanes.nextOnTime();
                if (lane == null) {
                    return;
                }
                framer.write(lane, segment.payload, segment, nowNs);
            }
            stuck.removeFirst();
        }
    }

    private void sendNew(Lane lane, byte[] bytes, long nowNs) {
        SentSegment segment = new SentSegment(Payload.segment(nextNumber++, bytes));
        kept.add(segment);
        keptBytes += segment.payload.weightBytes();
        framer.write(lane, segment.payload, segment, nowNs);
        if (lanes.openCount() > 1) {
            sendParity(redundancy.canRide() ? lane : null, nowNs);
            redundancy.add(segment.payload, nowNs);
            sendParityIfDue(nowNs);
        } else {
            // A parity stands for consecutive segments, so its group can't go on past one that it leaves out.
            redundancy.dropGroup();
        }
    }

    private void sendParityIfDue(long nowNs) {
        if (redundancy.dueNs() <= nowNs) {
            sendParity(null, nowNs);
        }
    }

    private void sendParity(@Nullable Lane shared, long nowNs) {
        Payload parity = redundancy.takeComplete(nowNs);
        Lane lane = parity == null || shared != null ? shared : lanes.nextOnTime();
        if (parity != null && lane != null) {
            framer.write(lane, parity, null, nowNs);
        }
    }
}
