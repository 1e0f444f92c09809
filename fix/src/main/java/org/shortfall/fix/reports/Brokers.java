package org.shortfall.fix.reports;

import org.jspecify.annotations.Nullable;
import org.shortfall.model.SessionBookmark.Broker;

/**
 * Follows the OnBehalfOfCompID of a session's reports. An ExecID is unique only at the firm that assigns it, so the shards flag a
 * session that carries several firms' reports under one source. One thread at a time may note values, and any may read.
 */
final class Brokers {
    static final int TAG = 115;

    private String name = "";
    private volatile @Nullable Broker latest;

    /** Takes a report's value, which is empty if it has none. */
    void note(String value) {
        if (!value.isEmpty() && !value.equals(name)) {
            Broker before = latest;
            name = value;
            latest = new Broker(value, before == null ? 0 : before.changes() + 1);
        }
    }

    @Nullable
    Broker latest() {
        return latest;
    }
}
