package org.shortfall.storage;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the history in a data folder, an archive, or both. It changes nothing, so the node may be running. */
public final class History {
    private final FolderIdentity identity;
    private final List<String> skipMarkers;
    private final List<Disk> folders;
    /** Oldest first. */
    private final List<Stretch> stretches;

    /** Segments that follow one another, and the snapshots taken along them. */
    private record Stretch(List<Segment> segments, List<SnapshotFile> snapshots) {
        static Stretch of(Disk disk) {
            // Snapshots first, so that the segments listed reach at least as far.
            List<SnapshotFile> snapshots = SnapshotFile.list(disk);
            return new Stretch(Segment.list(disk), snapshots);
        }

        Stretch followedBy(Stretch next) {
            long last = segments.isEmpty() ? 0 : segments.getLast().number();
            return new Stretch(
                    Stream.concat(segments.stream(), next.segments.stream().filter(s -> s.number() > last))
                            .toList(),
                    Stream.concat(snapshots.stream(), next.snapshots.stream()).toList());
        }
    }

    private record Start(SnapshotFile snapshot, Stretch stretch) {}

    private History(Disk folder, @Nullable Disk archive, FolderIdentity identity, List<Stretch> stretches) {
        folders = archive == null ? List.of(folder) : List.of(folder, archive);
        skipMarkers = SkipMarkers.in(folder);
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
                    folder,
                    null,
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
        return new History(folder, archive, found.identity(), stretches);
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
                    return new Replay(start.snapshot, segments);
                }
            }
        }
        for (Stretch stretch : stretches) {
            List<Segment> segments = Segment.holdingAllAfter(0, stretch.segments);
            if (!segments.isEmpty()) {
                return new Replay(null, segments);
            }
        }
        List<SnapshotId> kept = snapshots();
        if (kept.isEmpty() || kept.getFirst().position() <= position) {
            throw new DamagedFileException("The files of " + identity + " are damaged or incomplete");
        }
        throw new StorageException("Position %d is no longer kept: the history of %s starts at position %d"
                .formatted(position, identity.node(), kept.getFirst().position()));
    }

    /** Whether the journal still goes back to its very first entry. */
    public boolean hasFirstEntry() {
        return stretches.stream()
                .anyMatch(stretch -> !Segment.holdingAllAfter(
                                0, stretch.segments.stream().limit(1).toList())
                        .isEmpty());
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
