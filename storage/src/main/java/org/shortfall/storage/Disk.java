package org.shortfall.storage;

import java.util.List;
import java.util.OptionalLong;

/**
 * One folder of files. Creating, renaming and deleting are durable only after {@link #syncFolder()}. Any failure
 * is thrown as a {@link StorageException}.
 */
public interface Disk {
    /** The files' names, sorted. Subfolders and the lock are left out. */
    List<String> list();

    boolean exists(String name);

    /** Creates a file that does not exist yet. */
    DiskFile create(String name);

    /** Opens an existing file. It stays usable after it is renamed or deleted. */
    DiskFile open(String name);

    /** Renames atomically, replacing any file named {@code to}, which may be {@code SUBFOLDER/NAME}. */
    void rename(String from, String to);

    /** Gives another folder a file that will never change, under the same name. */
    default void share(String name, Disk with) {
        PendingFile.copy(this, name, with, name);
    }

    void delete(String name);

    void syncFolder();

    /** Opens a folder inside this one, creating it durably if it is missing. */
    Disk subfolder(String name);

    long freeBytes();

    /** Claims the folder for this process, or fails if it is claimed already. */
    Lock lock();

    /** Whether no process has ever locked it. */
    default boolean isKnownToBeUnused() {
        return false;
    }

    /** The same folder, for a caller that changes nothing. */
    default Disk readOnlyView() {
        return this;
    }

    /** The same folder, where a read of a bad sector fails instead of giving zeros. */
    default Disk exactView() {
        return this;
    }

    /**
     * The serial number of the oldest read that is under way here, in a view or in a subfolder. A subfolder's writes and syncs count too, as
     * reads queue behind them. It never blocks.
     */
    default OptionalLong oldestRead() {
        return OptionalLong.empty();
    }

    /** A claim on a folder. It also ends with the process. */
    interface Lock extends AutoCloseable {
        @Override
        void close();
    }
}
