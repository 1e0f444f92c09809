package org.shortfall.model;

import java.util.List;

/**
 * How one replica sees prices.
 *
 * @param epochIntervalUs the least time between epochs that the leader keeps to now
 * @param heldTicks ticks that wait for their instruments to be defined
 * @param relayedMarks marks sent to a leader that lacked them, since the process started
 * @param clockErrorMs how far this host's wall clock is ahead of the time that the replicas agree on
 */
public record PriceStatus(
        List<FeedStatus> feeds, long epochIntervalUs, int heldTicks, long relayedMarks, long clockErrorMs) {}
