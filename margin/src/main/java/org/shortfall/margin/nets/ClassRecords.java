package org.shortfall.margin.nets;

import org.shortfall.margin.sheet.Catalogue;
import org.shortfall.margin.sheet.Rows;
import org.shortfall.margin.sheet.Sheet;

/**
 * Writes and changes the records of classes under the portfolio method. After its key, a class in a group has its offset above its
 * group's slot. A large class then keeps its {@link ClassSums}, so that a fill need not read the other legs' rows. The legs follow, in
 * no order.
 */
final class ClassRecords {
    private static final int MOST_LEGS_WITHOUT_SUMS = 8;

    private final Sheet sheet;
    private final Catalogue catalogue;
    private final Streams streams;
    private final SweptTotals swept;
    private final Groups groups;
    private final long[] sumsBefore = new long[ClassSums.LENGTH];
    private final long[] sums = new long[ClassSums.LENGTH];
    private long[] legWords = new long[16];

    ClassRecords(Sheet sheet, Streams streams, SweptTotals swept, Groups groups) {
        this.sheet = sheet;
        this.streams = streams;
        this.swept = swept;
        this.groups = groups;
        catalogue = sheet.catalogue();
    }

    static boolean keepsSums(int width) {
        return width > 2 + MOST_LEGS_WITHOUT_SUMS;
    }

    /** The words before the kept sums. */
    static int headerLength(int form) {
        return form == Place.GROUPED_CLASS ? 2 : 1;
    }

    static int firstLeg(int form, int width) {
        return headerLength(form) + (keepsSums(width) ? ClassSums.LENGTH : 0);
    }

    /** Returns false, having changed nothing, if the class is too large for longs. */
    boolean add(long key, Legs legs) {
        makeRoomFor(legs.count);
        for (int leg = 0; leg < legs.count; leg++) {
            sheet.useStressRow(legs.instruments[leg]);
            legWords[leg] = Legs.word(legs.units[leg], catalogue.stressRow(legs.instruments[leg]));
        }
        ClassSums.sum(legWords, 0, legs.count, sheet.rows(), sums, 0);
        if (sums[ClassSums.MAGNITUDE] >= Rows.TOO_LARGE) {
            return false;
        }
        int first = legs.instruments[0];
        int group = catalogue.group(first);
        int form = group < 0 ? Place.CLASS : Place.GROUPED_CLASS;
        long membership = group < 0 ? 0 : catalogue.offset(first) << 32 | groups.join(NetKey.sleeve(key), group);
        store(key, form, membership, Streams.tileOf(legs, catalogue), legs.count);
        post(key, form, membership, sums, 1);
        return true;
    }

    /**
     * Adds to one leg, and returns its units before. Returns {@link NetStore#REFUSED}, having changed nothing, if the class might then need
     * another form.
     */
    long change(long key, long place, int instrument, long units) {
        long[] words = streams.words();
        int form = Place.form(place);
        int width = streams.width(Place.block(place));
        int at = streams.slab().indexOf(place);
        int first = at + firstLeg(form, width);
        int end = at + width;
        int row = catalogue.stressRow(instrument);
        int leg = find(words, first, end, row);
        long before = leg < end ? words[leg] >> 32 : 0;
        long after = before + units;
        if (!Legs.fits(after) || (after == 0 && leavesNoRecord(words, first, end, leg))) {
            return NetStore.REFUSED;
        }
        sheet.useStressRow(instrument);
        readSums(place, sumsBefore);
        System.arraycopy(sumsBefore, 0, sums, 0, ClassSums.LENGTH);
        ClassSums.resizeLeg(sums, 0, sheet.rows(), row, before, after);
        if (sums[ClassSums.MAGNITUDE] >= Rows.TOO_LARGE) {
            return NetStore.REFUSED;
        }
        long membership = words[at + 1];
        post(key, form, membership, sumsBefore, -1);
        post(key, form, membership, sums, 1);
        if (before != 0 && after != 0) {
            words[leg] = Legs.word(after, row);
            keepSums(at, form, width);
        } else {
            int count = copyLegsExcept(words, first, end, leg);
            legWords[count] = Legs.word(after, row);
            int tile = streams.tile(Place.block(place));
            streams.remove(place);
            store(
                    key,
                    form,
                    membership,
                    tile == catalogue.tile(instrument) ? tile : Streams.AFTER_TILES,
                    after == 0 ? count : count + 1);
        }
        return before;
    }

    long unitsOf(long place, int instrument) {
        int width = streams.width(Place.block(place));
        int at = streams.slab().indexOf(place);
        int leg = find(
                streams.words(), at + firstLeg(Place.form(place), width), at + width, catalogue.stressRow(instrument));
        return leg < at + width ? streams.words()[leg] >> 32 : 0;
    }

    /** Takes the class's figures out of its owner's totals, or out of its group. */
    void withdraw(long key, long place) {
        readSums(place, sums);
        post(key, Place.form(place), streams.words()[streams.slab().indexOf(place) + 1], sums, -1);
    }

    private static int find(long[] words, int first, int end, int row) {
        int leg = first;
        while (leg < end && (int) words[leg] != row) {
            leg++;
        }
        return leg;
    }

    /** Whether closing this leg leaves nothing, or only a stock. */
    private boolean leavesNoRecord(long[] words, int first, int end, int leg) {
        return end - first == 1
                || (end - first == 2
                        && sheet.rows()[(int) words[leg == first ? first + 1 : first] + Rows.IS_STOCK] != 0);
    }

    private int copyLegsExcept(long[] words, int first, int end, int skipped) {
        makeRoomFor(end - first + 1);
        int count = 0;
        for (int leg = first; leg < end && words[leg] != 0; leg++) {
            legWords[count] = words[leg];
            count += leg == skipped ? 0 : 1;
        }
        return count;
    }

    private void readSums(long place, long[] into) {
        int width = streams.width(Place.block(place));
        int at = streams.slab().indexOf(place);
        int afterHeader = at + headerLength(Place.form(place));
        if (keepsSums(width)) {
            System.arraycopy(streams.words(), afterHeader, into, 0, ClassSums.LENGTH);
        } else {
            ClassSums.sum(streams.words(), afterHeader, at + width, sheet.rows(), into, 0);
        }
    }

    private void store(long key, int form, long membership, int tile, int count) {
        int width =
                headerLength(form) + (count > MOST_LEGS_WITHOUT_SUMS ? ClassSums.LENGTH : 0) + Streams.padded(count);
        int at = streams.add(key, form, tile, width, 0);
        if (form == Place.GROUPED_CLASS) {
            streams.words()[at + 1] = membership;
        }
        keepSums(at, form, width);
        System.arraycopy(legWords, 0, streams.words(), at + firstLeg(form, width), count);
    }

    private void keepSums(int at, int form, int width) {
        if (keepsSums(width)) {
            System.arraycopy(sums, 0, streams.words(), at + headerLength(form), ClassSums.LENGTH);
        }
    }

    private void post(long key, int form, long membership, long[] ofClass, int sign) {
        if (form == Place.GROUPED_CLASS) {
            groups.beforeChange((int) membership);
            groups.addClass(membership, ofClass, 0, sign);
            groups.afterChange((int) membership);
        } else {
            long charge = ClassSums.charge(ofClass, 0);
            swept.post(
                    NetKey.sleeve(key),
                    sign,
                    ofClass[ClassSums.VALUE],
                    charge,
                    ClassSums.isPaidFor(ofClass, 0) ? charge : 0);
        }
    }

    private void makeRoomFor(int count) {
        if (count > legWords.length) {
            legWords = new long[2 * count];
        }
    }
}
