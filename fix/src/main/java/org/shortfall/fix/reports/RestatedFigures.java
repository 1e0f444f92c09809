package org.shortfall.fix.reports;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.List;
import org.shortfall.model.Decimals;
import org.shortfall.model.Execution;
import org.shortfall.model.Instrument;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Kind;
import org.shortfall.model.naming.Interval;

/**
 * Checks the fields with which FIX 5.0 states a fill's quantity, price or value a second time. The fill is booked from LastQty and
 * LastPx, and each refusal here flags its account.
 */
record RestatedFigures(Heading heading, Securities securities) {
    private static final List<Field> PRICES =
            List.of(Field.CLEARING_TRADE_PRICE, Field.SIDE_CLEARING_TRADE_PRICE, Field.SIDE_AVG_PX);

    /** An average of several fills' prices may be rounded by this fraction. */
    private static final BigDecimal AVERAGE_ROUNDING = BigDecimal.ONE.movePointLeft(4);

    /** For a trade or a correction, of one instrument or of a spread. */
    void checkPricesAndParts() {
        Tags report = heading.report();
        for (Tags part : heading.parts()) {
            for (Field price : PRICES) {
                if (part.states(price) && part.number(price).compareTo(report.number(Field.LAST_PX)) != 0) {
                    throw part.invalid(price, Field.LAST_PX + ": correct the trade if it clears at that price");
                }
            }
        }
        if (report.states(Field.FILL_QTY)) {
            checkPartialFills(report);
        }
    }

    /** FillsGrp lists the partial fills that one report stands for. */
    private static void checkPartialFills(Tags report) {
        List<BigDecimal> sizes = report.from(Field.FILL_QTY).stream()
                .map(fill -> fill.number(Field.FILL_QTY))
                .toList();
        BigDecimal total = sizes.stream().reduce(BigDecimal.ZERO, BigDecimal::add);
        if (total.signum() == 0 || total.compareTo(report.number(Field.LAST_QTY)) != 0) {
            throw new InvalidInputException(Field.FILL_QTY + " adds up to " + total + ", and not to " + Field.LAST_QTY);
        }
        if (!report.states(Field.FILL_PX)) {
            return;
        }
        List<Tags> prices = report.from(Field.FILL_PX);
        BigDecimal cost = BigDecimal.ZERO;
        for (int i = 0; i < Math.min(sizes.size(), prices.size()); i++) {
            cost = cost.add(sizes.get(i).multiply(prices.get(i).number(Field.FILL_PX)));
        }
        BigDecimal booked = report.number(Field.LAST_PX);
        if (!Interval.around(booked, booked.abs().multiply(AVERAGE_ROUNDING))
                .contains(cost.divide(total, MathContext.DECIMAL64))) {
            throw new InvalidInputException("the average of " + Field.FILL_PX + " is not " + Field.LAST_PX);
        }
    }

    /** @param price as it is booked */
    void checkContraAmount(String instrument, long price) {
        if (heading.report().states(Field.CALCULATED_CCY_LAST_QTY)) {
            requireContraAmount(
                    heading.report(),
                    Field.CALCULATED_CCY_LAST_QTY,
                    instrument,
                    heading.report().number(Field.LAST_QTY).multiply(Decimals.toBigDecimal(price)));
        }
    }

    void checkLeg(Tags leg, Execution fill) {
        BigDecimal points = fill.exactSize().toBigDecimal().multiply(Decimals.toBigDecimal(fill.price()));
        if (leg.states(Field.LEG_CALCULATED_CCY_LAST_QTY)) {
            requireContraAmount(leg, Field.LEG_CALCULATED_CCY_LAST_QTY, fill.instrument(), points);
        }
        TradeValue value = new TradeValue(securities, List.of(new TradeValue.Part(fill.instrument(), points.abs())));
        if (leg.states(Field.LEG_GROSS_TRADE_AMT) && value.mayBePaid()) {
            Interval sound = ChargeFields.grossesNear(
                    leg.number(Field.LEG_GROSS_TRADE_AMT).abs());
            BigDecimal asSent = fill.exactSize().toBigDecimal().multiply(leg.number(Field.LEG_LAST_PX));
            if (!sound.contains(asSent.abs()) && !value.isWithin(List.of(sound))) {
                throw leg.invalid(Field.LEG_GROSS_TRADE_AMT, "the value of the leg's quantity at its price");
            }
        }
    }

    /** The amount of the other currency shows which way round a rate was meant. Other kinds of instrument have none. */
    private void requireContraAmount(Tags tags, Field field, String instrument, BigDecimal dollars) {
        if (ChargeFields.grossesNear(tags.number(field).abs()).contains(dollars.abs())) {
            return;
        }
        Instrument defined = securities.definition(instrument);
        if (defined == null) {
            securities.allow(instrument, kind -> kind != Kind.FX);
        } else if (defined.kind() == Kind.FX) {
            throw tags.invalid(field, "the value in dollars of the quantity at the price");
        }
    }
}
