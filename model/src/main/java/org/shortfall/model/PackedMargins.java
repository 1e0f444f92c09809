package org.shortfall.model;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Margins in rows of one array, so that millions a second make no objects. Each row also has a few longs for its user's
 * own notes. A margin whose amounts don't fit in longs of cents is wide, and is kept as it is.
 */
public final class PackedMargins {
    private static final int CENTS = 2;
    private static final int LONG_DIGITS = 18;

    private static final int EQUITY = 0;
    private static final int REQUIREMENT = 1;
    private static final int FLAGS = 2;
    private static final int NOTES = 3;

    private static final long INCOMPLETE = 1;
    private static final long OVERRIDDEN = 2;
    private static final long WIDE = 4;

    private final int width;
    private long[] cells;
    private @Nullable Map<Integer, Margin> wide;

    public PackedMargins(int rows, int notesPerRow) {
        width = NOTES + notesPerRow;
        cells = new long[rows * width];
    }

    /** Keeps the rows that remain. New ones are all zero. */
    public void resize(int rows) {
        cells = Arrays.copyOf(cells, Math.multiplyExact(rows, width));
    }

    public void set(int row, long equityCents, long requirementCents, boolean incomplete, boolean overridden) {
        int at = row * width;
        cells[at + EQUITY] = equityCents;
        cells[at + REQUIREMENT] = requirementCents;
        cells[at + FLAGS] = (incomplete ? INCOMPLETE : 0) | (overridden ? OVERRIDDEN : 0);
    }

    public void set(int row, Margin margin) {
        if (fits(margin.equity()) && fits(margin.requirement())) {
            set(row, cents(margin.equity()), cents(margin.requirement()), margin.incomplete(), margin.overridden());
            return;
        }
        set(row, 0, 0, margin.incomplete(), margin.overridden());
        cells[row * width + FLAGS] |= WIDE;
        if (wide == null) {
            wide = new HashMap<>();
        }
        wide.put(row, margin);
    }

    /** Copies a margin, but not its notes. */
    public void set(int row, PackedMargins from, int fromRow) {
        if (from.isWide(fromRow)) {
            set(row, from.get(fromRow));
            return;
        }
        int at = row * width;
        int fromAt = fromRow * from.width;
        cells[at + EQUITY] = from.cells[fromAt + EQUITY];
        cells[at + REQUIREMENT] = from.cells[fromAt + REQUIREMENT];
        cells[at + FLAGS] = from.cells[fromAt + FLAGS];
    }

    public Margin get(int row) {
        if (isWide(row)) {
            return Objects.requireNonNull(Objects.requireNonNull(wide).get(row));
        }
        return new Margin(
                BigDecimal.valueOf(equityCents(row), CENTS),
                BigDecimal.valueOf(requirementCents(row), CENTS),
                isIncomplete(row),
                isOverridden(row));
    }

    public boolean isWide(int row) {
        return has(row, WIDE);
    }

    /** Unless the row is wide. */
    public long equityCents(int row) {
        return cells[row * width + EQUITY];
    }

    /** Unless the row is wide. */
    public long requirementCents(int row) {
        return cells[row * width + REQUIREMENT];
    }

    public boolean isIncomplete(int row) {
        return has(row, INCOMPLETE);
    }

    public boolean isOverridden(int row) {
        return has(row, OVERRIDDEN);
    }

    public long note(int row, int note) {
        return cells[row * width + NOTES + note];
    }

    public void setNote(int row, int note, long value) {
        cells[row * width + NOTES + note] = value;
    }

    private boolean has(int row, long flag) {
        return (cells[row * width + FLAGS] & flag) != 0;
    }

    private static boolean fits(BigDecimal amount) {
        return amount.scale() == CENTS && amount.precision() <= LONG_DIGITS;
    }

    private static long cents(BigDecimal amount) {
        return amount.scaleByPowerOfTen(CENTS).longValue();
    }
}
