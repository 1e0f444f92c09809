package org.shortfall.consensus;

import static org.shortfall.consensus.AwakeClock.MS;

import java.util.TreeMap;
import org.shortfall.consensus.Message.Chunk;
import org.shortfall.consensus.Message.ChunkRequest;

/**
 * Pulls one snapshot file from one peer, and gives its chunks to the host in order. It goes at the link's pace: both the window and the wait
 * before a chunk is asked for again follow the time between chunks. A chunk that is only queued would otherwise be sent twice.
 */
final class Download {
    private static final long RETRY_NS = 200 * MS;
    private static final long STUCK_AFTER_NS = 1000 * MS;
    /** A silence of so many times the usual gap between chunks means that some are lost. */
    private static final int GAPS_UNTIL_LOST = 4;

    private static final long LONGEST_GAP_NS = 2000 * MS;
    private static final int LEAST_CHUNKS_IN_WINDOW = 2;

    private final Voter voter;
    private final AwakeClock clock;
    private final Link source;
    private final Snapshot snapshot;
    private final int chunkBytes;
    private final TreeMap<Long, byte[]> early = new TreeMap<>();
    private long requestedBytes;
    private long receivedBytes;
    /** The chunks in this range are known to be lost, and are asked for again as the window reaches them. */
    private long lostFromBytes;

    private long lostToBytes;
    private long writtenBytes;
    private long arrivedAt;
    private long askedAt;
    private long retriedAt;

    /** Each chunk before this offset that a later one overtook has been asked for a second time. */
    private long overtakenBytes;
    /** The usual time from one chunk to the next, while some are awaited. */
    private long gapNs = RETRY_NS / GAPS_UNTIL_LOST;

    Download(Voter voter, Link source, Snapshot snapshot) {
        this.voter = voter;
        this.clock = voter.clock();
        this.source = source;
        this.snapshot = snapshot;
        this.chunkBytes = voter.settings().batchBytes();
        this.arrivedAt = clock.now();
        if (Quorum.isWitness(voter.self())) {
            // A witness stores only where its log begins.
            requestedBytes = snapshot.sizeBytes();
            receivedBytes = requestedBytes;
            writtenBytes = requestedBytes;
        }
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
        return receivedBytes < requestedBytes && clock.since(arrivedAt) >= Math.max(STUCK_AFTER_NS, gapNs);
    }

    void onChunk(int from, Chunk chunk) {
        long offset = chunk.offset();
        boolean wanted = from == source.peer() && chunk.snapshotIndex() == snapshot.index() && offset < requestedBytes;
        if (!wanted || offset % chunkBytes != 0 || chunk.bytes().length != lengthAt(offset)) {
            return;
        }
        gapNs = Math.min(LONGEST_GAP_NS, (gapNs + clock.since(arrivedAt)) / 2);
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
        for (; lostFromBytes < Math.min(lostToBytes, receivedBytes + windowBytes()); lostFromBytes += chunkBytes) {
            if (lostFromBytes >= receivedBytes && !early.containsKey(lostFromBytes)) {
                request(lostFromBytes, lengthAt(lostFromBytes));
            }
        }
        while (requestedBytes < snapshot.sizeBytes() && requestedBytes - writtenBytes < windowBytes()) {
            if (receivedBytes == requestedBytes) {
                arrivedAt = clock.now();
            }
            request(requestedBytes, lengthAt(requestedBytes));
            requestedBytes += lengthAt(requestedBytes);
        }
        if (clock.since(askedAt) >= RETRY_NS) {
            request(0, 0);
        }
        long silentNs = clock.since(Math.max(arrivedAt, retriedAt));
        if (receivedBytes < requestedBytes
                && silentNs >= Math.max(RETRY_NS, GAPS_UNTIL_LOST * gapNs)
                && source.audible()) {
            retry(silentNs);
        }
    }

    private void retry(long silentNs) {
        retriedAt = clock.now();
        if (!early.isEmpty() && receivedBytes >= overtakenBytes) {
            // A later chunk has arrived, so this one was lost, and the wait says nothing about the link's pace.
            arrivedAt = clock.now();
            overtakenBytes = early.lastKey();
        } else {
            gapNs = Math.min(LONGEST_GAP_NS, silentNs / 2);
        }
        requestMissing();
        if (!early.isEmpty() || silentNs >= 2 * LONGEST_GAP_NS) {
            // Otherwise each narrowed window would wait out a silence of its own.
            lostFromBytes = receivedBytes + Math.ceilDiv(windowBytes(), chunkBytes) * chunkBytes;
            lostToBytes = requestedBytes;
        }
    }

    /** As much as the link carries in the time of a retry. More would only queue, ahead of the entries that share the link. */
    private long windowBytes() {
        long chunks = Math.max(LEAST_CHUNKS_IN_WINDOW, RETRY_NS / Math.max(1, gapNs));
        return Math.min(voter.settings().windowBytes(), chunks * chunkBytes);
    }

    private void requestMissing() {
        for (long offset = receivedBytes;
                offset < Math.min(requestedBytes, receivedBytes + windowBytes());
                offset += chunkBytes) {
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
