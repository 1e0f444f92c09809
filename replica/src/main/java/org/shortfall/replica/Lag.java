package org.shortfall.replica;

import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;

/**
 * A follower's back-pressure.
 *
 * @param ns how long it has known of a commit that it has not applied, or perhaps not even received
 * @param appliedBytes the clients' inputs that it has applied in the last beat
 */
record Lag(long ns, long appliedBytes) {
    byte[] encode() {
        return new ByteWriter().varint(ns).varint(appliedBytes).toArray();
    }

    static Lag decode(byte[] content) {
        ByteReader in = new ByteReader(content);
        Lag lag = new Lag(in.varint(), in.varint());
        in.expectEnd();
        return lag;
    }
}
