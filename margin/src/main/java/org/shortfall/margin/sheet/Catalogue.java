package org.shortfall.margin.sheet;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.agrona.collections.IntArrayList;
import org.shortfall.margin.rules.Membership;
import org.shortfall.margin.rules.Stresses;
import org.shortfall.margin.rules.Terms;
import org.shortfall.model.Kind;

/**
 * What a fill needs to know about its instrument, in one cache line for each. It changes only in a round. An instrument's <i>head</i> is an
 * option's underlying, or else the instrument itself.
 */
public final class Catalogue {
    public static final int NO_GROUP = -1;

    private static final VarHandle CELLS = MethodHandles.arrayElementVarHandle(long[].class);

    // The cells of a line. Where a name has two parts, the first is in the upper half.
    private static final int LINE = 8;
    private static final int FLAGS = 0;
    private static final int CLASS_AND_HEAD = 1;
    private static final int GROUP_AND_CURRENCY = 2;
    private static final int OUTRIGHT_AND_TILE = 3;
    private static final int OFFSET_AND_MULTIPLIER = 4;
    private static final int LIQUID_QUANTITY = 5;
    private static final int STRIKE = 6;
    private static final int EXPIRY_ORDER = 7;

    // The lowest two flags say which rows are in use, as in an Entry.
    private static final long RESOLVED = 1 << 2;
    private static final long OPTION = 1 << 3;
    private static final long STOCK = 1 << 4;
    private static final long CALL = 1 << 5;
    private static final long ADJUSTED = 1 << 6;
    private static final long SCANNED = 1 << 7;
    private static final long NO_LOAN_VALUE = 1 << 8;
    private static final long NUMBERED = 1 << 9;
    private static final long BY_SPAN = 1 << 15;
    private static final int FEED_SHIFT = 16;
    private static final int HEAD_FEED_SHIFT = 24;
    private static final int OVERRIDDEN_SHIFT = 32;

    private final SheetMarket market;
    private final Map<String, Integer> groupNumbers = new HashMap<>();
    private final IntArrayList outrights = new IntArrayList();
    private long[] cells = {};

    Catalogue(SheetMarket market) {
        this.market = market;
    }

    /** Whether the last round saw the instrument and its head defined. No other method may be asked about it until then. */
    public boolean has(int instrument) {
        return instrument < market.capacity() && is(instrument, RESOLVED);
    }

    public boolean isOption(int instrument) {
        return is(instrument, OPTION);
    }

    public boolean isStock(int instrument) {
        return is(instrument, STOCK);
    }

    public boolean isCall(int instrument) {
        return is(instrument, CALL);
    }

    /** Whether it states a deliverable. */
    public boolean isAdjusted(int instrument) {
        return is(instrument, ADJUSTED);
    }

    /** Whether a SPAN file charges it. Its scan row then has only its value. */
    public boolean isBySpan(int instrument) {
        return is(instrument, BY_SPAN);
    }

    /** Whether it has a scan row, because its head is a future or it {@link #isBySpan}. */
    public boolean isScanned(int instrument) {
        return is(instrument, SCANNED);
    }

    /** Whether it is a stock whose long positions stay out of their class. */
    public boolean hasNoLoanValue(int instrument) {
        return is(instrument, NO_LOAN_VALUE);
    }

    public int feed(int instrument) {
        return (byte) (cell(instrument, FLAGS) >> FEED_SHIFT);
    }

    public int headFeed(int instrument) {
        return (byte) (cell(instrument, FLAGS) >> HEAD_FEED_SHIFT);
    }

    /** How many of its own mark and an option's underlying's are an operator's. */
    public int overriddenMarks(int instrument) {
        return upper(instrument, FLAGS);
    }

    public int head(int instrument) {
        return (int) cell(instrument, CLASS_AND_HEAD);
    }

    public int riskClass(int instrument) {
        return upper(instrument, CLASS_AND_HEAD);
    }

    /** A number that stays the same for the group's name, or {@link #NO_GROUP}. */
    public int group(int instrument) {
        return upper(instrument, GROUP_AND_CURRENCY);
    }

    public int currency(int instrument) {
        return (int) cell(instrument, GROUP_AND_CURRENCY);
    }

    public int tile(int instrument) {
        return (int) cell(instrument, OUTRIGHT_AND_TILE);
    }

    /** A dense number for an instrument that is not an option. It never changes. */
    public int outright(int instrument) {
        return upper(instrument, OUTRIGHT_AND_TILE);
    }

    public int outrights() {
        return outrights.size();
    }

    public int instrumentOfOutright(int outright) {
        return outrights.getInt(outright);
    }

    public long offset(int instrument) {
        return upper(instrument, OFFSET_AND_MULTIPLIER);
    }

    /** Zero if the multiplier is not whole. */
    public long wholeMultiplier(int instrument) {
        return (int) cell(instrument, OFFSET_AND_MULTIPLIER);
    }

    /** {@link Long#MAX_VALUE} unless it is a stock. */
    public long liquidQuantity(int instrument) {
        return cell(instrument, LIQUID_QUANTITY);
    }

    public long strike(int instrument) {
        return cell(instrument, STRIKE);
    }

    public long expiryOrder(int instrument) {
        return cell(instrument, EXPIRY_ORDER);
    }

    public int rulesRow(int instrument) {
        return Sheet.firstCellOf(instrument);
    }

    /** Its class row or its scan row. */
    public int stressRow(int instrument) {
        return Sheet.firstCellOf(instrument) + (isScanned(instrument) ? 0 : Rows.RULES_ROW);
    }

    public Terms terms(int instrument) {
        return market.terms(instrument);
    }

    /** Which of its rows are in use. A thread that sees a row in use also sees its cells. */
    int uses(int instrument) {
        return (int) (long) CELLS.getAcquire(cells, lineOf(instrument)) & Entry.USES;
    }

    void setUses(int instrument, int uses) {
        CELLS.setRelease(cells, lineOf(instrument), (cell(instrument, FLAGS) & ~Entry.USES) | uses);
    }

    void grow(int capacity) {
        cells = Arrays.copyOf(cells, lineOf(capacity));
    }

    /** Writes a defined instrument's line from the market. */
    void describe(int instrument, int tile) {
        Terms terms = market.terms(instrument);
        int head = terms.head(instrument);
        int at = lineOf(instrument);
        cells[at + FLAGS] &= Entry.USES | NUMBERED;
        if (!market.isDefined(head)) {
            return;
        }
        int outright = outright(instrument);
        if (!terms.kind().isOption() && !is(instrument, NUMBERED)) {
            outright = outrights.size();
            outrights.addInt(instrument);
            cells[at + FLAGS] |= NUMBERED;
        }
        int riskClass = market.classOf(instrument);
        Membership member = market.groupOf(riskClass);
        int group = member == null ? NO_GROUP : groupNumbers.computeIfAbsent(member.group(), _ -> groupNumbers.size());
        cells[at + FLAGS] |= flags(instrument, terms, market.terms(head));
        cells[at + CLASS_AND_HEAD] = halves(riskClass, head);
        cells[at + GROUP_AND_CURRENCY] = halves(group, terms.currency());
        cells[at + OUTRIGHT_AND_TILE] = halves(outright, tile);
        cells[at + OFFSET_AND_MULTIPLIER] =
                halves(member == null ? 0 : Math.toIntExact(member.offset()), Math.toIntExact(terms.wholeMultiplier()));
        cells[at + LIQUID_QUANTITY] = terms.kind() == Kind.STOCK ? terms.liquidQuantity() : Long.MAX_VALUE;
        cells[at + STRIKE] = terms.strike();
        cells[at + EXPIRY_ORDER] = terms.expiryOrder();
    }

    private long flags(int instrument, Terms terms, Terms head) {
        boolean isOption = terms.kind().isOption();
        boolean isStock = terms.kind() == Kind.STOCK;
        long overridden = (market.isOverridden(instrument) ? 1L : 0)
                + (isOption && market.isOverridden(terms.underlying()) ? 1 : 0);
        return RESOLVED
                | (isOption ? OPTION : 0)
                | (isStock ? STOCK : 0)
                | (terms.kind() == Kind.CALL ? CALL : 0)
                | (terms.deliverable() != null ? ADJUSTED : 0)
                | (head.kind() == Kind.FUTURE ? SCANNED : 0)
                | (terms.isBySpan() ? SCANNED | BY_SPAN : 0)
                | (isStock && Stresses.hasNoLoanValue(terms, true) ? NO_LOAN_VALUE : 0)
                | (long) terms.feed() << FEED_SHIFT
                | (long) head.feed() << HEAD_FEED_SHIFT
                | overridden << OVERRIDDEN_SHIFT;
    }

    private static long halves(int upper, int lower) {
        return (long) upper << Integer.SIZE | Integer.toUnsignedLong(lower);
    }

    private static int lineOf(int instrument) {
        return Sheet.ALIGNMENT + LINE * instrument;
    }

    private long cell(int instrument, int cell) {
        return cells[lineOf(instrument) + cell];
    }

    private int upper(int instrument, int cell) {
        return (int) (cell(instrument, cell) >> Integer.SIZE);
    }

    private boolean is(int instrument, long flag) {
        return (cell(instrument, FLAGS) & flag) != 0;
    }
}
