package org.shortfall.storage;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the history in a data folder, an archive, or both. It changes nothing, so the node may be running. */
public final class History {
    private final FolderIdentity identity;
    private final List<String> skipMarkers;
    private final List<Disk> folders;
    /** Oldest first. */
    private final List<Stretch> stretches;

    /**
     * Segments that follow one another, and the snapshots taken along them.
     *
     * @param lastIndex later entries are left to a newer stretch
     */
    private record Stretch(List<Segment> segments, List<SnapshotFile> snapshots, long lastIndex) {
        static Stretch of(Disk disk) {
            // Snapshots first, so that the segments listed reach at least as far.
            List<SnapshotFile> snapshots = SnapshotFile.list(disk);
            return new Stretch(Segment.list(disk), snapshots, Long.MAX_VALUE);
        }

        Stretch followedBy(Stretch next) {
            long last = segments.isEmpty() ? 0 : segments.getLast().number();
            return new Stretch(
                    Stream.concat(segments.stream(), next.segments.stream().filter(s -> s.number() > last))
                            .toList(),
                    Stream.concat(snapshots.stream(), next.snapshots.stream()).toList(),
                    next.lastIndex);
        }

        Stretch before(SnapshotId next) {
            return new Stretch(
                    segments,
                    snapshots.stream()
                            .filter(each -> each.id().index() < next.index())
                            .toList(),
                    next.index());
        }

        boolean hasFirstEntry() {
            return !Segment.holdingAllAfter(0, segments.stream().limit(1).toList())
                    .isEmpty();
        }

        /** It goes by the last segment's header, so it may overlook that segment's own entries. */
        boolean reaches(long index) {
            SegmentHeader last = segments.isEmpty() ? null : segments.getLast().header();
            return last != null && last.highestIndex() >= index;
        }

        /** A rebuilt folder has a first segment too, but goes on from a peer's snapshot. */
        boolean lacksNothingEarlier() {
            return hasFirstEntry()
                    && (snapshots.isEmpty() || !snapshots.getFirst().received());
        }
    }

    private record Start(SnapshotFile snapshot, Stretch stretch) {}

    private History(List<Disk> folders, FolderIdentity identity, List<Stretch> stretches) {
        this.folders = folders;
        skipMarkers = SkipMarkers.in(folders.getFirst());
        this.identity = identity;
        this.stretches = stretches;
    }

    /**
     * Lists what there is now.
     *
     * @param folder a data folder, or an archive by itself
     * @param archive the data folder's archive
     */
    public static History open(Disk folder, @Nullable Disk archive) {
        IdentityFile found = IdentityFile.read(requireIdentity(folder));
        if (found.origin() == Origin.ARCHIVE) {
            return new History(
                    List.of(folder),
                    found.identity(),
                    ArchiveRun.list(folder).stream().map(Stretch::of).toList());
        }
        Stretch own = Stretch.of(folder);
        List<Stretch> stretches = new ArrayList<>();
        if (archive != null) {
            IdentityFile.readOwn(requireIdentity(archive), found.identity());
            List<ArchiveRun> runs = ArchiveRun.list(archive);
            runs.forEach(run -> stretches.add(Stretch.of(run)));
            if (!runs.isEmpty()
                    && !own.segments.isEmpty()
                    && ArchiveFolder.continues(runs.getLast(), own.segments.getFirst())) {
                own = stretches.removeLast().followedBy(own);
            }
        }
        stretches.add(own);
        return new History(archive == null ? List.of(folder) : List.of(folder, archive), found.identity(), stretches);
    }

    /** Of a backup that has no identity file yet. */
    static History ofCopy(Disk folder, FolderIdentity identity) {
        return new History(List.of(folder), identity, List.of(Stretch.of(folder)));
    }

    /**
     * Leaves out what the newest journal does not descend from. An archive's older run can hold a history that was lost, under the same
     * positions. So it speaks only for the time before a newer run's first snapshot, and only if no recovery lies between the two.
     *
     * @param recoveries reads from a snapshot the recoveries that it has been through
     */
    public History ofThePresent(Function<SnapshotReader, List<Long>> recoveries) {
        if (stretches.size() > 1
                && stretches.getLast().snapshots.isEmpty()
                && !stretches.getLast().hasFirstEntry()) {
            throw new StorageException(
                    ("%s was emptied or restored, and a recovery may have lost what its archive has from before. "
                                    + "Give its data folder too, once it has caught up")
                            .formatted(identity.node()));
        }
        Deque<Stretch> kept = new ArrayDeque<>();
        SnapshotFile next = null;
        for (Stretch stretch : stretches.reversed()) {
            if (next != null && !leadsTo(stretch, next, recoveries)) {
                continue;
            }
            kept.addFirst(next == null ? stretch : stretch.before(next.id()));
            if (kept.getFirst().lacksNothingEarlier()) {
                break;
            }
            next = kept.getFirst().snapshots.isEmpty()
                    ? next
                    : kept.getFirst().snapshots.getFirst();
        }
        return new History(folders, identity, List.copyOf(kept));
    }

    private static boolean leadsTo(Stretch older, SnapshotFile next, Function<SnapshotReader, List<Long>> recoveries) {
        try {
            List<Long> ofOlder = older.snapshots.isEmpty()
                    ? List.of()
                    : recoveries.apply(older.snapshots.getLast().read());
            return ofOlder.equals(recoveries.apply(next.read()));
        } catch (DamagedFileException _) {
            return false;
        }
    }

    public List<String> skipMarkers() {
        return skipMarkers;
    }

    /** The folders that have the segments which the snapshots name. */
    public List<Disk> fillIndexes() {
        return folders.stream()
                .filter(folder -> folder.exists(DataFolder.FILL_INDEX))
                .map(folder -> folder.subfolder(DataFolder.FILL_INDEX))
                .toList();
    }

    public FolderIdentity identity() {
        return identity;
    }

    /** Oldest first. */
    public List<SnapshotId> snapshots() {
        return starts().stream().map(start -> start.snapshot.id()).distinct().toList();
    }

    /**
     * Starts at the newest intact snapshot at or before a ledger position, or else at the very first entry.
     *
     * @throws StorageException if history no longer goes back that far
     */
    public Replay from(long position) {
        for (Start start : starts().reversed()) {
            SnapshotId id = start.snapshot.id();
            if (id.position() <= position) {
                List<Segment> segments = Segment.holdingAllAfter(id.index(), start.stretch.segments);
                if (!segments.isEmpty() && start.snapshot.isIntact()) {
                    return new Replay(start.snapshot, segments, start.stretch.lastIndex);
                }
            }
        }
        for (Stretch stretch : stretches) {
            List<Segment> segments = Segment.holdingAllAfter(0, stretch.segments);
            if (!segments.isEmpty()) {
                return new Replay(null, segments, stretch.lastIndex);
            }
        }
        List<SnapshotId> kept = snapshots();
        if (kept.isEmpty() || kept.getFirst().position() <= position) {
            throw new DamagedFileException("The files of " + identity + " are damaged or incomplete");
        }
        throw new StorageException("Position %d is no longer kept: the history of %s starts at position %d"
                .formatted(position, identity.node(), kept.getFirst().position()));
    }

    /**
     * The rest of a replay that started at this snapshot, or with null at the first entry, and has applied this index. It reads
     * neither the snapshot nor the segments before that index.
     */
    public Replay resume(@Nullable SnapshotId base, long index) {
        for (Stretch stretch : stretches.reversed()) {
            SnapshotFile snapshot = stretch.snapshots.stream()
                    .filter(each -> each.id().equals(base))
                    .findFirst()
                    .orElse(null);
            List<Segment> segments = Segment.holdingAllAfter(index, stretch.segments);
            if ((base == null ? stretch.lacksNothingEarlier() : snapshot != null) && !segments.isEmpty()) {
                return new Replay(snapshot, segments, stretch.lastIndex);
            }
        }
        throw new StorageException("The journal of " + identity.node() + " no longer has entry " + index);
    }

    /** Whether the journal still goes back to its very first entry. */
    public boolean hasFirstEntry() {
        return stretches.stream().anyMatch(Stretch::hasFirstEntry);
    }

    /** The newest snapshot that the journal before it does not lead up to. A forked shard's first is none, as nothing came before it. */
    public Optional<SnapshotId> afterNewestGap() {
        for (int at = stretches.size() - 1; at >= 0; at--) {
            List<SnapshotFile> snapshots = stretches.get(at).snapshots;
            for (SnapshotFile snapshot : snapshots.reversed()) {
                boolean followsOlderRun =
                        at > 0 && snapshot.id().equals(snapshots.getFirst().id());
                if (followsOlderRun
                        ? !stretches.get(at - 1).reaches(snapshot.id().index())
                        : snapshot.received() && snapshot.id().term() > 0) {
                    return Optional.of(snapshot.id());
                }
            }
        }
        return Optional.empty();
    }

    /** Opens one of the {@link #snapshots}, and checks only as much of it as is read. */
    public SnapshotReader read(SnapshotId id) {
        return starts().stream()
                .filter(start -> start.snapshot.id().equals(id))
                .findFirst()
                .orElseThrow()
                .snapshot
                .read();
    }

    private List<Start> starts() {
        return stretches.stream()
                .flatMap(stretch -> stretch.snapshots.stream().map(snapshot -> new Start(snapshot, stretch)))
                .sorted(Comparator.comparingLong(start -> start.snapshot.id().index()))
                .toList();
    }

    private static Disk requireIdentity(Disk disk) {
        if (!disk.exists(IdentityFile.NAME)) {
            throw new StorageException(disk + " is not a node's data folder or archive: it has no identity file");
        }
        return disk;
    }
}
