package org.shortfall.fix.reports;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.shortfall.model.Execution;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.Quantity;
import org.shortfall.model.Side;

/**
 * One source's latest fills of orders that are not known to be spreads, in case one turns out to be. They are copied into
 * a ring of slots that are used again: as objects, they would be copied at every collection, and lengthen its pause.
 */
final class PlainFills {
    /** A summary of an older fill finds its order booked from reports, and flags the leg that it can't pair. */
    static final int MOST = 25_000;

    private static final int BUCKETS = 1 << 16;

    private static final class Slot {
        long tradeDay;
        boolean isSale;
        long sizeMillionths;
        long price;
        long timeNs;
        long turn;

        /** The order, the account, the ExecID, the book and the instrument, each after its length. */
        char[] texts = {};
    }

    private final List<Slot> slots = new ArrayList<>();

    /** By hash, the number of the latest fill. They count from 1. */
    private final long[] buckets = new long[BUCKETS];

    // By slot: its fill's hash, and the number of the fill before it in its bucket. A search seldom needs more than
    // these.
    private final int[] hashes = new int[MOST];
    private final long[] previous = new long[MOST];

    private long added;

    /** @param turn never falls */
    void add(Execution fill, String order, long turn) {
        if (slots.size() < MOST) {
            slots.add(new Slot());
        }
        int place = placeOf(++added);
        Slot slot = slots.get(place);
        ExecutionId id = fill.id();
        hashes[place] = hash(id, order);
        previous[place] = buckets[hashes[place] & (BUCKETS - 1)];
        buckets[hashes[place] & (BUCKETS - 1)] = added;
        slot.tradeDay = id.tradeDate().toEpochDay();
        slot.isSale = id.side() == Side.SELL;
        slot.sizeMillionths = fill.exactSize().millionths();
        slot.price = fill.price();
        slot.timeNs = fill.timeNs();
        slot.turn = turn;
        write(slot, order, id.account(), id.execId(), fill.book(), fill.instrument());
    }

    /** The latest {@code most} fills of the order, in the report's account and trade date, oldest first. */
    List<Execution> of(ExecutionId report, String order, int most) {
        int hash = hash(report, order);
        List<Execution> found = new ArrayList<>();
        for (long number = buckets[hash & (BUCKETS - 1)];
                number > Math.max(0, added - MOST) && found.size() < most;
                number = previous[placeOf(number)]) {
            if (hashes[placeOf(number)] == hash) {
                addIfOf(slots.get(placeOf(number)), report, order, found);
            }
        }
        return found.reversed();
    }

    /** Whether a fill since this turn, of one of these orders, has the leg's account and figures. */
    boolean hasTwin(Execution leg, boolean isAtItsTime, long sinceTurn, Predicate<String> orders) {
        for (long number = added;
                number > Math.max(0, added - MOST) && slots.get(placeOf(number)).turn >= sinceTurn;
                number--) {
            Slot slot = slots.get(placeOf(number));
            if ((!isAtItsTime || SpreadOrder.isSameTime(slot.timeNs, leg.timeNs()))
                    && slot.price == leg.price()
                    && slot.sizeMillionths == leg.exactSize().millionths()
                    && slot.isSale == (leg.id().side() == Side.SELL)
                    && text(slot, 1).equals(leg.account())
                    && text(slot, 4).equals(leg.instrument())
                    && orders.test(text(slot, 0))) {
                return true;
            }
        }
        return false;
    }

    Set<ExecutionId> ids(String source) {
        return slots.stream().map(slot -> idOf(slot, source)).collect(Collectors.toSet());
    }

    private static ExecutionId idOf(Slot slot, String source) {
        Side side = slot.isSale ? Side.SELL : Side.BUY;
        return new ExecutionId(source, LocalDate.ofEpochDay(slot.tradeDay), text(slot, 2), text(slot, 1), side);
    }

    private static void addIfOf(Slot slot, ExecutionId report, String order, List<Execution> found) {
        if (slot.tradeDay == report.tradeDate().toEpochDay()
                && text(slot, 0).equals(order)
                && text(slot, 1).equals(report.account())) {
            found.add(new Execution(
                    idOf(slot, report.source()),
                    text(slot, 3),
                    text(slot, 4),
                    new Quantity(slot.sizeMillionths),
                    slot.price,
                    slot.timeNs));
        }
    }

    private static int placeOf(long number) {
        return (int) ((number - 1) % MOST);
    }

    private static int hash(ExecutionId report, String order) {
        int hash = 31 * report.account().hashCode() + order.hashCode();
        return hash ^ (hash >>> Short.SIZE);
    }

    private static void write(Slot slot, String... texts) {
        int length = texts.length;
        for (String text : texts) {
            length += text.length();
        }
        if (slot.texts.length < length) {
            slot.texts = new char[length + length / 2];
        }
        int at = 0;
        for (String text : texts) {
            slot.texts[at] = (char) text.length();
            text.getChars(0, text.length(), slot.texts, at + 1);
            at += 1 + text.length();
        }
    }

    private static String text(Slot slot, int which) {
        int at = 0;
        for (int skipped = 0; skipped < which; skipped++) {
            at += 1 + slot.texts[at];
        }
        return new String(slot.texts, at + 1, slot.texts[at]);
    }
}
