package org.shortfall.cli.csv;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Decimals;
import org.shortfall.model.Instrument;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Kind;
import org.shortfall.model.naming.Claims;
import org.shortfall.model.naming.Denomination;
import org.shortfall.model.rows.RowKind;

/**
 * Holds a trade or a position to the value that its own row states. If they differ, the quantity, the price or the
 * multiplier is in other units than ours.
 */
record StatedValue(QualifiedRow row) {
    private static final String VALUE = Qualifier.VALUE.column();
    private static final List<String> PRICES = List.of("price", Qualifier.MARK.column());
    private static final BigDecimal TOLERANCE = new BigDecimal("0.01");
    private static final MathContext SHOWN = new MathContext(4);

    void check() {
        BigDecimal signed = stated();
        Instrument defined = signed == null ? null : row.instrument();
        // A future has no value of its own, so many files give it none.
        boolean isFuture = defined != null && defined.kind() == Kind.FUTURE;
        if (signed == null || (isFuture && signed.signum() == 0)) {
            return;
        }
        if (!isFuture && signed.signum() != 0 && row.isPositiveByDefault()) {
            requireNoHiddenSale(signed.signum());
        }
        BigDecimal multiplier =
                defined == null ? knownMultiplier() : defined.exactMultiplier().toBigDecimal();
        if (multiplier == null || (defined == null && signed.signum() == 0)) {
            return;
        }
        BigDecimal stated = signed.abs();
        BigDecimal quantity = row.count("quantity").abs();
        BigDecimal units = quantity.multiply(multiplier);
        List<BigDecimal> prices = defined == null ? pricesOfUndefined() : prices();
        // With no price in the row, only a bond's opening price is steady enough to show that a factor is missing.
        long bondPrice = defined != null && defined.kind() == Kind.BOND ? defined.price() : 0;
        BigDecimal shown = prices.isEmpty() ? Decimals.toBigDecimal(bondPrice) : prices.getFirst();
        BigDecimal ours = units.multiply(shown);
        if (prices.isEmpty()
                ? ours.signum() == 0 || isWithinTwofold(stated, ours)
                : prices.stream().anyMatch(price -> agrees(stated, units.multiply(price)))) {
            return;
        }
        throw new InvalidInputException(
                "the row's value is %s, but quantity %s x multiplier %s x price %s is %s%s. If the value is in another currency or of something else, give --ignore-column for it"
                        .formatted(
                                plain(stated),
                                plain(quantity),
                                plain(multiplier),
                                plain(shown),
                                plain(ours),
                                ours.signum() == 0
                                        ? ""
                                        : ": a factor of " + plain(stated.divide(ours, SHOWN)) + " would fit"));
    }

    /** That which the row states, or else the roundest that fits its value. Null if it shows none. */
    @Nullable
    BigDecimal multiplier() {
        if (statedMultiplier() != null) {
            return statedMultiplier();
        }
        BigDecimal stated = stated();
        List<BigDecimal> prices =
                stated == null || stated.signum() == 0 || isInPence() ? List.of() : pricesOfUndefined();
        // A position's own price may be its cost.
        BigDecimal units = prices.isEmpty()
                ? BigDecimal.ZERO
                : prices.getLast().multiply(row.count("quantity").abs());
        if (stated == null || units.signum() == 0) {
            return null;
        }
        return isNear(stated.abs(), units)
                ? BigDecimal.ONE
                : Claims.roundings(stated.abs().divide(units, MathContext.DECIMAL64))
                        .getFirst();
    }

    /** A price in pence is converted only for a stock, so its value was checked as that of shares. */
    boolean isOfShares() {
        BigDecimal stated = stated();
        return stated != null && stated.signum() != 0 && isInPence();
    }

    /** What one unit is worth. Null if the row has a price, or no value. */
    @Nullable
    BigDecimal ofOneWithNoPrice() {
        BigDecimal stated = stated();
        if (stated == null || stated.signum() == 0 || PRICES.stream().anyMatch(row.row()::states)) {
            return null;
        }
        BigDecimal quantity = row.count("quantity");
        return quantity.signum() == 0
                ? null
                : stated.divide(quantity, MathContext.DECIMAL64).abs();
    }

    private @Nullable BigDecimal statedMultiplier() {
        String column = Qualifier.MULTIPLIER.column();
        return row.row().states(column) && row.count(column).signum() != 0 ? row.count(column) : null;
    }

    /** That of an undefined instrument, beside {@link #pricesOfUndefined}. In pounds, a stock that is marked in pence has one of 1. */
    private @Nullable BigDecimal knownMultiplier() {
        BigDecimal stated = statedMultiplier();
        return isInPence() && (stated == null || stated.compareTo(BigDecimal.ONE.movePointLeft(2)) == 0)
                ? BigDecimal.ONE
                : stated;
    }

    private boolean isInPence() {
        return PRICES.stream().filter(row.row()::states).anyMatch(this::isInPence);
    }

    private boolean isInPence(String column) {
        CurrencyMark mark = CurrencyMark.in(row.row().cell(column));
        return Denomination.of(
                        mark == null
                                ? row.row().cell(Qualifier.CURRENCY.column())
                                : mark.codes().getFirst())
                .inHundredths();
    }

    /** As decimals, and in pounds if they are written in pence. */
    private List<BigDecimal> pricesOfUndefined() {
        Row plain = row.row();
        List<BigDecimal> prices = new ArrayList<>();
        for (String column : PRICES.stream().filter(plain::states).toList()) {
            CurrencyMark mark = CurrencyMark.in(plain.cell(column));
            String number = mark == null ? plain.cell(column) : mark.number();
            BigDecimal ticks = FractionalPrices.readRoughly(
                    column, number, row.kind(), row.spelling().fractions());
            BigDecimal price = ticks != null
                    ? ticks
                    : plain.numbers().decimal(column, number).abs();
            prices.add(isInPence(column) ? price.movePointLeft(2) : price);
        }
        return prices;
    }

    private List<BigDecimal> prices() {
        return PRICES.stream()
                .filter(row.row()::states)
                .map(column -> Decimals.toBigDecimal(row.price(column)).abs())
                .toList();
    }

    /** In a file with no side, the value's sign may be all that shows a sale or a short position. */
    private void requireNoHiddenSale(int sign) {
        Row plain = row.row();
        if (sign < 0 && plain.header().layout() == RowKind.POSITIONS) {
            throw new InvalidInputException("the row's value is negative, but its quantity has no minus or side");
        }
        Integer place = plain.header().qualifiers().get(VALUE);
        if (sign > 0
                && place != null
                && Columns.simplify(plain.header().headings().get(place)).endsWith("proceeds")) {
            throw new InvalidInputException(
                    "the row has proceeds, as a sale does, but its quantity has no minus or side");
        }
        plain.numbers().requireSignOfPurchases(VALUE, plain.cell(VALUE), sign);
    }

    /** Some files give it the holding's sign, and others the cash's. Null if the row states none. */
    private @Nullable BigDecimal stated() {
        Row plain = row.row();
        if (!plain.header().qualifies(VALUE)
                || !(plain.states(VALUE) || plain.cell(VALUE).equals("0"))) {
            return null;
        }
        CurrencyMark mark = CurrencyMark.in(plain.cell(VALUE));
        return plain.numbers().money(VALUE, mark == null ? plain.cell(VALUE) : mark.number());
    }

    /** Beside a price in pence, the value may be in pence or in pounds. */
    private boolean agrees(BigDecimal stated, BigDecimal ours) {
        String currency = row.row().cell(Qualifier.CURRENCY.column());
        return isNear(stated, ours)
                || (Denomination.of(currency).inHundredths() && isNear(stated, ours.movePointRight(2)));
    }

    private static boolean isWithinTwofold(BigDecimal stated, BigDecimal ours) {
        return stated.max(ours).compareTo(stated.min(ours).multiply(BigDecimal.TWO)) <= 0;
    }

    /** A small value may differ by more than the tolerance only because it is rounded. */
    private static boolean isNear(BigDecimal stated, BigDecimal ours) {
        BigDecimal rounding = BigDecimal.valueOf(5, Math.max(0, stated.scale()) + 1);
        return stated.subtract(ours).abs().compareTo(ours.multiply(TOLERANCE).max(rounding)) <= 0;
    }

    private static String plain(BigDecimal number) {
        return number.stripTrailingZeros().toPlainString();
    }
}
