package org.shortfall.margin.sheet;

import org.shortfall.margin.rules.DollarFloors;
import org.shortfall.margin.rules.Maintenance;
import org.shortfall.margin.rules.Rules;
import org.shortfall.margin.rules.Terms;
import org.shortfall.model.Kind;
import org.shortfall.model.Version;

/** One long that says how to write an instrument's rows: its head, above its id, above flags. Sorted entries keep each family together. */
final class Entry {
    /** Its rules row is in use. */
    static final int RULES = 1;

    /** Its class row or scan row is in use. */
    static final int STRESS = 1 << 1;

    static final int USES = RULES | STRESS;
    static final int OPTION = 1 << 2;
    static final int HEAD_IS_STOCK = 1 << 3;
    static final int HEAD_IS_FUTURE = 1 << 4;
    static final int HAS_FLOOR = 1 << 5;
    static final int HAS_LOAN_VALUE = 1 << 6;
    static final int HAS_GIVEN_VECTOR = 1 << 7;
    static final int INVERSE = 1 << 8;
    static final int CONVERTED_FLOORS = 1 << 9;
    static final int ADJUSTED = 1 << 10;
    static final int BY_SPAN = 1 << 11;

    private static final int FLAG_BITS = 12;
    private static final int ID_BITS = 26;

    /** A sheet of this many instruments would take 17 GB. */
    static final int MOST_INSTRUMENTS = 1 << ID_BITS;

    private Entry() {}

    static long of(SheetMarket market, int instrument, int uses) {
        Terms terms = market.terms(instrument);
        Terms head = market.terms(terms.head(instrument));
        Version version = market.version();
        int flags = uses
                | (head.kind() == Kind.STOCK ? HEAD_IS_STOCK : 0)
                | (head.kind() == Kind.FUTURE ? HEAD_IS_FUTURE : 0)
                | (terms.isBySpan() ? BY_SPAN : 0)
                | (market.isInverse(instrument) ? INVERSE : 0)
                | (DollarFloors.areConverted(version, terms, head) ? CONVERTED_FLOORS : 0);
        if (terms.kind().isOption()) {
            flags |= OPTION
                    | (Rules.hasFloor(version, terms, head, market.isOverridden(instrument)) ? HAS_FLOOR : 0)
                    | (Maintenance.hasLoanValue(terms, market.loanHorizon()) ? HAS_LOAN_VALUE : 0)
                    | (market.givenVector(instrument) != null ? HAS_GIVEN_VECTOR : 0)
                    | (terms.deliverable() != null ? ADJUSTED : 0);
        }
        return ((long) terms.head(instrument) << ID_BITS | instrument) << FLAG_BITS | flags;
    }

    static int instrument(long entry) {
        return (int) (entry >>> FLAG_BITS) & (MOST_INSTRUMENTS - 1);
    }

    static int head(long entry) {
        return (int) (entry >>> (FLAG_BITS + ID_BITS));
    }

    /** All ones if the entry has the flag, and otherwise zero. */
    static int mask(long entry, int flag) {
        return -((int) entry & flag) >> (Integer.SIZE - 1);
    }

    static boolean has(long entry, int flag) {
        return (entry & flag) != 0;
    }
}
