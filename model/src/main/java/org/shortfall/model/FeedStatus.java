package org.shortfall.model;

/**
 * How one replica sees a feed. An age that is not known is {@link Answer#UNKNOWN_AGE}.
 *
 * @param ageMs the age of the feed's prices in the journal, which is what answers report
 * @param localAgeMs how far behind the feed is at this site
 * @param complete false while this site waits for an image
 * @param sequence the last accepted at this site, or -1
 * @param ticks accepted since the process started; so too the counts of gaps, and of messages or lone ticks refused
 * @param lateTicks ticks that were dated before a time up to which the feed had already said that it was complete
 */
public record FeedStatus(
        String feed,
        int ageMs,
        int localAgeMs,
        boolean complete,
        long sequence,
        long ticks,
        long gaps,
        long refused,
        long lateTicks) {}
