package org.shortfall.model.naming;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.function.Function;
import org.shortfall.model.Decimals;

/** The numbers from {@code least} to {@code most}, with both. */
public record Interval(BigDecimal least, BigDecimal most) {
    private static final String TO = "..";

    public static Interval around(BigDecimal middle, BigDecimal margin) {
        return new Interval(middle.subtract(margin), middle.add(margin));
    }

    public boolean contains(BigDecimal number) {
        return least.compareTo(number) <= 0 && number.compareTo(most) <= 0;
    }

    public boolean isEmpty() {
        return least.compareTo(most) > 0;
    }

    public Interval minus(BigDecimal number) {
        return new Interval(least.subtract(number), most.subtract(number));
    }

    /** Keeps only the quotients that have no more decimals than a multiplier may. */
    public Interval dividedBy(BigDecimal divisor) {
        boolean isTurned = divisor.signum() < 0;
        return new Interval(
                (isTurned ? most : least).divide(divisor, Decimals.PLACES, RoundingMode.CEILING),
                (isTurned ? least : most).divide(divisor, Decimals.PLACES, RoundingMode.FLOOR));
    }

    Interval overlap(Interval other) {
        return new Interval(least.max(other.least), most.min(other.most));
    }

    static Interval parse(String text, Function<String, BigDecimal> number) {
        int to = Math.max(0, text.indexOf(TO));
        return new Interval(number.apply(text.substring(0, to)), number.apply(text.substring(to + TO.length())));
    }

    /** A reason has little room, so each end is moved inwards by up to a hundredth of the width. */
    String inBrief() {
        BigDecimal width = most.subtract(least);
        int places = width.signum() == 0 ? Decimals.PLACES : width.scale() - width.precision() + 3;
        return least.setScale(places, RoundingMode.CEILING).stripTrailingZeros().toPlainString()
                + TO
                + most.setScale(places, RoundingMode.FLOOR).stripTrailingZeros().toPlainString();
    }
}
