package org.shortfall.storage;

import java.util.List;

/** The empty files by which an operator has a batch of the journal skipped. Their names say which. */
final class SkipMarkers {
    private SkipMarkers() {}

    static List<String> in(Disk folder) {
        return folder.list().stream().filter(name -> name.startsWith("skip-")).toList();
    }
}
