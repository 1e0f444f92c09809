package org.shortfall.ledger.snapshot;

import java.util.function.Consumer;
import org.shortfall.protocol.ByteWriter;

/** Gathers one part's items into chunks. */
public final class ChunkWriter {
    /** A chunk ends with the item that takes it past this size. */
    private static final int CHUNK_BYTES = 128 * 1024;

    private final Part part;
    private final Consumer<Chunk> chunks;
    private final ByteWriter out = new ByteWriter();
    private final int headerBytes;
    private long hash;

    public ChunkWriter(Part part, Consumer<Chunk> chunks) {
        this.part = part;
        this.chunks = chunks;
        headerBytes = part.startChunk(out).size();
    }

    public void add(ByteWriter item) {
        out.varint(item.size()).raw(item.array(), 0, item.size());
        hash += Chunk.hashOfItem(part, item.array(), 0, item.size());
        if (out.size() >= CHUNK_BYTES) {
            flush();
        }
    }

    public void flush() {
        if (out.size() > headerBytes) {
            chunks.accept(new Chunk(out.toArray(), hash));
            hash = 0;
            part.startChunk(out);
        }
    }
}
