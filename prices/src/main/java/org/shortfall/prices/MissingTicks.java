package org.shortfall.prices;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Limits;
import org.shortfall.protocol.Watermark;

/**
 * How old the ticks are that this site has and an epoch lacks, although its watermarks claim to cover them. Immutable.
 *
 * @param oldestNs by feed, the earliest source time among those whose holders are not flagged
 * @param oldestEverNs the same, with those whose holders were flagged only after the epoch was applied
 * @param lastFlaggedAtNs the monotonic time by which the workers had been told of all of those
 */
@SuppressWarnings("ArrayRecordComponent")
record MissingTicks(long[] oldestNs, long[] oldestEverNs, long lastFlaggedAtNs) {
    static MissingTicks none(long sinceNs) {
        return new MissingTicks(noTimes(), noTimes(), sinceNs);
    }

    static long[] noTimes() {
        long[] timesNs = new long[Limits.MAX_FEEDS];
        Arrays.fill(timesNs, Long.MAX_VALUE);
        return timesNs;
    }

    /** Whether a later epoch's unflagged ticks would lower any of these watermarks, by feed, further than ours do. */
    boolean omits(MissingTicks later, @Nullable Watermark[] watermarks) {
        for (Watermark each : watermarks) {
            if (each != null && later.oldestNs[each.feed()] < Math.min(each.timeNs(), oldestNs[each.feed()])) {
                return true;
            }
        }
        return false;
    }

    /** Adds a later epoch's unflagged ticks. */
    MissingTicks with(MissingTicks later) {
        MissingTicks both = none(lastFlaggedAtNs);
        Arrays.setAll(both.oldestNs, feed -> Math.min(oldestNs[feed], later.oldestNs[feed]));
        Arrays.setAll(both.oldestEverNs, feed -> Math.min(oldestEverNs[feed], later.oldestNs[feed]));
        return both;
    }

    /**
     * The time of the feed's oldest missing tick. A flagged tick counts too if the value was begun before the workers
     * heard of the flag, since that value does not carry the flag.
     */
    long oldestNs(int feed, long valuedSinceNs) {
        return (valuedSinceNs - lastFlaggedAtNs > 0 ? oldestNs : oldestEverNs)[feed];
    }
}
