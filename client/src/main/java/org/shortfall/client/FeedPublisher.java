package org.shortfall.client;

import java.time.Duration;
import java.util.Optional;
import org.shortfall.model.Tick;

/**
 * Publishes one feed to every shard's node at one site. It keeps each instrument's latest tick, sends what changed, and
 * sends everything again to a node that missed a message or restarted. Any thread may call it, and it never waits for
 * the network: ticks for a slow node are conflated.
 */
public interface FeedPublisher extends AutoCloseable {
    Duration DEFAULT_FLUSH_INTERVAL = Duration.ofMillis(2);

    /** Refuses a price past the limits, or a time in the future, with an {@code InvalidInputException}. */
    void tick(String instrument, long price, long timeNs);

    default void tick(Tick tick) {
        tick(tick.instrument(), tick.price(), tick.timeNs());
    }

    /**
     * The first {@code count} of some ticks, in columns that are not kept. On a feed of many instruments a few hundred at
     * a time cost far less than one by one. One bad tick refuses all, or all from itself on if its name is at fault.
     */
    void ticks(String[] instruments, long[] prices, long[] timesNs, int count);

    /** A number that stands for the instrument with this publisher only, and is the same each time. It sends nothing. */
    int handle(String instrument);

    /** As above, with each instrument given by its {@link #handle}. This spares a look-up by name, most of the cost. */
    void ticks(int[] handles, long[] prices, long[] timesNs, int count);

    /**
     * Says that this publisher has been given every instrument's last tick up to a source time. This is the feed's
     * heartbeat: answers are only as fresh as the latest such time, so call it every few milliseconds, ticks or no ticks.
     */
    void completeTo(long watermarkNs);

    /** Why some node is not taking the feed at present, if one is not. */
    Optional<String> problem();

    /** The latest tick that a node left out, and why: only a future's price may be negative. The feed stays live. */
    Optional<String> lastRefusedTick();

    /** Sends what the nodes have room for, without waiting for replies, and stops. */
    @Override
    void close();
}
