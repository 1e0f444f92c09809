package org.shortfall.ledger.snapshot;

import java.util.ArrayList;
import java.util.List;
import org.shortfall.protocol.ByteReader;

/** Makes a snapshot that passes every check of its own, as one of a replica that had gone wrong would. */
public final class Forgery {
    private Forgery() {}

    public static List<byte[]> without(Part dropped, List<byte[]> chunks) {
        List<byte[]> kept = new ArrayList<>();
        long hash = 0;
        for (byte[] chunk : chunks) {
            ByteReader in = new ByteReader(chunk);
            Part part = Part.ofChunk(in);
            if (part != dropped && part != Part.END) {
                kept.add(chunk);
                while (in.remaining() > 0) {
                    ByteReader item = in.slice(in.varint());
                    hash += Chunk.hashOfItem(part, chunk, item.position(), item.remaining());
                }
            }
        }
        kept.add(Chunk.last(hash));
        return kept;
    }
}
