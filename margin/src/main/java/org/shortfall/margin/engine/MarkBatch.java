package org.shortfall.margin.engine;

import org.shortfall.margin.accounts.ReadAhead;

/**
 * Applies marks to the lists of {@link ByInstrument}, a few dozen at a time. Most lists are short, so
 * their time would go in waiting for memory one by one. They are read ahead together, as {@link ReadAhead} explains.
 *
 * <p>It must ask only for lists that exist: a new one would start at a mark that this batch may have left behind.
 */
final class MarkBatch {
    /** This many lists' starts still fit the cache. */
    private static final int LISTS = 48;

    private final ByInstrument index;
    private final Instruments instruments;
    private final Floors floors;
    private final Floors.Mover toFloor = this::movePositions;
    private final Moves bands = new Moves();
    private final Moves positions = new Moves();

    private final long[] scratch = new long[Positions.COLUMNS];

    @SuppressWarnings("unused") // Written so that the compiler keeps the reads that fetch memory ahead.
    private long touched;

    private static final class Moves {
        final int[] instruments = new int[LISTS];
        int count;

        /** Returns whether it is now full. */
        boolean addIf(boolean wanted, int instrument) {
            instruments[count] = instrument;
            count += wanted ? 1 : 0;
            return count == LISTS;
        }
    }

    MarkBatch(ByInstrument index, Floors floors) {
        this.floors = floors;
        this.index = index;
        instruments = index.instruments();
    }

    /** The totals mean nothing from now until {@link #apply}. */
    void add(int instrument) {
        if (positions.addIf(index.withPositions.get(instrument), instrument)) {
            movePositions();
        }
        index.families().ticked(instrument);
        if (bands.addIf(floors.hasBand(instrument), instrument)) {
            checkBands();
        }
    }

    void apply() {
        movePositions();
        checkBands();
    }

    void applyFloors() {
        floors.settle(toFloor);
    }

    private void checkBands() {
        for (int i = 0; i < bands.count; i++) {
            floors.underlyingTicked(bands.instruments[i], instruments.mark(bands.instruments[i]));
        }
        bands.count = 0;
    }

    private void movePositions() {
        int[] ids = positions.instruments;
        int count = positions.count;
        long read = 0;
        for (int i = 0; i < count; i++) {
            read += index.positions(ids[i]).touch();
        }
        for (int i = 0; i < count; i++) {
            read += index.positions(ids[i]).data.length
                    + index.value(ids[i])
                    + instruments.mark(ids[i])
                    + instruments.underlying(ids[i]);
        }
        for (int i = 0; i < count; i++) {
            read += index.positions(ids[i]).touchTerms();
        }
        for (int i = 0; i < count; i++) {
            read += index.positions(ids[i]).touchStart();
        }
        touched = read;
        for (int i = 0; i < count; i++) {
            if (instruments.mark(ids[i]) < index.positions(ids[i]).highestFloor) {
                floors.tickedLow(ids[i]);
            } else {
                movePositions(ids[i], instruments.mark(ids[i]));
            }
        }
        positions.count = 0;
    }

    private void movePositions(int instrument, long mark) {
        Positions list = index.positions(instrument);
        if (mark != list.mark()) {
            list.move(mark, index.totals(), scratch);
            index.valueMoved(instrument, mark);
        }
    }
}
