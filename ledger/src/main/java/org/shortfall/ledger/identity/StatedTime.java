package org.shortfall.ledger.identity;

import java.util.List;
import java.util.concurrent.TimeUnit;
import org.shortfall.protocol.Original;

/**
 * What an input says of when it happened: a time, a date alone, or nothing. Any thread may compare it with its original's.
 *
 * @param given as {@link StatedTimes} keeps them for the input's account
 */
public record StatedTime(long timeNs, List<Long> given) {
    public static final StatedTime NONE = new StatedTime(Original.NO_TIME, List.of());

    /** A program may date each copy of a fill as it sends it, and a spreadsheet drops seconds. */
    private static final long SAME_WITHIN_NS = TimeUnit.MINUTES.toNanos(5);

    /** A date alone is given the afternoon, or the time of a load before that. */
    private static final long SAME_DATE_WITHIN_NS = TimeUnit.HOURS.toNanos(18);

    private static final long SHORTEST_DAY_NS = TimeUnit.HOURS.toNanos(23);

    private record Span(long fromNs, long toNs) {
        static final Span ANY = new Span(0, Long.MAX_VALUE);

        boolean isDates() {
            return fromNs != toNs;
        }
    }

    /** Whether this can't be a copy of an input that was saved with that time, which may be {@link Original#NO_TIME}. */
    public boolean differsFrom(long originalNs) {
        if (timeNs == originalNs || (timeNs < originalNs && originalNs <= givenBeforeUpgradeNs())) {
            return false;
        }
        Span own = spanOf(timeNs);
        Span original = spanOf(originalNs);
        long gapNs = Math.max(own.fromNs - original.toNs, original.fromNs - own.toNs);
        if (own.isDates() && original.isDates()) {
            return gapNs >= 0;
        }
        boolean mayBeForgotten = given.size() == StatedTimes.MOST_NUMBERS && timeNs <= given.get(given.size() - 2);
        return gapNs > (mayBeForgotten ? SAME_DATE_WITHIN_NS : SAME_WITHIN_NS);
    }

    /** Any time up to this may have been given as a row was loaded. The true one is earlier, whereas a number's next use is later. */
    private long givenBeforeUpgradeNs() {
        int at = given.indexOf(StatedTimes.AND_EARLIER);
        return at % 2 == 1 ? given.get(at - 1) : Long.MIN_VALUE;
    }

    /** The time to save with an original whose time has no other use. */
    public long toSaveNs() {
        return spanOf(timeNs).equals(Span.ANY) ? Original.NO_TIME : timeNs;
    }

    /** Rows of several dates may have been given one time. */
    private Span spanOf(long ofNs) {
        long firstNs = Long.MAX_VALUE;
        long lastNs = 0;
        for (int at = 0; at < given.size(); at += 2) {
            if (given.get(at) == ofNs && given.get(at + 1) != StatedTimes.AND_EARLIER) {
                firstNs = Math.min(firstNs, given.get(at + 1));
                lastNs = Math.max(lastNs, given.get(at + 1));
            }
        }
        if (ofNs == Original.NO_TIME || firstNs == 0) {
            return Span.ANY;
        }
        return lastNs == 0
                ? new Span(ofNs, ofNs)
                : new Span(firstNs, Math.min(lastNs, Long.MAX_VALUE - SHORTEST_DAY_NS) + SHORTEST_DAY_NS);
    }
}
