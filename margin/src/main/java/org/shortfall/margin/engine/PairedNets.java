package org.shortfall.margin.engine;

import static org.shortfall.margin.engine.PackedRecords.NO_SLOT;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntConsumer;
import org.shortfall.margin.accounts.Invariants;
import org.shortfall.margin.accounts.ReadAhead;
import org.shortfall.margin.rules.Terms;
import org.shortfall.model.Kind;

/**
 * The nets under method {@code rules} of a run of underlyings: each account's stock and options on one of them. A change of
 * holdings, terms or date pairs a net's legs, and writes its {@link PairedCharges} after them, so that a tick only reprices those.
 *
 * <p>Most underlyings have too few nets to stream from memory, so {@link #UNDERLYINGS} of them share two arrays. An epoch walks the
 * one whose nets move, and leaves alone the one whose nets rest. A net is named by twice its index, plus one if it moves.
 */
final class PairedNets implements Nets {
    static final int UNDERLYINGS = Long.SIZE;

    // The fields of a net. Its tag is its number of legs.
    /** From the lowest bit: its cell, the flags below, its underlying's place in the run, and the length of its charges. */
    private static final int OWNER = 1;
    /** What it has in the requirement. */
    private static final int COUNTED = 2;
    /** What it has in the part that a house multiplier spares. */
    private static final int COUNTED_EXEMPT = 3;

    private static final int LEGS = 4;

    /** It has nothing in the totals, and is paired again before they are next read. */
    private static final long CHANGED = 1L << Quantities.OWNER_BITS;

    private static final long SET_ASIDE = CHANGED << 1;
    /** Its charge was last worked out from an option's value. Most need only the underlying's mark. */
    private static final long USES_VALUES = CHANGED << 2;

    private static final int LENGTH_SHIFT = Integer.SIZE + 6;

    private final Families families;
    private final int firstUnderlying;
    private final Blocks resting = new Blocks();
    private final Blocks moving = new Blocks();
    // For each underlying, the marks between which all its nets' charges hold.
    private final long[] holdFrom = new long[UNDERLYINGS];
    private final long[] holdTo = new long[UNDERLYINGS];

    PairedNets(Families families, int firstUnderlying) {
        this.families = families;
        this.firstUnderlying = firstUnderlying;
        Arrays.fill(holdFrom, Long.MIN_VALUE);
        Arrays.fill(holdTo, Long.MAX_VALUE);
    }

    @Override
    public int open(int sleeve, int family) {
        int net = allocate(resting, LEGS + 2);
        long place = FamilyKeys.numberOf(family) % UNDERLYINGS;
        blocksOf(net).data[indexOf(net) + OWNER] = place << Integer.SIZE | Totals.requirementCell(sleeve);
        return net;
    }

    private int allocate(Blocks blocks, int size) {
        return netAt(blocks, blocks.allocate(size));
    }

    private int netAt(Blocks blocks, int at) {
        return Math.multiplyExact(at, 2) + (blocks.equals(moving) ? 1 : 0);
    }

    /** A leg is found by its instrument, which takes less time than the pairing that follows. */
    @Override
    public int setLeg(int oldNet, int leg, int instrument, long millionths, boolean isWide) {
        withdraw(oldNet);
        int count = legCount(oldNet);
        int net = oldNet;
        if (leg == NO_SLOT && LEGS + count == blocksOf(net).size(indexOf(net))) {
            net = move(net, blocksOf(net), LEGS + count + 1);
            families.changed(this, net);
        }
        long[] data = blocksOf(net).data;
        int legs = indexOf(net) + LEGS;
        int at = legs + count;
        if (leg == NO_SLOT) {
            count++;
        } else {
            do {
                at--;
            } while (PairedCharges.instrumentIn(data[at]) != instrument);
        }
        data[at] = millionths == 0 ? data[legs + --count] : legOf(instrument, millionths, isWide);
        blocksOf(net).setTag(indexOf(net), count);
        return millionths == 0 ? NO_SLOT : 0;
    }

    /** Only a stock's whole units pair, and anything else that is no option has none that do. */
    private long legOf(int instrument, long millionths, boolean isWide) {
        Terms terms = families.instruments.terms(instrument);
        boolean isOption = terms.kind().isOption();
        long size = isOption || terms.kind() == Kind.STOCK ? terms.unitsRoundedDown(Math.abs(millionths)) : 0;
        boolean fits = !isWide && size <= Quantities.MOST && (!isOption || size == terms.unitsRoundedUp(millionths));
        return PairedCharges.leg(instrument, fits ? Long.signum(millionths) * size : 0, fits);
    }

    @Override
    public int legCount(int net) {
        return blocksOf(net).tag(indexOf(net));
    }

    @Override
    public void close(int net) {
        long owner = ownerOf(net);
        Invariants.check(legCount(net) == 0 && (owner & CHANGED) != 0, "a net is emptied before it is closed");
        if ((owner & SET_ASIDE) != 0) {
            families.setAside.remove(sleeveIn(owner), keyIn(owner));
        }
        blocksOf(net).release(indexOf(net));
    }

    @Override
    public boolean isEmpty() {
        return resting.isEmpty() && moving.isEmpty();
    }

    @Override
    public void withdraw(int net) {
        long owner = ownerOf(net);
        if ((owner & CHANGED) == 0) {
            count(blocksOf(net).data, indexOf(net), 0, 0);
            blocksOf(net).data[indexOf(net) + OWNER] |= CHANGED;
            families.changed(this, net);
            if ((owner & SET_ASIDE) != 0) {
                families.setAside.withdraw(sleeveIn(owner), keyIn(owner));
            }
        }
    }

    @Override
    public void restore(int net) {}

    void withdrawAll() {
        forEachNet(this::withdraw);
    }

    private void forEachNet(IntConsumer visitor) {
        for (Blocks blocks : List.of(resting, moving)) {
            for (int at = 0; at < blocks.end; at += blocks.size(at)) {
                if (blocks.isInUse(at)) {
                    visitor.accept(netAt(blocks, at));
                }
            }
        }
    }

    /** Withdraws the nets whose resting charges no longer hold, so that they are paired again. */
    private void wake(long ticked) {
        long left = 0;
        for (long bits = ticked; bits != 0; bits &= bits - 1) {
            int place = Long.numberOfTrailingZeros(bits);
            long mark = families.instruments.mark(firstUnderlying + place);
            if (mark < holdFrom[place] || mark > holdTo[place]) {
                left |= 1L << place;
                holdFrom[place] = Long.MIN_VALUE;
                holdTo[place] = Long.MAX_VALUE;
            }
        }
        long outside = left;
        if (outside != 0) {
            forEachNet(net -> {
                long owner = ownerOf(net);
                if ((outside >>> placeIn(owner) & 1) != 0
                        && (owner & CHANGED) == 0
                        && !holds(blocksOf(net).data, indexOf(net))) {
                    withdraw(net);
                }
            });
        }
    }

    /** Whether the net's charges hold at the latest mark. If they do, the marks at which they would not are watched for. */
    private boolean holds(long[] data, int at) {
        int place = placeIn(data[at + OWNER]);
        int start = at + LEGS + Blocks.tagIn(data[at]);
        int end = start + (int) (data[at + OWNER] >>> LENGTH_SHIFT);
        long from = PairedCharges.holdsFrom(data, start, end);
        long to = PairedCharges.holdsTo(data, start, end);
        long mark = families.instruments.mark(firstUnderlying + place);
        if (mark < from || mark > to) {
            return false;
        }
        holdFrom[place] = Math.max(holdFrom[place], from);
        holdTo[place] = Math.min(holdTo[place], to);
        return true;
    }

    /** The net may have been closed, moved or paired since it was noted. */
    void pairIfChanged(int oldNet) {
        Blocks old = blocksOf(oldNet);
        long owner = ownerOf(oldNet);
        if (!old.isInUse(indexOf(oldNet)) || (owner & CHANGED) == 0) {
            return;
        }
        ChargeWriter charges = families.writer;
        int fixed = LEGS + legCount(oldNet);
        boolean hasExempt = families.totals.exemptCell(sleeveIn(owner)) != Totals.NO_CELL;
        ChargePricer.Quote underlying = families.pricer.quote(firstUnderlying + placeIn(owner));
        boolean fits = charges.write(old.data, indexOf(oldNet) + LEGS, indexOf(oldNet) + fixed, hasExempt, underlying);
        int size = fixed + charges.length();
        int room = old.size(indexOf(oldNet));
        Blocks blocks = charges.moves() ? moving : resting;
        boolean stays = blocks.equals(old) && size <= room && size > room / 2;
        int net = stays ? oldNet : move(oldNet, blocks, size);
        long[] data = blocksOf(net).data;
        int at = indexOf(net);
        charges.copyTo(data, at + fixed);
        data[at + OWNER] = (long) charges.length() << LENGTH_SHIFT | (owner & ((1L << LENGTH_SHIFT) - 1) & ~CHANGED);
        boolean isWatched = holds(data, at);
        Invariants.check(isWatched, "new charges hold at the mark that they were written for");
        if (!fits || !reprice(data, at, underlying)) {
            setAside(data, at);
        } else if ((owner & SET_ASIDE) != 0) {
            data[at + OWNER] &= ~SET_ASIDE;
            families.setAside.remove(sleeveIn(owner), keyIn(owner));
        }
    }

    private int move(int oldNet, Blocks to, int size) {
        int net = allocate(to, size);
        int legs = legCount(oldNet);
        System.arraycopy(
                blocksOf(oldNet).data,
                indexOf(oldNet) + OWNER,
                blocksOf(net).data,
                indexOf(net) + OWNER,
                LEGS + legs - OWNER);
        blocksOf(net).setTag(indexOf(net), legs);
        blocksOf(oldNet).release(indexOf(oldNet));
        int sleeve = sleeveIn(ownerOf(net));
        families.entriesOf(sleeve).netMoved(sleeve, keyIn(ownerOf(net)), net);
        return net;
    }

    /**
     * Reprices the nets that need it. Each mask has a bit for each underlying. Returns how many longs that went through.
     *
     * @param ticked those that have a new mark or new terms
     * @param moved those, and the ones with an option that has a new value
     */
    int followMarks(long ticked, long moved, int[] due) {
        wake(ticked);
        var quotes = families.pricer.quotes(firstUnderlying, moved);
        long[] data = moving.data;
        int end = moving.end;
        for (int at = 0; at < end; ) {
            int count = 0;
            int until = Math.min(end, at + ReadAhead.STREAMED_LONGS);
            families.touched = ReadAhead.touch(data, at, until);
            // Nets are due in no order, so they are picked out with no branch.
            for (; at < until; at += (int) data[at]) {
                long owner = data[at + OWNER];
                long wanted = ticked | (moved & (owner << Long.numberOfLeadingZeros(USES_VALUES)) >> 63);
                long isCharged = (~data[at] & ((owner & (CHANGED | SET_ASIDE)) - 1)) >>> 63;
                due[count] = at;
                count += (int) (isCharged & wanted >>> placeIn(owner));
            }
            touchValues(data, due, count);
            for (int i = 0; i < count; i++) {
                if (!reprice(data, due[i], Objects.requireNonNull(quotes[placeIn(data[due[i] + OWNER])]))) {
                    setAside(data, due[i]);
                }
            }
        }
        return end;
    }

    /** A chain's values lie side by side, so that of a net's last leg brings in most of the others. */
    private void touchValues(long[] data, int[] nets, int count) {
        ByInstrument index = families.index;
        long read = 0;
        for (int i = 0; i < count; i++) {
            int at = nets[i];
            int usesValues = (int) ((data[at + OWNER] << Long.numberOfLeadingZeros(USES_VALUES)) >> 63);
            read += index.value(usesValues & PairedCharges.instrumentIn(data[at + LEGS + Blocks.tagIn(data[at]) - 1]));
        }
        families.touched = read;
    }

    /** Returns false if it does not fit. */
    private boolean reprice(long[] data, int at, ChargePricer.Quote underlying) {
        ChargePricer charges = families.pricer;
        long owner = data[at + OWNER];
        int from = at + LEGS + Blocks.tagIn(data[at]);
        if (!charges.addUp(data, from, from + (int) (owner >>> LENGTH_SHIFT), underlying)) {
            return false;
        }
        data[at + OWNER] = (owner & ~USES_VALUES) | charges.valuesRead * USES_VALUES;
        count(data, at, charges.charge, charges.exempt);
        return true;
    }

    private void setAside(long[] data, int at) {
        count(data, at, 0, 0);
        data[at + OWNER] |= SET_ASIDE;
        families.setAside.put(sleeveIn(data[at + OWNER]), keyIn(data[at + OWNER]));
    }

    /** Replaces what the net has in the totals. */
    private void count(long[] data, int at, long charge, long exempt) {
        Totals totals = families.totals;
        totals.addLater(Quantities.ownerIn(data[at + OWNER]), charge - data[at + COUNTED]);
        data[at + COUNTED] = charge;
        if (exempt != data[at + COUNTED_EXEMPT]) {
            totals.addLater(totals.exemptCell(sleeveIn(data[at + OWNER])), exempt - data[at + COUNTED_EXEMPT]);
            data[at + COUNTED_EXEMPT] = exempt;
        }
    }

    private Blocks blocksOf(int net) {
        return net % 2 == 0 ? resting : moving;
    }

    private static int indexOf(int net) {
        return net / 2;
    }

    private long ownerOf(int net) {
        return blocksOf(net).data[indexOf(net) + OWNER];
    }

    private static int sleeveIn(long owner) {
        return Totals.sleeveOf(Quantities.ownerIn(owner));
    }

    private static int placeIn(long owner) {
        return (int) (owner >>> Integer.SIZE) & (UNDERLYINGS - 1);
    }

    private int keyIn(long owner) {
        return FamilyKeys.key(FamilyKeys.Sort.PAIRED, firstUnderlying + placeIn(owner));
    }

    @Override
    public long touch() {
        return (long) resting.end + moving.end;
    }

    @Override
    public void expectNet(int net, ReadAhead reads) {
        for (int line = 0; line < 3 && net != NO_SLOT; line++) {
            reads.add(
                    blocksOf(net).data,
                    Math.min(indexOf(net) + line * ReadAhead.LONGS_PER_LINE, blocksOf(net).end - 1));
        }
    }

    /** Names some of the instruments that pairing a net will read, once the net has been read. Returns the new count. */
    int addInstruments(int net, int most, int[] to, int count) {
        int legs = Math.min(most, legCount(net));
        for (int leg = 0; leg < legs; leg++) {
            to[count + leg] = PairedCharges.instrumentIn(blocksOf(net).data[indexOf(net) + LEGS + leg]);
        }
        return count + legs;
    }
}
