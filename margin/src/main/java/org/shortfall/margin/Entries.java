package org.shortfall.margin;

import static org.shortfall.margin.PackedRecords.NO_SLOT;

import java.util.Arrays;
import org.shortfall.model.Method;

/**
 * Where one account's records are, and how a position changes them. For each instrument that it holds, it has a slot in that
 * one's {@link Positions} and perhaps a leg in a net. For each {@link Family} it may have a net. Quantities are in
 * millionths.
 *
 * <p>A net has a leg for each position in its family. But where the account holds only the family's {@linkplain
 * FamilyKeys#headOf head}, there is no net.
 */
final class Entries extends Table {
    private static final long NO_SLOTS = slots(NO_SLOT, NO_SLOT);

    private final ByInstrument index;
    private final Families families;
    private final Method method;

    Entries(ByInstrument index, Method method, int expected) {
        super(expected);
        this.index = index;
        this.method = method;
        families = index.families();
    }

    int familyOf(int instrument) {
        return families.keys.of(instrument, method);
    }

    /** Names the slots that a change of position will look up. */
    void expectSlots(int instrument, int family, ReadAhead reads) {
        expect(key(instrument), reads);
        if (families.find(family) != null) {
            expect(netKey(family), reads);
        }
    }

    /** Names the records that it will change. Returns its net, if it has one. */
    int expectRecords(int instrument, int family, ReadAhead reads) {
        long slots = slotsAt(key(instrument));
        index.positions(instrument).expectRecord(positionIn(slots), reads);
        boolean isAlone = positionIn(slots) != NO_SLOT && otherIn(slots) == NO_SLOT;
        int net = isAlone || families.find(family) == null ? NO_SLOT : netOf(family);
        if (net != NO_SLOT) {
            families.get(family).expectNet(net, reads);
        }
        return net;
    }

    long quantity(int instrument) {
        int slot = positionSlot(instrument);
        return slot == NO_SLOT ? 0 : index.positions(instrument).millionths(slot);
    }

    int positionSlot(int instrument) {
        return positionIn(slotsAt(key(instrument)));
    }

    /** Those that have a position. */
    int[] instruments() {
        int[] held = new int[pairs.length / 2];
        int count = 0;
        for (int at = 0; at < pairs.length; at += 2) {
            if (pairs[at] != 0 && positionIn(pairs[at + 1]) != NO_SLOT) {
                held[count++] = (int) (pairs[at] >>> 1) - 1;
            }
        }
        return Arrays.copyOf(held, count);
    }

    /** Changes a position, and with it the sleeve's totals. If it {@code isWide}, the quantity only stands in for it. */
    void set(int sleeve, int instrument, long quantity, boolean isWide) {
        long before = slotsAt(key(instrument));
        Positions positions = index.positions(instrument);
        int position = positionIn(before) == NO_SLOT ? positions.allocate() : positionIn(before);
        Method charged = positions.isOption()
                ? Positions.methodOfOption(quantity > 0 && FamilyKeys.isPaired(familyOf(instrument)))
                : method;
        positions.set(position, sleeve, charged, quantity, index.totals());
        if (quantity == 0) {
            positions.release(position);
            store(key(instrument), NO_SLOTS);
            if (otherIn(before) != NO_SLOT) {
                removeLeg(familyOf(instrument), otherIn(before));
            }
            return;
        }
        int leg = otherIn(before);
        if (leg == NO_SLOT && (isWide || before == NO_SLOTS)) {
            leg = addLegIfNeeded(sleeve, instrument, isWide);
        }
        if (slots(position, leg) != before) {
            store(key(instrument), slots(position, leg));
        }
        if (leg != NO_SLOT) {
            int family = familyOf(instrument);
            families.get(family).setLeg(netOf(family), leg, sleeve, quantity, isWide);
        }
    }

    /** Has every net charged again. */
    void changeNets() {
        for (int at = 0; at < pairs.length; at += 2) {
            if (pairs[at] != 0 && positionIn(pairs[at + 1]) == NO_SLOT) {
                families.get((int) (pairs[at] >>> 1)).change(otherIn(pairs[at + 1]));
            }
        }
    }

    /** Takes a position out of its net, if it is in one. Only {@link #joinNet} may follow. */
    void leaveNet(int instrument) {
        int leg = otherIn(slotsAt(key(instrument)));
        if (leg != NO_SLOT) {
            setLegOf(instrument, NO_SLOT);
            removeLeg(familyOf(instrument), leg);
        }
    }

    void joinNet(int instrument, boolean isWide) {
        Positions positions = index.positions(instrument);
        int position = positionSlot(instrument);
        int leg = addLegIfNeeded(positions.sleeve(position), instrument, isWide);
        if (leg != NO_SLOT) {
            store(key(instrument), slots(position, leg));
            int key = familyOf(instrument);
            families.get(key)
                    .setLeg(netOf(key), leg, positions.sleeve(position), positions.millionths(position), isWide);
        }
    }

    private int addLegIfNeeded(int sleeve, int instrument, boolean isWide) {
        int key = familyOf(instrument);
        int net = families.find(key) == null ? NO_SLOT : netOf(key);
        int head = FamilyKeys.headOf(key);
        boolean isHead = instrument == head && index.instruments().underlying(instrument) == Terms.NO_UNDERLYING;
        if (net == NO_SLOT && isHead && !isWide) {
            return NO_SLOT;
        }
        Family family = families.getOrStart(key);
        if (net == NO_SLOT) {
            net = family.open(sleeve);
            int position = head == FamilyKeys.NONE || head == instrument ? NO_SLOT : positionSlot(head);
            if (position != NO_SLOT && familyOf(head) == key) {
                Positions heads = index.positions(head);
                net = family.addLeg(net, head);
                family.setLeg(net, 0, heads.sleeve(position), heads.millionths(position), false);
                store(key(head), slots(position, 0));
            }
        }
        net = family.addLeg(net, instrument);
        store(netKey(key), slots(NO_SLOT, net));
        return family.legCount(net) - 1;
    }

    private void removeLeg(int key, int leg) {
        Family family = families.get(key);
        int net = netOf(key);
        family.removeLeg(net, leg);
        if (leg < family.legCount(net)) {
            setLegOf(family.instrumentOf(net, leg), leg);
        }
        int head = FamilyKeys.headOf(key);
        if (family.legCount(net) == 1
                && family.instrumentOf(net, 0) == head
                && !family.isUnfit(net, 0)
                && index.instruments().underlying(head) == Terms.NO_UNDERLYING) {
            family.removeLeg(net, 0);
            setLegOf(head, NO_SLOT);
        }
        if (family.legCount(net) == 0) {
            family.close(net);
            families.dropIfEmpty(family);
            store(netKey(key), NO_SLOTS);
        }
    }

    private void setLegOf(int instrument, int leg) {
        store(key(instrument), slots(positionSlot(instrument), leg));
    }

    private int netOf(int family) {
        return otherIn(slotsAt(netKey(family)));
    }

    /** An instrument's position and leg, or no position and a family's net. Either may be absent. */
    private long slotsAt(long key) {
        int at = find(key);
        return at < 0 ? NO_SLOTS : pairs[at + 1];
    }

    private void store(long key, long slots) {
        int at = find(key);
        if (at < 0) {
            insert(at, key, slots);
        } else if (slots == NO_SLOTS) {
            remove(at);
        } else {
            pairs[at + 1] = slots;
        }
    }

    private static int positionIn(long slots) {
        return (int) slots;
    }

    private static int otherIn(long slots) {
        return (int) (slots >> Integer.SIZE);
    }

    private static long slots(int position, int other) {
        return (long) other << Integer.SIZE | Integer.toUnsignedLong(position);
    }

    private static long key(int instrument) {
        return (instrument + 1L) << 1;
    }

    private static long netKey(int family) {
        return (family + (1L << Integer.SIZE)) << 1;
    }
}
