package org.shortfall.ledger.identity;

import java.util.List;
import java.util.concurrent.TimeUnit;
import org.shortfall.model.Times;
import org.shortfall.protocol.Original;

/**
 * What an input says of when it happened: a time, a date alone, or nothing. Any thread may compare it with its original's.
 *
 * @param given as {@link StatedTimes} keeps them for the input's account
 */
public record StatedTime(long timeNs, List<Long> given, Rule rule) {
    /** How a repeat is told from a new input under a reused number. */
    public enum Rule {
        NOT_COMPARED,
        /** See {@link LooseTimes}. */
        LOOSE,
        /** Version 6: as {@link #SAME}, but any time up to its arrival agreed with an original that had none. */
        EXACT,
        /** The repeat must state its original's time or date. */
        SAME,
        /** An opening balance in a foreign currency. It is a copy only of the row that opened that balance, which has no time either. */
        OPENING_BALANCE
    }

    public static final StatedTime NONE = new StatedTime(Original.NO_TIME, List.of(), Rule.NOT_COMPARED);

    /** The units to which senders and spreadsheets cut or round a time, coarsest first. */
    private static final long[] PRECISIONS_NS = {
        TimeUnit.MINUTES.toNanos(1), Times.NS_PER_S, 100_000_000, 10_000_000, 1_000_000, 1_000, 100, 1
    };

    /** A date alone is given 16:00 in its zone, which is a whole quarter of an hour in any zone. */
    private static final long QUARTER_HOUR_NS = TimeUnit.MINUTES.toNanos(15);

    /** So far from 16:00 may the time be that an earlier load gave to the same date. */
    public static final long SAME_DATE_WITHIN_NS = TimeUnit.HOURS.toNanos(18);

    private static final long SHORTEST_DAY_NS = TimeUnit.HOURS.toNanos(23);

    /** One instant, one or more dates, or {@link #ANY} time. */
    public record Span(long fromNs, long toNs) {
        static final Span ANY = new Span(0, Long.MAX_VALUE);

        public boolean isInstant() {
            return fromNs == toNs;
        }

        /** Negative if the two overlap. */
        public long gapNs(Span other) {
            return Math.max(fromNs - other.toNs, other.fromNs - toNs);
        }
    }

    /** Whether this may be another input than one that was saved with that time, which may be {@link Original#NO_TIME}. */
    public boolean differsFrom(long originalNs) {
        if (rule == Rule.OPENING_BALANCE) {
            return originalNs != Original.NO_TIME;
        } else if (rule == Rule.NOT_COMPARED) {
            return false;
        } else if (timeNs == Original.NO_TIME) {
            return true;
        } else if (timeNs == originalNs
                || (rule != Rule.SAME && timeNs < originalNs && originalNs <= givenBeforeUpgradeNs())) {
            return false;
        }
        Span own = spanOf(timeNs);
        Span original = spanOf(originalNs);
        return rule == Rule.LOOSE
                ? LooseTimes.differ(own, original, mayBeForgotten())
                : differsExactly(own, original, originalNs);
    }

    private boolean differsExactly(Span own, Span original, long originalNs) {
        if (own.equals(Span.ANY)) {
            return true;
        } else if (original.equals(Span.ANY)) {
            // The original had happened by the time that it was given.
            return rule == Rule.SAME || (originalNs != Original.NO_TIME && own.fromNs > originalNs);
        } else if (!own.isInstant() && !original.isInstant()) {
            return own.gapNs(original) >= 0;
        } else if (mayBeForgotten() && timeNs % QUARTER_HOUR_NS == 0) {
            return own.gapNs(original) > SAME_DATE_WITHIN_NS;
        } else if (own.isInstant() && original.isInstant()) {
            return !agreeAtCoarserPrecision(timeNs, originalNs);
        }
        Span date = own.isInstant() ? original : own;
        long instantNs = own.isInstant() ? timeNs : originalNs;
        return instantNs < date.fromNs || instantNs - date.toNs >= Times.NS_PER_DAY - SHORTEST_DAY_NS;
    }

    /** Whether one time is the other, cut or rounded to the unit in which it is written. */
    private static boolean agreeAtCoarserPrecision(long oneNs, long otherNs) {
        for (long unitNs : PRECISIONS_NS) {
            if (oneNs % unitNs == 0 || otherNs % unitNs == 0) {
                long aheadNs = oneNs % unitNs == 0 ? otherNs - oneNs : oneNs - otherNs;
                return aheadNs >= -unitNs / 2 && aheadNs < unitNs;
            }
        }
        return false;
    }

    /** Whether the input has neither a time nor a date of its own. */
    public boolean isUndated() {
        return spanOf(timeNs).equals(Span.ANY);
    }

    /** Whether this may have been given to a date alone, of which the account's list no longer tells. */
    private boolean mayBeForgotten() {
        return given.size() == StatedTimes.MOST_NUMBERS && timeNs <= given.get(given.size() - 2);
    }

    /** Any time up to this may have been given as a row was loaded. The true one is earlier, whereas a number's next use is later. */
    private long givenBeforeUpgradeNs() {
        int at = given.indexOf(StatedTimes.AND_EARLIER);
        return at % 2 == 1 ? given.get(at - 1) : Long.MIN_VALUE;
    }

    /** The time to save with an original whose time has no other use. */
    public long toSaveNs() {
        return isUndated() ? Original.NO_TIME : timeNs;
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
