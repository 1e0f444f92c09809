package org.shortfall.margin.nets;

import static org.shortfall.model.Scenarios.POINTS;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;
import org.shortfall.margin.rules.Anchor;
import org.shortfall.margin.rules.ClassCharge;
import org.shortfall.margin.rules.HouseTerms;
import org.shortfall.margin.rules.Rules;
import org.shortfall.margin.rules.VectorPricer;
import org.shortfall.margin.sheet.Catalogue;
import org.shortfall.margin.sheet.Rows;
import org.shortfall.margin.sheet.Sheet;
import org.shortfall.model.Rates;

/** One tile's class rows at the moves of house schedules. Nets that hold an instrument at the same moves share its row. */
final class WidenedRows {
    // A row has the cells of a class row, and then these.
    private static final int USERS = 15;
    private static final int HEAD_AND_INSTRUMENT = 16;
    private static final int HOUSE_MOVES = 17;
    private static final int INPUTS = 18;
    private static final int WIDTH = INPUTS + VectorPricer.INPUTS;

    /** The moves are the schedule's move down, above its move up */
    private record Key(int instrument, long moves) {}

    private final Sheet sheet;
    private final Catalogue catalogue;
    private final VectorPricer pricer;
    private final Map<Key, Integer> byKey = new HashMap<>();
    private final Map<Rates, Rates> distinctRates = new HashMap<>();
    private final IntArrayList unused = new IntArrayList();
    private final IntArrayList unfinished = new IntArrayList();
    private long[] cells = {};

    /** For each row, its underlying's rates with the wider moves, or null while the regulatory moves are as wide. */
    private @Nullable Rates[] raised = {};

    private int end;

    WidenedRows(Sheet sheet, VectorPricer pricer) {
        this.sheet = sheet;
        this.pricer = pricer;
        catalogue = sheet.catalogue();
    }

    long[] cells() {
        return cells;
    }

    /** Returns the row of an instrument whose stress row is in use, and which is not an adjusted option. The caller must release it. */
    int acquire(int instrument, HouseTerms house) {
        int row = byKey.computeIfAbsent(
                new Key(instrument, house.moveDown() << Integer.SIZE | house.moveUp()), this::add);
        cells[row + USERS]++;
        return row;
    }

    void release(int row) {
        cells[row + USERS]--;
    }

    private int add(Key key) {
        if (unused.isEmpty()) {
            if (end == cells.length) {
                raised = Arrays.copyOf(raised, 8 + raised.length * 3 / 2);
                cells = Arrays.copyOf(cells, WIDTH * raised.length);
            }
            unused.pushInt(end);
            end += WIDTH;
        }
        int row = unused.popInt();
        cells[row + USERS] = 0;
        cells[row + HOUSE_MOVES] = key.moves;
        takeTerms(row, key.instrument);
        write(row);
        finish();
        return row;
    }

    private void takeTerms(int row, int instrument) {
        int head = catalogue.head(instrument);
        long moves = cells[row + HOUSE_MOVES];
        HouseTerms house = new HouseTerms(0, 0, 0, moves >> Integer.SIZE, (int) moves, 0, 0);
        Rates regulatory = catalogue.terms(head).rates();
        cells[row + HEAD_AND_INSTRUMENT] = (long) head << Integer.SIZE | instrument;
        raised[row / WIDTH] = house.widensMoves(regulatory)
                ? distinctRates.computeIfAbsent(house.raise(regulatory), rates -> rates)
                : null;
        if (catalogue.isOption(instrument)) {
            VectorPricer.writeInputs(Anchor.of(sheet.market(), instrument), cells, row + INPUTS);
        }
    }

    /** A row that nobody uses is dropped only now, because a fill releases its net's rows and acquires them again. */
    void afterRound(IntPredicate hasNewTerms) {
        for (int row = 0; row < end; row += WIDTH) {
            int instrument = (int) cells[row + HEAD_AND_INSTRUMENT];
            if (cells[row + USERS] == 0) {
                cells[row + USERS] = -1;
                byKey.remove(new Key(instrument, cells[row + HOUSE_MOVES]));
                unused.pushInt(row);
            } else if (cells[row + USERS] > 0) {
                boolean isRevised = hasNewTerms.test(instrument) || hasNewTerms.test(headOf(row));
                if (isRevised) {
                    takeTerms(row, instrument);
                }
                if (isRevised || sheet.hasChanged(instrument)) {
                    write(row);
                }
            }
        }
        finish();
    }

    private int headOf(int row) {
        return (int) (cells[row + HEAD_AND_INSTRUMENT] >> Integer.SIZE);
    }

    private void write(int row) {
        int instrument = (int) cells[row + HEAD_AND_INSTRUMENT];
        System.arraycopy(sheet.rows(), catalogue.stressRow(instrument), cells, row, Rows.MAGNITUDE + 1);
        Rates rates = raised[row / WIDTH];
        if (rates == null) {
            return;
        }
        if (catalogue.isOption(instrument)) {
            long price = sheet.mark(headOf(row));
            pricer.onStock(rates, price, price);
            pricer.add(cells, row + INPUTS, sheet.mark(instrument), cells[row + Rows.VALUE], cells, row);
        } else {
            Rules.stockGains(rates, cells[row + Rows.VALUE], cells, row);
        }
        unfinished.addInt(row);
    }

    private void finish() {
        pricer.flush();
        while (!unfinished.isEmpty()) {
            int row = unfinished.popInt();
            if (ClassCharge.ownPoint(Objects.requireNonNull(raised[row / WIDTH]), 0) != 0) {
                Rows.reversePoints(cells, row);
            }
            long largest = 0;
            for (int point = 0; point < POINTS; point++) {
                largest |= Math.abs(cells[row + point]);
            }
            cells[row + Rows.MAGNITUDE] = Math.max(cells[row + Rows.MAGNITUDE], Rows.magnitude(largest));
        }
    }
}
