package org.shortfall.consensus;

import java.util.List;

/**
 * Everything the sequencer does to the world. Calls come on the sequencer's thread, must not block, and must not call
 * back into the sequencer: queue the answer instead.
 */
public interface Host {
    /** The most that an urgent message holds, apart from its headers. */
    int MOST_URGENT_BYTES = 59_000;

    /**
     * Sends a message, which may be lost, delayed, duplicated or reordered.
     *
     * @param parts the message is these, end to end. Nobody may change them
     * @param urgent small and wanted soon, so it should overtake the bulk traffic
     */
    void send(int to, List<byte[]> parts, boolean urgent);

    /**
     * Appends a record to the one ordered log, to be answered by {@link Sequencer#onPersisted}.
     *
     * @param writeNumber counts up from 1 at each start
     * @param entryIndex the index of the entry in the record, or 0 if it holds none
     */
    void write(long writeNumber, byte[] record, long entryIndex);

    /** The leader or its term changed. {@code leader} is {@link Sequencer#NOBODY} when this node has none. */
    void onLeaderChanged(int leader, long term);

    /** Every read with a ticket up to this one may be answered once the entry at {@code index} has been applied. */
    void onReadConfirmed(long ticket, long index);

    /** Reads from a snapshot file. Always answer with {@link Sequencer#onChunkRead}. */
    void readChunk(ChunkRead read);

    /** Gives the read the journal's records. Always answer with {@link Sequencer#onEntriesRead}. Only a witness is asked. */
    default void readEntries(EntryRead read) {
        throw new IllegalStateException("a replica was asked for entries that it keeps in memory");
    }

    /**
     * Appends to the incoming snapshot file; answer with {@link Sequencer#onChunkWritten}. Chunks come in order, and
     * one at offset 0 discards any unfinished file.
     */
    void writeChunk(Snapshot snapshot, long offset, byte[] bytes);

    /**
     * Checks the incoming file, makes it durable, and replaces the state machine with it, after any entries already
     * handed out. Answer with {@link Sequencer#onSnapshotInstalled} or {@link Sequencer#onSnapshotRejected}.
     */
    void installSnapshot(Snapshot snapshot);

    /**
     * The shard has been recovered, and the leader can't show that it has the entries that were committed here. This voter takes nothing
     * from it. Put the disk's files aside, and start again with an empty one.
     */
    void onHistoryGivenUp();

    /**
     * A later process runs under this member's name, as when a machine that hung has been replaced. This voter takes no more messages.
     * Do not start it again: its next boot would displace that process.
     */
    void onReplaced();

    /** What this machine last {@linkplain #keep kept}. It is asked once, at the start. */
    default KnownBoots knownBoots() {
        return KnownBoots.NONE;
    }

    /** Stores these soon, and apart from the log. */
    default void keep(KnownBoots boots) {}

    /** A boot of this peer that is new to this voter has answered it. */
    default void onPeerStarted(int member) {}

    /** What operators call a voter. */
    default String nameOf(int member) {
        return "member " + member;
    }

    /** Something rare that belongs in the operator's log, in plain words. */
    void onEvent(String description);
}
