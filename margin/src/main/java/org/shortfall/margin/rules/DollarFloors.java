package org.shortfall.margin.rules;

import static org.shortfall.model.Decimals.ONE;

import java.math.BigInteger;
import org.shortfall.model.Kind;
import org.shortfall.model.Limits;
import org.shortfall.model.RuleChange;
import org.shortfall.model.Version;

/**
 * The least charges that the rules state in dollars for each share, restated for a unit of one instrument in its own currency.
 *
 * @param lowPrice a short stock is charged at least this, or its price if that is less
 * @param leastOnShortStock and it is never charged less than this
 * @param classMinimum the most that a unit of an option adds to its class's minimum
 */
public record DollarFloors(long lowPrice, long leastOnShortStock, long classMinimum) {
    /** For an instrument that is quoted in dollars for each share. */
    public static final DollarFloors AS_STATED = new DollarFloors(5 * ONE, 250_000_000, 37_500_000);

    private static final BigInteger ONE_SQUARED = BigInteger.valueOf(ONE * ONE);
    private static final BigInteger MOST = BigInteger.valueOf(Limits.MAX_PRICE);

    /** At the market's present exchange rate, rounded up. */
    public static DollarFloors of(Market market, int instrument) {
        Terms terms = market.listing(instrument).terms();
        Terms head = market.listing(terms.head(instrument)).terms();
        if (!areConverted(market.version(), terms, head)) {
            return AS_STATED;
        }
        long rate = terms.currency() == Terms.USD
                ? ONE
                : Math.max(1, market.listing(terms.currency()).mark());
        BigInteger divisor = BigInteger.valueOf(rate).multiply(BigInteger.valueOf(head.unitsPerShare()));
        return new DollarFloors(
                converted(AS_STATED.lowPrice, divisor),
                converted(AS_STATED.leastOnShortStock, divisor),
                converted(AS_STATED.classMinimum, divisor));
    }

    /**
     * Whether an instrument's floors can differ from those stated.
     *
     * @param head an option's underlying, or else the instrument itself
     */
    public static boolean areConverted(Version version, Terms terms, Terms head) {
        return (terms.currency() != Terms.USD || head.unitsPerShare() != ONE)
                && (terms.kind() == Kind.STOCK || (terms.kind().isOption() && head.kind() != Kind.FUTURE))
                && version.has(RuleChange.FLOORS_IN_DOLLARS);
    }

    private static long converted(long dollars, BigInteger divisor) {
        return BigInteger.valueOf(dollars)
                .multiply(ONE_SQUARED)
                .add(divisor.subtract(BigInteger.ONE))
                .divide(divisor)
                .min(MOST)
                .longValueExact();
    }

    /** The least that a short unit of a stock is charged at this mark. */
    public long onShortStock(long mark) {
        return Math.max(leastOnShortStock, Math.min(mark, lowPrice));
    }

    /** What a unit of an option with this value adds to its class's minimum. */
    public long onOption(boolean isShort, long value) {
        return isShort ? classMinimum : Math.max(0, Math.min(value, classMinimum));
    }
}
