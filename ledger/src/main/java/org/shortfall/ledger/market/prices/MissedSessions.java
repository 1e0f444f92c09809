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

    /** The last weekday on which the instrument had no tick, and was not a busy one. */
    private static final int LAST_THIN_DAY = 5;

    private static final int HOURS_OF_A_BUSY_DAY = 5;

    /** A thinly traded stock ticks all day when it has news, and is then as quiet as before. */
    private static final int DAYS_UNTIL_NOT_THIN = 14;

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
    private final LongRows rows = new LongRows(6);

    MissedSessions(Sections state) {
        this.state = state;
    }

    boolean areTooMany(int id) {
        return pointsOf(id) >= TOO_MANY_POINTS;
    }

    void timeMovedFrom(long beforeNs) {
        long nowNs = state.calendar.nowNs();
        if (nowNs / HOUR_NS == beforeNs / HOUR_NS || !state.versions.has(RuleChange.MISSED_SESSIONS)) {
            return;
        }
        long day = JournalDays.dayAt(beforeNs);
        long today = JournalDays.dayAt(nowNs);
        if (nowNs < beforeNs) {
            state.instruments.forEachListed(id -> takeBackDaysFrom(today, id));
            return;
        }
        Map<Market, List<Integer>> markets = new HashMap<>();
        state.instruments.forEachListed(id -> {
            if (!state.instruments.isOption(id)
                    && state.prices.unmentioned.isFed(id)
                    && !state.adjustments.isSettled(id)) {
                if (state.instruments.latestTickNs(id) >= beforeNs - beforeNs % HOUR_NS) {
                    countHour(id, day);
                }
                if (today > day && rows.get(id, DAY) != 0 && !areTooMany(id)) {
                    Terms terms = state.instruments.get(id).terms();
                    markets.computeIfAbsent(
                                    new Market(terms.feed(), terms.currency(), terms.kind()), _ -> new ArrayList<>())
                            .add(id);
                }
            }
        });
        markets.forEach((market, ids) -> {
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

    /** Fast clocks have been corrected, so those days have yet to pass. */
    private void takeBackDaysFrom(long today, int id) {
        if (rows.get(id, DAY) != 0) {
            long silentDays = Math.max(0, today - rows.get(id, SILENT_AFTER_DAY) - 1);
            rows.set(id, POINTS, Math.min(rows.get(id, POINTS), POINTS_IF_OPEN * silentDays));
            rows.set(id, LAST_THIN_DAY, Math.min(rows.get(id, LAST_THIN_DAY), today));
        }
    }

    private void countHour(int id, long day) {
        long hours = rows.get(id, DAY) == day ? rows.get(id, HOURS) + 1 : 1;
        rows.set(id, DAY, day);
        rows.set(id, HOURS, hours);
        if (hours >= HOURS_OF_A_BUSY_DAY && day - rows.get(id, LAST_THIN_DAY) > DAYS_UNTIL_NOT_THIN) {
            rows.set(id, LAST_BUSY_DAY, day);
        }
    }

    private void countMissed(List<Integer> market, long firstDay, long today) {
        List<Integer> busy = market.stream().filter(this::wasBusy).toList();
        boolean wasOpen =
                2 * busy.stream().filter(id -> tickedDay(id) >= firstDay).count() >= busy.size();
        for (int id : market) {
            long weekdays = LongStream.range(Math.max(firstDay, tickedDay(id) + 1), today)
                    .filter(day -> LocalDate.ofEpochDay(day).getDayOfWeek().compareTo(DayOfWeek.SATURDAY) < 0)
                    .limit(TOO_MANY_POINTS)
                    .count();
            if (weekdays > 0 && wasBusy(id) && (wasOpen || busy.size() == 1)) {
                rows.set(id, POINTS, pointsOf(id) + (busy.size() == 1 ? weekdays : POINTS_IF_OPEN));
                rows.set(id, SILENT_AFTER_DAY, tickedDay(id));
            } else if (weekdays > 0 && wasOpen) {
                rows.set(id, LAST_THIN_DAY, today - 1);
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
