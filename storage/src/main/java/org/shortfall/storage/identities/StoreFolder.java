package org.shortfall.storage.identities;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.storage.DamagedFileException;
import org.shortfall.storage.Disk;
import org.shortfall.storage.DiskFile;
import org.shortfall.storage.StorageException;

/**
 * The store's files: those in a folder of its own, and those that a replay borrows from a node's folder or archive and never
 * changes. The folder of its own is made only once something is written.
 */
final class StoreFolder {
    private static final Pattern DROPPED = Pattern.compile("dropped-(-?\\d{1,18})-at-(\\d{1,18})");

    private final Supplier<Disk> maker;
    private final List<Disk> borrowed;
    private @Nullable Disk own;

    StoreFolder(Supplier<Disk> maker, List<Disk> borrowed) {
        this.maker = maker;
        this.borrowed = borrowed;
    }

    StoreFolder(Disk own) {
        this(() -> own, List.of());
        this.own = own;
    }

    static StoreFolder readOnly(List<Disk> borrowed) {
        return new StoreFolder(
                () -> {
                    throw new IllegalStateException("the folders are only read");
                },
                borrowed);
    }

    Disk own() {
        if (own == null) {
            own = maker.get();
        }
        return own;
    }

    boolean owns(String name) {
        return own != null && own.exists(name);
    }

    boolean has(String name) {
        return all().anyMatch(disk -> disk.exists(name));
    }

    Set<String> list() {
        return all().flatMap(disk -> disk.list().stream()).collect(Collectors.toCollection(LinkedHashSet::new));
    }

    DiskFile open(String name) {
        return holderOf(name).open(name);
    }

    Disk holderOf(String name) {
        return all().filter(disk -> disk.exists(name)).findFirst().orElseThrow(() -> lacks(name));
    }

    static StorageException lacks(String name) {
        return new DamagedFileException("the fill index lacks " + name + ", which holds text identities");
    }

    void delete(String name) {
        if (owns(name)) {
            own().delete(name);
        }
    }

    /**
     * Deletes the files of dropped logs, once no snapshot can name them. A log that is not live gets a marker with the present
     * position, and goes when the oldest snapshot is later than that.
     */
    void sweep(Set<Long> live, long position, long oldestSnapshotPosition) {
        Map<Long, List<String>> dead = new TreeMap<>();
        Map<Long, Matcher> markers = new TreeMap<>();
        for (String name : own().list()) {
            SegmentFile.ofName(name)
                    .map(SegmentFile::log)
                    .or(() -> RunName.parse(name).map(RunName::log))
                    .filter(log -> !live.contains(log))
                    .ifPresent(log ->
                            dead.computeIfAbsent(log, _ -> new ArrayList<>()).add(name));
            Matcher marker = DROPPED.matcher(name);
            if (marker.matches()) {
                markers.put(Long.parseLong(marker.group(1)), marker);
            }
        }
        dead.forEach((log, names) -> {
            Matcher marker = markers.remove(log);
            if (marker == null) {
                own().create("dropped-" + log + "-at-" + position).close();
            } else if (Long.parseLong(marker.group(2)) < oldestSnapshotPosition) {
                names.forEach(own()::delete);
            }
        });
        markers.values().forEach(marker -> own().delete(marker.group()));
    }

    /** A ledger that started from before a log began will have marked that log's files. */
    void unmark(long log, Set<String> names) {
        for (String name : names) {
            if (name.startsWith("dropped-" + log + "-at-") && owns(name)) {
                own().delete(name);
                own().syncFolder();
            }
        }
    }

    private Stream<Disk> all() {
        return Stream.concat(Stream.ofNullable(own), borrowed.stream());
    }
}
