package org.shortfall.protocol.service;

import java.util.List;

/**
 * How far firm-wide inputs have come at one shard.
 *
 * @param position covers all that it has taken
 * @param taken the last batch that it has taken from the deciding shard
 * @param accepted its own last batch for the other shards
 * @param awaited the instruments that the asker's missing batches name
 * @param awaitsRevocation whether those batches revoke a token
 */
public record PropagationStatus(
        long position, long taken, long accepted, List<String> awaited, boolean awaitsRevocation) {
    public PropagationStatus awaiting(List<String> instruments, boolean revokes) {
        return new PropagationStatus(position, taken, accepted, instruments, revokes);
    }
}
