package org.shortfall.replica.applying;

import java.util.concurrent.TimeUnit;

/** Notices when the files that a snapshot names have stopped coming, as they do once the peers have dropped their trade date. */
public final class FileWait {
    /** Each peer has been asked a few times by then. */
    private static final long PATIENCE_NS = TimeUnit.SECONDS.toNanos(5);

    private long missing;
    private long changedAtNs;

    public boolean isInVain(long nowMissing, long nowNs) {
        if (nowMissing != missing) {
            missing = nowMissing;
            changedAtNs = nowNs;
        }
        return missing > 0 && nowNs - changedAtNs >= PATIENCE_NS;
    }
}
