package org.shortfall.margin.rules;

import static java.util.Objects.requireNonNullElse;
import static org.shortfall.model.Decimals.ONE;

import java.math.BigDecimal;
import java.math.BigInteger;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.HouseRates;
import org.shortfall.model.Limits;
import org.shortfall.model.Rates;

/** What a schedule asks for one underlying. A term that it does not state is zero, and so raises nothing. See {@link HouseRates}. */
public record HouseTerms(
        long longRate, long shortRate, long optionRate, long moveDown, long moveUp, long addonRate, long addonAbove) {
    public static final HouseTerms NONE = new HouseTerms(0, 0, 0, 0, 0, 0, 0);

    private static final BigInteger ONE_SQUARED = BigInteger.valueOf(ONE * ONE);

    static HouseTerms of(HouseRates own, HouseRates general, Rates regulatory) {
        HouseRates addon = own.addonRate() == null ? general : own;
        return new HouseTerms(
                term(own.longRate(), general.longRate(), regulatory, ONE),
                term(own.shortRate(), general.shortRate(), regulatory, Limits.MAX_RATE),
                term(own.optionRate(), general.optionRate(), regulatory, Limits.MAX_RATE),
                term(own.moveDown(), general.moveDown(), regulatory, ONE),
                term(own.moveUp(), general.moveUp(), regulatory, Limits.MAX_RATE),
                requireNonNullElse(addon.addonRate(), 0L),
                requireNonNullElse(addon.addonAbove(), 0L));
    }

    private static long term(@Nullable Long own, @Nullable Long general, Rates regulatory, long mostByLeverage) {
        if (own != null) {
            return own;
        }
        return general == null ? 0 : Math.min(regulatory.leveraged(general), Math.max(general, mostByLeverage));
    }

    /** The greater of each rate and move. */
    public Rates raise(Rates rates) {
        return new Rates(
                Math.max(longRate, rates.longRate()),
                Math.max(shortRate, rates.shortRate()),
                Math.max(optionRate, rates.optionRate()),
                Math.max(moveDown, rates.moveDown()),
                Math.max(moveUp, rates.moveUp()),
                rates.addonRate(),
                rates.ownMaxMove(),
                rates.ownLeverage(),
                rates.statedDefaults());
    }

    public boolean statesMoves() {
        return moveDown > 0 || moveUp > 0;
    }

    public boolean widensMoves(Rates rates) {
        return moveDown > rates.moveDown() || moveUp > rates.moveUp();
    }

    /** False only if a position of so many units is certainly worth no more than {@link #addonAbove}. */
    public boolean mayBeConcentrated(double units, long mark, long usdPerUnit) {
        return addonRate > 0
                && mark > 0
                && usdPerUnit > 0
                && Math.abs(units) * (double) mark * (double) usdPerUnit > 0.999 * (double) addonAbove * ONE * ONE;
    }

    /** By how much the schedule's add-on for a position in a stock exceeds the stock's own. It is charged on the units beyond the whole number that {@link #addonAbove} buys. */
    public BigDecimal concentrationSurcharge(Terms stock, BigDecimal units, long mark, long usdPerUnit) {
        if (!mayBeConcentrated(units.doubleValue(), mark, usdPerUnit)) {
            return BigDecimal.ZERO;
        }
        BigInteger free = BigInteger.valueOf(addonAbove)
                .multiply(ONE_SQUARED)
                .divide(BigInteger.valueOf(mark).multiply(BigInteger.valueOf(usdPerUnit)));
        BigDecimal addon = Rules.times(units.abs().subtract(new BigDecimal(free)), Rules.share(addonRate, mark));
        return addon.subtract(Rules.concentration(stock, units, mark)).max(BigDecimal.ZERO);
    }
}
