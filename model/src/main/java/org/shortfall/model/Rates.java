package org.shortfall.model;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An instrument's margin rates, as {@link Decimals}. A rate that was never stated holds its value in {@link #DEFAULT},
 * and {@link #inForce} gives what it comes to for the instrument's kind and leverage.
 *
 * @param ownMaxMove null for the default: see {@link #maxMove}
 * @param ownLeverage null for none: see {@link #leverage}
 * @param statedDefaults a bit for each of the first five rates, in order, that was stated at its value in {@link
 *     #DEFAULT}. Any other value can only have been stated
 */
public record Rates(
        long longRate,
        long shortRate,
        long optionRate,
        long moveDown,
        long moveUp,
        long addonRate,
        @Added @Nullable Long ownMaxMove,
        @Added @Nullable Long ownLeverage,
        @Added int statedDefaults) {
    static final int LONG = 1;
    static final int SHORT = 2;
    static final int OPTION = 4;
    static final int DOWN = 8;
    static final int UP = 16;

    private static final long DEFAULT_LONG = 25_000_000;
    private static final long DEFAULT_SHORT = 30_000_000;
    private static final long DEFAULT_OPTION = 20_000_000;
    private static final long DEFAULT_MOVE = 15_000_000;
    private static final long DEFAULT_FOR_CURRENCY = 2_500_000;

    /** The default for every kind before {@link RuleChange#MAX_MOVE_BY_KIND}. */
    private static final long OLD_MAX_MOVE = Decimals.ONE / 2;

    /** States nothing. */
    public static final Rates DEFAULT =
            new Rates(DEFAULT_LONG, DEFAULT_SHORT, DEFAULT_OPTION, DEFAULT_MOVE, DEFAULT_MOVE, 0, null, null, 0);

    public Rates {
        Limits.rate("long_rate", longRate);
        Limits.rate("short_rate", shortRate);
        Limits.rate("option_rate", optionRate);
        Limits.decimal("move_down", moveDown, 0, Decimals.ONE);
        Limits.rate("move_up", moveUp);
        Limits.rate("addon_rate", addonRate);
        if (ownMaxMove != null) {
            Limits.decimal("max_move", ownMaxMove, 1, Limits.MAX_RATE);
        }
        if (ownLeverage != null && ownLeverage == 0) {
            throw new InvalidInputException("leverage can't be 0: an ordinary instrument has 1");
        }
        if (ownLeverage != null
                && Limits.decimal("leverage", ownLeverage, -Limits.MAX_RATE, Limits.MAX_RATE) == Decimals.ONE) {
            ownLeverage = null;
        }
        statedDefaults &= atDefault(longRate, shortRate, optionRate, moveDown, moveUp);
    }

    /** States every rate. To state only some, apply a {@link RatesChange} to {@link #DEFAULT}. */
    public Rates(long longRate, long shortRate, long optionRate, long moveDown, long moveUp, long addonRate) {
        this(longRate, shortRate, optionRate, moveDown, moveUp, addonRate, null);
    }

    public Rates(
            long longRate,
            long shortRate,
            long optionRate,
            long moveDown,
            long moveUp,
            long addonRate,
            @Nullable Long maxMove) {
        this(longRate, shortRate, optionRate, moveDown, moveUp, addonRate, maxMove, null, -1);
    }

    /** A mark that moves by more than this share of its last trusted one is suspect. */
    public long maxMove(Kind kind, Version version) {
        if (ownMaxMove != null || !version.has(RuleChange.MAX_MOVE_BY_KIND)) {
            return Objects.requireNonNullElse(ownMaxMove, OLD_MAX_MOVE);
        }
        return switch (kind) {
            case STOCK, CALL, PUT -> 40_000_000;
            case INDEX, FUTURE, BOND -> 30_000_000;
            case FX -> 15_000_000;
        };
    }

    /** Without what this version could not store. Version 1 had no leverage, and did not know which rates were stated. */
    Rates asIn(Version version) {
        boolean hasRiskTerms = version.has(RuleChange.RISK_TERMS);
        boolean isOldDefault = Objects.equals(ownMaxMove, OLD_MAX_MOVE) && !version.has(RuleChange.MAX_MOVE_BY_KIND);
        return new Rates(
                longRate,
                shortRate,
                optionRate,
                moveDown,
                moveUp,
                addonRate,
                isOldDefault ? null : ownMaxMove,
                hasRiskTerms ? ownLeverage : null,
                hasRiskTerms ? statedDefaults : 0);
    }

    /** How many times its index's move a fund makes. It is negative for an inverse fund. */
    public long leverage() {
        return ownLeverage == null ? Decimals.ONE : ownLeverage;
    }

    public boolean statesLongRate() {
        return !isUnstated(LONG);
    }

    /** Those that were stated. Applied to {@link #DEFAULT} it gives these again. */
    public RatesChange stated() {
        return new RatesChange(
                isUnstated(LONG) ? null : longRate,
                isUnstated(SHORT) ? null : shortRate,
                isUnstated(OPTION) ? null : optionRate,
                isUnstated(DOWN) ? null : moveDown,
                isUnstated(UP) ? null : moveUp,
                addonRate,
                ownMaxMove,
                leverage());
    }

    public boolean statesShortRate() {
        return !isUnstated(SHORT);
    }

    /** The rates that an instrument of this kind is charged by: those stated, and its defaults times its leverage. */
    public Rates inForce(Kind kind) {
        boolean isFx = kind == Kind.FX;
        return new Rates(
                inForce(LONG, longRate, isFx ? DEFAULT_FOR_CURRENCY : DEFAULT_LONG, Decimals.ONE),
                inForce(SHORT, shortRate, isFx ? DEFAULT_FOR_CURRENCY : DEFAULT_SHORT, Limits.MAX_RATE),
                inForce(OPTION, optionRate, DEFAULT_OPTION, Limits.MAX_RATE),
                inForce(DOWN, moveDown, DEFAULT_MOVE, Decimals.ONE),
                inForce(UP, moveUp, DEFAULT_MOVE, Limits.MAX_RATE),
                addonRate,
                ownMaxMove,
                ownLeverage,
                0);
    }

    /**
     * These rates of a leveraged fund, with moves of at least its leverage times those of the index that it follows.
     * Both are in force. An inverse fund rises as its index falls.
     */
    public Rates following(Rates index) {
        boolean isInverse = leverage() < 0;
        return new Rates(
                longRate,
                shortRate,
                optionRate,
                Math.clamp(leveraged(isInverse ? index.moveUp : index.moveDown), moveDown, Decimals.ONE),
                Math.clamp(leveraged(isInverse ? index.moveDown : index.moveUp), moveUp, Limits.MAX_RATE),
                addonRate,
                ownMaxMove,
                ownLeverage,
                statedDefaults);
    }

    private long inForce(int which, long stated, long usual, long most) {
        return isUnstated(which) ? Math.min(leveraged(usual), most) : stated;
    }

    /** A rate times the size of the leverage, rounded up. */
    public long leveraged(long rate) {
        return Math.ceilDiv(rate * Math.abs(leverage()), Decimals.ONE);
    }

    private boolean isUnstated(int which) {
        return (atDefault(longRate, shortRate, optionRate, moveDown, moveUp) & ~statedDefaults & which) != 0;
    }

    private static int atDefault(long longRate, long shortRate, long optionRate, long moveDown, long moveUp) {
        return (longRate == DEFAULT_LONG ? LONG : 0)
                | (shortRate == DEFAULT_SHORT ? SHORT : 0)
                | (optionRate == DEFAULT_OPTION ? OPTION : 0)
                | (moveDown == DEFAULT_MOVE ? DOWN : 0)
                | (moveUp == DEFAULT_MOVE ? UP : 0);
    }
}
