package org.shortfall.storage;

import java.util.HexFormat;
import java.util.List;

/** Empty files, each for a recovery that this node has begun and has not yet seen in the journal. */
public final class RecoveryMarkers {
    private static final String PREFIX = "recovery-";

    private final Disk disk;

    RecoveryMarkers(Disk disk) {
        this.disk = disk;
    }

    public List<Long> list() {
        return disk.list().stream()
                .filter(name -> name.matches(PREFIX + "[0-9a-f]{16}"))
                .map(name -> HexFormat.fromHexDigitsToLong(name.substring(PREFIX.length())))
                .toList();
    }

    /** It is durable once this returns. */
    public void add(long id) {
        disk.create(nameOf(id)).close();
        disk.syncFolder();
    }

    public void remove(long id) {
        disk.delete(nameOf(id));
    }

    private static String nameOf(long id) {
        return PREFIX + HexFormat.of().toHexDigits(id);
    }
}
