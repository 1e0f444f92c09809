package org.shortfall.protocol;

import java.util.HashMap;
import java.util.Map;

/**
 * Dates one copy of a feed's ticks so that, of two with the same time, the one that came later wins. Everywhere else the
 * higher price wins such a tie, so a lower one is dated a nanosecond after the tick that it corrects.
 */
public final class Corrections {
    private record Corrected(long sourceNs, long datedNs) {}

    /** By instrument, its latest tick that was dated later than its source said. */
    private final Map<Integer, Corrected> latest = new HashMap<>();

    /** Whether a tick of this source time may have been given that date. */
    public static boolean mayDate(long sourceNs, long datedNs) {
        return datedNs >= sourceNs && !isAfterAllDates(sourceNs, datedNs);
    }

    /** Whether two ticks may be of one source time, however either was dated. */
    public static boolean mayTie(long oneNs, long otherNs) {
        return Math.min(oneNs, otherNs) >= 0 && mayDate(Math.min(oneNs, otherNs), Math.max(oneNs, otherNs));
    }

    /** Whether the time is later than any date that a tick of this source time may have been given. */
    public static boolean isAfterAllDates(long sourceNs, long timeNs) {
        return timeNs - sourceNs >= 1_000;
    }

    /** Another copy has dated the instrument's latest tick so. */
    public void adopt(int instrument, long sourceNs, long datedNs) {
        if (datedNs != sourceNs) {
            latest.put(instrument, new Corrected(sourceNs, datedNs));
        }
    }

    /** The time to give a tick, after the copy's latest of the same instrument as that was dated. */
    public long date(int instrument, long price, long timeNs, long lastPrice, long lastNs) {
        if (timeNs > lastNs || (timeNs < lastNs && timeNs < sourceNs(instrument, lastNs))) {
            return timeNs;
        } else if (price >= lastPrice) {
            return lastNs;
        }
        latest.put(instrument, new Corrected(timeNs, lastNs + 1));
        return lastNs + 1;
    }

    /** The source time of the instrument's latest tick, which has this date. */
    public long sourceNs(int instrument, long datedNs) {
        Corrected last = latest.get(instrument);
        return last != null && last.datedNs == datedNs ? last.sourceNs : datedNs;
    }
}
