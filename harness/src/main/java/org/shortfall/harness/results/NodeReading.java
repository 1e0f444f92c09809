package org.shortfall.harness.results;

import java.util.Map;

/**
 * A node's status at one moment of a run. Counts are totals since its process started.
 *
 * @param farBytesSent by the peer it went to, for the links that leave the metro pair
 */
public record NodeReading(
        long atNs,
        String node,
        String site,
        int shard,
        boolean leader,
        long term,
        boolean serving,
        long position,
        long epoch,
        long residentBytes,
        Map<String, Long> farBytesSent,
        Map<String, Long> counters) {}
