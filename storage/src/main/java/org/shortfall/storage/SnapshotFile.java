package org.shortfall.storage;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Names one snapshot's file.
 *
 * @param received whether it came from a peer, so that the journal before it does not lead up to it
 * @param label see {@link Snapshots#labelOf}
 */
record SnapshotFile(Disk disk, SnapshotId id, boolean received, String label) {
    private static final Pattern NAME = Pattern.compile(
            "snapshot-([0-9]{1,18})-term-([1-8]?[0-9]{1,18})-position-([0-9]{1,18})(-received)?(?:-sites-([a-z0-9_]+))?");

    SnapshotFile(Disk disk, SnapshotId id, boolean received) {
        this(disk, id, received, "");
    }

    /** Oldest first. */
    static List<SnapshotFile> list(Disk disk) {
        return disk.list().stream()
                .map(NAME::matcher)
                .filter(Matcher::matches)
                .map(name -> new SnapshotFile(
                        disk,
                        new SnapshotId(
                                Long.parseLong(name.group(1)),
                                Long.parseLong(name.group(2)),
                                Long.parseLong(name.group(3))),
                        name.group(4) != null,
                        Objects.requireNonNullElse(name.group(5), "")))
                .sorted(Comparator.comparingLong(file -> file.id.index()))
                .toList();
    }

    static boolean isName(String name) {
        return NAME.matcher(name).matches();
    }

    String name() {
        return "snapshot-" + id.index() + "-term-" + id.term() + "-position-" + id.position()
                + (received ? "-received" : "") + (label.isEmpty() ? "" : "-sites-" + label);
    }

    long size() {
        try (DiskFile file = disk.open(name())) {
            return file.size();
        }
    }

    SnapshotReader read() {
        return new SnapshotReader(disk.open(name()), id, toString());
    }

    boolean isIntact() {
        try (SnapshotReader reader = read()) {
            reader.verifyRest();
            return true;
        } catch (DamagedFileException e) {
            return false;
        }
    }

    @Override
    public String toString() {
        return name() + " in " + disk;
    }
}
