package org.shortfall.replica.peers;

import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;

/**
 * What a replica tells each peer about its links, many times a second and always over the direct link.
 *
 * @param serial counts the sender's beacons, from a random start
 * @param thirdsSerial that of the latest beacon that the sender has had from its other peer
 * @param deaf the sender misses the recipient's beacons, although the third member gets them
 * @param losses changes whenever the sender may have lost messages that it was forwarding
 */
record Beacon(long serial, long thirdsSerial, boolean deaf, int losses) {
    byte[] encode() {
        return new ByteWriter()
                .i64(serial)
                .i64(thirdsSerial)
                .bool(deaf)
                .i32(losses)
                .toArray();
    }

    static Beacon decode(byte[] content) {
        ByteReader in = new ByteReader(content);
        Beacon beacon = new Beacon(in.i64(), in.i64(), in.bool(), in.i32());
        in.expectEnd();
        return beacon;
    }
}
