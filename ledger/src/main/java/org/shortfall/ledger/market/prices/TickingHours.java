package org.shortfall.ledger.market.prices;

import org.shortfall.ledger.snapshot.Items;
import org.shortfall.ledger.snapshot.LongRows;
import org.shortfall.ledger.snapshot.Section;
import org.shortfall.protocol.ByteReader;

/**
 * Learns the half hours of the UTC day in which each instrument usually ticks without a pause, from the last seven days. A set of half
 * hours is a mask of 48 bits.
 */
public final class TickingHours implements Section {
    static final int SAMPLES_PER_HALF_HOUR = 6;
    static final int HALF_HOURS = 48;
    static final int SAMPLES_PER_DAY = SAMPLES_PER_HALF_HOUR * HALF_HOURS;

    private static final long WHOLE_DAY = (1L << HALF_HOURS) - 1;
    private static final int WEEK = 7;

    /** A half hour must have been busy in this many of the week's sessions, or in all four of a week with a holiday. */
    private static final int SESSIONS = 5;

    // The fields of a row. The first two are the latest sample with a tick, and how many in a row have had one.
    private static final int LAST_SAMPLE = 0;
    private static final int RUN = 1;
    private static final int USUAL = 2;
    private static final int SESSION = 3;

    /** The busy half hours of today, followed by those of each earlier day. */
    private static final int TODAY = 4;

    /** Set beside a day's half hours if the instrument ticked at all, so that a thin day counts against a busy one. */
    private static final long HAS_TICKED = 1L << HALF_HOURS;

    private final LongRows rows = new LongRows(TODAY + 1 + WEEK);

    /** The instrument has had a tick in this sample. Samples are numbered from 1970. */
    void ticked(int id, long sample) {
        long[] page = rows.pageToWrite(id);
        int row = rows.start(id);
        long run = page[row + LAST_SAMPLE] == sample - 1 ? page[row + RUN] + 1 : 1;
        page[row + LAST_SAMPLE] = sample;
        page[row + RUN] = run;
        page[row + TODAY] |= HAS_TICKED;
        if ((sample + 1) % SAMPLES_PER_HALF_HOUR == 0 && run >= SAMPLES_PER_HALF_HOUR) {
            page[row + TODAY] |= halfHourOf(sample);
        }
    }

    boolean isUsuallyBusy(int id, long sample) {
        return (rows.get(id, USUAL) & halfHourOf(sample)) != 0;
    }

    /**
     * The half hours from the instrument's usual opening to its usual close, and above them a bit for each of the last seven days on
     * which it was busy. The liquid instruments of one exchange have the same value.
     */
    long sessionOf(int id) {
        return rows.get(id, SESSION);
    }

    /** The date has moved on by this many days. A negative number means that a wrong clock was corrected, which voids the history. */
    void daysPassed(long days) {
        for (int id = 0; id < rows.end(); id++) {
            if (rows.get(id, LAST_SAMPLE) == 0) {
                continue;
            }
            long anyDay = 0;
            for (int ago = WEEK; ago >= 0; ago--) {
                long day = days > 0 && ago >= days ? rows.get(id, TODAY + ago - (int) days) : 0;
                rows.set(id, TODAY + ago, day);
                anyDay |= day;
            }
            if (anyDay == 0) {
                rows.clear(id);
            } else {
                learn(id);
            }
        }
    }

    private void learn(int id) {
        int sessions = 0;
        long busyDays = 0;
        // Element n has the half hours that were busy on at least n days.
        long[] busyOn = {WHOLE_DAY, 0, 0, 0, 0, 0};
        for (int ago = 1; ago <= WEEK; ago++) {
            long day = rows.get(id, TODAY + ago);
            sessions += day != 0 ? 1 : 0;
            busyDays = busyDays << 1 | ((day & WHOLE_DAY) != 0 ? 1 : 0);
            for (int n = SESSIONS; n > 0; n--) {
                busyOn[n] |= busyOn[n - 1] & day;
            }
        }
        long usual = busyOn[Math.clamp(sessions, SESSIONS - 1, SESSIONS)];
        rows.set(id, USUAL, usual);
        rows.set(id, SESSION, usual == 0 ? 0 : withoutLulls(usual) | busyDays << HALF_HOURS);
    }

    /** Fills every gap but the longest, which is the night. A session may run past midnight. */
    private static long withoutLulls(long halfHours) {
        long night = 0;
        long gap = 0;
        for (int i = 0; i < 2 * HALF_HOURS; i++) {
            long bit = 1L << (i % HALF_HOURS);
            gap = (halfHours & bit) == 0 ? gap | bit : 0;
            night = Long.bitCount(gap) > Long.bitCount(night) ? gap : night;
        }
        return WHOLE_DAY & ~night;
    }

    private static long halfHourOf(long sample) {
        return 1L << (sample % SAMPLES_PER_DAY / SAMPLES_PER_HALF_HOUR);
    }

    void forget(int id) {
        if (rows.get(id, LAST_SAMPLE) != 0) {
            rows.clear(id);
        }
    }

    @Override
    public Items freeze() {
        return rows.freeze();
    }

    @Override
    public void restore(ByteReader item) {
        rows.restore(item);
    }
}
