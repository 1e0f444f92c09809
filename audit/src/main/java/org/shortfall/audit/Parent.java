package org.shortfall.audit;

import java.util.function.Function;
import org.shortfall.protocol.service.Query;

/**
 * The shard that this one was forked from, which has the history up to there.
 *
 * @param ask waits for its answer
 */
public record Parent(long forkPosition, Function<Query.PostingsAfter, byte[]> ask) {}
