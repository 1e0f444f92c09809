package org.shortfall.consensus;

import static org.shortfall.consensus.AwakeClock.MS;

import java.util.TreeMap;
import org.shortfall.consensus.Message.Chunk;
import org.shortfall.consensus.Message.ChunkRequest;

/** Pulls one snapshot file from one peer, a window at a time, and gives its chunks to the host in order. */
final class Download {
    private static final long RETRY_NS = 200 * MS;
    private static final long STUCK_AFTER_NS = 1000 * MS;

    private final Voter voter;
    private final AwakeClock clock;
    private final Link source;
    private final Snapshot snapshot;
    private final int chunkBytes;
    private final TreeMap<Long, byte[]> early = new TreeMap<>();
    private long requestedBytes;
    private long receivedBytes;
    private long writtenBytes;
    private long arrivedAt;
    private long askedAt;

    Download(Voter voter, Link source, Snapshot snapshot) {
        this.voter = voter;
        this.clock = voter.clock();
        this.source = source;
        this.snapshot = snapshot;
        this.chunkBytes = voter.settings().batchBytes();
        this.arrivedAt = clock.now();
    }

    Snapshot snapshot() {
        return snapshot;
    }

    int source() {
        return source.peer();
    }

    long writtenBytes() {
        return writtenBytes;
    }

    boolean complete() {
        return writtenBytes == snapshot.sizeBytes();
    }

    /** The source is gone, or no longer has the file. */
    boolean stuck() {
        return receivedBytes < requestedBytes && clock.since(arrivedAt) >= STUCK_AFTER_NS;
    }

    void onChunk(int from, Chunk chunk) {
        long offset = chunk.offset();
        boolean wanted = from == source.peer() && chunk.snapshotIndex() == snapshot.index() && offset < requestedBytes;
        if (!wanted || offset % chunkBytes != 0 || chunk.bytes().length != lengthAt(offset)) {
            return;
        }
        arrivedAt = clock.now();
        if (offset >= receivedBytes) {
            early.put(offset, chunk.bytes());
        }
        for (byte[] next; (next = early.remove(receivedBytes)) != null; receivedBytes += next.length) {
            voter.host().writeChunk(snapshot, receivedBytes, next);
        }
    }

    void onWritten(long endOffset) {
        writtenBytes = Math.clamp(endOffset, writtenBytes, receivedBytes);
    }

    void advance() {
        while (requestedBytes < snapshot.sizeBytes()
                && requestedBytes - writtenBytes < voter.settings().windowBytes()) {
            if (receivedBytes == requestedBytes) {
                arrivedAt = clock.now();
            }
            request(requestedBytes, lengthAt(requestedBytes));
            requestedBytes += lengthAt(requestedBytes);
        }
        if (clock.since(askedAt) >= RETRY_NS) {
            request(0, 0);
            if (clock.since(arrivedAt) >= RETRY_NS && source.audible()) {
                requestMissing();
            }
        }
    }

    private void requestMissing() {
        for (long offset = receivedBytes; offset < requestedBytes; offset += chunkBytes) {
            if (!early.containsKey(offset)) {
                request(offset, lengthAt(offset));
            }
        }
    }

    private void request(long offset, long length) {
        askedAt = clock.now();
        source.send(new ChunkRequest(snapshot.index(), offset, length));
    }

    private long lengthAt(long offset) {
        return Math.min(chunkBytes, snapshot.sizeBytes() - offset);
    }
}
