package org.shortfall.audit;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.core.TagCounter;
import org.shortfall.ledger.state.ShardState;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Tag;
import org.shortfall.model.Times;
import org.shortfall.model.Version;
import org.shortfall.storage.DamagedFileException;
import org.shortfall.storage.History;
import org.shortfall.storage.Replay;
import org.shortfall.storage.SnapshotId;
import org.shortfall.storage.StorageException;

/**
 * Finds positions by the times at which they were journaled, in replays that keep no accounts. A journal that a wrong
 * clock has dated jumps one way and later back, so it may pass one time more than once.
 */
record JournalTimes(History history, ReplayStores stores, Recording recording, KeptReplay kept) {
    /** Two neighbouring positions, of which the first is no later than the time that is sought, and the second is later. */
    private record Crossing(Tag last, Tag next) {
        /** The shard was idle, or its leader's clock was stepped. */
        boolean isJump() {
            return next.timeNs() - last.timeNs() > TagCounter.MOST_HELD_BACK_NS;
        }
    }

    /** What a snapshot says of the journal up to it. Before version 5 it counts no steps back. */
    private record Mark(long position, long timeNs, long stepsBack, boolean countsSteps) {}

    /** The journal between two snapshots, or before the first or after the last. */
    private record Stretch(Mark from, Mark to) {
        boolean mustCross(long timeNs) {
            return from.timeNs <= timeNs && timeNs < to.timeNs;
        }

        /** If so, it passes a time only once, and a search may start at a waypoint and end at the first crossing. */
        boolean isInOrder() {
            return from.countsSteps && !mayStepBack();
        }

        boolean mayStepBack() {
            return to.stepsBack > from.stepsBack;
        }
    }

    /** @param stepsBackInAll the largest long if it is not known */
    Tag positionAt(long timeNs, long stepsBackInAll) {
        List<Stretch> stretches = stretches(stepsBackInAll);
        Set<Crossing> crossings = new LinkedHashSet<>();
        Set<Tag> stepsBack = new HashSet<>();
        RuntimeException brokenOff = null;
        for (int i = 0; i < stretches.size(); i++) {
            Stretch stretch = stretches.get(i);
            if (stretch.mustCross(timeNs) || stretch.to.timeNs < stretch.from.timeNs) {
                RuntimeException failure = findCrossings(timeNs, stretch, crossings, stepsBack);
                brokenOff = failure == null ? brokenOff : failure;
                if (i > 0 && failure == null && crossings.stream().allMatch(Crossing::isJump)) {
                    // The jump may have ended a slow clock's run, which began before this stretch's snapshot.
                    var _ = findCrossings(timeNs, stretches.get(i - 1), crossings, stepsBack);
                }
            } else if (stretch.mayStepBack()) {
                boolean followsIt = i > 0 && stretches.get(i - 1).mustCross(timeNs);
                try {
                    var _ = findCrossings(timeNs, stretch, crossings, followsIt ? stepsBack : new HashSet<>());
                } catch (StorageException _) {
                    // What can't be read is like what is no longer kept: it bars no question about the rest.
                }
            }
        }
        if (crossings.size() > 1) {
            throw new InvalidInputException(
                    "a clock was stepped, so %s may mean any of the positions %s: ask by position"
                            .formatted(
                                    Times.format(timeNs),
                                    crossings.stream()
                                            .map(each -> each.last.position())
                                            .sorted()
                                            .toList()));
        } else if (!crossings.stream().allMatch(Crossing::isJump)) {
            return crossings.iterator().next().last;
        } else if (brokenOff != null) {
            throw brokenOff;
        } else if (crossings.isEmpty()) {
            throw new StorageException("%s is no longer kept: the history of %s starts at %s"
                    .formatted(Times.format(timeNs), history.identity().node(), Times.format(earliestNs())));
        } else if (!stepsBack.isEmpty()) {
            // The jump is no sign that the shard was idle then.
            throw new InvalidInputException(
                    "a clock was stepped near %s, and no position has that time: ask by position"
                            .formatted(Times.format(timeNs)));
        }
        return crossings.iterator().next().last;
    }

    private List<Stretch> stretches(long stepsBackInAll) {
        List<Stretch> stretches = new ArrayList<>();
        Mark from = new Mark(0, Long.MIN_VALUE, 0, false);
        for (Mark to : marks().toList()) {
            stretches.add(new Stretch(from, to));
            from = to;
        }

        stretches.add(new Stretch(from, new Mark(Long.MAX_VALUE, Long.MAX_VALUE, stepsBackInAll, false)));
        return history.hasFirstEntry() ? stretches : stretches.subList(1, stretches.size());
    }

    /** Adds those of one stretch, and its steps back. Returns a failure if the journal breaks off while it is short of the time. */
    private @Nullable RuntimeException findCrossings(
            long timeNs, Stretch stretch, Set<Crossing> crossings, Set<Tag> stepsBack) {
        Playback.Sources sources =
                new Playback.Sources(history, stores, recording, stretch.isInOrder() ? kept : KeptReplay.none());
        try (Playback playback =
                Playback.open(sources, stretch.from.position, _ -> false, tag -> timeNs - tag.timeNs())) {
            Reconstruction reconstruction = playback.reconstruction();
            ShardState state = reconstruction.state();
            Tag[] last = {state.tag()};
            LongConsumer note = _ -> {
                Tag next = state.tag();
                if (last[0].timeNs() <= timeNs && next.timeNs() > timeNs) {
                    crossings.add(new Crossing(last[0], next));
                } else if (last[0].timeNs() - next.timeNs() > TagCounter.MOST_HELD_BACK_NS) {
                    stepsBack.add(next);
                }
                last[0] = next;
            };
            reconstruction.observe(note, () -> !stretch.isInOrder() || state.sections.progress.entryTimeNs() > timeNs);
            boolean endedAtGap = playback.playWhile(
                    tag -> tag.position() < stretch.to.position && !(stretch.isInOrder() && tag.timeNs() > timeNs));
            note.accept(state.tag().position());
            if (last[0].timeNs() > timeNs || last[0].position() >= stretch.to.position) {
                return null;
            }
            String ended = "the journal of %s breaks off at %s"
                    .formatted(history.identity().node(), Times.format(last[0].timeNs()));
            return endedAtGap
                    ? new StorageException(ended + ", where it caught up from a peer's snapshot: ask another site")
                    : new NotRecordedException(ended);
        }
    }

    long unbrokenSinceNs() {
        return history.afterNewestGap().map(snapshot -> markOf(snapshot).timeNs).orElseGet(this::earliestNs);
    }

    /** The time of the first position that the files still have, or zero if there is none yet. */
    long earliestNs() {
        if (!history.hasFirstEntry()) {
            // If all are damaged, the first says so.
            return marks().findFirst()
                    .or(() -> history.snapshots().stream().findFirst().map(this::markOf))
                    .map(Mark::timeNs)
                    .orElse(0L);
        }
        ShardState state = empty().state();
        try (Replay replay = history.from(0)) {
            recording.restore(replay, state);
            var _ = recording.playWhile(replay, state, tag -> tag.timeNs() == 0);
            return state.tag().timeNs();
        }
    }

    /** A damaged snapshot is passed over, as a replay does. */
    private Stream<Mark> marks() {
        return history.snapshots().stream().flatMap(snapshot -> {
            try {
                return Stream.of(markOf(snapshot));
            } catch (DamagedFileException _) {
                return Stream.empty();
            }
        });
    }

    /** The time is in the first chunk, or under version 1 just after the instruments. The version follows the first. */
    private Mark markOf(SnapshotId snapshot) {
        ShardState state = empty().state();
        Recording.restoreWhile(
                history.read(snapshot),
                state,
                _ -> state.tag().timeNs() == 0
                        || (state.version() == Version.V1
                                && state.names().accounts().size() == 0));
        return new Mark(
                snapshot.position(),
                state.tag().timeNs(),
                state.sections.progress.stepsBack(),
                state.sections.progress.countsStepsBack());
    }

    private Reconstruction empty() {
        return new Reconstruction(history, _ -> false, stores.open());
    }
}
