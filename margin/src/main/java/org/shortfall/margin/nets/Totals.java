package org.shortfall.margin.nets;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.BitSet;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;
import org.shortfall.margin.accounts.Balance;
import org.shortfall.margin.accounts.Bookkeeper;
import org.shortfall.margin.accounts.Invariants;
import org.shortfall.margin.rules.Mixed;
import org.shortfall.model.Decimals;

/**
 * The exact equity and requirement of each sleeve, which is one account's holdings in one currency. A total is a long,
 * plus whatever has been spilled from it into a number of any size. Both count hundred-millionths, and
 * a total that fractions have gone into is rounded down to those, with the rest among its {@link Parts}.
 *
 * <p>No long wraps. It is at most 2^62 after a checked addition, which adds under 2^60, and all unchecked additions
 * between two rounds of spilling are {@linkplain #reserve reserved} from another 2^60.
 */
public final class Totals {
    static final int SLEEVE_BITS = 28;
    public static final int NO_CELL = -1;
    static final double SMALL = Bookkeeper.MOST_IN_LONGS;

    private static final long MOST_KEPT = 1L << 62;
    private static final long PER_CENT = Decimals.ONE / 100;
    // A house charge on less than this requirement, at less than this rate, fits a long.
    private static final long MOST_MULTIPLIED = 1L << 54;
    private static final long MOST_HOUSE_RATE = 100 * Decimals.ONE;

    private static final int UNUSED = -1;

    private final Int2ObjectHashMap<BigInteger> spilled = new Int2ObjectHashMap<>();
    private final BitSet wideSleeves = new BitSet();
    private final IntArrayList unused = new IntArrayList();
    private long[] cells = new long[0];
    private long @Nullable [] parts;
    /** For each sleeve, the cell of the part of its requirement that is exempt from a house multiplier, or zero. */
    private int[] exemptCells = new int[0];
    /** The sleeves that have one. This much stays in the cache. */
    private final BitSet withExempt = new BitSet();

    /** For each of those, its account's multiplier less one. */
    private long[] houseRates = new long[0];
    /** A bit for each of those, and for the sleeves of their exempt cells. Their own two cells don't give their excess. */
    private long[] judgedApart = new long[0];

    /** For each sleeve that has one, the least requirement in cents. */
    private long[] minimums = {};

    private final BitSet withMinimum = new BitSet();

    private int[] accounts = new int[0];
    /** A bit for each sleeve whose account the last sweep found in shortfall. */
    private long[] inShortfall = new long[0];

    private int sleeves;
    private double reserved;

    public static int equityCell(int sleeve) {
        return 2 * sleeve;
    }

    public static int requirementCell(int sleeve) {
        return 2 * sleeve + 1;
    }

    public static int sleeveOf(int cell) {
        return cell / 2;
    }

    /** Gives a sleeve a third total, its {@link #exemptCell}, or takes that away. It lies in a second sleeve. */
    void setHasExempt(int sleeve, boolean hasExempt) {
        if (exemptCells[sleeve] != 0) {
            close(sleeveOf(exemptCells[sleeve]));
        }
        int exempt = hasExempt ? requirementCell(open(accounts[sleeve])) : 0;
        exemptCells[sleeve] = exempt;
        withExempt.set(sleeve, hasExempt);
        setBit(judgedApart, sleeve, hasExempt);
        if (hasExempt) {
            setBit(judgedApart, sleeveOf(exempt), true);
        }
    }

    /** It counts only while the sleeve {@link #hasExempt}. */
    public void setHouseMultiplier(int sleeve, long multiplier) {
        houseRates[sleeve] = multiplier - Decimals.ONE;
    }

    public boolean hasExempt(int sleeve) {
        return withExempt.get(sleeve);
    }

    /** {@link #NO_CELL} unless the account has a house multiplier. */
    public int exemptCell(int sleeve) {
        return exemptCells[sleeve] == 0 ? NO_CELL : exemptCells[sleeve];
    }

    int open(int account) {
        if (unused.isEmpty() && sleeves == accounts.length) {
            // So many balances take over 30 GB in one worker, and inputs are refused before the heap is full.
            Invariants.check(sleeves < 1 << SLEEVE_BITS, "a worker has under 2^28 balances");
            accounts = Arrays.copyOf(accounts, Math.max(Long.SIZE, 2 * sleeves));
            exemptCells = Arrays.copyOf(exemptCells, accounts.length);
            houseRates = Arrays.copyOf(houseRates, accounts.length);
            judgedApart = Arrays.copyOf(judgedApart, accounts.length / Long.SIZE);
            inShortfall = Arrays.copyOf(inShortfall, accounts.length / Long.SIZE);
            cells = Arrays.copyOf(cells, 2 * accounts.length);
        }
        int sleeve = unused.isEmpty() ? sleeves++ : unused.popInt();
        accounts[sleeve] = account;
        return sleeve;
    }

    public void close(int sleeve) {

        setHasExempt(sleeve, false);
        withMinimum.clear(sleeve);
        put(equityCell(sleeve), BigInteger.ZERO);
        put(requirementCell(sleeve), BigInteger.ZERO);
        parts = Parts.set(parts, equityCell(sleeve), 0);
        parts = Parts.set(parts, requirementCell(sleeve), 0);
        setInShortfall(sleeve, false);
        accounts[sleeve] = UNUSED;
        unused.pushInt(sleeve);
    }

    /** Only for reading totals. */
    public Totals copy() {
        Totals copy = new Totals();
        copy.cells = Arrays.copyOf(cells, cellCount());
        copy.parts = parts == null ? null : parts.clone();
        copy.spilled.putAll(spilled);
        copy.wideSleeves.or(wideSleeves);
        copy.minimums = minimums.clone();
        copy.withMinimum.or(withMinimum);
        copy.withExempt.or(withExempt);
        copy.exemptCells = Arrays.copyOf(exemptCells, withExempt.length());
        copy.houseRates = Arrays.copyOf(houseRates, withExempt.length());
        return copy;
    }

    int cellCount() {
        return 2 * sleeves;
    }

    public int account(int sleeve) {
        return accounts[sleeve];
    }

    /** Whether the sleeve's longs are the whole of its totals. */
    public boolean isNarrow(int sleeve) {
        return !wideSleeves.get(sleeve);
    }

    /** To read a narrow sleeve, or to add what has been reserved. */
    public long[] cells() {
        return cells;
    }

    /** Whether up to {@code most} may now be added to, or taken from, every cell without checks. */
    boolean reserve(double most) {
        if (most >= SMALL) {
            return false;
        }
        reserved += most;
        if (reserved >= SMALL) {
            for (int cell = 0; cell < 2 * sleeves; cell++) {
                spillIfLarge(cell);
            }
            reserved = most;
        }
        return true;
    }

    /** For an amount whose size is under {@link #SMALL}. */
    public void add(int cell, long amount) {
        cells[cell] += amount;
        spillIfLarge(cell);
    }

    /** The same for both of a sleeve's totals. */
    void addToSleeve(int sleeve, long equity, long requirement) {
        long[] all = cells;
        long newEquity = all[equityCell(sleeve)] + equity;
        long newRequirement = all[requirementCell(sleeve)] + requirement;
        all[equityCell(sleeve)] = newEquity;
        all[requirementCell(sleeve)] = newRequirement;
        if (((newEquity + MOST_KEPT) | (newRequirement + MOST_KEPT)) < 0) {
            spillIfLarge(equityCell(sleeve));
            spillIfLarge(requirementCell(sleeve));
        }
    }

    /** Adds a value and a charge for each of so many units, whatever their size. */
    void addProducts(int sleeve, long units, long value, long charge) {
        if (Math.abs((double) units * (Math.abs(value) | Math.abs(charge))) < SMALL) {
            addToSleeve(sleeve, units * value, units * charge);
        } else {
            add(equityCell(sleeve), units, value);
            add(requirementCell(sleeve), units, charge);
        }
    }

    public void add(int cell, long count, long each) {
        if (Math.abs((double) count * each) < SMALL) {
            add(cell, count * each);
        } else {
            add(cell, BigInteger.valueOf(count).multiply(BigInteger.valueOf(each)));
        }
    }

    /** Adds for less than one unit. */
    public void addParts(int cell, long count, long each) {
        if (count != 0 && each != 0) {
            Mixed sum = Mixed.ofParts(count, each).plus(new Mixed(0, Parts.get(parts, cell)));
            parts = Parts.set(parts, cell, sum.part());
            add(cell, 1, sum.whole());
        }
    }

    void add(int cell, BigInteger amount) {
        put(cell, exact(cell).add(amount));
    }

    /** {@code amount} is in the currency. */
    public void add(int cell, BigDecimal amount) {
        add(cell, Balance.wholeOf(amount));
        addParts(cell, Balance.partOf(amount), 1);
    }

    /** A narrow sleeve's, rounded down. */
    public long equityCents(int sleeve) {
        return Math.floorDiv(cells[equityCell(sleeve)], PER_CENT);
    }

    /** Whether {@link #equityCents} and {@link #requirementCents} can give the sleeve's figures. */
    public boolean fitsLongs(int sleeve) {
        return isNarrow(sleeve) && (!hasExempt(sleeve) || houseChargeFits(sleeve));
    }

    private boolean houseChargeFits(int sleeve) {
        int cell = requirementCell(sleeve);
        int exempt = exemptCells[sleeve];
        return isNarrow(sleeveOf(exempt))
                && (Parts.get(parts, cell) | Parts.get(parts, exempt)) == 0
                && (Math.abs(cells[cell]) | Math.abs(cells[exempt])) < MOST_MULTIPLIED
                && houseRates[sleeve] < MOST_HOUSE_RATE;
    }

    /** With any house charge, rounded up, and no less than zero. */
    public long requirementCents(int sleeve) {
        return withMinimum.get(sleeve) ? Math.max(minimums[sleeve], chargedCents(sleeve)) : chargedCents(sleeve);
    }

    /** For an account's sleeve of dollars, as it opens. */
    public void setMinimumCents(int sleeve, long cents) {
        if (cents > 0) {
            minimums = sleeve < minimums.length ? minimums : Arrays.copyOf(minimums, accounts.length);
            minimums[sleeve] = cents;
            withMinimum.set(sleeve);
        }
    }

    private long chargedCents(int sleeve) {
        int cell = requirementCell(sleeve);
        long more = hasExempt(sleeve) ? houseCharge(sleeve) : Long.signum(Parts.get(parts, cell));
        return (Math.max(0, cells[cell] + more) + PER_CENT - 1) / PER_CENT;
    }

    /** Rounded up. */
    private long houseCharge(int sleeve) {
        long charged = cells[requirementCell(sleeve)] - cells[exemptCells[sleeve]];
        return charged / Decimals.ONE * houseRates[sleeve]
                + Math.ceilDiv(charged % Decimals.ONE * houseRates[sleeve], Decimals.ONE);
    }

    /** In the currency. */
    public BigDecimal amount(int cell) {
        return Balance.amountOf(exact(cell), Parts.get(parts, cell));
    }

    private BigInteger exact(int cell) {
        BigInteger narrow = BigInteger.valueOf(cells[cell]);
        return isNarrow(cell / 2) ? narrow : narrow.add(spilled.getOrDefault(cell, BigInteger.ZERO));
    }

    public void setInShortfall(int sleeve, boolean isInShortfall) {
        setBit(inShortfall, sleeve, isInShortfall);
    }

    private static void setBit(long[] bits, int sleeve, boolean isSet) {
        bits[sleeve / Long.SIZE] = (bits[sleeve / Long.SIZE] & ~(1L << sleeve)) | (isSet ? 1L << sleeve : 0);
    }

    /**
     * Adds the accounts that have a wide sleeve, or one that is near zero or on the other side of it.
     *
     * @param sinceLastSweep if false, every account counts as having been above zero
     */
    public void addDoubtfulAccounts(boolean sinceLastSweep, BitSet doubtful) {
        for (int first = 0; first < sleeves; first += Long.SIZE) {
            long found = doubtfulSleeves(first, sinceLastSweep ? inShortfall[first / Long.SIZE] : 0);
            for (found &= ~judgedApart[first / Long.SIZE]; found != 0; found &= found - 1) {
                int sleeve = first + Long.numberOfTrailingZeros(found);
                if (sleeve < sleeves && accounts[sleeve] != UNUSED) {
                    doubtful.set(accounts[sleeve]);
                }
            }
        }
        for (int sleeve = withExempt.nextSetBit(0); sleeve >= 0; sleeve = withExempt.nextSetBit(sleeve + 1)) {
            if (mayHaveLeftItsSide(sleeve, sinceLastSweep && (inShortfall[sleeve / Long.SIZE] >>> sleeve & 1) != 0)) {
                doubtful.set(accounts[sleeve]);
            }
        }
        for (int sleeve = withMinimum.nextSetBit(0); sleeve >= 0; sleeve = withMinimum.nextSetBit(sleeve + 1)) {
            if (equityCents(sleeve) < minimums[sleeve]) {
                doubtful.set(accounts[sleeve]);
            }
        }
        wideSleeves.stream().forEach(sleeve -> doubtful.set(accounts[sleeve]));
    }

    /** For a sleeve with a house multiplier. The tolerance covers the rounding to cents, the doubles' error and the parts. */
    private boolean mayHaveLeftItsSide(int sleeve, boolean wasInShortfall) {
        double rate = (double) houseRates[sleeve] / Decimals.ONE;
        double equity = (double) cells[equityCell(sleeve)];
        double requirement = (double) cells[requirementCell(sleeve)];
        double exempt = (double) cells[exemptCells[sleeve]];
        double excess = equity - Math.max(0, requirement + rate * (requirement - exempt));
        double size = Math.abs(equity) + (1 + Math.abs(rate)) * (Math.abs(requirement) + Math.abs(exempt));
        return (wasInShortfall ? -excess : excess) <= 3 * PER_CENT + 1e-9 * size;
    }

    /** Judges 64 sleeves with no branch, as every epoch looks at them all. */
    private long doubtfulSleeves(int first, long wereInShortfall) {
        long[] all = cells;
        long below = 0;
        long belowOrNear = 0;
        for (int sleeve = first + Long.SIZE - 1; sleeve >= first; sleeve--) {
            // Quartered, so that it cannot wrap. Rounding to cents takes less than two from an excess.
            long requirement = all[requirementCell(sleeve)];
            long quarterExcess = (all[equityCell(sleeve)] >> 2) - ((requirement & ~(requirement >> 63)) >> 2);
            below = (below << 1) | (quarterExcess >>> 63);
            belowOrNear = (belowOrNear << 1) | ((quarterExcess - PER_CENT) >>> 63);
        }
        return (wereInShortfall & ~below) | (~wereInShortfall & belowOrNear);
    }

    private void spillIfLarge(int cell) {
        if (Math.abs(cells[cell]) > MOST_KEPT) {
            put(cell, exact(cell));
        }
    }

    private void put(int cell, BigInteger total) {
        if (total.bitLength() < Long.SIZE - 1) {
            cells[cell] = total.longValue();
            spilled.remove(cell);
        } else {
            cells[cell] = 0;
            spilled.put(cell, total);
        }
        wideSleeves.set(cell / 2, spilled.containsKey(cell) || spilled.containsKey(cell ^ 1));
    }
}
