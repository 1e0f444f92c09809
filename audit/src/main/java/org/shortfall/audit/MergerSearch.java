package org.shortfall.audit;

import java.util.ArrayList;
import java.util.List;
import org.shortfall.ledger.FrozenHoldings;
import org.shortfall.ledger.state.ShardState;
import org.shortfall.storage.History;
import org.shortfall.storage.Replay;
import org.shortfall.storage.SnapshotId;

/** Finds where the mergers since a cut-off were journaled, which the ledger does not record. Its replays keep no accounts. */
final class MergerSearch {
    private final History history;
    private final Recording recording;
    private final long cutOffNs;
    private final List<Long> found = new ArrayList<>();
    private long mergersSeen;
    private long latestInputFollows;

    MergerSearch(History history, Recording recording, long cutOffNs) {
        this.history = history;
        this.recording = recording;
        this.cutOffNs = cutOffNs;
    }

    /** The position just before each, earliest first. It is empty unless the history has them all. */
    List<Long> positionsBefore(long mergers, long lastPosition) {
        long start = latestStartBeforeAll(lastPosition);
        try (ReplayStores stores = new ReplayStores(history);
                Replay replay = history.from(start)) {
            Reconstruction reconstruction = new Reconstruction(history, _ -> false, stores.open());
            ShardState state = reconstruction.state();
            recording.restore(replay, state);
            if (countIn(state) > 0) {
                return List.of();
            }
            reconstruction.observe(
                    position -> {
                        noteMerger(state);
                        latestInputFollows = position;
                    },
                    () -> false);
            var _ = recording.playWhile(
                    replay, state, tag -> noteMerger(state) < mergers && tag.position() < lastPosition);
            return noteMerger(state) < mergers ? List.of() : found;
        }
    }

    /** Returns the count so far. */
    private long noteMerger(ShardState state) {
        long count = countIn(state);
        if (count > mergersSeen) {
            found.add(latestInputFollows);
        }
        mergersSeen = count;
        return count;
    }

    /** The position of the newest snapshot that has none of the mergers, or 0. */
    private long latestStartBeforeAll(long lastPosition) {
        List<Long> starts = history.snapshots().stream()
                .map(SnapshotId::position)
                .filter(position -> position <= lastPosition)
                .toList();
        int without = -1;
        for (int with = starts.size(); with - without > 1; ) {
            int middle = (with + without) / 2;
            if (hasMergerAt(starts.get(middle))) {
                with = middle;
            } else {
                without = middle;
            }
        }
        return without < 0 ? 0 : starts.get(without);
    }

    private boolean hasMergerAt(long snapshotPosition) {
        try (ReplayStores stores = new ReplayStores(history);
                Replay replay = history.from(snapshotPosition)) {
            ShardState state = new Reconstruction(history, _ -> false, stores.open()).state();
            recording.restore(replay, state);
            return countIn(state) > 0;
        }
    }

    private long countIn(ShardState state) {
        return FrozenHoldings.mergersSince(state.sections, cutOffNs);
    }
}
