package org.shortfall.fix.reports;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Charge;
import org.shortfall.model.Decimals;
import org.shortfall.model.Instrument;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Kind;
import org.shortfall.model.Limits;
import org.shortfall.model.ReportDetails;
import org.shortfall.model.Side;
import org.shortfall.model.naming.Denomination;

/**
 * Reads a report's commission, fees and accrued interest.
 *
 * @param defined the instrument that was traded; null for a spread, or if it is not defined
 * @param mayBeStock it is not defined, and nothing says that it is of another kind
 * @param price as it is booked. For an order's total it is the average, or 0 if that is not known
 */
record ChargeFields(Heading heading, @Nullable Instrument defined, boolean mayBeStock, long price) {
    static final String COMMISSION = "commission";
    static final String INTEREST = "accrued interest";

    private static final List<Field> AMOUNTS =
            List.of(Field.COMMISSION, Field.MISC_FEE_AMT, Field.ACCRUED_INTEREST_AMT);

    static boolean areIn(Heading heading) {
        return areIn(heading.own()) || (heading.form() == Heading.Form.TRADE_CAPTURE && areIn(heading.shared()));
    }

    private static boolean areIn(Tags tags) {
        return tags.has(Field.COMMISSION)
                || tags.has(Field.MISC_FEE_AMT)
                || tags.has(Field.ACCRUED_INTEREST_AMT)
                || tags.has(Field.NET_MONEY)
                || tags.has(Field.SETTL_CURR_AMT)
                || tags.has(Field.GROSS_TRADE_AMT)
                || tags.has(Field.NUM_DAYS_INTEREST)
                || tags.has(Field.ACCRUED_INTEREST_RATE);
    }

    /** It never refuses. */
    static boolean statesAnAmount(Tags report) {
        return AMOUNTS.stream().anyMatch(report::states)
                || report.states(Field.NET_MONEY)
                || report.states(Field.SETTL_CURR_AMT)
                || UnbookedFields.statesAnAmount(report);
    }

    /** It never refuses. */
    static boolean chargesSomething(Heading heading) {
        return heading.parts().stream().anyMatch(tags -> AMOUNTS.stream().anyMatch(tags::states));
    }

    /** Whether one is a percentage of the trade's value. */
    static boolean dependOnContract(Heading heading) {
        return heading.parts().stream()
                .flatMap(
                        tags -> Stream.of(Field.COMM_TYPE, Field.MISC_FEE_BASIS).flatMap(tags::every))
                .anyMatch(basis -> basis.matches("0*2"));
    }

    /** A capture may state a charge before its sides, if only one of them is ours. */
    private Tags where(Field field) {
        if (heading.own().has(field) || !heading.shared().has(field)) {
            return heading.own();
        }
        if (heading.report().group(Field.NO_SIDES, Field.SIDE).stream()
                        .filter(side -> Parties.account(side).isPresent())
                        .count()
                > 1) {
            throw new InvalidInputException(field + " stands before the sides, and may be either's");
        }
        return heading.shared();
    }

    /** Throws if they can't be known exactly. */
    List<Charge> read() {
        Tags own = where(Field.COMMISSION);
        Map<String, Charge> byKind = new LinkedHashMap<>();
        if (own.has(Field.COMMISSION)) {
            BigDecimal amount = own.number(Field.COMMISSION);
            amount = switch (amount.signum() == 0 ? "" : own.text(Field.COMM_TYPE)) {
                case "", "3" -> amount;
                case "1" -> amount.multiply(size());
                case "2" -> amount.multiply(gross(own, Field.COMM_CURRENCY));
                default -> throw own.invalid(Field.COMM_TYPE, "per unit, a percentage or absolute");
            };
            add(byKind, COMMISSION, own.text(Field.COMM_CURRENCY), amount);
        }
        for (Tags fee : fees(where(Field.MISC_FEE_AMT))) {
            BigDecimal amount = fee.number(Field.MISC_FEE_AMT);
            amount = switch (amount.signum() == 0 ? "" : fee.text(Field.MISC_FEE_BASIS)) {
                case "", "0" -> amount;
                case "1" -> amount.multiply(size());
                case "2" -> amount.multiply(gross(fee, Field.MISC_FEE_CURR));
                default -> throw fee.invalid(Field.MISC_FEE_BASIS, "absolute, per unit or a percentage");
            };
            add(
                    byKind,
                    (Charge.FEE + " " + fee.text(Field.MISC_FEE_TYPE)).strip(),
                    fee.text(Field.MISC_FEE_CURR),
                    amount);
        }
        if (where(Field.ACCRUED_INTEREST_AMT).has(Field.ACCRUED_INTEREST_AMT)) {
            BigDecimal amount = where(Field.ACCRUED_INTEREST_AMT).number(Field.ACCRUED_INTEREST_AMT);
            add(byKind, INTEREST, "", amount.signum() == 0 ? amount : paidBySide(amount));
        }
        List<Charge> charges = new ArrayList<>(byKind.values());
        Limits.whole("the number of charges", charges.size(), 0, ReportDetails.MOST_CHARGES);
        if (!statesAllCharges()) {
            otherTotal(charges).ifPresent(charges::add);
        }
        return charges;
    }

    /** Throws if the report implies an amount that its price and its charges lack. Those can still be booked. */
    void checkImpliedAmounts(List<Charge> charges) {
        if (statesAllCharges() && otherTotal(charges).isPresent()) {
            throw where(netField()).invalid(netField(), "the price with the charges that are stated");
        }
        boolean accrues = heading.parts().stream()
                .anyMatch(tags -> tags.states(Field.NUM_DAYS_INTEREST) || tags.states(Field.ACCRUED_INTEREST_RATE));
        if (accrues
                && heading.event() == Event.TRADE
                && heading.parts().stream().noneMatch(tags -> tags.has(Field.ACCRUED_INTEREST_AMT))
                && !heading.report().first(Field.TRADED_FLAT_SWITCH).equals("Y")) {
            throw new InvalidInputException("interest has accrued, and " + Field.ACCRUED_INTEREST_AMT + " is missing");
        }
        Tags own = heading.own().has(Field.GROSS_TRADE_AMT) ? heading.own() : heading.shared();
        // An ExecutionReport gives the gross amount of its order's fills so far.
        if (defined != null && isPaidInFull() && own.states(Field.GROSS_TRADE_AMT) && !isOfOrder() && isOnlyFill()) {
            BigDecimal stated = own.number(Field.GROSS_TRADE_AMT).abs();
            BigDecimal asSent =
                    size().multiply(heading.report().number(Field.LAST_PX)).abs();
            if (Stream.of(gross(own, Field.NONE), asSent).noneMatch(gross -> isAbout(gross, stated))) {
                throw own.invalid(Field.GROSS_TRADE_AMT, "the value of the quantity at the price");
            }
        }
    }

    /** The amount may be computed from an average price that is rounded. */
    private static boolean isAbout(BigDecimal gross, BigDecimal stated) {
        BigDecimal margin = gross.movePointLeft(3).add(Charge.ROUNDING);
        return gross.subtract(stated).abs().compareTo(margin) <= 0;
    }

    /** A future's value is never paid, and a currency's may be stated in either currency. */
    private boolean isPaidInFull() {
        return defined == null ? mayBeStock : defined.kind() != Kind.FUTURE && defined.kind() != Kind.FX;
    }

    private static List<Tags> fees(Tags own) {
        if (!own.has(Field.MISC_FEE_AMT)) {
            return List.of();
        }
        return own.has(Field.NO_MISC_FEES)
                ? own.group(Field.NO_MISC_FEES, Field.MISC_FEE_AMT)
                : own.from(Field.MISC_FEE_AMT);
    }

    /** A fill that is charged nothing needs no input. A correction to nothing takes the earlier charges away. */
    private void add(Map<String, Charge> byKind, String kind, String stated, BigDecimal amount) {
        if (amount.signum() == 0 && heading.event() != Event.CORRECTION) {
            return;
        }
        boolean isUnclear = Denomination.of(heading.currency()).inHundredths()
                || (defined != null
                        && defined.kind() == Kind.FX
                        && !heading.currency().isEmpty());
        if (stated.isEmpty() && isUnclear && amount.signum() != 0) {
            throw new InvalidInputException("the " + kind + " states no currency, and may not be in that of the price");
        }
        Denomination unit = Denomination.of(stated);
        BigDecimal whole = amount.scaleByPowerOfTen(unit.inHundredths() ? -2 : 0);
        Charge charge = new Charge(kind, unit.currency(), whole.setScale(Decimals.PLACES, RoundingMode.HALF_EVEN));
        byKind.merge(kind, charge, (first, second) -> {
            if (!first.currency().equals(second.currency())) {
                throw new InvalidInputException("the " + kind + " is in two currencies");
            }
            return new Charge(kind, first.currency(), first.amount().add(second.amount()));
        });
    }

    /** A capture or a correction may leave out the charges that are booked already, so the shard is given its total to compare. */
    private boolean statesAllCharges() {
        return heading.form() != Heading.Form.TRADE_CAPTURE && heading.event() == Event.TRADE;
    }

    private Field netField() {
        return where(Field.NET_MONEY).states(Field.NET_MONEY) ? Field.NET_MONEY : Field.SETTL_CURR_AMT;
    }

    /** The total of charges that the report's net amount implies, if these charges don't explain it. */
    private Optional<Charge> otherTotal(List<Charge> charges) {
        Field field = netField();
        Tags own = where(field);
        boolean isComparable = own.states(field)
                && isPaidInFull()
                && (!isOfOrder() || (price != 0 && heading.report().states(Field.CUM_QTY)))
                && isOwnCurrency(Denomination.of(heading.settlementCurrency()).currency())
                && charges.stream().allMatch(charge -> isOwnCurrency(charge.currency()));
        if (!isComparable) {
            return Optional.empty();
        }
        BigDecimal gross = defined == null ? size().multiply(Decimals.toBigDecimal(price)) : gross(own, Field.NONE);
        BigDecimal charged = charges.stream().map(Charge::amount).reduce(BigDecimal.ZERO, BigDecimal::add);
        BigDecimal stated = inWholeUnits(own.number(field).abs(), gross);
        List<BigDecimal> sound = new ArrayList<>(List.of(gross.add(paidBySide(charged))));
        if (field.equals(Field.SETTL_CURR_AMT)) {
            // Senders differ over whether this one includes the charges, and whether it is the whole order's.
            sound.add(isOnlyFill() ? gross : stated);
        }
        if (defined != null && defined.kind().isOption()) {
            // The premium of an option that is margined like a future is not paid at the trade.
            sound.add(charged);
        }
        // An order's average price may be rounded to four decimals.
        BigDecimal margin = isOfOrder()
                ? gross.divide(Decimals.toBigDecimal(price).abs(), MathContext.DECIMAL64)
                        .movePointLeft(4)
                        .add(Charge.ROUNDING)
                : Charge.ROUNDING;
        if (sound.stream().anyMatch(each -> each.abs().subtract(stated).abs().compareTo(margin) <= 0)) {
            return Optional.empty();
        }
        return Optional.of(new Charge(
                Charge.TOTAL,
                "",
                paidBySide(stated.subtract(gross)).setScale(Decimals.PLACES, RoundingMode.HALF_EVEN)));
    }

    private boolean isOnlyFill() {
        return !heading.report().states(Field.CUM_QTY)
                || heading.report().number(Field.CUM_QTY).compareTo(size()) == 0;
    }

    /** Beside a price in pence, an amount may be in pence or in pounds. No charge is large enough to confuse the two. */
    private BigDecimal inWholeUnits(BigDecimal amount, BigDecimal gross) {
        boolean isInHundredths =
                Denomination.of(heading.currency()).inHundredths() && amount.compareTo(gross.movePointRight(1)) > 0;
        return isInHundredths ? amount.movePointLeft(2) : amount;
    }

    private boolean isOwnCurrency(String currency) {
        return currency.isEmpty() || (defined != null && currency.equals(defined.currency()));
    }

    private BigDecimal paidBySide(BigDecimal amount) {
        return Heading.side(heading.own(), Field.SIDE) == Side.BUY ? amount : amount.negate();
    }

    private BigDecimal size() {
        return heading.report().number(isOfOrder() ? Field.CUM_QTY : Field.LAST_QTY);
    }

    private boolean isOfOrder() {
        return heading.event() == Event.ORDER_TOTAL;
    }

    private BigDecimal gross(Tags charge, Field currency) {
        if (defined == null || !isOwnCurrency(charge.text(currency)) || (isOfOrder() && price == 0)) {
            throw new InvalidInputException("a charge is a percentage of a value that is not known in its currency");
        }
        return size().multiply(defined.exactMultiplier().toBigDecimal())
                .multiply(Decimals.toBigDecimal(price))
                .abs();
    }
}
