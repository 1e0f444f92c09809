package org.shortfall.replica.files;

import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/** Notices that one read of the data folder stays under way. */
public final class HungReads {
    /** Far longer than a sound disk takes, however busy. */
    private static final long HUNG_AFTER_NS = TimeUnit.SECONDS.toNanos(10);

    private OptionalLong oldest = OptionalLong.empty();
    private long sinceNs;

    /** Call it often, with {@link org.shortfall.storage.Disk#oldestRead}. */
    public boolean isAny(OptionalLong oldestRead, long nowNs) {
        if (!oldestRead.equals(oldest)) {
            oldest = oldestRead;
            sinceNs = nowNs;
        }
        return oldest.isPresent() && nowNs - sinceNs >= HUNG_AFTER_NS;
    }
}
