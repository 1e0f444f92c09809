package org.shortfall.margin;

import java.util.Arrays;
import java.util.Objects;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Gains;

/**
 * Instruments whose charges can offset each other, and everyone's positions in them. One account's are a <i>net</i>, whose
 * {@link Leg}s lie side by side. The family keeps in the {@link Totals} what each net is charged, less what
 * {@link Positions} charges its legs alone.
 *
 * <p>A net is in one of four states:
 *
 * <ul>
 *   <li><b>Changed:</b> it has nothing in the totals, and is charged before they are next read.
 *   <li><b>Resting:</b> the difference is a constant while marks stay within bands, so ticks pass it by. Most nets rest.
 *   <li><b>Moving:</b> it is linked to condensed records, which follow each epoch that moves a mark they use.
 *   <li><b>Set aside:</b> it does not fit in longs, and the {@link Reference} charges it in each such epoch.
 * </ul>
 *
 * <p>Every state remembers what it added to the totals. So a net can be taken out whatever has happened to terms and marks
 * since.
 */
abstract class Family {
    /** In a member's row: how many legs use it, above its instrument. */
    private static final int USES = 0;
    /** In a member's row: zero until it is loaded. */
    private static final int LOADED = 1;

    // A net's tag is its number of legs.
    /** In a net: its link, above its state and its cell. */
    private static final int OWNER = 1;

    private static final int CONSTANT = 2;
    static final int LEGS = 3;

    private static final int CELL_MASK = (1 << Quantities.OWNER_BITS) - 1;
    private static final long CHANGED = 1L << Quantities.OWNER_BITS;
    private static final long SET_ASIDE = CHANGED << 1;

    /** No charge that is worked out in longs may reach this, so that the difference of two can be added at once. */
    static final long MOST_CHARGE = 1L << 58;

    /** From {@link #followMarks}: resting nets can no longer be relied on. */
    static final int LEFT_BAND = -1;

    /** Charging a net takes about so many times as long as passing over it. */
    private static final int CHARGE_WORK = 8;

    private static final long[] NONE_RENEWED = {};

    final Families families;
    final int key;
    final Rows members;
    final Blocks nets = new Blocks();

    private final int width;
    private @Nullable Int2ObjectHashMap<ReferenceCharge> setAside;
    private boolean mustStartAfresh;
    private boolean haveMarksMoved;
    private boolean hasRenewed;
    /** A bit for each member that has a new vector or a new band, so that its nets must be charged again. */
    private long[] renewed = NONE_RENEWED;

    static final class Rows extends PackedRecords {
        Rows(int width) {
            super(width, USES);
        }
    }

    /** A member's row has {@code width} longs, of which all but the first two are the subclass's. */
    Family(Families families, int key, int width) {
        this.families = families;
        this.key = key;
        this.width = width;
        members = new Rows(width);
    }

    /** Fills in a row from the member's terms, vector and value. It may have been loaded before. */
    abstract void load(int row);

    /** A loaded row is about to go. */
    void unload(int row) {}

    /** A loaded member has a new vector. */
    void setVector(int row, Gains gains) {}

    /** A loaded member's value has left its {@link QuietRanges}. Returns false if its nets must be charged again. */
    abstract boolean valueMoved(int row, long value);

    /** One of a net's legs is about to be replaced. A leg of no quantity stands for one that starts or ends. */
    void beforeLegChanges(int net, long leg, long newLeg) {}

    /** Whatever is kept under this net's index no longer holds: it has moved or closed. */
    void forget(int net) {}

    /** The net has a leg that {@link #isRenewed}, and is about to be charged again. */
    void beforeRenewal(int net) {}

    /** That has been said of every such net. */
    void afterRenewals() {}

    /** Every net has been taken out, and is about to be charged again. */
    void startAfresh() {}

    /** Brings the moving nets to the latest marks. Returns how many longs that went through, or {@link #LEFT_BAND}. */
    abstract int followMarks();

    /** Adds a net to the totals, by {@link #rest} and {@link #setLink}. Returns false if it must be set aside instead. */
    abstract boolean charge(int net);

    /** Takes out of the totals what a net was linked to. */
    abstract void unlink(int link);

    /** Reads the objects that {@link #followMarks} will need. */
    abstract long touch();

    /** Reads the start of their lists. */
    abstract long touchStart();

    /** Reads what those name. */
    long touchNamed() {
        return 0;
    }

    /** Makes the family hear of every tick that a net which is set aside may depend on. */
    void listenToAllOf(int net) {
        for (int leg = 0; leg < legCount(net); leg++) {
            families.quiet.listen(place(instrumentOf(net, leg)));
        }
    }

    /** A net with no legs, whose charge goes to this sleeve. */
    final int open(int sleeve) {
        int net = nets.allocate(LEGS + 1);
        nets.data[net + OWNER] = Totals.requirementCell(sleeve);
        return net;
    }

    /** For a net that has no legs left. */
    final void close(int net) {
        Invariants.check(legCount(net) == 0 && isChanged(net), "a net is emptied before it is closed");
        forget(net);
        nets.release(net);
    }

    final int legCount(int net) {
        return nets.tag(net);
    }

    final int instrumentOf(int net, int leg) {
        return instrumentAt(width * Leg.member(nets.data[net + LEGS + leg]));
    }

    final boolean isUnfit(int net, int leg) {
        return (nets.data[net + LEGS + leg] & Leg.UNFIT) != 0;
    }

    /** Appends a leg of no quantity. Returns where the net now is. */
    final int addLeg(int oldNet, int instrument) {
        change(oldNet);
        int count = legCount(oldNet);
        int net = oldNet;
        if (LEGS + count == nets.size(oldNet)) {
            net = nets.allocate(LEGS + count + 1);
            System.arraycopy(nets.data, oldNet + OWNER, nets.data, net + OWNER, LEGS + count - OWNER);
            forget(oldNet);
            nets.release(oldNet);
            families.changed(this, net);
        }
        nets.setTag(net, count + 1);
        nets.data[net + LEGS + count] = use(instrument);
        return net;
    }

    final void setLeg(int net, int leg, int sleeve, long millionths, boolean isWide) {
        change(net);
        boolean isForeign = Totals.requirementCell(sleeve) != cellOf(net);
        long old = nets.data[net + LEGS + leg];
        long now = Leg.of(Leg.member(old), millionths, isWide || isForeign) | (old & Leg.SUMMED);
        beforeLegChanges(net, old, now);
        nets.data[net + LEGS + leg] = now;
    }

    /** The last leg takes its place. */
    final void removeLeg(int net, int leg) {
        change(net);
        int last = legCount(net) - 1;
        long old = nets.data[net + LEGS + leg];
        beforeLegChanges(net, old, Leg.member(old));
        leave(Leg.member(old));
        nets.data[net + LEGS + leg] = nets.data[net + LEGS + last];
        nets.setTag(net, last);
    }

    /** The net may have been closed, moved or charged since it was noted. */
    final void chargeIfChanged(int net) {
        if (!nets.isInUse(net) || !isChanged(net)) {
            return;
        }
        for (int at = net + LEGS, end = at + legCount(net); at < end; at++) {
            int row = width * Leg.member(nets.data[at]);
            if ((nets.data[at] & Leg.SUMMED) == 0 && members.data[row + LOADED] == 0) {
                members.data[row + LOADED] = 1;
                load(row);
            }
        }
        nets.data[net + OWNER] &= ~CHANGED;
        chargeOrSetAside(net);
    }

    // The next three say what an update has to follow.

    final void onNewTerms() {
        mustStartAfresh = true;
    }

    final void onNewValue(int member, long value) {
        haveMarksMoved = true;
        if (members.data[width * member + LOADED] != 0 && !valueMoved(width * member, value)) {
            renew(member);
        }
    }

    final void onNewVector(int member, Gains gains) {
        if (!mustStartAfresh && members.data[width * member + LOADED] != 0) {
            setVector(width * member, gains);
            renew(member);
        }
    }

    private void renew(int member) {
        if (renewed.length <= member / Long.SIZE) {
            renewed = Arrays.copyOf(renewed, members.size() / Long.SIZE + 1);
        }
        renewed[member / Long.SIZE] |= 1L << member;
        hasRenewed = true;
    }

    /** Follows whatever has happened to the members. Returns about how many longs that went through. */
    final int update() {
        int work = mustStartAfresh ? LEFT_BAND : hasRenewed ? chargeTheRenewed() : followMarks();
        if (work == LEFT_BAND) {
            work = chargeAfresh();
        } else {
            chargeTheSetAside();
        }
        mustStartAfresh = false;
        haveMarksMoved = false;
        if (hasRenewed) {
            afterRenewals();
            Arrays.fill(renewed, 0);
        }
        hasRenewed = false;
        return work;
    }

    /** Reads the objects that {@link #update} will need. */
    final long touchForUpdate() {
        return touch() + (hasRenewed ? touchNets() : 0);
    }

    /** Reads the start of their lists. */
    final long touchStartForUpdate() {
        return (hasRenewed && !haveMarksMoved ? 0 : touchStart())
                + (hasRenewed ? members.touchStart() + nets.touchStart() : 0);
    }

    final long touchNets() {
        return (long) members.end + nets.end;
    }

    final long touchMember(int member) {
        return members.data[width * member]
                + members.data[width * member + width / 2]
                + members.data[width * member + width - 1];
    }

    /** Names what a change to the net will need. */
    final void expectNet(int net, ReadAhead reads) {
        reads.add(nets.data, net);
        reads.add(nets.data, Math.min(net + ReadAhead.LONGS_PER_LINE - 1, nets.end - 1));
    }

    /** Names what charging it will need, once it has been read. */
    final void expectMembers(int net, int most, ReadAhead reads) {
        for (int at = net + LEGS, end = at + Math.min(most, legCount(net)); at < end; at++) {
            int row = width * Leg.member(nets.data[at]);
            reads.add(members.data, row);
            reads.add(members.data, row + width - 1);
        }
    }

    final int instrumentAt(int row) {
        return (int) members.data[row + USES];
    }

    final long valueAt(int row) {
        return families.index.value(instrumentAt(row));
    }

    final int place(int instrument) {
        return FamilyKeys.place(instrument, key);
    }

    /** Sets the part of a net's charge that is constant. */
    final void rest(int net, long charge) {
        if (charge != nets.data[net + CONSTANT]) {
            families.totals.add(cellOf(net), charge - nets.data[net + CONSTANT]);
            nets.data[net + CONSTANT] = charge;
        }
    }

    /** Zero unless it is moving. */
    final int linkOf(int net) {
        return (int) (nets.data[net + OWNER] >>> Integer.SIZE);
    }

    final void setLink(int net, int link) {
        nets.data[net + OWNER] = (long) link << Integer.SIZE | Integer.toUnsignedLong((int) nets.data[net + OWNER]);
    }

    /** For a net that has outgrown longs. */
    final void setAsideInstead(int net) {
        withdraw(net);
        int[] instruments = new int[legCount(net)];
        for (int leg = 0; leg < instruments.length; leg++) {
            instruments[leg] = instrumentOf(net, leg);
        }
        setAside = Objects.requireNonNullElseGet(setAside, Int2ObjectHashMap::new);
        setAside.put(net, new ReferenceCharge(ownerOf(net), instruments, families.index));
        nets.data[net + OWNER] |= SET_ASIDE;
        listenToAllOf(net);
    }

    final Exposure ownerOf(int net) {
        return families.ownerOf(sleeveOf(net));
    }

    final int sleeveOf(int net) {
        return Totals.sleeveOf(cellOf(net));
    }

    final int cellOf(int net) {
        return (int) nets.data[net + OWNER] & CELL_MASK;
    }

    /** Adds each net to the count of its state. */
    final void countStates(NetCounts counts) {
        for (int net = 0; net < nets.end; net += nets.size(net)) {
            if (nets.isInUse(net)) {
                counts.add(key, linkOf(net) != 0, (nets.data[net + OWNER] & SET_ASIDE) != 0);
            }
        }
    }

    private void chargeTheSetAside() {
        if (setAside != null) {
            for (int net : setAside.keySet().stream().mapToInt(net -> net).toArray()) {
                setAsideInstead(net);
            }
        }
    }

    /** Passing over a net costs a few nanoseconds, which is less than a list of each option's nets would cost every fill. */
    private int chargeTheRenewed() {
        long[] all = nets.data;
        int work = nets.end;
        int linksPassedOver = 0;
        for (int net = 0, end = nets.end; net < end; net += (int) all[net]) {
            if (all[net] < 0) {
                continue;
            }
            if (!hasRenewedLeg(net)) {
                linksPassedOver |= linkOf(net);
                continue;
            }
            beforeRenewal(net);
            if (!isChanged(net)) {
                withdrawAllButConstant(net);
                chargeOrSetAside(net);
                work += CHARGE_WORK * (int) all[net];
            }
        }
        return work + (haveMarksMoved && linksPassedOver != 0 ? followMarks() : 0);
    }

    final boolean isRenewed(int member) {
        return member / Long.SIZE < renewed.length && (renewed[member / Long.SIZE] & 1L << member) != 0;
    }

    private boolean hasRenewedLeg(int net) {
        for (int at = net + LEGS, end = at + legCount(net); at < end; at++) {
            if (isRenewed(Leg.member(nets.data[at]))) {
                return true;
            }
        }
        return false;
    }

    private int chargeAfresh() {
        for (int net = 0; net < nets.end; net += nets.size(net)) {
            if (nets.isInUse(net)) {
                withdrawAllButConstant(net);
            }
        }
        startAfresh();
        for (int row = 0; row < members.end; row += width) {
            if (members.data[row + USES] >>> Integer.SIZE != 0) {
                families.quiet.ignore(place(instrumentAt(row)));
                members.data[row + LOADED] = 1;
                load(row);
            }
        }
        for (int net = 0; net < nets.end; net += nets.size(net)) {
            if (nets.isInUse(net)) {
                chargeOrSetAside(net);
            }
        }
        return CHARGE_WORK * (members.end + nets.end);
    }

    private void chargeOrSetAside(int net) {
        if (!charge(net)) {
            setAsideInstead(net);
        }
    }

    /** Takes a net out of the totals, until it is charged again. */
    final void change(int net) {
        if (!isChanged(net)) {
            withdraw(net);
            nets.data[net + OWNER] |= CHANGED;
            families.changed(this, net);
        }
    }

    private void withdraw(int net) {
        withdrawAllButConstant(net);
        rest(net, 0);
    }

    private void withdrawAllButConstant(int net) {
        if (linkOf(net) != 0) {
            unlink(linkOf(net));
        } else if ((nets.data[net + OWNER] & SET_ASIDE) != 0) {
            Int2ObjectHashMap<ReferenceCharge> all = Objects.requireNonNull(setAside);
            all.remove(net).withdraw(families.totals);
            setAside = all.isEmpty() ? null : all;
        }
        nets.data[net + OWNER] = cellOf(net);
    }

    private boolean isChanged(int net) {
        return (nets.data[net + OWNER] & CHANGED) != 0;
    }

    /** Returns the instrument's number among the members. */
    private int use(int instrument) {
        int member = families.keys.member(place(instrument));
        if (member == PackedRecords.NO_SLOT) {
            member = members.allocate();
            members.data[width * member + USES] = instrument;
            families.keys.setMember(place(instrument), member);
        }
        Invariants.check(instrumentAt(width * member) == instrument, "an instrument is in one family of a sort");
        members.data[width * member + USES] += 1L << Integer.SIZE;
        return member;
    }

    private void leave(int member) {
        members.data[width * member + USES] -= 1L << Integer.SIZE;
        if (members.data[width * member + USES] >>> Integer.SIZE == 0) {
            int place = place(instrumentAt(width * member));
            families.keys.setMember(place, PackedRecords.NO_SLOT);
            families.quiet.ignore(place);
            unload(width * member);
            members.release(member);
        }
    }
}
