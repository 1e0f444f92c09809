package org.shortfall.replica.index;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.storage.DamagedFileException;
import org.shortfall.storage.Disk;
import org.shortfall.storage.DiskFile;
import org.shortfall.storage.PendingFile;
import org.shortfall.storage.identities.IdentityStore;
import org.shortfall.storage.identities.SegmentFile;

/** The segments of kept reports, and the stores of the ledgers that use them. Only the newest ledger's wants count. */
final class ReportFiles implements FileKind {
    /** More than a refill has under way, so that it never runs short. */
    private static final int WANTED_AT_ONCE = 64;

    private final Disk disk;
    private final IndexHost host;
    private final List<IdentityStore> retired = new ArrayList<>();
    private @Nullable IdentityStore newest;
    private boolean restored;

    ReportFiles(Disk disk, IndexHost host) {
        this.disk = disk;
        this.host = host;
    }

    void begin(IdentityStore store) {
        if (newest != null) {
            newest.retire();
            retired.add(newest);
        }
        newest = store;
        restored = false;
    }

    /** Earlier ledgers have worked off their queues by now. */
    void onRestored(IdentityStore store) {
        if (store.equals(newest)) {
            restored = true;
            retired.forEach(IdentityStore::close);
            retired.clear();
        }
    }

    /** Until a ledger is restored, its store can't tell which logs are live. */
    void sweep(long position, LongSupplier oldestSnapshotPosition) {
        if (newest != null && restored) {
            newest.sweep(position, oldestSnapshotPosition.getAsLong());
        }
    }

    boolean isRestored() {
        return restored;
    }

    long missingCount() {
        return newest == null ? 0 : newest.missingCount();
    }

    Set<String> allMissing() {
        return newest == null ? Set.of() : newest.missing().collect(Collectors.toCollection(TreeSet::new));
    }

    long sizeBytes() {
        return newest == null ? 0 : newest.sizeBytes();
    }

    void close() {
        Stream.concat(retired.stream(), Stream.ofNullable(newest)).forEach(IdentityStore::closeNow);
    }

    @Override
    public boolean isKindOf(String name) {
        return SegmentFile.ofName(name).isPresent();
    }

    @Override
    public List<String> wanted() {
        return newest == null
                ? List.of()
                : newest.missing().limit(WANTED_AT_ONCE).toList();
    }

    @Override
    public Optional<String> offer(String want) {
        if (disk.exists(want) && !isSound(want, disk.open(want))) {
            disk.delete(want);
        }
        recheck(want);
        return Optional.of(want).filter(disk::exists);
    }

    @Override
    public boolean take(String name, PendingFile file) {
        boolean sound = isSound(name, file.reopen());
        if (sound) {
            file.publish();
            recheck(name);
        }
        return sound;
    }

    private boolean isSound(String name, DiskFile file) {
        try (file) {
            SegmentFile.ofName(name).orElseThrow().verify(file);
            return true;
        } catch (DamagedFileException e) {
            host.log("drops a file of its fill index, and will fetch a peer's: " + e.getMessage());
            return false;
        }
    }

    void recheck(String name) {
        if (newest != null) {
            newest.recheck(SegmentFile.ofName(name).orElseThrow());
        }
    }
}
