package org.shortfall.audit;

import java.util.BitSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.backoffice.statements.PostingSink;
import org.shortfall.ledger.state.ShardState;
import org.shortfall.model.Times;
import org.shortfall.protocol.service.Query;
import org.shortfall.storage.History;
import org.shortfall.storage.Replay;
import org.shortfall.storage.SnapshotId;
import org.shortfall.storage.StorageException;

/** Finds what was booked with a time after a cut-off, in a replay that keeps no accounts. */
record Lookback(
        History history,
        ReplayStores stores,
        Recording recording,
        @Nullable Parent parent) {
    /** Starts at the newest snapshot whose state still has all such postings so far. */
    void gather(PostingSink later, long position) {
        for (long start = position; start >= 0; ) {
            ShardState state = new Reconstruction(history, _ -> false, stores.open()).state();
            try (Replay replay = open(start, later)) {
                recording.restore(replay, state);
                if (state.follow(later, position) || inherit(state, later, position)) {
                    recording.playOn(replay, state, position);
                    requireReached(state, position, replay, later);
                    return;
                }
                SnapshotId snapshot = replay.snapshot();
                start = snapshot == null ? -1 : snapshot.position() - 1;
            }
        }
        throw tooOld(later, "it has no start");
    }

    /** At the fork, the parent has the postings so far. */
    private boolean inherit(ShardState state, PostingSink later, long position) {
        if (parent == null || state.tag().position() != parent.forkPosition()) {
            return false;
        }
        BitSet accounts = new BitSet();
        IntStream.range(0, state.names().accounts().size()).filter(later::wants).forEach(accounts::set);
        byte[] answer = parent.ask()
                .apply(new Query.PostingsAfter(later.cutOffNs(), parent.forkPosition(), accounts.toByteArray()));
        InheritedPostings.decode(answer)
                .forEach(posting -> later.add(posting, state.names().instruments()));
        state.followFromNow(later, position);
        return true;
    }

    private Replay open(long start, PostingSink later) {
        try {
            return history.from(start);
        } catch (StorageException e) {
            throw e.isMissingFile() ? e : tooOld(later, String.valueOf(e.getMessage()));
        }
    }

    private void requireReached(ShardState state, long position, Replay replay, PostingSink later) {
        if (state.tag().position() < position) {
            throw replay.endedAtGap()
                    ? tooOld(later, "it caught up from a peer's snapshot since")
                    : new NotRecordedException("the journal of %s does not show position %d as committed yet"
                            .formatted(history.identity().node(), position));
        }
    }

    private StorageException tooOld(PostingSink later, String why) {
        return new StorageException(
                "the history of %s does not reach back to the cut-off %s (%s). Ask another site, or use a later statement"
                        .formatted(history.identity().node(), Times.toInstant(later.cutOffNs()), why));
    }
}
