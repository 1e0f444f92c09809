package org.shortfall.margin.nets;

import org.shortfall.margin.rules.HouseTerms;
import org.shortfall.margin.rules.Rules;
import org.shortfall.margin.sheet.Rows;
import org.shortfall.margin.sheet.Sheet;
import org.shortfall.model.Decimals;

/** The records of surcharges that depend on one position alone: that of a stock or bond which is all of its net, and that for concentration. */
final class LoneSurcharges {
    private LoneSurcharges() {}

    /** Its units and row, and then the schedule's rate or move for its side above the cell of the regulatory charge. */
    static long[] write(boolean isClass, long units, int row, long rate) {
        int ifLong = isClass ? Rows.STRESSED_LONG : Rows.LONG + 1;
        int ifShort = isClass ? Rows.STRESSED_SHORT : Rows.SHORT + 1;
        return new long[] {Legs.word(Math.abs(units), row), Legs.word(rate, row + (units > 0 ? ifLong : ifShort))};
    }

    static long[] writeConcentration(long units, int row, HouseTerms house) {
        return new long[] {Legs.word(units, row), house.addonRate(), house.addonAbove()};
    }

    /** A rate's charge is rounded up, and a move's half to even. */
    static long amount(boolean isClass, long[] words, int at, long[] rows) {
        long mark = rows[(int) words[at] + Rows.LONG];
        long rate = words[at + 1] >> Integer.SIZE;
        long charge = isClass ? Rules.nearestShare(rate, mark) : Rules.share(rate, mark);
        long each = Branchless.atLeastZero(charge - rows[(int) words[at + 1]]);
        return mark < 0 ? SurchargeRecords.NEEDS_REFERENCE : Math.multiplyExact(words[at] >> Integer.SIZE, each);
    }

    static long concentration(long[] words, int at, Sheet sheet) {
        HouseTerms house = new HouseTerms(0, 0, 0, 0, 0, words[at + 1], words[at + 2]);
        long units = words[at] >> Integer.SIZE;
        int row = (int) words[at];
        long mark = sheet.rows()[row + Rows.LONG];
        if (!house.mayBeConcentrated((double) units, mark, Decimals.ONE)) {
            return 0;
        }
        long beyond = Math.abs(units) - Math.multiplyExact(house.addonAbove(), Decimals.ONE) / mark;
        long illiquid = Math.max(0, Math.abs(units) - sheet.catalogue().liquidQuantity(sheet.instrumentAt(row)));
        long addon = Math.multiplyExact(Math.max(0, beyond), Rules.share(house.addonRate(), mark));
        return Math.max(0, addon - Math.multiplyExact(illiquid, sheet.rows()[row + Rows.CONCENTRATION]));
    }
}
