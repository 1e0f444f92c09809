package org.shortfall.protocol.service;

import java.util.List;
import org.shortfall.model.Added;
import org.shortfall.model.Version;

/**
 * How far firm-wide inputs have come at one shard.
 *
 * @param position covers all that it has taken
 * @param taken the last batch that it has taken from the deciding shard
 * @param accepted its own last batch for the other shards
 * @param awaited the instruments that the asker's missing batches name
 * @param awaitsRevocation whether those batches revoke a token
 * @param awaitsMarginRules whether they complete a SPAN file or change a house schedule
 */
public record PropagationStatus(
        long position,
        long taken,
        long accepted,
        List<String> awaited,
        boolean awaitsRevocation,
        @Added(since = Version.V6) boolean awaitsMarginRules) {
    public PropagationStatus(long position, long taken, long accepted, List<String> awaited, boolean awaitsRevocation) {
        this(position, taken, accepted, awaited, awaitsRevocation, false);
    }

    public PropagationStatus awaiting(List<String> instruments, boolean revokes, boolean changesMarginRules) {
        return new PropagationStatus(position, taken, accepted, instruments, revokes, changesMarginRules);
    }
}
