package org.shortfall.margin;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.shortfall.model.Kind;
import org.shortfall.model.Method;
import org.shortfall.model.RuleChange;

/**
 * Which {@link Family} each instrument is in. A family's key is its {@link Sort} with a number: of its underlying, its class
 * or its group. An instrument has two <i>places</i>, one for a family that pairs it and one for a family that stresses it,
 * and an account's method chooses between them if both are taken.
 */
final class FamilyKeys {
    static final int NONE = -1;

    private static final int UNKNOWN = -2;
    private static final Sort[] SORTS = Sort.values();

    private final Instruments instruments;
    private final Map<String, Integer> groupNumbers = new HashMap<>();
    private int[] keys = {};
    private int[] members = {};

    enum Sort {
        PAIRED,
        CLASS,
        GROUP,
        SCAN
    }

    FamilyKeys(Instruments instruments) {
        this.instruments = instruments;
    }

    @SuppressWarnings("EnumOrdinal") // Keys are never stored.
    static int key(Sort sort, int number) {
        return number << 2 | sort.ordinal();
    }

    static Sort sortOf(int key) {
        return SORTS[key & 3];
    }

    static boolean isPaired(int key) {
        return (key & 3) == 0;
    }

    /**
     * The instrument after which the family is named, or {@link #NONE}. An account that holds only this one of the members
     * needs no net, and that is most positions.
     */
    static int headOf(int key) {
        return sortOf(key) == Sort.GROUP ? NONE : key >> 2;
    }

    /** The place that a family with this key takes. */
    static int place(int instrument, int key) {
        return 2 * instrument + (isPaired(key) ? 0 : 1);
    }

    static int pairedPlace(int instrument) {
        return 2 * instrument;
    }

    static int stressedPlace(int instrument) {
        return 2 * instrument + 1;
    }

    void makeRoomFor(int places) {
        int old = keys.length;
        if (places > old) {
            keys = Arrays.copyOf(keys, places);
            members = Arrays.copyOf(members, places);
            Arrays.fill(keys, old, places, UNKNOWN);
            Arrays.fill(members, old, places, PackedRecords.NO_SLOT);
        }
    }

    /** For an instrument whose underlying is defined. It stays the same until {@link #forget}. */
    int of(int instrument, Method method) {
        if (keys[2 * instrument] == UNKNOWN) {
            keys[2 * instrument] = pairedKey(instrument);
            keys[2 * instrument + 1] = stressedKey(instrument);
        }
        int place = 2 * instrument + (method == Method.PORTFOLIO ? 1 : 0);
        return keys[place] != NONE ? keys[place] : keys[place ^ 1];
    }

    /** The key of the family in which this place is a member's. */
    int at(int place) {
        return keys[place];
    }

    /** Whether the instrument has been given a family that is no longer the right one. */
    boolean isOutdated(int instrument) {
        return keys[2 * instrument] != UNKNOWN
                && (!instruments.isResolved(instrument)
                        || keys[2 * instrument] != pairedKey(instrument)
                        || keys[2 * instrument + 1] != stressedKey(instrument));
    }

    /** Its class may be in another group, and no net has it in its stressed place. */
    void regroup(int instrument) {
        if (keys[2 * instrument] != UNKNOWN) {
            keys[2 * instrument + 1] = stressedKey(instrument);
        }
    }

    void forget(int instrument) {
        Invariants.check(
                members[2 * instrument] == PackedRecords.NO_SLOT
                        && members[2 * instrument + 1] == PackedRecords.NO_SLOT,
                "an instrument changes its family only while no net has it");
        keys[2 * instrument] = UNKNOWN;
        keys[2 * instrument + 1] = UNKNOWN;
    }

    /** The instrument's number among its family's members, if any net has it. */
    int member(int place) {
        return members[place];
    }

    void setMember(int place, int member) {
        members[place] = member;
    }

    private int pairedKey(int instrument) {
        return isScanned(instrument)
                ? NONE
                : key(Sort.PAIRED, instruments.terms(instrument).head(instrument));
    }

    private int stressedKey(int instrument) {
        Terms terms = instruments.terms(instrument);
        if (!instruments.has(RuleChange.CLASSES_AND_GROUPS)) {
            boolean isPaired =
                    terms.kind().isOption() && instruments.scenarios(instrument).isEmpty();
            return isPaired ? NONE : key(Sort.CLASS, terms.head(instrument));
        }
        int riskClass = instruments.classOf(instrument);
        if (isScanned(instrument)) {
            return key(Sort.SCAN, riskClass);
        }
        Membership membership = instruments.groupOf(riskClass);
        return membership == null
                ? key(Sort.CLASS, riskClass)
                : key(Sort.GROUP, groupNumbers.computeIfAbsent(membership.group(), _ -> groupNumbers.size()));
    }

    private boolean isScanned(int instrument) {
        return instruments.has(RuleChange.FUTURES_SCAN)
                && instruments
                                .terms(instruments.terms(instrument).head(instrument))
                                .kind()
                        == Kind.FUTURE;
    }
}
