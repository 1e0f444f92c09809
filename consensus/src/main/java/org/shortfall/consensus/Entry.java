package org.shortfall.consensus;

import org.jspecify.annotations.Nullable;

/**
 * One entry of the log. A new leader's first entry has an empty payload, and so has one that sets a mode. Nobody may change a payload.
 *
 * @param newMode null unless the entry changes which sites count
 */
@SuppressWarnings("ArrayRecordComponent")
public record Entry(
        long index, long term, byte[] payload, @Nullable SiteMode newMode) {
    public Entry(long index, long term, byte[] payload) {
        this(index, term, payload, null);
    }
}
