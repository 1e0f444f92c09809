package org.shortfall.audit;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.shortfall.consensus.Entry;
import org.shortfall.ledger.state.ShardState;
import org.shortfall.model.Tag;
import org.shortfall.storage.History;
import org.shortfall.storage.Replay;
import org.shortfall.storage.SnapshotId;
import org.shortfall.storage.StorageException;

/** One replay towards a target. It starts at the {@link KeptReplay}'s waypoint if it can, and leaves one near the target. */
final class Playback implements AutoCloseable {
    /** All that a replay reads. */
    record Sources(History history, ReplayStores stores, Recording recording, KeptReplay kept) {}

    private final Sources sources;
    private final Reconstruction reconstruction;
    private final Replay replay;
    private final @Nullable Waypoint resumedAt;
    private final ToLongFunction<Tag> distance;
    private final long firstDistance;

    /** Empty once no more waypoints can be taken. */
    private final List<BookTape> tapes = new ArrayList<>();

    private long playedBytes;
    private long nextWaypointAtBytes;

    /**
     * @param position the replay starts from the last snapshot file at or before it, or from a waypoint after that file
     * @param distance how far a tag is before the target, in any unit. It is negative beyond the target
     */
    static Playback open(Sources sources, long position, Predicate<String> chosen, ToLongFunction<Tag> distance) {
        History history = sources.history;
        SnapshotId nearest = history.snapshots().stream()
                .filter(each -> each.position() <= position)
                .reduce((_, later) -> later)
                .orElse(null);
        Waypoint waypoint = sources.kept
                .waypoint()
                .filter(kept -> distance.applyAsLong(kept.tag()) >= 0)
                .filter(kept -> Objects.equals(kept.base(), nearest)
                        || (nearest != null
                                && kept.index() >= nearest.index()
                                && Objects.equals(kept.base(), intactStart(history, position))))
                .orElse(null);
        if (waypoint != null) {
            try {
                return new Playback(
                        sources, history.resume(waypoint.base(), waypoint.index()), waypoint, chosen, distance);
            } catch (StorageException _) {
                // The waypoint names identities that only its own replay had on disk, or its journal has been dropped.
                sources.kept.drop();
            }
        }
        return new Playback(sources, history.from(position), null, chosen, distance);
    }

    /** A replay passes over a damaged snapshot. Finding that out reads the files, so it is left for a waypoint that has passed one. */
    private static @Nullable SnapshotId intactStart(History history, long position) {
        try (Replay replay = history.from(position)) {
            return replay.snapshot();
        }
    }

    private Playback(
            Sources sources,
            Replay replay,
            @Nullable Waypoint resumedAt,
            Predicate<String> chosen,
            ToLongFunction<Tag> distance) {
        this.sources = sources;
        this.replay = replay;
        this.resumedAt = resumedAt;
        this.distance = distance;
        try {
            reconstruction = new Reconstruction(sources.history, chosen, sources.stores.open());
            if (resumedAt == null) {
                startTape();
                sources.recording.restore(replay, reconstruction.state(), this::dropTapesUnlessRoom);
            } else {
                reconstruction.restore(resumedAt, sources.recording.checkpoint());
                nextWaypointAtBytes = 2 * sources.kept.leadBytes();
                tapes.addAll(resumedAt.tapes());
                startTape();
            }
        } catch (RuntimeException e) {
            replay.close();
            throw e;
        }
        firstDistance = distance.applyAsLong(reconstruction.state().tag());
    }

    Reconstruction reconstruction() {
        return reconstruction;
    }

    /** Returns whether it ended at a gap. */
    boolean playWhile(Predicate<Tag> goesOn) {
        SnapshotId start = resumedAt == null
                ? replay.snapshot()
                : new SnapshotId(
                        resumedAt.index(), resumedAt.term(), resumedAt.tag().position());
        var _ = sources.recording.playWhile(replay, start, reconstruction.state(), goesOn, this::afterEntry);
        return replay.endedAtGap();
    }

    private void afterEntry(Entry entry) {
        playedBytes += entry.payload().length;
        dropTapesUnlessRoom();
        if (tapes.isEmpty()) {
            return;
        }
        ShardState state = reconstruction.state();
        long left = distance.applyAsLong(state.tag());
        long leadBytes = sources.kept.leadBytes();
        // The rest of the way is taken to have as many bytes for its distance as the way so far.
        boolean isNear = (double) left * playedBytes <= ((double) firstDistance - left) * leadBytes;
        if (isNear && left >= 0 && playedBytes >= nextWaypointAtBytes) {
            reconstruction.closeExpired();
            sources.kept.keep(new Waypoint(
                    replay.snapshot(),
                    entry.index(),
                    entry.term(),
                    state.tag(),
                    Waypoint.chunksOf(state),
                    List.copyOf(tapes)));
            // That guess can be far too early, as after an empty first entry, so the replay stays ready to take
            // another.
            nextWaypointAtBytes = playedBytes + 2 * leadBytes;
            startTape();
        }
        if (left < 0) {
            stopTape();
        }
    }

    private void startTape() {
        tapes.add(new BookTape());
        reconstruction.recordOn(tapes.getLast());
    }

    private void dropTapesUnlessRoom() {
        if (!tapes.isEmpty() && !sources.kept.hasRoomFor(tapes)) {
            stopTape();
        }
    }

    private void stopTape() {
        tapes.clear();
        reconstruction.recordOn(null);
    }

    @Override
    public void close() {
        replay.close();
    }
}
