package org.shortfall.ledger.snapshot;

import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;

/**
 * A piece of a snapshot.
 *
 * @param hash the sum of its items' hashes. The state hash is the sum over all chunks, so it does not depend on how the
 *     items were ordered or shared out
 */
@SuppressWarnings("ArrayRecordComponent")
public record Chunk(byte[] bytes, long hash) {
    public static byte[] last(long stateHash) {
        return Part.END.startChunk(new ByteWriter()).i64(stateHash).toArray();
    }

    /** The state hash in a snapshot's last chunk. */
    public static long stateHash(byte[] last) {
        ByteReader in = new ByteReader(last);
        var _ = Part.ofChunk(in);
        return in.i64();
    }

    static long hashOfItem(Part part, byte[] bytes, int offset, int length) {
        return Hashes.ofBytes(Hashes.mix(0, part.code()), bytes, offset, length);
    }
}
