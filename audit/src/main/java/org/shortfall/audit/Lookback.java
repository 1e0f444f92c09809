package org.shortfall.audit;

import java.util.function.Supplier;
import org.shortfall.ledger.backoffice.statements.LaterPostings;
import org.shortfall.ledger.state.ShardState;
import org.shortfall.model.Times;
import org.shortfall.storage.History;
import org.shortfall.storage.Replay;
import org.shortfall.storage.SnapshotId;
import org.shortfall.storage.StorageException;

/** Finds what was booked with a time after a cut-off, in a replay that keeps no accounts. */
record Lookback(History history, ReplayStores stores, Recording recording) {
    /** Starts at the newest snapshot whose state still has all such postings so far. */
    LaterPostings gather(Supplier<LaterPostings> empty, long position) {
        LaterPostings later = empty.get();
        for (long start = position; start >= 0; ) {
            ShardState state = new Reconstruction(history, _ -> false, stores.open()).state();
            try (Replay replay = open(start, later)) {
                recording.restore(replay, state);
                if (state.follow(later, position)) {
                    recording.playOn(replay, state, position);
                    requireReached(state, position, replay, later);
                    return later;
                }
                SnapshotId snapshot = replay.snapshot();
                start = snapshot == null ? -1 : snapshot.position() - 1;
            }
        }
        throw tooOld(later, "it has no start");
    }

    private Replay open(long start, LaterPostings later) {
        try {
            return history.from(start);
        } catch (StorageException e) {
            throw e.isMissingFile() ? e : tooOld(later, String.valueOf(e.getMessage()));
        }
    }

    private void requireReached(ShardState state, long position, Replay replay, LaterPostings later) {
        if (state.tag().position() < position) {
            throw replay.endedAtGap()
                    ? tooOld(later, "it caught up from a peer's snapshot since")
                    : new NotRecordedException("the journal of %s does not show position %d as committed yet"
                            .formatted(history.identity().node(), position));
        }
    }

    private StorageException tooOld(LaterPostings later, String why) {
        return new StorageException(
                "the history of %s does not reach back to the cut-off %s (%s). Ask another site, or use a later statement"
                        .formatted(history.identity().node(), Times.toInstant(later.cutOffNs()), why));
    }
}
