package org.shortfall.fix.reports;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.List;
import java.util.stream.Stream;
import org.shortfall.model.Decimals;
import org.shortfall.model.Instrument;
import org.shortfall.model.Kind;
import org.shortfall.model.naming.Interval;

/**
 * Says whether a charge that is stated as a rate is believable. Some senders put the whole amount, or a number of percent or basis
 * points, where FIX wants a fraction or an amount for each unit, and the product is then far too large.
 */
final class ChargeRates {
    /** Commissions and stamp duties are under this fraction of a trade's value. */
    static final BigDecimal MOST_FRACTION = new BigDecimal("0.02");

    /** A usual commission can exceed the price of a penny stock or a cheap option, so this many points of price are always believed. */
    private static final BigDecimal SMALL_POINTS = new BigDecimal("0.10");

    /** That of a bond, or of a stock that is priced in pence. */
    private static final BigDecimal LEAST_MULTIPLIER = new BigDecimal("0.01");

    private static final double SURE_FRACTION = 0.999 * MOST_FRACTION.doubleValue();
    private static final double SURE_POINTS = 0.999 * SMALL_POINTS.doubleValue() * Decimals.ONE;

    private ChargeRates() {}

    static boolean admitsFraction(BigDecimal fraction) {
        return fraction.abs().compareTo(MOST_FRACTION) <= 0;
    }

    /**
     * An instrument that is not defined passes, and its definition must then have a large enough multiplier.
     *
     * @param instruments the one that was traded, or a spread's legs. With none, nothing can be compared
     * @param price zero if it is not known, and then each instrument's opening price serves
     */
    static boolean admitsPerUnit(BigDecimal amount, List<String> instruments, long price, Securities securities) {
        List<Instrument> defined = instruments.stream()
                .flatMap(name -> Stream.ofNullable(securities.definition(name)))
                .toList();
        if (instruments.size() == 1 && defined.isEmpty()) {
            BigDecimal least = amount.abs().divide(mostPoints(price), new MathContext(1, RoundingMode.DOWN));
            if (least.compareTo(LEAST_MULTIPLIER) > 0) {
                // An interval is journaled with three digits, so one wide interval would lose its lower end.
                securities
                        .conditionsOn(instruments.getFirst())
                        .allowMultipliers(List.of(
                                new Interval(least, least.movePointRight(2)),
                                new Interval(least.movePointRight(2), least.movePointRight(4))));
            }
            return true;
        }
        return defined.isEmpty()
                || defined.size() < instruments.size()
                || amount.abs()
                                .compareTo(defined.stream()
                                        .map(each -> mostPerUnit(each, price == 0 ? each.price() : price))
                                        .reduce(BigDecimal.ZERO, BigDecimal::add))
                        <= 0;
    }

    /** The quick test, for anything but a currency. {@link #admitsPerUnit} admits whatever passes it. All three have 8 decimals. */
    static boolean surelyAdmitsPerUnit(long amount, long multiplier, long price) {
        return Math.abs((double) amount) * Decimals.ONE <= multiplier * Math.max(SURE_FRACTION * price, SURE_POINTS);
    }

    /** An option's fees follow the size of its contract, which its strike shows, and not its premium. */
    private static BigDecimal mostPerUnit(Instrument defined, long price) {
        BigDecimal points = defined.kind() == Kind.FX
                ? Decimals.toBigDecimal(price).multiply(MOST_FRACTION)
                : mostPoints(Math.max(Math.abs(price), defined.strike()));
        return points.multiply(defined.exactMultiplier().toBigDecimal());
    }

    private static BigDecimal mostPoints(long price) {
        return Decimals.toBigDecimal(price).abs().multiply(MOST_FRACTION).max(SMALL_POINTS);
    }
}
