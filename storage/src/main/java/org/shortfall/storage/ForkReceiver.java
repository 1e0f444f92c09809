package org.shortfall.storage;

import java.util.List;

/** Takes a copy of another node's {@link ForkFiles}. */
public interface ForkReceiver {
    /** Drops what does not belong among these files, and returns the names that are still to fetch, in order. */
    List<String> keepOnly(List<String> names);

    PendingFile receive(String name);

    /** Throws {@link DamagedFileException} unless the copy is whole. */
    void finish();
}
