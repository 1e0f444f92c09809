package org.shortfall.replica.index;

import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.shortfall.audit.Audit;
import org.shortfall.ledger.identity.OriginalBlock;
import org.shortfall.ledger.identity.OriginalSink;
import org.shortfall.ledger.identity.Span;
import org.shortfall.model.Tag;
import org.shortfall.storage.Backup;
import org.shortfall.storage.DamagedFileException;
import org.shortfall.storage.Disk;
import org.shortfall.storage.History;

/**
 * A backup that a node can start from.
 *
 * @param end the last position that it holds
 * @param missingOriginals how many numbered inputs it could not compare a repeat or a bust with
 */
public record CheckedBackup(Tag end, long missingOriginals) {
    public static CheckedBackup take(Path folder, Path target) {
        return Backup.copy(folder, target, CheckedBackup::check);
    }

    private static CheckedBackup check(History copy) {
        Needs needs = new Needs();
        Tag end = new Audit(copy).requireComplete(needs);
        long missing = needs.atTheStart().size();
        for (Disk disk : copy.fillIndexes()) {
            LocalIndex index = new LocalIndex(disk, problem -> {
                throw new DamagedFileException("The node's fill index is damaged: " + problem);
            });
            index.files.all().forEach(file -> file.copy().verify());
            index.require(needs.atTheStart());
            missing = index.gaps().stream().mapToLong(Span::size).sum();
        }
        return new CheckedBackup(end, missing);
    }

    /** The journal gives all later originals again. */
    private static final class Needs implements OriginalSink {
        private @Nullable Span first;

        Span atTheStart() {
            return Objects.requireNonNull(first);
        }

        @Override
        public void require(Span span) {
            first = first == null ? span : first;
        }

        @Override
        public void add(OriginalBlock block) {
            block.release();
        }
    }
}
