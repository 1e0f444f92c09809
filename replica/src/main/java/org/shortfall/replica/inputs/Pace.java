package org.shortfall.replica.inputs;

import org.shortfall.model.Timing;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;

/**
 * How far a follower's ledger has come, which it tells its leader's {@link Admission}.
 *
 * @param lagNs how long it has known of a commit that it has not applied, or perhaps not even received
 * @param epochNs the work that its last epoch took
 */
public record Pace(long appliedIndex, long lagNs, long epochNs) {
    public boolean isLagging() {
        return lagNs > Timing.LAG_NS;
    }

    /** Entries also wait behind epochs at the leader, so that part of a lag does not show that the follower is slower. */
    boolean isLaggingBeyondEpochs() {
        return lagNs > Timing.LAG_NS + Math.min(2 * epochNs, Timing.LAG_NS);
    }

    byte[] encode() {
        return new ByteWriter()
                .varint(appliedIndex)
                .varint(lagNs)
                .varint(epochNs)
                .toArray();
    }

    public static Pace decode(byte[] content) {
        ByteReader in = new ByteReader(content);
        Pace pace = new Pace(in.varint(), in.varint(), in.varint());
        in.expectEnd();
        return pace;
    }
}
