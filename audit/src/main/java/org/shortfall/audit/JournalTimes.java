package org.shortfall.audit;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.LongConsumer;
import org.shortfall.ledger.reports.Spill;
import org.shortfall.ledger.state.ShardState;
import org.shortfall.model.Tag;
import org.shortfall.model.Times;
import org.shortfall.protocol.SnapshotChunks;
import org.shortfall.storage.History;
import org.shortfall.storage.Replay;
import org.shortfall.storage.SnapshotId;
import org.shortfall.storage.StorageException;

/** Finds positions by the times at which they were journaled, in replays that keep no accounts. */
record JournalTimes(History history, Spill spill, Recording recording) {
    Tag positionAt(long timeNs) {
        Reconstruction reconstruction = empty();
        ShardState state = reconstruction.state();
        try (Replay replay = history.from(startFor(timeNs))) {
            recording.restore(replay, state);
            Tag[] last = {state.tag()};
            boolean[] passed = {false};
            LongConsumer note = _ -> {
                passed[0] |= state.tag().timeNs() > timeNs;
                last[0] = passed[0] ? last[0] : state.tag();
            };
            reconstruction.observe(note);
            recording.playWhile(replay, state, tag -> !passed[0] && tag.timeNs() <= timeNs);
            note.accept(state.tag().position());
            if (passed[0]) {
                return last[0];
            }
            String ended = "the journal of %s breaks off at %s"
                    .formatted(history.identity().node(), Times.format(last[0].timeNs()));
            throw replay.endedAtGap()
                    ? new StorageException(ended + ", where it caught up from a peer's snapshot: ask another site")
                    : new NotRecordedException(ended);
        }
    }

    /** The time of the first position that the files still have, or zero if there is none yet. */
    long earliestNs() {
        if (!history.hasFirstEntry()) {
            return history.snapshots().stream().findFirst().map(this::timeOf).orElse(0L);
        }
        ShardState state = empty().state();
        try (Replay replay = history.from(0)) {
            recording.restore(replay, state);
            recording.playWhile(replay, state, tag -> tag.timeNs() == 0);
            return state.tag().timeNs();
        }
    }

    /** The position of the newest snapshot that is no later than the time. */
    private long startFor(long timeNs) {
        List<SnapshotId> snapshots = history.snapshots();
        int after = snapshots.size();
        for (int from = 0; from < after; ) {
            int middle = (from + after) >>> 1;
            if (timeOf(snapshots.get(middle)) <= timeNs) {
                from = middle + 1;
            } else {
                after = middle;
            }
        }
        if (after == 0 && !history.hasFirstEntry()) {
            throw new StorageException("%s is no longer kept: the history of %s starts at %s"
                    .formatted(Times.format(timeNs), history.identity().node(), Times.format(earliestNs())));
        }
        return after == 0 ? 0 : snapshots.get(after - 1).position();
    }

    /** It is in the first chunk, or under version 1 just after the instruments. */
    private long timeOf(SnapshotId snapshot) {
        ShardState state = empty().state();
        try (InputStream file = history.read(snapshot)) {
            for (byte[] chunk = SnapshotChunks.read(file);
                    chunk != null && state.tag().timeNs() == 0;
                    chunk = SnapshotChunks.read(file)) {
                state.restore(chunk);
            }
            return state.tag().timeNs();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Reconstruction empty() {
        return new Reconstruction(history, _ -> false, spill);
    }
}
