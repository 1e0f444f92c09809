package org.shortfall.storage.identities;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.shortfall.storage.Disk;
import org.shortfall.storage.FileDisk;
import org.shortfall.storage.StorageException;

/** Where a replay keeps the files that the node's folder does not have. */
final class TemporaryFolder {
    private @Nullable Path path;

    Disk create() {
        try {
            path = Files.createTempDirectory("shortfall-replay");
            return FileDisk.open(path);
        } catch (IOException e) {
            throw new StorageException("Can't make a temporary folder: " + e.getMessage(), e);
        }
    }

    void delete() {
        Path made = path;
        if (made != null) {
            path = null;
            Disk disk = FileDisk.open(made);
            disk.list().forEach(disk::delete);
            FileDisk.open(Objects.requireNonNull(made.getParent()))
                    .delete(made.getFileName().toString());
        }
    }
}
