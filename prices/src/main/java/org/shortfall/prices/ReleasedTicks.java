package org.shortfall.prices;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.shortfall.prices.HeldTicks.Held;
import org.shortfall.protocol.FeedMessage.Ticks;

/**
 * The held ticks that a late rename or alias has given to an instrument with a price, until the journal has them. Each stands
 * for all that came under its name, and those are gone. So ages count from a stand-in, which is dated just before the first
 * of them that the journal may lack, and so is not taken for the held tick itself. A stand-in is never offered as a mark.
 */
final class ReleasedTicks {
    private static final class Released {
        final int id;
        final Held tick;
        long standInNs = Long.MIN_VALUE;

        Released(int id, Held tick) {
            this.id = id;
            this.tick = tick;
        }
    }

    private final MarkTable table;
    private final List<Released> unjournaled = new ArrayList<>();

    ReleasedTicks(MarkTable table) {
        this.table = table;
    }

    /** The table must have been offered the tick. An instrument with no mark needs no stand-in, as its holders are stale. */
    void add(int id, Held tick, Consumer<Ticks> standIns) {
        Released released = new Released(id, tick);
        if (table.journaledTimeNs(id) != InstrumentRows.EMPTY && !isOver(released)) {
            unjournaled.add(released);
            renew(released, standIns);
        }
    }

    /** Call after each epoch. If that has brought an earlier tick from a slower copy, a later stand-in takes over. */
    void review(Consumer<Ticks> standIns) {
        unjournaled.removeIf(this::isOver);
        unjournaled.forEach(each -> renew(each, standIns));
    }

    /** The tick is journaled, or the table has dropped it. */
    private boolean isOver(Released each) {
        return table.isJournaled(each.id, each.tick.price(), each.tick.timeNs()) || table.isOfferJournaled(each.id);
    }

    private void renew(Released each, Consumer<Ticks> standIns) {
        long timeNs =
                Math.min(each.tick.timeNs(), Math.max(each.tick.firstNs() - 1, table.journaledTimeNs(each.id) + 1));
        if (timeNs > each.standInNs) {
            each.standInNs = timeNs;
            standIns.accept(
                    new Ticks(new int[] {each.id}, List.of(), new long[] {each.tick.price()}, new long[] {timeNs}));
        }
    }
}
