// Run by way of EngineBench: sh journal/prototypes/other-engines/run.sh EngineBench
package org.shortfall.margin;

import java.util.Arrays;
import java.util.Comparator;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.shortfall.model.Decimals;
import org.shortfall.model.Kind;
import org.shortfall.model.Rates;

/** Numbers the instruments so that each family is one run of slots: plain classes, then groups, then futures scans. */
final class Layout {
    static final long CENT = Decimals.ONE / 100;
    /** A band is so many cents wide, plus this share of the underlying's price. */
    private static final double BAND_CENTS = Double.parseDouble(System.getProperty("bandCents", "2"));
    private static final double BAND_SHARE = Double.parseDouble(System.getProperty("bandShare", "0.0003"));

    /** What a fill needs of its instrument, in half a cache line. */
    static final int SLOT = 0, MULTIPLIER = 1, NET_FIRST = 2, NET_END = 3, HEAD = 4, HEAD_END = 5, LIQUID = 6, INFO = 8;

    final int count, firstGroup, firstScan, today, loanHorizon;
    /** By instrument. Every other array is by slot. */
    final int[] info;
    final int[] instrument, head, headEnd, classEnd, netFirst, netEnd, liquid, classInNet;
    final long[] offset, band, longRate;
    /** The most that a unit can move an excess while marks stay in their bands: by rules and by portfolio, long and short. */
    final long[] radii;
    final Terms[] terms;

    Layout(Market market, int count) {
        this.count = count;
        today = market.today();
        loanHorizon = Maintenance.loanHorizon(today);
        IntUnaryOperator headOf = id -> market.listing(id).terms().head(id);
        IntUnaryOperator kindOf = id -> market.listing(headOf.applyAsInt(id)).terms().kind() == Kind.FUTURE ? 2
                : market.groupOf(market.classOf(id)) != null ? 1 : 0;
        IntUnaryOperator netOf = id -> kindOf.applyAsInt(id) == 1 ? market.groupOf(market.classOf(id)).group().hashCode() : market.classOf(id);
        instrument = IntStream.range(0, count).boxed()
                .sorted(Comparator.<Integer>comparingInt(kindOf::applyAsInt).thenComparingInt(netOf::applyAsInt)
                        .thenComparingInt(market::classOf).thenComparingInt(headOf::applyAsInt).thenComparingInt(id -> id))
                .mapToInt(id -> id).toArray();
        firstGroup = (int) IntStream.range(0, count).filter(id -> kindOf.applyAsInt(id) < 1).count();
        firstScan = (int) IntStream.range(0, count).filter(id -> kindOf.applyAsInt(id) < 2).count();
        head = firsts(headOf);
        headEnd = ends(headOf);
        classEnd = ends(market::classOf);
        netEnd = ends(netOf);
        netFirst = firsts(netOf);
        liquid = new int[count];
        classInNet = new int[count];
        radii = new long[4 * count];
        terms = Arrays.stream(instrument).mapToObj(id -> market.listing(id).terms()).toArray(Terms[]::new);
        info = new int[INFO * count];
        offset = new long[count];
        band = new long[count];
        longRate = new long[count];
        for (int slot = 0; slot < count; slot++) {
            int id = instrument[slot], at = INFO * id;
            info[at + SLOT] = slot;
            info[at + MULTIPLIER] = (int) terms[slot].wholeMultiplier();
            info[at + NET_FIRST] = netFirst[slot];
            info[at + NET_END] = netEnd[slot];
            info[at + HEAD] = head[slot];
            info[at + HEAD_END] = headEnd[slot];
            liquid[slot] = (int) Math.min(Integer.MAX_VALUE, terms[slot].liquidQuantity());
            info[at + LIQUID] = liquid[head[slot]];
            classInNet[slot] = netFirst[slot] == slot ? 0 : classInNet[slot - 1] + (classEnd[slot - 1] == slot ? 1 : 0);
            Membership membership = market.groupOf(market.classOf(id));
            offset[slot] = membership == null ? 0 : membership.offset();
            longRate[slot] = terms[slot].rates().longRate();
            long price = market.listing(instrument[head[slot]]).mark();
            long width = (long) (BAND_CENTS * CENT + BAND_SHARE * price * (head[slot] == slot ? 1 : 0.5));
            band[slot] = slot >= firstScan ? width * terms[slot].wholeMultiplier()
                    : head[slot] != slot ? width : level(terms[slot], price + width) - level(terms[slot], price);
            setRadii(slot);
        }
    }

    private void setRadii(int slot) {
        var rates = terms[slot].rates();
        double[] shares = {1, 1, 1, 1};
        long ofUnderlying = 0;
        if (slot < firstScan && head[slot] == slot) {
            double one = Decimals.ONE, steepest = one + steepest(rates) + rates.addonRate();
            shares[0] = Math.max(one - rates.longRate(), rates.longRate() + rates.addonRate() - one) / steepest;
            shares[2] = shares[3] = (one + Math.max(rates.moveDown(), rates.moveUp()) + rates.addonRate()) / steepest;
        } else if (slot < firstScan) {
            shares[0] = Maintenance.hasLoanValue(terms[slot], loanHorizon) ? 0.25 : 0;
            ofUnderlying = band[head[slot]];
        }
        for (int each = 0; each < 4; each++) {
            // A little is for rounding.
            radii[4 * slot + each] = (long) (shares[each] * band[slot]) + (each == 1 ? ofUnderlying : 0) + 16;
        }
    }

    private static long steepest(Rates rates) {
        return Math.max(Math.max(rates.longRate(), rates.shortRate()), Math.max(rates.optionRate(), Math.max(rates.moveDown(), rates.moveUp())));
    }

    /** Rises with a stock's price at least as steeply as any account's excess can change for each unit of it or of an option on it. */
    static long level(Terms stock, long price) {
        return price + Rules.share(steepest(stock.rates()) + stock.rates().addonRate(), price) + Math.clamp(price, 250 * CENT, 500 * CENT);
    }

    private int[] firsts(IntUnaryOperator key) {
        int[] firsts = new int[count];
        for (int slot = 1; slot < count; slot++) {
            firsts[slot] = key.applyAsInt(instrument[slot]) == key.applyAsInt(instrument[slot - 1]) ? firsts[slot - 1] : slot;
        }
        return firsts;
    }

    private int[] ends(IntUnaryOperator key) {
        int[] ends = new int[count];
        for (int slot = count - 1; slot >= 0; slot--) {
            ends[slot] = slot + 1 < count && key.applyAsInt(instrument[slot]) == key.applyAsInt(instrument[slot + 1]) ? ends[slot + 1] : slot + 1;
        }
        return ends;
    }
}
