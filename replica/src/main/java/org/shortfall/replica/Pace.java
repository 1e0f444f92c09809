package org.shortfall.replica;

import org.shortfall.model.Timing;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;

/**
 * How far a member's ledger has come, and how fast it can go. A follower tells its leader's {@link Admission}.
 *
 * @param lagNs how long it has known of a commit that it has not applied, or perhaps not even received
 * @param peakBytes the clients' inputs that it applies in {@link Timing#FRESH_NS}, at the best rate that it has lately had
 * @param epochNs the work that its last epoch took
 */
record Pace(long appliedIndex, long lagNs, long peakBytes, long epochNs) {
    double bytesOver(long durationNs) {
        return (double) peakBytes * durationNs / Timing.FRESH_NS;
    }

    byte[] encode() {
        return new ByteWriter()
                .varint(appliedIndex)
                .varint(lagNs)
                .varint(peakBytes)
                .varint(epochNs)
                .toArray();
    }

    static Pace decode(byte[] content) {
        ByteReader in = new ByteReader(content);
        Pace pace = new Pace(in.varint(), in.varint(), in.varint(), in.varint());
        in.expectEnd();
        return pace;
    }
}
