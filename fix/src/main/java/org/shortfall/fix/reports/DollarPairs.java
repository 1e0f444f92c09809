package org.shortfall.fix.reports;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.HashMap;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.cluster.FixSession;
import org.shortfall.model.Decimals;
import org.shortfall.model.Execution;
import org.shortfall.model.Instrument;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Kind;
import org.shortfall.model.Quantity;
import org.shortfall.model.naming.CurrencyPair;
import org.shortfall.model.naming.Directory;

/**
 * The market quotes most currencies for one dollar, as in {@code USD/CAD}, and the cluster marks them in dollars. So a report in such
 * a pair is restated as the same trade in the other currency, before anything else reads it.
 */
record DollarPairs(FixSession session, Directory directory) {
    private static final String DOLLAR = Instrument.BASE_CURRENCY;

    /** Any other suffix may be the tenor of a forward, or the month of a future that is not defined yet. */
    private static final Pattern SPOT_NAME =
            Pattern.compile("(?i)USD[/._ -]?[A-Z]{3}(?:=X?|[/._ -](?:Curncy|SPOT|SPT|SP))?");

    /** It never refuses. A report that can't be restated is returned as it is, for {@link #requireQuotedInDollars} to refuse. */
    Tags restate(Tags report) {
        String symbol = report.first(Field.SYMBOL);
        CurrencyPair pair = symbol.regionMatches(true, 0, DOLLAR, 0, DOLLAR.length()) ? perDollar(symbol) : null;
        Tags restated = pair == null ? null : Heading.ifReadable(() -> restate(report, pair.quote()));
        return restated == null ? report : restated;
    }

    /** Refuses a currency's name under which a price is not in dollars. Any other kind of instrument may have such a name. */
    void requireQuotedInDollars(String name, @Nullable Instrument defined) {
        if (defined != null && defined.kind() == Kind.FX && CurrencyPair.isQuotedOtherwise(name, this::isCurrency)) {
            throw new InvalidInputException(
                    name + " is not quoted in dollars, and this report can't be restated in them");
        }
    }

    /** A correction with no Symbol is not restated, although its trade may have been. Near parity, no other check would notice that. */
    void requireNotInverted(Notice notice, Execution trade) {
        Notice.Figures corrected = notice instanceof Notice.Amended amended ? amended.figures() : null;
        if (corrected != null
                && corrected.instrument().isEmpty()
                && isCurrency(trade.instrument())
                && Long.compare(corrected.price(), Decimals.ONE) * Long.compare(trade.price(), Decimals.ONE) < 0) {
            throw new InvalidInputException("it has no " + Field.SYMBOL + ", and its rate looks like the inverse of "
                    + trade.instrument() + "'s price in dollars");
        }
    }

    private @Nullable CurrencyPair perDollar(String symbol) {
        CurrencyPair pair = SPOT_NAME.matcher(symbol).matches() ? CurrencyPair.of(symbol, this::isCurrency) : null;
        return pair != null && pair.isPerDollar() && isCurrency(pair.quote()) ? pair : null;
    }

    private boolean isCurrency(String name) {
        Instrument defined = directory.find(name);
        return defined != null && defined.kind() == Kind.FX;
    }

    private @Nullable Tags restate(Tags report, String currency) {
        report.requireWhole();
        String dealt = report.findAny(Field.CURRENCY, Field.SIDE_CURRENCY).orElse(DOLLAR);
        BigDecimal rate = report.states(Field.LAST_PX) ? report.number(Field.LAST_PX) : BigDecimal.ZERO;
        boolean isDealtInDollars = dealt.equals(DOLLAR);
        if (!isSpot(report) || !(isDealtInDollars ? canConvertQuantity(report, rate) : dealt.equals(currency))) {
            return null;
        }
        Map<Field, UnaryOperator<String>> changes = new HashMap<>();
        changes.put(Field.SYMBOL, _ -> currency);
        // An order's average rate is not needed, and must not be read as a price.
        changes.put(Field.AVG_PX, _ -> "0");
        if (rate.signum() != 0) {
            changes.put(
                    Field.LAST_PX,
                    _ -> BigDecimal.ONE
                            .divide(rate, Decimals.PLACES, RoundingMode.HALF_EVEN)
                            .toPlainString());
        }
        if (isDealtInDollars) {
            UnaryOperator<String> inOther = stated -> stated.equals(DOLLAR) ? currency : stated;
            changes.put(Field.CURRENCY, inOther);
            changes.put(Field.SIDE_CURRENCY, inOther);
            changes.put(Field.SIDE, DollarPairs::opposite);
            changes.put(
                    Field.LAST_QTY,
                    _ -> report.number(Field.LAST_QTY)
                            .multiply(rate)
                            .setScale(Quantity.PLACES, RoundingMode.HALF_EVEN)
                            .toPlainString());
            changes.put(
                    Field.CALCULATED_CCY_LAST_QTY,
                    _ -> rate.signum() == 0
                            ? "0"
                            : report.number(Field.CALCULATED_CCY_LAST_QTY)
                                    .divide(rate, MathContext.DECIMAL64)
                                    .setScale(Decimals.PLACES, RoundingMode.HALF_EVEN)
                                    .toPlainString());
        }
        return report.with(changes);
    }

    /** A future may be named after a pair, and so may an index, which is never traded. A rate that the session scales, or names by another tag, is not restated. */
    private boolean isSpot(Tags report) {
        String symbol = report.text(Field.SYMBOL);
        Instrument named = directory.find(symbol);
        return InstrumentFields.REPORT.describe(report, symbol, symbol).kinds().contains(Kind.FX)
                && (named == null || named.kind() == Kind.FX || named.kind() == Kind.INDEX)
                && !report.has(Field.LEG_SYMBOL)
                && (session.instrumentTag() == null || session.instrumentTag() == Field.SYMBOL.tag())
                && session.priceScale() == null
                && (session.priceScales() == null || !session.priceScales().containsKey(symbol));
    }

    /** A side's own quantity, or a charge for each unit, would still be in dollars. */
    private static boolean canConvertQuantity(Tags report, BigDecimal rate) {
        return (rate.signum() > 0 || !report.states(Field.LAST_QTY))
                && !report.states(Field.SIDE_LAST_QTY)
                && Stream.of(Field.COMM_TYPE, Field.MISC_FEE_BASIS)
                        .flatMap(report::every)
                        .noneMatch("1"::equals);
    }

    private static String opposite(String side) {
        return switch (side) {
            case "1", "3" -> "2";
            case "2", "4", "5", "6" -> "1";
            default -> side;
        };
    }
}
