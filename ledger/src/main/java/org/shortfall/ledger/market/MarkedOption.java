package org.shortfall.ledger.market;

import org.shortfall.margin.rules.Anchor;
import org.shortfall.margin.rules.RiskProfile;
import org.shortfall.margin.rules.Rules;
import org.shortfall.margin.rules.StressMove;
import org.shortfall.margin.rules.Terms;
import org.shortfall.model.Decimals;
import org.shortfall.model.Kind;
import org.shortfall.model.Limits;
import org.shortfall.model.RiskTerms;

/**
 * One option at its present marks, as the price checks see it. It is a cursor, which holds until it reads another option or the
 * market changes. It reads an ordinary option from flat tables, and turns to the full terms only for a stated volatility or
 * deliverable, or for an underlying that is a future or an option.
 */
public final class MarkedOption {
    /** Far more than the relative error of the model's doubles. */
    private static final double ROUNDING = 1e-9;

    private final InstrumentTable instruments;
    private final PackedTerms packed;

    private int id;
    private int underlying;
    private Kind underlyingKind = Kind.STOCK;
    private boolean isCall;
    private boolean isEuropean;
    private long mark;
    private long underlyingMark;
    private long delivered;
    private long inTheMoney;

    private double stressMove;

    public MarkedOption(InstrumentTable instruments) {
        this.instruments = instruments;
        packed = instruments.packed;
    }

    public void read(int option) {
        reset();
        readNext(option);
    }

    public void reset() {
        underlying = Terms.NO_UNDERLYING;
    }

    /** The same, and quicker within a chain. The market must not have changed since the last {@link #reset}. */
    public void readNext(int option) {
        id = option;
        if (packed.underlying(option) != underlying) {
            readUnderlying(packed.underlying(option));
        }
        isCall = packed.kind(option) == Kind.CALL;
        isEuropean = Rules.isEuropean(packed.style(option), underlyingKind);
        mark = instruments.mark(option);
        delivered = packed.has(option, PackedTerms.STATES_DELIVERABLE)
                ? Rules.delivered(terms(option), underlyingMark)
                : underlyingMark;
        inTheMoney = Rules.inTheMoney(isCall, packed.strike(option), delivered);
    }

    private void readUnderlying(int instrument) {
        underlying = instrument;
        underlyingKind = packed.kind(instrument);
        underlyingMark = instruments.mark(instrument);
        stressMove = underlyingKind == Kind.FUTURE
                ? anchor().stressMove()
                : StressMove.of(moveDown(), moveUp(), underlyingMark);
    }

    public int id() {
        return id;
    }

    public int underlying() {
        return underlying;
    }

    public Kind underlyingKind() {
        return underlyingKind;
    }

    public boolean isCall() {
        return isCall;
    }

    public boolean isEuropean() {
        return isEuropean;
    }

    public long mark() {
        return mark;
    }

    public long underlyingMark() {
        return underlyingMark;
    }

    /** See {@link Rules#delivered}. */
    public long delivered() {
        return delivered;
    }

    public long inTheMoney() {
        return inTheMoney;
    }

    /** The underlying's. */
    public long moveDown() {
        return underlyingKind.isOption() ? terms(underlying).rates().moveDown() : packed.moveDown(underlying);
    }

    public long moveUp() {
        return underlyingKind.isOption() ? terms(underlying).rates().moveUp() : packed.moveUp(underlying);
    }

    /** From its last day on, an option that is out of the money really is worth nothing. */
    public boolean hasLapsed() {
        int expiryDay = packed.expiryDay(id);
        return expiryDay != Terms.NO_EXPIRY && expiryDay <= instruments.today() && inTheMoney <= 0;
    }

    /** See {@link Anchor#ceiling(Terms, Terms, long)}. */
    public long ceilingAt(long price) {
        return underlyingKind == Kind.FUTURE || packed.has(id, PackedTerms.STATES_DELIVERABLE)
                ? Anchor.ceiling(terms(id), terms(underlying), price)
                : Anchor.ceiling(isCall, packed.strike(id), price, 0);
    }

    /** See {@link Anchor#underlyingBand}. */
    public long underlyingBand() {
        return statesVolatility() ? anchor().underlyingBand() : StressMove.band(stressMove);
    }

    public long bounce() {
        return StressMove.bounce(stressMove);
    }

    /** See {@link Anchor#hasMovedFarFrom}. */
    public boolean hasMovedFarFrom(long quotedAt) {
        return StressMove.isLarge(underlyingMark - quotedAt, stressMove)
                && (!statesVolatility() || anchor().hasMovedFarFrom(quotedAt));
    }

    /**
     * If this is false, so is {@link Anchor#contradictsRates}. With no stated volatility, the least that the model gives is the intrinsic
     * value plus the effect of the rates, and compounding by an exponent x of at most one changes an amount by under 2x of itself.
     */
    public boolean mayContradictRates() {
        return isEuropean && excessOverLeastValue() <= 0;
    }

    /** If {@link #mayContradictRates} is false, it stays so while the underlying alone moves by up to this much. The bound moves by at most thrice as much. */
    public long moveThatCannotContradictRates() {
        if (!isEuropean) {
            return Limits.MAX_PRICE;
        }
        return packed.has(id, PackedTerms.STATES_DELIVERABLE) ? 0 : (long) (excessOverLeastValue() / 4);
    }

    /** A lower bound. */
    private double excessOverLeastValue() {
        if (statesVolatility()) {
            return 0;
        }
        RiskProfile rates = terms(underlying).risk();
        double mostYears = Math.max(1, (double) packed.expiryDay(id) - instruments.today()) / 365;
        double exponent =
                mostYears * Math.max(Math.abs(rates.interestRate()), Math.abs(rates.dividendYield())) / Decimals.ONE;
        double size = Math.abs((double) delivered) + Math.abs((double) packed.strike(id));
        RiskTerms stated = instruments.get(underlying).risk();
        // A deviation gives a time value of under 0.4 times itself, of the lesser of the discounted forward and strike.
        double timeValue = stated == null || stated.interestRate() == null
                ? 0
                : 0.2 * (1 + 2 * exponent) * Anchor.CALMEST_VOLATILITY * Math.sqrt(mostYears);
        double share = 2 * exponent + timeValue;
        return share > 2 ? 0 : mark - (inTheMoney + (share + ROUNDING) * size);
    }

    /** See {@link Anchor#mayUnderstateEarlyExercise}. With no rates, early exercise is worth nothing. */
    public boolean mayUnderstateEarlyExercise() {
        RiskProfile rates = terms(underlying).risk();
        return !isEuropean
                && (rates.interestRate() != 0 || rates.dividendYield() != 0)
                && anchor().mayUnderstateEarlyExercise();
    }

    /** All that the model needs. This reads the full terms, so it is slow. */
    public Anchor anchor() {
        return instruments.presentMarket().anchor(id);
    }

    private boolean statesVolatility() {
        return packed.has(id, PackedTerms.STATES_VOLATILITY);
    }

    private Terms terms(int instrument) {
        return instruments.get(instrument).terms();
    }
}
