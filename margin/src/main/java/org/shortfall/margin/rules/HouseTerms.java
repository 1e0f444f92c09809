package org.shortfall.margin.rules;

import static java.util.Objects.requireNonNullElse;
import static org.shortfall.model.Decimals.ONE;

import java.math.BigDecimal;
import java.math.RoundingMode;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Decimals;
import org.shortfall.model.HouseRates;
import org.shortfall.model.Kind;
import org.shortfall.model.Limits;
import org.shortfall.model.Rates;
import org.shortfall.model.RuleChange;
import org.shortfall.model.Version;

/** What a schedule asks for one underlying. A term that it does not state is zero, and so raises nothing. See {@link HouseRates}. */
public record HouseTerms(
        long longRate, long shortRate, long optionRate, long moveDown, long moveUp, long addonRate, long addonAbove) {
    public static final HouseTerms NONE = new HouseTerms(0, 0, 0, 0, 0, 0, 0);

    static HouseTerms of(HouseRates own, HouseRates general, Rates regulatory, boolean isInverse) {
        HouseRates addon = own.addonRate() == null ? general : own;
        return new HouseTerms(
                term(own.longRate(), general.longRate(), regulatory, ONE),
                term(own.shortRate(), general.shortRate(), regulatory, Limits.MAX_RATE),
                term(own.optionRate(), general.optionRate(), regulatory, Limits.MAX_RATE),
                Math.min(ONE, term(own.moveDown(), isInverse ? general.moveUp() : general.moveDown(), regulatory, ONE)),
                term(own.moveUp(), isInverse ? general.moveDown() : general.moveUp(), regulatory, Limits.MAX_RATE),
                requireNonNullElse(addon.addonRate(), 0L),
                requireNonNullElse(addon.addonAbove(), 0L));
    }

    private static long term(@Nullable Long own, @Nullable Long general, Rates regulatory, long mostByLeverage) {
        if (own != null) {
            return own;
        }
        return general == null ? 0 : Math.min(regulatory.leveraged(general), Math.max(general, mostByLeverage));
    }

    HouseTerms movedAtLeastAs(HouseTerms other) {
        return new HouseTerms(
                longRate,
                shortRate,
                optionRate,
                Math.max(moveDown, other.moveDown),
                Math.max(moveUp, other.moveUp),
                addonRate,
                addonAbove);
    }

    /** Whether these terms take a position out of its class. */
    public boolean removeLoanValue(Terms held, boolean isLong) {
        return isLong && longRate >= ONE && held.kind() == Kind.STOCK;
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

    /** By how much the schedule's add-on for a position in a stock exceeds the stock's own. It is charged on the shares beyond the whole number that {@link #addonAbove} buys. */
    public BigDecimal concentrationSurcharge(
            Terms stock, BigDecimal units, long mark, long usdPerUnit, Version version) {
        if (!mayBeConcentrated(units.doubleValue(), mark, usdPerUnit)) {
            return BigDecimal.ZERO;
        }
        BigDecimal share = Decimals.toBigDecimal(
                        version.has(RuleChange.ADD_ONS_COUNT_SHARES) ? stock.unitsPerShare() : ONE)
                .stripTrailingZeros();
        BigDecimal free = BigDecimal.valueOf(addonAbove)
                .divide(Rules.times(Rules.times(share, mark), usdPerUnit), 0, RoundingMode.DOWN)
                .multiply(share);
        BigDecimal addon = Rules.times(units.abs().subtract(free), Rules.share(addonRate, mark));
        return addon.subtract(Rules.concentration(stock, units, mark, version)).max(BigDecimal.ZERO);
    }
}
