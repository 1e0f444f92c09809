package org.shortfall.margin.engine;

import static org.shortfall.margin.engine.StressedLegs.ALONE;
import static org.shortfall.margin.engine.StressedLegs.GAINS;
import static org.shortfall.margin.engine.StressedLegs.MINIMUM;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.shortfall.margin.accounts.Invariants;
import org.shortfall.margin.accounts.ReadAhead;
import org.shortfall.margin.rules.GroupCharge;
import org.shortfall.margin.rules.Mixed;
import org.shortfall.margin.rules.Stresses;
import org.shortfall.margin.rules.Terms;
import org.shortfall.model.Kind;
import org.shortfall.model.Quantity;
import org.shortfall.model.Scenarios;

/**
 * The nets of one class or one group, which are charged by their worst loss. A net keeps no legs, only sums: the
 * {@link StressedLegs} of each instrument add to them, so a change costs the same however large the net is. A class in a group adds
 * its results to its owner's net in the group, and only that is charged.
 *
 * <p>Sums may wrap, and come back exactly when what made them wrap is taken off. A net's reach says whether they can be believed.
 */
sealed class StressedNets extends PackedRecords implements Nets permits ScannedNets {
    // The fields of a net.
    /** Its cell and the flags below. The upper half is its net in the group, if the class is in one. */
    private static final int OWNER = 0;
    /** What it has in the totals. */
    private static final int COUNTED = 1;
    /** Its worst loss when it was last charged, or {@link #CHANGING}. */
    private static final int LOSS = 2;
    /** Its shares of the class's {@link HeadStock}, which are in no sum. */
    private static final int HEAD = 3;
    /** The lower half counts its legs, and the upper half those that are not paid for in full as long options are. */
    private static final int LEGS = 4;
    /** The sum of its legs' {@link #reachOf}. */
    private static final int REACH = 5;

    static final int SUMS = 6;

    /** In place of a slot in a list, for a leg that is in {@link #HEAD}. */
    static final int IN_NET = Integer.MAX_VALUE;

    private static final long CHANGING = Long.MIN_VALUE;

    /** What a leg that is not paid for adds to {@link #LEGS}, beyond one. */
    static final long UNPAID_LEG = 1L << Integer.SIZE;

    private static final long SET_ASIDE = 1L << Quantities.OWNER_BITS;
    /** What it has in the requirement is also in the part that a house multiplier spares. */
    private static final long EXEMPT = SET_ASIDE << 1;
    /** Some of its fields may have {@link #parts}. */
    private static final long HAS_PARTS = SET_ASIDE << 2;

    /** Such a net is charged in {@link Mixed} numbers, or not at all. */
    private static final long UNUSUAL = SET_ASIDE | EXEMPT | HAS_PARTS;

    /** A net whose legs could add this much to a sum is set aside. It is over 23 billion. */
    private static final long MOST_REACH = 1L << 61;
    /** A leg's reach leaves out this many bits, so that those of any number of legs add up without wrapping. */
    private static final int REACH_SHIFT = 26;

    private static final int POINTS = Scenarios.POINTS;

    /** Null unless a net has shares of it. */
    @Nullable
    HeadStock head;

    final Families families;
    final int key;
    final int points;
    /** How many sums a net has. */
    final int columns;

    private final Totals totals;
    private final int width;
    private final @Nullable StressedNets group;
    private final long offset;
    private long @Nullable [] parts;

    /** For a class that is in no group, or for a group. */
    StressedNets(Families families, int key) {
        this(families, key, null, 0);
    }

    StressedNets(Families families, int key, @Nullable StressedNets group, long offset) {
        this(families, key, POINTS, GAINS + POINTS, SUMS + GAINS + POINTS, group, offset);
    }

    StressedNets(
            Families families, int key, int points, int columns, int width, @Nullable StressedNets group, long offset) {
        super(width, OWNER);
        this.families = families;
        this.key = key;
        this.points = points;
        this.columns = columns;
        this.width = width;
        this.group = group;
        this.offset = offset;
        totals = families.totals;
    }

    /** The key of the nets that are charged for these. */
    int chargedKey() {
        return group == null ? key : group.key;
    }

    /** For a leg that adds at most so much to any sum. */
    static long reachOf(double most) {
        return ((most < MOST_REACH ? (long) most : MOST_REACH) >> REACH_SHIFT) + 1;
    }

    @Override
    public int open(int sleeve, int family) {
        long inGroup = group == null ? 0 : families.entriesOf(sleeve).netOrNew(sleeve, group.key);
        int net = allocate();
        data[width * net + OWNER] = inGroup << Integer.SIZE | Totals.requirementCell(sleeve);
        return net;
    }

    @Override
    public int setLeg(int net, int leg, int instrument, long millionths, boolean isWide) {
        boolean wasHead = leg == IN_NET;
        boolean isHead = !isWide && millionths != 0 && millionths % Quantity.ONE == 0 && isHead(instrument, millionths);
        int slot = NO_SLOT;
        startChange(net);
        if ((leg != NO_SLOT && !wasHead) || (millionths != 0 && !isHead)) {
            StressedLegs list = families.stressed.legsOf(instrument, this);
            slot = list.set(wasHead ? NO_SLOT : leg, net, isHead ? 0 : millionths, isWide);
        }
        if (isHead || wasHead) {
            setHead(net, instrument, isHead ? millionths / Quantity.ONE : 0);
            addCounts(net, ((isHead ? 1 : 0) - (wasHead ? 1 : 0)) * (UNPAID_LEG + 1), 0);
        }
        endChange(net);
        return isHead ? IN_NET : slot;
    }

    private boolean isHead(int instrument, long millionths) {
        if (key != FamilyKeys.key(FamilyKeys.Sort.CLASS, instrument)) {
            return false;
        }
        Terms terms = families.instruments.terms(instrument);
        return terms.kind() == Kind.STOCK
                && terms.wholeMultiplier() != 0
                && !Stresses.hasNoLoanValue(terms, millionths > 0);
    }

    private void setHead(int net, int instrument, long shares) {
        HeadStock stock = head;
        if (stock == null) {
            Terms terms = families.instruments.terms(instrument);
            stock = new HeadStock(
                    this, terms, families.instruments.isInverse(instrument), families.index.value(instrument));
            head = stock;
            families.stressed.setHead(instrument, stock);
        }
        if (!stock.setShares(net, shares)) {
            head = null;
            families.stressed.setHead(instrument, null);
        }
    }

    @Override
    public int legCount(int net) {
        return (int) data[width * net + LEGS];
    }

    @Override
    public void close(int net) {
        int at = width * net;
        Invariants.check(
                (data[at + LEGS] | data[at + REACH] | data[at + COUNTED] | data[at + SUMS + GAINS]) == 0,
                "a net with no legs has nothing left in its sums");
        if (group != null && group.legCount(netInGroup(at)) == 0) {
            families.entriesOf(sleeveOf(net)).closeNet(sleeveOf(net), group.key);
        }
        release(net);
    }

    @Override
    public void withdraw(int net) {
        int at = width * net;
        count(at, Mixed.ZERO, false);
        if ((data[at + OWNER] & SET_ASIDE) != 0) {
            families.setAside.remove(sleeveOf(net), key);
            data[at + OWNER] &= ~SET_ASIDE;
        }
    }

    @Override
    public void restore(int net) {
        if (group == null) {
            charge(net, true);
        }
    }

    /** Any of the next four may follow, and then {@link #endChange}. Saying either twice does no harm. */
    void startChange(int net) {
        int at = width * net;
        if (group != null && data[at + LOSS] != CHANGING) {
            addToGroup(at, -1, group);
        }
        data[at + LOSS] = CHANGING;
    }

    void setHeadShares(int net, long shares) {
        data[width * net + HEAD] = shares;
    }

    long headShares(int net) {
        return data[width * net + HEAD];
    }

    /** Adds so many times a row of amounts, which has one for each column. */
    void add(int net, long times, long[] amounts, int from) {
        long[] nets = data;
        int sums = width * net + SUMS;
        for (int column = 0; column < GAINS + POINTS; column += 4) {
            nets[sums + column] += times * amounts[from + column];
            nets[sums + column + 1] += times * amounts[from + column + 1];
            nets[sums + column + 2] += times * amounts[from + column + 2];
            nets[sums + column + 3] += times * amounts[from + column + 3];
        }
        for (int column = GAINS + POINTS; column < columns; column++) {
            nets[sums + column] += times * amounts[from + column];
        }
    }

    /** The same for a fraction. */
    void add(int net, Mixed times, long[] amounts, int from) {
        for (int column = 0; column < columns; column++) {
            add(width * net, SUMS + column, times.times(amounts[from + column]));
        }
    }

    void addCounts(int net, long legs, long reach) {
        data[width * net + LEGS] += legs;
        data[width * net + REACH] += reach;
    }

    void endChange(int net) {
        int at = width * net;
        if (data[at + LOSS] != CHANGING) {
            return;
        } else if (group == null) {
            charge(net, true);
        } else {
            data[at + LOSS] = 0;
            addToGroup(at, 1, group);
            group.charge(netInGroup(at), true);
        }
    }

    /** A whole change. It leaves the worst loss as it is, and so seldom needs the gains. */
    void addToMinimum(int net, long amount) {
        long[] nets = data;
        int at = width * net;
        long before = nets[at + SUMS + MINIMUM];
        nets[at + SUMS + MINIMUM] += amount;
        long change = Math.max(nets[at + LOSS], before + amount) - Math.max(nets[at + LOSS], before);
        if (group != null) {
            group.addToMinimum(netInGroup(at), amount);
        } else if ((nets[at + OWNER] & UNUSUAL) != 0 || (change != 0 && nets[at + HEAD] != 0)) {
            charge(net, true);
        } else {
            totals.addLater(Quantities.ownerIn(nets[at + OWNER]), change);
            nets[at + COUNTED] += change;
        }
    }

    private void addToGroup(int at, long sign, StressedNets to) {
        long[] own = data;
        long[] theirs = to.data;
        int there = to.width * netInGroup(at);
        theirs[there + LEGS] += sign * own[at + LEGS];
        theirs[there + REACH] += sign * own[at + REACH];
        if ((own[at + OWNER] & HAS_PARTS) != 0) {
            for (int column = 0; column < columns; column++) {
                Mixed sum = exact(at + SUMS + column);
                to.add(there, SUMS + column, (column < GAINS ? sum : GroupCharge.result(sum, offset)).times(sign));
            }
            return;
        }
        theirs[there + SUMS + MINIMUM] += sign * own[at + SUMS + MINIMUM];
        theirs[there + SUMS + ALONE] += sign * own[at + SUMS + ALONE];
        for (int field = SUMS + GAINS; field < SUMS + GAINS + POINTS; field++) {
            theirs[there + field] += sign * GroupCharge.result(own[at + field], offset);
        }
    }

    /** @param mayRest false if only the head's mark has changed, which does not put a net to rest */
    void charge(int net, boolean mayRest) {
        long[] nets = data;
        int at = width * net;
        long owner = nets[at + OWNER];
        boolean isExempt = nets[at + LEGS] < UNPAID_LEG && totals.exemptCell(sleeveOf(net)) != Totals.NO_CELL;
        if (isExempt || (owner & UNUSUAL) != 0 || !fits(at)) {
            chargeUnusual(net, isExempt);
            return;
        }
        int gains = at + SUMS + GAINS;
        long minimum = nets[at + SUMS + MINIMUM];
        long loss;
        long alone = nets[at + SUMS + ALONE];
        if (nets[at + HEAD] != 0) {
            HeadStock stock = Objects.requireNonNull(head);
            loss = stock.worstLoss(net, nets[at + HEAD], nets, gains, mayRest ? minimum : Long.MAX_VALUE);
            alone += stock.alone;
        } else {
            long least = Math.min(0, Math.min(leastOfFive(nets, gains), leastOfFive(nets, gains + 5)));
            for (int point = POINTS; point < points; point++) {
                least = Math.min(least, nets[gains + point]);
            }
            loss = addOn(at) - least;
        }
        long charge = Math.max(loss, minimum) - alone;
        totals.addLater(Quantities.ownerIn(owner), charge - nets[at + COUNTED]);
        nets[at + COUNTED] = charge;
        nets[at + LOSS] = loss;
    }

    private static long leastOfFive(long[] sums, int at) {
        return Math.min(sums[at + 4], Math.min(Math.min(sums[at], sums[at + 1]), Math.min(sums[at + 2], sums[at + 3])));
    }

    private void chargeUnusual(int net, boolean isExempt) {
        int at = width * net;
        long shares = data[at + HEAD];
        if (shares != 0) {
            Objects.requireNonNull(head).wake(net);
        }
        data[at + LOSS] = 0;
        if (!fits(at)) {
            count(at, Mixed.ZERO, false);
            data[at + OWNER] |= SET_ASIDE;
            families.setAside.put(sleeveOf(net), key);
            return;
        }
        withdraw(net);
        Mixed least = Mixed.ZERO;
        for (int point = 0; point < points; point++) {
            long ofHead = head == null ? 0 : shares * head.gain(point);
            least = least.min(exact(at + SUMS + GAINS + point).plus(new Mixed(ofHead, 0)));
        }
        Mixed loss = exactAddOn(at).minus(least);
        Mixed alone = exact(at + SUMS + ALONE).plus(new Mixed(head == null ? 0 : head.alone(shares), 0));
        count(at, loss.max(exact(at + SUMS + MINIMUM)).minus(alone), isExempt);
        data[at + LOSS] = loss.whole();
    }

    /** Whether the net at this index can be charged from its sums. */
    boolean fits(int at) {
        long shares = Math.abs(data[at + HEAD]);
        return data[at + REACH] + (head == null || shares == 0 ? 0 : reachOf(shares * head.reach()))
                < MOST_REACH >> REACH_SHIFT;
    }

    /** What is added to the worst loss of a net that has no parts. */
    long addOn(int at) {
        return 0;
    }

    Mixed exactAddOn(int at) {
        return Mixed.ZERO;
    }

    /** Replaces what the net has in the totals. */
    private void count(int at, Mixed charge, boolean isExempt) {
        int cell = Quantities.ownerIn(data[at + OWNER]);
        Mixed old = exact(at + COUNTED);
        totals.add(cell, charge.minus(old), 1);
        if ((data[at + OWNER] & EXEMPT) != 0) {
            totals.add(totals.exemptCell(Totals.sleeveOf(cell)), old, -1);
        }
        if (isExempt) {
            totals.add(totals.exemptCell(Totals.sleeveOf(cell)), charge, 1);
        }
        add(at, COUNTED, charge.minus(old));
        boolean hasParts = false;
        for (int field = COUNTED; field < SUMS + columns; field++) {
            hasParts |= Parts.get(parts, at + field) != 0;
        }
        data[at + OWNER] &= ~(EXEMPT | HAS_PARTS);
        data[at + OWNER] |= (isExempt ? EXEMPT : 0) | (hasParts ? HAS_PARTS : 0);
    }

    private void add(int at, int field, Mixed amount) {
        Mixed sum = exact(at + field).plus(amount);
        data[at + field] = sum.whole();
        parts = Parts.set(parts, at + field, sum.part());
        data[at + OWNER] |= sum.part() == 0 ? 0 : HAS_PARTS;
    }

    final Mixed exact(int index) {
        return new Mixed(data[index], Parts.get(parts, index));
    }

    final int sleeveOf(int net) {
        return Totals.sleeveOf(Quantities.ownerIn(data[width * net + OWNER]));
    }

    private int netInGroup(int at) {
        return (int) (data[at + OWNER] >>> Integer.SIZE);
    }

    @Override
    public long touch() {
        return width + (head == null ? 0 : head.touch());
    }

    /** Reads a net ahead. With its gains it lies in three lines of the cache, which is more than a new minimum needs. */
    long touch(int net, boolean withGains) {
        int at = width * net;
        return data[at] + (withGains ? data[at + width / 2] + data[at + width - 1] : data[at + SUMS + MINIMUM]);
    }

    boolean isInGroup() {
        return group != null;
    }

    long touchInGroup(int net, boolean withGains) {
        return group == null ? 0 : group.touch(netInGroup(width * net), withGains);
    }

    @Override
    public void expectNet(int net, ReadAhead reads) {
        int at = indexOfRecordOrNext(net);
        reads.add(data, at);
        reads.add(data, at + width / 2);
        reads.add(data, at + width - 1);
        if (head != null) {
            head.expect(reads);
        }
    }
}
