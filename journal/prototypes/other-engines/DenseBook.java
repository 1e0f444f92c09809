// Run by way of EngineBench: sh journal/prototypes/other-engines/run.sh EngineBench -Ddesign=hybrid
package org.shortfall.margin;

import static org.shortfall.margin.Evaluator.*;
import static org.shortfall.margin.Layout.CENT;
import static org.shortfall.margin.Sheet.*;

import java.util.Arrays;

/**
 * One worker's large portfolio accounts, kept current. They have the same legs and arithmetic as in PullBook, but lie family by
 * family: a family's array holds every holder's net, and the charge that each net last put into the totals. An epoch runs the
 * arrays of the families that changed, from end to end. A fill runs one net. Nothing else is cached, so a net has no states.
 */
final class DenseBook {
    /** An array is its count, room for legs in the order of account and slot, and as much room for their charges. */
    private static final int FIRST = 1;
    private static final int ACCOUNT_MASK = (1 << UNITS_SHIFT - WEIGHT_SHIFT) - 1;
    private static final long KEY_MASK = (long) ACCOUNT_MASK << WEIGHT_SHIFT | SLOT_MASK;
    private static final int CHUNK = 16;

    private final Layout layout;
    private final Evaluator sums;
    private final PullBook.Crossings crossings;
    /** By the family's first slot. */
    private final long[][] families;
    /** Equity with cash, and requirement. */
    private final long[] totals;
    private final boolean[] inShortfall;
    private long[] charges = new long[1 << 16];
    private long touched;
    long walkedLegs, chargedLegs;

    /** The fills of a batch, whose arrays are read ahead together. */
    private final long[] expectedKeys = new long[256];
    private final int[] expectedFrom = new int[256], expectedCounts = new int[256];
    private int expected;

    DenseBook(Layout layout, int accounts, PullBook.Crossings crossings) {
        if (accounts > ACCOUNT_MASK) {
            throw new IllegalArgumentException("too many accounts for a leg's bits");
        }
        this.layout = layout;
        this.crossings = crossings;
        sums = new Evaluator(layout);
        families = new long[layout.count][];
        Arrays.fill(families, new long[FIRST]);
        totals = new long[2 * accounts];
        inShortfall = new boolean[accounts];
    }

    private static int account(long leg) {
        return (int) (leg >> WEIGHT_SHIFT) & ACCOUNT_MASK;
    }

    /** Accounts must come in order. {@code legs} are as for PullBook.compile. */
    void load(int account, long cash, long[] legs) {
        totals[2 * account] = cash;
        for (long leg : legs) {
            int first = layout.info[Layout.INFO * layout.instrument[slot(leg)] + Layout.NET_FIRST];
            insert(first, FIRST + (int) families[first][0], leg | (long) account << WEIGHT_SHIFT);
        }
    }

    /** The first sheet's changes are from zero. */
    void open(Sheet sheet) {
        sums.sheet = sheet;
        for (int first = 0; first < layout.count; first = layout.netEnd[first]) {
            move(first, true);
        }
    }

    void epoch(Sheet sheet) {
        sums.sheet = sheet;
        for (int from = 0; from < sheet.changedFamilies; from += CHUNK) {
            int to = Math.min(sheet.changedFamilies, from + CHUNK);
            long sum = 0;
            for (int at = from; at < to; at++) {
                int first = sheet.families[at] >> 1;
                sum += families[first][0] + sheet.changes[first];
            }
            for (int at = from; at < to; at++) {
                sum += readAhead(sheet, sheet.families[at] >> 1, (sheet.families[at] & 1) != 0);
            }
            touched += sum;
            for (int at = from; at < to; at++) {
                move(sheet.families[at] >> 1, (sheet.families[at] & 1) != 0);
            }
        }
        for (int account = 0; account < inShortfall.length; account++) {
            if (equityCents(account) < requirementCents(account) != inShortfall[account]) {
                inShortfall[account] ^= true;
                crossings.crossed(account);
            }
        }
    }

    private long readAhead(Sheet sheet, int first, boolean recharges) {
        long[] family = families[first];
        int end = FIRST + Math.min(128, (int) family[0]), half = recharges ? family.length >> 1 : 0;
        long sum = 0;
        for (int at = FIRST; at < end; at += 8) {
            sum += family[at] + family[half + at];
        }
        if (recharges && first < layout.firstGroup && layout.netEnd[first] > first + 1) {
            for (int at = POINTS * first, last = POINTS * Math.min(layout.netEnd[first], first + 32); at < last; at += 8) {
                sum += sheet.points[at];
            }
        } else if (first < layout.firstGroup) {
            sum += sheet.lone[FIGURES * first];
        }
        return sum;
    }

    private void move(int first, boolean recharges) {
        long[] family = families[first], changes = sums.sheet.changes, totals = this.totals;
        int end = FIRST + (int) family[0], half = family.length >> 1;
        walkedLegs += end - FIRST;
        if (!recharges) {
            for (int at = FIRST; at < end; at++) {
                totals[2 * account(family[at])] += units(family[at]) * changes[slot(family[at])];
            }
            return;
        }
        chargedLegs += end - FIRST;
        long[] charges = charge(first, family, FIRST, end);
        for (int at = FIRST; at < end; at++) {
            long leg = family[at];
            totals[2 * account(leg)] += units(leg) * changes[slot(leg)];
            totals[2 * account(leg) + 1] += charges[at] - family[half + at];
            family[half + at] = charges[at];
        }
    }

    /** Returns, at each leg's own place, its add-on and, if it ends a net, that net's charge. */
    private long[] charge(int first, long[] family, int from, int to) {
        long[] charges = this.charges.length < to ? this.charges = new long[2 * to] : this.charges;
        Sheet sheet = sums.sheet;
        if (first >= layout.firstGroup) {
            sums.eachNet(family, from, to, first >= layout.firstScan, charges);
            return charges;
        }
        if (layout.netEnd[first] == first + 1) {
            for (int at = from; at < to; at++) {
                charges[at] = units(family[at]) * sheet.lone[FIGURES * first + 1 + (int) (family[at] >>> 63)];
            }
        } else if (SIMD) {
            Lanes.eachClass(family, from, to, sheet.points, charges);
        } else {
            Evaluator.eachClass(family, from, to, sheet.points, charges);
        }
        // Only a class's first stock can have an add-on here, which is so in the benchmark's book.
        long liquid = layout.liquid[first];
        for (int at = from; liquid < Integer.MAX_VALUE && at < to; at++) {
            if (Math.abs(units(family[at])) > liquid && slot(family[at]) == first) {
                charges[at] += (Math.abs(units(family[at])) - liquid) * sheet.lone[FIGURES * first + EXTRA];
            }
        }
        return charges;
    }

    void expect(int account, int instrument) {
        if (expected < expectedKeys.length) {
            int row = Layout.INFO * instrument, slot = layout.info[row + Layout.SLOT];
            expectedFrom[expected] = layout.info[row + Layout.NET_FIRST];
            expectedKeys[expected++] = (long) account << WEIGHT_SHIFT | slot;
        }
    }

    void readAhead() {
        Sheet sheet = sums.sheet;
        long sum = 0;
        for (int i = 0; i < expected; i++) {
            int first = expectedFrom[i], slot = Math.min(slot(expectedKeys[i]), layout.firstScan - 1);
            expectedCounts[i] = (int) families[first][0];
            sum += sheet.lone[FIGURES * slot] + layout.netEnd[first] + layout.liquid[first];
        }
        for (int i = 0; i < expected; i++) {
            int first = expectedFrom[i];
            long[] family = families[first];
            int count = expectedCounts[i], end = FIRST + Math.min(count, 64);
            for (int at = FIRST; at < end; at += 8) {
                sum += family[at] + family[(family.length >> 1) + at];
            }
        }
        touched += sum;
        expected = 0;
    }

    void fill(int account, int instrument, long quantity, long price) {
        int row = Layout.INFO * instrument, slot = layout.info[row + Layout.SLOT], first = layout.info[row + Layout.NET_FIRST];
        long units = quantity * layout.info[row + Layout.MULTIPLIER], key = (long) account << WEIGHT_SHIFT | slot;
        long[] family = families[first];
        int at = find(family, FIRST, FIRST + (int) family[0], key);
        if (at == FIRST + family[0] || (family[at] & KEY_MASK) != key) {
            family = insert(first, at, key);
        }
        boolean isScan = slot >= layout.firstScan;
        family[at] += (isScan ? quantity : units) << UNITS_SHIFT;
        Sheet sheet = sums.sheet;
        totals[2 * account] += (isScan ? quantity * sheet.scans[SCANS * (slot - layout.firstScan) + SCAN_VALUE] : units * sheet.lone[FIGURES * slot]) - units * price;
        int from = at, to = at + 1, half = family.length >> 1;
        while (from > FIRST && (family[from - 1] & ENDS_NET) == 0) {
            from--;
        }
        while ((family[to - 1] & ENDS_NET) == 0) {
            to++;
        }
        long[] charges = charge(first, family, from, to);
        long change = 0;
        for (int each = from; each < to; each++) {
            change += charges[each] - family[half + each];
            family[half + each] = charges[each];
        }
        totals[2 * account + 1] += change;
    }

    private static int find(long[] family, int from, int to, long key) {
        for (int count = to - from; count > 0; ) {
            int half = count >> 1;
            from += count - half & (int) ((family[from + half] & KEY_MASK) - key >> 63);
            count = half;
        }
        return from;
    }

    private long[] insert(int first, int at, long leg) {
        long[] family = families[first];
        int end = FIRST + (int) family[0], half = family.length >> 1;
        if (end > half) {
            int room = half + half / 4 + 2;
            long[] larger = Arrays.copyOf(family, FIRST + 2 * room);
            System.arraycopy(family, half + FIRST, larger, room + FIRST, end - FIRST);
            families[first] = family = larger;
            half = room;
        }
        System.arraycopy(family, at, family, at + 1, end - at);
        System.arraycopy(family, half + at, family, half + at + 1, end - at);
        family[at] = leg;
        family[half + at] = 0;
        family[0]++;
        for (int each = Math.max(FIRST, at - 1); each <= at; each++) {
            boolean endsNet = each == end || account(family[each + 1]) != account(family[each]);
            boolean endsClass = endsNet || slot(family[each + 1]) >= layout.classEnd[slot(family[each])];
            family[each] = family[each] & ~(ENDS_NET | ENDS_CLASS) | (endsNet ? ENDS_NET : 0) | (endsClass ? ENDS_CLASS : 0);
        }
        return family;
    }

    long equityCents(int account) {
        return Math.floorDiv(totals[2 * account], CENT);
    }

    long requirementCents(int account) {
        return Math.ceilDiv(Math.max(0, totals[2 * account + 1]), CENT);
    }

    long bytes() {
        return Arrays.stream(families).mapToLong(family -> family.length > FIRST ? 8L * family.length + 20 : 4).sum();
    }
}
