package org.shortfall.ledger.market.prices;

import java.time.DayOfWeek;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.shortfall.ledger.market.JournalDays;
import org.shortfall.ledger.snapshot.Items;
import org.shortfall.ledger.snapshot.LongRows;
import org.shortfall.ledger.snapshot.Section;
import org.shortfall.ledger.state.Sections;
import org.shortfall.margin.rules.Terms;
import org.shortfall.model.Kind;
import org.shortfall.model.RuleChange;
import org.shortfall.protocol.ByteReader;

/**
 * Counts the sessions without a tick of each instrument that used to tick all day, so that {@link QuietPrices} need not wait for
 * weeks. It reads the latest ticks once an hour, and so costs nothing for each tick. journal/bugs/dropped-symbol-stays-fresh.md has
 * the reasons.
 */
public final class MissedSessions implements Section {
    /** The day on which the hours with a tick are being counted. */
    private static final int DAY = 0;

    private static final int HOURS = 1;
    private static final int LAST_BUSY_DAY = 2;

    /** The day of the tick after which the points were counted. */
    private static final int SILENT_AFTER_DAY = 3;

    private static final int POINTS = 4;

    private static final int HOURS_OF_A_BUSY_DAY = 5;

    /** A symbol may be dropped early in the first session after a long weekend. */
    private static final int MOST_DAYS_SINCE_BUSY = 5;

    // Two weekdays on which its market was seen to be open are enough. With nothing to show that, up to three may be
    // holidays.
    private static final int POINTS_IF_OPEN = 2;
    private static final int TOO_MANY_POINTS = 4;

    private static final long HOUR_NS = TimeUnit.HOURS.toNanos(1);

    /** Instruments that probably have the same holidays. */
    private record Market(int feed, int currency, Kind kind) {}

    private final Sections state;
    private final LongRows rows = new LongRows(5);

    MissedSessions(Sections state) {
        this.state = state;
    }

    boolean areTooMany(int id) {
        return pointsOf(id) >= TOO_MANY_POINTS;
    }

    void timeMovedFrom(long beforeNs) {
        long nowNs = state.calendar.nowNs();
        if (nowNs / HOUR_NS <= beforeNs / HOUR_NS || !state.versions.has(RuleChange.MISSED_SESSIONS)) {
            return;
        }
        long day = JournalDays.dayAt(beforeNs);
        long today = JournalDays.dayAt(nowNs);
        Map<Market, List<Integer>> busy = new HashMap<>();
        state.instruments.forEachListed(id -> {
            if (!state.instruments.isOption(id)
                    && state.prices.unmentioned.isFed(id)
                    && !state.adjustments.isSettled(id)) {
                if (state.instruments.latestTickNs(id) >= beforeNs - beforeNs % HOUR_NS) {
                    countHour(id, day);
                }
                if (today > day && wasBusy(id) && !areTooMany(id)) {
                    Terms terms = state.instruments.get(id).terms();
                    busy.computeIfAbsent(
                                    new Market(terms.feed(), terms.currency(), terms.kind()), _ -> new ArrayList<>())
                            .add(id);
                }
            }
        });
        busy.forEach((market, ids) -> {
            // A bond may trade all day when it is new, and then not for weeks.
            if (market.kind != Kind.BOND) {
                countMissed(ids, day, today);
            }
        });
    }

    void forget(int id) {
        if (rows.get(id, DAY) != 0) {
            rows.clear(id);
        }
    }

    private void countHour(int id, long day) {
        long hours = rows.get(id, DAY) == day ? rows.get(id, HOURS) + 1 : 1;
        rows.set(id, DAY, day);
        rows.set(id, HOURS, hours);
        if (hours >= HOURS_OF_A_BUSY_DAY) {
            rows.set(id, LAST_BUSY_DAY, day);
        }
    }

    private void countMissed(List<Integer> market, long firstDay, long today) {
        boolean wasOpen =
                2 * market.stream().filter(id -> tickedDay(id) >= firstDay).count() >= market.size();
        for (int id : market) {
            long weekdays = LongStream.range(Math.max(firstDay, tickedDay(id) + 1), today)
                    .filter(day -> LocalDate.ofEpochDay(day).getDayOfWeek().compareTo(DayOfWeek.SATURDAY) < 0)
                    .limit(TOO_MANY_POINTS)
                    .count();
            if (weekdays > 0 && (wasOpen || market.size() == 1)) {
                rows.set(id, POINTS, pointsOf(id) + (market.size() == 1 ? weekdays : POINTS_IF_OPEN));
                rows.set(id, SILENT_AFTER_DAY, tickedDay(id));
            }
        }
    }

    private boolean wasBusy(int id) {
        return rows.get(id, LAST_BUSY_DAY) != 0 && tickedDay(id) - rows.get(id, LAST_BUSY_DAY) <= MOST_DAYS_SINCE_BUSY;
    }

    private long pointsOf(int id) {
        return rows.get(id, SILENT_AFTER_DAY) == tickedDay(id) ? rows.get(id, POINTS) : 0;
    }

    private long tickedDay(int id) {
        return JournalDays.dayAt(Math.max(0, state.prices.manual.marketPricedNs(id)));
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
