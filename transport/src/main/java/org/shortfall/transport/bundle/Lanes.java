package org.shortfall.transport.bundle;

import java.util.Collection;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** A bundle's lanes: whose turn it is, which are late, and the round trip by which that is judged. */
final class Lanes {
    private static final int MIN_FLIGHT_BYTES = 1 << 20;
    private static final int MAX_FLIGHT_BYTES = 6 << 20;
    private static final int CONGESTED_FLIGHT_BYTES = 512 << 10;
    private static final long TOLERATED_QUEUE_NS = 10_000_000;
    private static final int FLIGHT_BYTES_PER_US = 150;
    /** Fits TCP's first congestion window on an ordinary network, so a burst spreads over lanes instead of waiting. */
    private static final int FIRST_WINDOW_BYTES = 14_000;
    /** Three ordinary packets. */
    private static final int UNPACED_BYTES = 4_200;
    /** Leaves room in a large packet for a receipt, and for the framing of TLS. */
    private static final int PACKET_SPARE_BYTES = 1_000;

    private static final long SHORT_ROUND_TRIP_NS = 10_000_000;
    private static final long LATENESS_MARGIN_NS = 4_000_000;
    private static final int QUEUED_PATIENCES = 4;

    private final @Nullable Lane[] lanes;
    private final ToLongFunction<Lane.Sent> deadlineNs = this::deadlineNs;
    private final RoundTrip roundTrip = new RoundTrip();
    private long newestArrivedSentNs;
    private int openCount;
    private int turn;
    private int packetBytes;

    Lanes(int count) {
        lanes = new Lane[count];
    }

    int count() {
        return lanes.length;
    }

    @Nullable
    Lane get(int index) {
        return lanes[index];
    }

    void set(int index, @Nullable Lane lane) {
        openCount += (lane == null ? 0 : 1) - (lanes[index] == null ? 0 : 1);
        lanes[index] = lane;
        if (lane != null) {
            packetBytes = lane.wire.packetBytes();
        }
    }

    int packetBytes() {
        return packetBytes;
    }

    boolean isShort() {
        return roundTrip.leastNs() < SHORT_ROUND_TRIP_NS;
    }

    /** Whether the round trip shows a queue on the path. */
    boolean isCongested() {
        return Math.max(roundTrip.latestNs(), roundTrip.usualNs()) > roundTrip.leastNs() + TOLERATED_QUEUE_NS;
    }

    /**
     * The most that a lane sends without delay, however little it has carried. TCP may pace a lane at a few windows in each
     * round trip, which on a long link spreads small packets over milliseconds.
     */
    int promptBytes() {
        int leastBytes = isShort() ? FIRST_WINDOW_BYTES : UNPACED_BYTES;
        return Math.clamp(packetBytes - PACKET_SPARE_BYTES, leastBytes, Shape.MAX_SEGMENT_BYTES);
    }

    /**
     * The segment size for this many queued bytes. It aims at enough segments to fill one parity group, and spreads a
     * large backlog evenly over the open lanes.
     */
    int segmentBytes(long queuedBytes) {
        long bytes = Math.max(
                Math.min(queuedBytes / Redundancy.GROUP_SEGMENTS + 1, FIRST_WINDOW_BYTES),
                queuedBytes / Math.max(1, openCount));
        return Math.clamp(bytes, promptBytes(), Shape.MAX_SEGMENT_BYTES);
    }

    int openCount() {
        return openCount;
    }

    long roundTripNs() {
        return roundTrip.usualNs();
    }

    long leastRoundTripNs() {
        return roundTrip.leastNs();
    }

    /** The next lane in turn that is on time and has room. */
    @Nullable
    Lane nextOnTime() {
        return next(lane -> !lane.isLate() && hasRoom(lane));
    }

    /** Null while enough is in flight. A late lane serves only if no other can. */
    @Nullable
    Lane nextForNewSegment() {
        long inFlightBytes = 0;
        for (Lane lane : lanes) {
            inFlightBytes += lane == null || lane.isLate() ? 0 : lane.inFlightBytes();
        }
        if (inFlightBytes >= flightLimitBytes()) {
            return null;
        }
        Lane onTime = nextOnTime();
        return onTime != null ? onTime : next(this::hasRoom);
    }

    @Nullable
    Lane nextForReceipt() {
        Lane onTime = nextOnTime();
        return onTime != null ? onTime : next(_ -> true);
    }

    /** Takes the last frame to have arrived on each lane. Only the quickest counts toward the round trip. */
    void confirm(long[] lastArrived, long nowNs) {
        long sampleNs = Bundle.NEVER;
        for (int index = 0; index < lastArrived.length; index++) {
            Lane lane = lanes[index];
            Lane.Sent last = lane == null ? null : lane.confirm(lastArrived[index], nowNs);
            if (last != null) {
                newestArrivedSentNs = Math.max(newestArrivedSentNs, last.atNs());
                sampleNs = Math.min(sampleNs, nowNs - last.atNs());
            }
        }
        if (sampleNs != Bundle.NEVER) {
            roundTrip.add(sampleNs, nowNs);
        }
    }

    /** Collects the segments that have become overdue. A single lane is never late, as there is no other way. */
    void expire(long nowNs, Collection<SentSegment> stuck) {
        for (Lane lane : lanes) {
            if (lane != null && openCount > 1) {
                lane.expire(deadlineNs, nowNs, stuck);
            }
        }
    }

    long nextExpiryNs() {
        long soonestNs = Bundle.NEVER;
        for (Lane lane : lanes) {
            if (lane != null && openCount > 1) {
                soonestNs = Math.min(soonestNs, lane.nextDeadlineNs(deadlineNs));
            }
        }
        return soonestNs;
    }

    void flush() {
        for (Lane lane : lanes) {
            if (lane != null && lane.unflushed) {
                lane.unflushed = false;
                lane.wire.flush();
            }
        }
    }

    /**
     * When a frame counts as lost. Until a later frame has overtaken it, it is more likely to be queued than lost, so
     * it gets longer: a second copy would only add to the queue.
     */
    private long deadlineNs(Lane.Sent sent) {
        long patienceNs = roundTrip.usualNs() * 5 / 4 + LATENESS_MARGIN_NS;
        return sent.atNs() + (sent.atNs() < newestArrivedSentNs ? patienceNs : QUEUED_PATIENCES * patienceNs);
    }

    private @Nullable Lane next(Predicate<Lane> fits) {
        for (int i = 0; i < lanes.length; i++) {
            turn = (turn + 1) % lanes.length;
            Lane lane = lanes[turn];
            if (lane != null && fits.test(lane)) {
                return lane;
            }
        }
        return null;
    }

    /**
     * Many lanes together would fill every queue on the path, and urgent messages would wait in them. The limit falls as
     * the round trip shows a queue.
     */
    private long flightLimitBytes() {
        long bytes = Math.clamp(roundTrip.leastNs() * FLIGHT_BYTES_PER_US / 1000, MIN_FLIGHT_BYTES, MAX_FLIGHT_BYTES);
        double share = Math.min(1, (double) (roundTrip.leastNs() + TOLERATED_QUEUE_NS) / roundTrip.usualNs());
        return Math.max(CONGESTED_FLIGHT_BYTES, (long) (bytes * share * share));
    }

    private boolean hasRoom(Lane lane) {
        return lane.inFlightBytes() < 2 * MAX_FLIGHT_BYTES / openCount;
    }
}
