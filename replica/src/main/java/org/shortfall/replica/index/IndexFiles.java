package org.shortfall.replica.index;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.shortfall.ledger.identity.Span;
import org.shortfall.storage.Disk;
import org.shortfall.storage.PendingFile;
import org.shortfall.storage.StorageException;

/** The files in the index's folder. Their spans may overlap, but none lies within another. */
final class IndexFiles {
    private final Disk disk;
    private final Consumer<String> log;
    private final NavigableMap<Long, IndexFile> byFrom = new TreeMap<>();

    IndexFiles(Disk disk, Consumer<String> log) {
        this.disk = disk;
        this.log = log;
        PendingFile.deleteLeftovers(disk);
        disk.list().stream().flatMap(name -> IndexFormat.ofName(name).stream()).forEach(this::adopt);
    }

    /** Oldest first. */
    Collection<IndexFile> all() {
        return byFrom.values();
    }

    List<IndexFile> newestFirst() {
        return new ArrayList<>(byFrom.descendingMap().values());
    }

    boolean oneContains(Span span) {
        return containing(span).isPresent();
    }

    Optional<IndexFile> containing(Span span) {
        return Optional.ofNullable(byFrom.floorEntry(span.from()))
                .map(Map.Entry::getValue)
                .filter(file -> file.span().contains(span));
    }

    PendingFile create(IndexFormat format) {
        return new PendingFile(disk, format.name());
    }

    void publish(PendingFile file, IndexFormat format) {
        if (!oneContains(format.span())) {
            file.publish();
            adopt(format);
        }
    }

    /** Reads from a file. One that can't be read is deleted, which leaves a gap. */
    <T> Optional<T> read(IndexFile file, Function<IndexFile, T> reading) {
        try {
            return Optional.of(reading.apply(file));
        } catch (StorageException e) {
            byFrom.remove(file.span().from());
            discard(file.format(), e);
            return Optional.empty();
        }
    }

    void deleteIf(Predicate<Span> unwanted) {
        for (IndexFile file : newestFirst()) {
            if (unwanted.test(file.span())) {
                byFrom.remove(file.span().from());
                delete(file.format());
            }
        }
    }

    /** Gives up the originals from this ordinal on, and keeps those before it. */
    void cutAt(long ordinal) {
        deleteIf(span -> span.from() >= ordinal);
        for (IndexFile file : newestFirst()) {
            if (file.span().to() > ordinal) {
                IndexFormat cut = file.format().cutAt(ordinal);
                byFrom.remove(file.span().from());
                disk.rename(file.format().name(), cut.name());
                adopt(cut);
            }
        }
        disk.syncFolder();
    }

    private void adopt(IndexFormat format) {
        Span span = format.span();
        if (oneContains(span)) {
            delete(format);
            return;
        }
        IndexFile file;
        try {
            file = new IndexFile(disk, format);
        } catch (StorageException e) {
            discard(format, e);
            return;
        }
        deleteIf(span::contains);
        byFrom.put(span.from(), file);
    }

    private void discard(IndexFormat format, StorageException cause) {
        log.accept("drops a file of its fill index, and will fetch a peer's: " + cause.getMessage());
        delete(format);
    }

    private void delete(IndexFormat format) {
        String name = format.name();
        if (disk.exists(name)) {
            disk.delete(name);
        }
    }
}
