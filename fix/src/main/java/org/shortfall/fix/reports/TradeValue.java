package org.shortfall.fix.reports;

import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.shortfall.model.Decimals;
import org.shortfall.model.Instrument;
import org.shortfall.model.Kind;
import org.shortfall.model.naming.Conditions;
import org.shortfall.model.naming.Interval;

/**
 * What a report's quantities cost at its prices, to compare with the amounts that it states. For an instrument that is not defined,
 * a comparison passes, and leaves the multipliers that would pass it among the {@link Conditions}.
 *
 * @param parts one for each leg of a spread. Empty if the instrument is not known
 */
record TradeValue(Securities securities, List<Part> parts) {
    /** Charges are taken to be at most this part of a trade's value, where its multiplier must be guessed. */
    private static final double MOST_CHARGED = 0.4;

    /** @param points the quantity times the price, and negative for a leg that is sold */
    record Part(String instrument, BigDecimal points) {}

    /** False if that is so of no definition. */
    boolean mayBePaid() {
        return !parts.isEmpty() && parts.stream().allMatch(part -> kindsOf(part).anyMatch(Conditions::isPaidInFull));
    }

    private Stream<Kind> kindsOf(Part part) {
        Instrument defined = securities.definition(part.instrument);
        return defined == null ? securities.kindsOf(part.instrument) : Stream.of(defined.kind());
    }

    /** Whether amounts in these currencies can be added to it. An empty one is the instrument's own. */
    boolean isIn(Stream<String> currencies) {
        return Stream.concat(
                                currencies,
                                parts.stream()
                                        .flatMap(part -> Stream.ofNullable(securities.definition(part.instrument)))
                                        .map(Instrument::currency))
                        .filter(currency -> !currency.isEmpty())
                        .distinct()
                        .count()
                <= 1;
    }

    /** The comparisons that are left to a definition hold only if it has this currency. */
    void assumeCurrency(String currency) {
        undefined().forEach(part -> securities.conditionsOn(part.instrument).add(Conditions.Term.CHARGED, currency));
    }

    /** The premium of an option that is margined like a future is not paid at the trade. */
    boolean isLeftUnpaid() {
        Predicate<Kind> mayBeUnpaid = kind -> kind.isOption() || !Conditions.isPaidInFull(kind);
        if (!parts.stream().allMatch(part -> kindsOf(part).anyMatch(mayBeUnpaid))) {
            return false;
        }
        undefined().forEach(part -> securities.allow(part.instrument, mayBeUnpaid));
        return true;
    }

    /** Legs that are not defined are taken to have one multiplier. */
    boolean isWithin(List<Interval> sound) {
        BigDecimal points = undefinedPoints();
        if (points.signum() == 0) {
            return sound.stream().anyMatch(each -> each.contains(ofDefined()));
        }
        allow(sound.stream()
                .map(each -> each.minus(ofDefined()).dividedBy(points))
                .toList());
        return true;
    }

    /**
     * The value, where it is needed at once and is known to be near {@code about} or its opposite. That may show a multiplier which
     * is a power of ten, as most are, and the definition must then have it. Otherwise it is empty.
     */
    Optional<BigDecimal> settle(BigDecimal about) {
        BigDecimal points = undefinedPoints();
        if (points.signum() == 0) {
            return Optional.of(ofDefined());
        }
        double implied = Math.abs(about.doubleValue() / points.doubleValue());
        BigDecimal usual =
                BigDecimal.ONE.scaleByPowerOfTen(Math.clamp(Math.round(Math.log10(implied)), -2, Decimals.PLACES));
        if (ofDefined().signum() != 0 || Math.abs(implied / usual.doubleValue() - 1) > MOST_CHARGED) {
            return Optional.empty();
        }
        allow(List.of(new Interval(usual, usual)));
        return Optional.of(points.multiply(usual));
    }

    private void allow(List<Interval> multipliers) {
        undefined().forEach(part -> securities.conditionsOn(part.instrument).allowMultipliers(multipliers));
    }

    private Stream<Part> undefined() {
        return parts.stream().filter(part -> securities.definition(part.instrument) == null);
    }

    private BigDecimal undefinedPoints() {
        return undefined().map(Part::points).reduce(BigDecimal.ZERO, BigDecimal::add);
    }

    private BigDecimal ofDefined() {
        BigDecimal sum = BigDecimal.ZERO;
        for (Part part : parts) {
            Instrument defined = securities.definition(part.instrument);
            sum = defined == null
                    ? sum
                    : sum.add(part.points.multiply(defined.exactMultiplier().toBigDecimal()));
        }
        return sum;
    }
}
