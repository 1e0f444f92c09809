package org.shortfall.consensus;

import org.jspecify.annotations.Nullable;
import org.shortfall.consensus.Message.Chunk;

/** Brings a follower that is behind the leader's log up to a snapshot: picks one, downloads it, has it installed. */
final class SnapshotFetch {
    private final Voter voter;
    private final EntryLog log;
    private final SnapshotServer snapshots;
    private final EntryFetch entries;
    private @Nullable Download download;
    private boolean installing;
    private boolean wantsLater;
    private Snapshot rejected = Snapshot.NONE;
    private long rejectedAt;

    SnapshotFetch(Voter voter, SnapshotServer snapshots) {
        this.voter = voter;
        this.log = voter.log();
        this.snapshots = snapshots;
        this.entries = new EntryFetch(voter);
    }

    /** The other way to what the leader's log no longer has. */
    EntryFetch entries() {
        return entries;
    }

    /** While the host replaces the state machine, the log stands still. */
    boolean installing() {
        return installing;
    }

    /** Whether the state machine can't use the snapshot that it has, so that any later one would do better than the log. */
    boolean wantsLater() {
        return wantsLater;
    }

    void setWantsLater(boolean wants) {
        wantsLater = wants;
    }

    @Nullable
    Download download() {
        return download;
    }

    /** A download that is moving is finished first. Chasing each newer snapshot might never end. */
    void onOffer(Link source, Snapshot snapshot) {
        if (snapshot.equals(rejected) && voter.clock().since(rejectedAt) < SnapshotServer.PIN_NS) {
            // This snapshot was just rejected, and the source's own file may be damaged. Once nobody has asked for that
            // file for a while, the source offers its latest snapshot instead.
            return;
        }
        if (isNeedless(snapshot)) {
            return;
        }
        Download current = download;
        boolean same = current != null
                && current.source() == source.peer()
                && current.snapshot().equals(snapshot);
        if (current == null || (current.stuck() && !same)) {
            download = new Download(voter, source, snapshot);
            voter.host()
                    .onEvent("fetching the snapshot at entry " + snapshot.index() + " from "
                            + voter.host().nameOf(source.peer()));
        }
    }

    void onChunk(int from, Chunk chunk) {
        if (download != null) {
            download.onChunk(from, chunk);
        }
    }

    void onWritten(Snapshot snapshot, long endOffset) {
        if (download != null && download.snapshot().equals(snapshot)) {
            download.onWritten(endOffset);
        }
    }

    void onEntryTaken() {
        if (!wantsLater) {
            abandon();
        }
    }

    private boolean isNeedless(Snapshot snapshot) {
        return snapshot.index() <= (wantsLater ? log.handedOutIndex() : log.commitIndex());
    }

    /** Drops the download, because the snapshot is not needed. */
    void abandon() {
        if (!installing) {
            download = null;
        }
    }

    void advance() {
        if (download != null && isNeedless(download.snapshot())) {
            abandon();
        }
        if (download == null) {
            return;
        }
        download.advance();
        if (download.complete() && !installing) {
            installing = true;
            voter.host().installSnapshot(download.snapshot());
        }
    }

    void onInstalled(Snapshot snapshot) {
        finish(snapshot);
        if (log.holds(snapshot.index(), snapshot.term())) {
            // Entries after it may have been acknowledged, so they stay.
            log.skipTo(snapshot);
        } else {
            long firstVoidIndex = log.commitIndex() + 1;
            log.resetTo(snapshot);
            voter.disk().reset(firstVoidIndex);
        }
        snapshots.setHasFiles(false);
        snapshots.add(snapshot);
        voter.host().onEvent("installed the snapshot at entry " + snapshot.index());
    }

    void onRejected(Snapshot snapshot) {
        finish(snapshot);
        rejected = snapshot;
        rejectedAt = voter.clock().now();
    }

    private void finish(Snapshot snapshot) {
        Invariant.check(
                installing && download != null && download.snapshot().equals(snapshot),
                "that snapshot was not being installed");
        installing = false;
        wantsLater = false;
        download = null;
    }
}
