package org.shortfall.consensus;

import java.nio.ByteBuffer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One of a shard's three voters. Driven from one thread; its effects go to a {@link Host}. Bodies follow shortly. */
@SuppressWarnings({"DoNotCallSuggester", "UnusedVariable"})
public final class Sequencer {
    public static final int NOBODY = -1;

    /** What became of a proposal. An accepted one may still be lost if the leader changes. */
    public enum Proposal {
        ACCEPTED,
        NOT_LEADER,
        BUSY
    }

    /** The random numbers must differ at each start. */
    public Sequencer(
            Settings settings, DiskState disk, StartState start, RandomGenerator random, Host host, long nowNs) {}

    /** Returns the time by which it must be called again (at most 8 ms on). */
    public long tick(long nowNs) {
        throw unwritten();
    }

    /** Copies what it keeps. Throws IllegalArgumentException, changing nothing, if the message is malformed. */
    public void onMessage(int from, ByteBuffer message, long nowNs) {
        throw unwritten();
    }

    public void onPersisted(long writeNumber, long nowNs) {
        throw unwritten();
    }

    public Proposal propose(byte[] payload) {
        throw unwritten();
    }

    /** Whether propose would accept now. */
    public boolean canPropose() {
        throw unwritten();
    }

    /** Pull after any call, at the state machine's pace. Starts after the snapshot. Payloads may be empty. */
    public @Nullable Entry nextCommitted() {
        throw unwritten();
    }

    /** Returns a rising ticket for Host.onReadConfirmed. Batched, and retried across leader changes. */
    public long requestRead(long nowNs) {
        throw unwritten();
    }

    /** Renewed with every heartbeat. Null until this node has caught up since its start. */
    public @Nullable Contact lastContact() {
        throw unwritten();
    }

    /** The index to apply before answering any read; Long.MAX_VALUE until known, then fixed. */
    public long caughtUpIndex() {
        throw unwritten();
    }

    public int leader() {
        throw unwritten();
    }

    public boolean isLeader() {
        throw unwritten();
    }

    public long term() {
        throw unwritten();
    }

    public long commitIndex() {
        throw unwritten();
    }

    public long lastIndex() {
        throw unwritten();
    }

    /** Call once a local snapshot is durable. */
    public void compact(Snapshot snapshot) {
        throw unwritten();
    }

    /** Keep snapshot files at or after this index. */
    public long oldestSnapshotInUse() {
        throw unwritten();
    }

    /** Once the returned write is durable, earlier segments whose entries a snapshot covers may go, oldest first. */
    public long rewriteHardState() {
        throw unwritten();
    }

    /** The bytes are null if the read failed. */
    public void onChunkRead(ChunkRead read, byte @Nullable [] bytes) {
        throw unwritten();
    }

    public void onChunkWritten(Snapshot snapshot, long endOffset) {
        throw unwritten();
    }

    public void onSnapshotInstalled(Snapshot snapshot) {
        throw unwritten();
    }

    /** The file was bad and the state machine is unchanged; the transfer starts again. */
    public void onSnapshotRejected(Snapshot snapshot) {
        throw unwritten();
    }

    /** Before a graceful stop: hands leadership over. Keep driving until leader() is another node, or time runs out. */
    public void retire() {
        throw unwritten();
    }

    /** The operator's override. Returns false if the node was verified already. The host keeps the audit record. */
    public boolean attestDiskIsCurrent() {
        throw unwritten();
    }

    public Status status() {
        throw unwritten();
    }

    private static UnsupportedOperationException unwritten() {
        return new UnsupportedOperationException();
    }
}
