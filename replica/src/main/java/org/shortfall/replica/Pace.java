package org.shortfall.replica;

import org.shortfall.model.Timing;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;

/**
 * How far a follower's ledger has come, which it tells its leader's {@link Admission}.
 *
 * @param lagNs how long it has known of a commit that it has not applied, or perhaps not even received
 * @param isLagging from when that is over {@link Timing#LAG_NS} until it has time to spare
 * @param epochNs the work that its last epoch took
 */
record Pace(long appliedIndex, long lagNs, boolean isLagging, long epochNs) {
    byte[] encode() {
        return new ByteWriter()
                .varint(appliedIndex)
                .varint(lagNs)
                .varint(isLagging ? 1 : 0)
                .varint(epochNs)
                .toArray();
    }

    static Pace decode(byte[] content) {
        ByteReader in = new ByteReader(content);
        Pace pace = new Pace(in.varint(), in.varint(), in.varint() != 0, in.varint());
        in.expectEnd();
        return pace;
    }
}
