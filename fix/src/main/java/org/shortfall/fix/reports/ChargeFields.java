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
import org.shortfall.model.naming.Interval;

/**
 * Reads a report's commission, fees and accrued interest.
 *
 * @param defined the instrument that was traded; null for a spread, or if it is not defined
 * @param price as it is booked. For an order's total it is the average, or 0 if that is not known
 */
record ChargeFields(Heading heading, @Nullable Instrument defined, TradeValue value, long price) {
    static final String COMMISSION = "commission";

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
                || tags.has(Field.SIDE_GROSS_TRADE_AMT)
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

    static boolean statesItsValue(Heading heading) {
        return heading.parts().stream()
                .anyMatch(tags -> Stream.of(
                                Field.NET_MONEY,
                                Field.SETTL_CURR_AMT,
                                Field.GROSS_TRADE_AMT,
                                Field.SIDE_GROSS_TRADE_AMT)
                        .anyMatch(tags::states));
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
            add(
                    byKind,
                    COMMISSION,
                    own.text(Field.COMM_CURRENCY),
                    amount,
                    isPercentage(own, Field.COMMISSION, Field.COMM_TYPE));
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
                    amount,
                    isPercentage(fee, Field.MISC_FEE_AMT, Field.MISC_FEE_BASIS));
        }
        if (where(Field.ACCRUED_INTEREST_AMT).has(Field.ACCRUED_INTEREST_AMT)) {
            BigDecimal amount = where(Field.ACCRUED_INTEREST_AMT).number(Field.ACCRUED_INTEREST_AMT);
            add(byKind, Charge.INTEREST, "", amount.signum() == 0 ? amount : paidBySide(amount), false);
        }
        List<Charge> charges = new ArrayList<>(byKind.values());
        Limits.whole("the number of charges", charges.size(), 0, ReportDetails.MOST_CHARGES);
        requireBelievableRates(charges);
        if (!statesAllCharges()) {
            otherTotal(charges).ifPresent(charges::add);
        }
        return charges;
    }

    /** A net amount is compared with the charges anyway, so where there is one it decides. */
    private void requireBelievableRates(List<Charge> charges) {
        try {
            Tags own = where(Field.COMMISSION);
            requireBelievable(own, Field.COMMISSION, Field.COMM_TYPE, Field.COMM_CURRENCY);
            for (Tags fee : fees(where(Field.MISC_FEE_AMT))) {
                requireBelievable(fee, Field.MISC_FEE_AMT, Field.MISC_FEE_BASIS, Field.MISC_FEE_CURR);
            }
        } catch (InvalidInputException unbelievable) {
            if (!netField().equals(Field.NET_MONEY) || !isNetComparable(charges)) {
                throw unbelievable;
            }
        }
    }

    private void requireBelievable(Tags charge, Field amount, Field basis, Field currency) {
        if (!charge.has(amount) || charge.number(amount).signum() == 0) {
            return;
        }
        BigDecimal rate = charge.number(amount);
        if (charge.text(basis).equals("2") && !ChargeRates.admitsFraction(rate)) {
            throw charge.invalid(
                    amount, "a believable fraction of the trade's value, at most " + ChargeRates.MOST_FRACTION);
        }
        if (charge.text(basis).equals("1")) {
            BigDecimal whole =
                    rate.movePointLeft(Denomination.of(charge.text(currency)).inHundredths() ? 2 : 0);
            if (!ChargeRates.admitsPerUnit(whole, instruments(), price, value.securities())) {
                throw charge.invalid(amount, "a believable charge for each unit");
            }
        }
    }

    /** A summary whose legs are booked from other reports has no {@link #value}, and may still name them. */
    private List<String> instruments() {
        return value.parts().isEmpty()
                ? new Legs(heading, value.securities()).readableNames()
                : value.parts().stream().map(TradeValue.Part::instrument).toList();
    }

    /** Follows {@link #read}, if that has found any. A rate of zero is left out, as no price changes it. */
    List<String> sortsInPercent() {
        List<String> sorts = new ArrayList<>();
        if (isPercentage(where(Field.COMMISSION), Field.COMMISSION, Field.COMM_TYPE)) {
            sorts.add(COMMISSION);
        }
        if (fees(where(Field.MISC_FEE_AMT)).stream()
                .anyMatch(fee -> isPercentage(fee, Field.MISC_FEE_AMT, Field.MISC_FEE_BASIS))) {
            sorts.add(Charge.FEE);
        }
        return sorts;
    }

    private static boolean isPercentage(Tags charge, Field amount, Field basis) {
        return charge.has(amount)
                && charge.number(amount).signum() != 0
                && charge.text(basis).equals("2");
    }

    /** Throws if the report implies an amount that its price and its charges lack. Those can still be booked. */
    void checkImpliedAmounts(List<Charge> charges) {
        if (statesAllCharges() && isNetComparable(charges)) {
            requireNetExplained(valuesThatExplainNet(sum(charges)));
        }
        boolean accrues = heading.parts().stream()
                .anyMatch(tags -> tags.states(Field.NUM_DAYS_INTEREST) || tags.states(Field.ACCRUED_INTEREST_RATE));
        if (accrues
                && !isOfOrder()
                && heading.parts().stream().noneMatch(tags -> tags.has(Field.ACCRUED_INTEREST_AMT))
                && !heading.report().first(Field.TRADED_FLAT_SWITCH).equals("Y")) {
            throw new InvalidInputException("interest has accrued, and " + Field.ACCRUED_INTEREST_AMT + " is missing");
        }
        Tags own = heading.own().has(Field.GROSS_TRADE_AMT) ? heading.own() : heading.shared();
        // An ExecutionReport gives the gross amount of its order's fills so far.
        if (own.states(Field.GROSS_TRADE_AMT) && isGrossComparable() && isOnlyFill()) {
            requireGross(own, Field.GROSS_TRADE_AMT, new SideQuantity(heading).isPart());
        }
        if (heading.own().states(Field.SIDE_GROSS_TRADE_AMT) && isGrossComparable()) {
            requireGross(heading.own(), Field.SIDE_GROSS_TRADE_AMT, false);
        }
    }

    private boolean isGrossComparable() {
        return !isSpread() && value.mayBePaid() && !isOfOrder();
    }

    /** @param mayBeOfWholeTrade FIX 4.4 states the amount for each side, and FIX 5.0 for the whole trade */
    private void requireGross(Tags tags, Field field, boolean mayBeOfWholeTrade) {
        BigDecimal stated = tags.number(field).abs();
        List<Interval> sound = new ArrayList<>(List.of(grossesNear(stated)));
        if (mayBeOfWholeTrade) {
            BigDecimal whole = heading.report().number(Field.LAST_QTY);
            sound.add(grossesNear(stated.multiply(size()).divide(whole, MathContext.DECIMAL64)));
        }
        BigDecimal asSent =
                size().multiply(heading.report().number(Field.LAST_PX)).abs();
        if (sound.stream().noneMatch(each -> each.contains(asSent)) && !value.isWithin(sound)) {
            throw tags.invalid(field, "the value of the quantity at the price");
        }
    }

    /**
     * For a summary that has no {@link #value}, since its legs are booked from other reports. Those may state charges that its net
     * amount includes, so this adds the total that it implies, for the shard to compare. No sign can be trusted, so a total that
     * these charges don't explain is given as the least distance from a possible value.
     */
    List<Charge> withTotalOfSummary(List<Charge> charges, List<BigDecimal> possibleValues) {
        if (!where(netField()).states(netField()) || mayStateOrdersNet() || possibleValues.isEmpty()) {
            return charges;
        }
        List<Interval> sound = valuesThatExplainNetWith(sum(charges));
        boolean isExplained = possibleValues.stream()
                .flatMap(each -> Stream.of(each, each.negate()))
                .anyMatch(each -> sound.stream().anyMatch(range -> range.contains(each)));
        if (isExplained && netField().equals(Field.SETTL_CURR_AMT)) {
            return charges;
        }
        BigDecimal implied = isExplained
                ? sum(charges)
                : netsInWholeUnits().stream()
                        .flatMap(net -> possibleValues.stream()
                                .map(each -> net.subtract(each.abs()).abs()))
                        .min(BigDecimal::compareTo)
                        .orElseThrow();
        Limits.whole("the number of charges", charges.size(), 0, ReportDetails.MOST_CHARGES - 1);
        return Stream.concat(charges.stream(), Stream.of(total(implied))).toList();
    }

    /** The amount may be computed from an average price that is rounded, and so be 0.1% off. */
    static Interval grossesNear(BigDecimal stated) {
        return near(stated, BigDecimal.ONE.movePointLeft(3));
    }

    /** The values that differ from the amount by no more than rounding and this fraction of it. */
    private static Interval near(BigDecimal amount, BigDecimal fraction) {
        return Interval.around(amount, amount.abs().multiply(fraction).add(Charge.ROUNDING));
    }

    private boolean isSpread() {
        return value.parts().size() > 1;
    }

    private static List<Tags> fees(Tags own) {
        if (!own.has(Field.MISC_FEE_AMT)) {
            return List.of();
        }
        return own.has(Field.NO_MISC_FEES)
                ? own.group(Field.NO_MISC_FEES, Field.MISC_FEE_AMT)
                : own.from(Field.MISC_FEE_AMT);
    }

    /**
     * A fill that is charged nothing needs no input, unless that is a percentage of a price of zero, which may yet be corrected. A
     * correction to nothing takes the earlier charges away.
     */
    private void add(Map<String, Charge> byKind, String kind, String stated, BigDecimal amount, boolean isPercentage) {
        if (amount.signum() == 0 && !isPercentage && heading.event() != Event.CORRECTION) {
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

    /**
     * The total of charges that the report's net amount implies, if these charges don't explain it. A correction or a charged capture
     * gives it even if they do, since the sorts of charge that it leaves out still stand.
     */
    private Optional<Charge> otherTotal(List<Charge> charges) {
        if (!isNetComparable(charges)) {
            return Optional.empty();
        }
        BigDecimal charged = sum(charges);
        List<BigDecimal> nets = netsInWholeUnits();
        List<Interval> sound = valuesThatExplainNet(charged);
        BigDecimal cost = nets.reversed().stream()
                .flatMap(net -> value.settle(net.subtract(added(charged))).stream())
                .findFirst()
                .orElse(null);
        if (cost == null) {
            requireNetExplained(sound);
        } else if (sound.stream().noneMatch(each -> each.contains(cost)) && !isOnlyCharges(sound)) {
            // No charge is large enough to confuse pence with pounds.
            BigDecimal net =
                    nets.getFirst().compareTo(cost.abs().movePointRight(1)) > 0 ? nets.getLast() : nets.getFirst();
            return Optional.of(total(added((cost.signum() < 0 ? net.negate() : net).subtract(cost))));
        }
        boolean includesCharges = netField().equals(Field.NET_MONEY)
                || (cost != null
                        && valuesThatExplainNet(BigDecimal.ZERO).stream().noneMatch(each -> each.contains(cost)));
        boolean isWhole = includesCharges
                && (heading.event() == Event.CORRECTION || (heading.event() == Event.TRADE && !charges.isEmpty()));
        return isWhole ? Optional.of(total(charged)) : Optional.empty();
    }

    private static Charge total(BigDecimal amount) {
        return new Charge(Charge.TOTAL, "", amount.setScale(Decimals.PLACES, RoundingMode.HALF_EVEN));
    }

    private static BigDecimal sum(List<Charge> charges) {
        return charges.stream().map(Charge::amount).reduce(BigDecimal.ZERO, BigDecimal::add);
    }

    /** Senders differ over whether SettlCurrAmt is the whole order's. */
    private boolean mayStateOrdersNet() {
        return netField().equals(Field.SETTL_CURR_AMT) && !isOnlyFill();
    }

    private boolean isNetComparable(List<Charge> charges) {
        if (!where(netField()).states(netField())
                || !value.mayBePaid()
                || (isOfOrder() && (price == 0 || !heading.report().states(Field.CUM_QTY)))
                || mayStateOrdersNet()) {
            return false;
        }
        List<String> ofTrade = Stream.of(heading.currency(), heading.settlementCurrency())
                .filter(code -> !code.isEmpty())
                .map(code -> Denomination.of(code).currency())
                .toList();
        List<String> ofCharges = charges.stream()
                .map(Charge::currency)
                .filter(code -> !code.isEmpty())
                .toList();
        if (!value.isIn(Stream.concat(ofTrade.stream(), ofCharges.stream()))) {
            return false;
        }
        if (ofTrade.isEmpty()) {
            ofCharges.forEach(value::assumeCurrency);
        }
        return true;
    }

    private void requireNetExplained(List<Interval> sound) {
        if (!isOnlyCharges(sound) && !value.isWithin(sound)) {
            throw where(netField()).invalid(netField(), "the price with the charges that are stated");
        }
    }

    private boolean isOnlyCharges(List<Interval> sound) {
        return sound.stream().anyMatch(each -> each.contains(BigDecimal.ZERO)) && value.isLeftUnpaid();
    }

    private List<Interval> valuesThatExplainNet(BigDecimal charged) {
        return valuesThatExplainNetWith(added(charged));
    }

    /** The net amount has no sign that can be trusted. Senders differ over whether SettlCurrAmt includes the charges. */
    private List<Interval> valuesThatExplainNetWith(BigDecimal added) {
        List<BigDecimal> included =
                netField().equals(Field.SETTL_CURR_AMT) ? List.of(added, BigDecimal.ZERO) : List.of(added);
        // An order's average price may be rounded to four decimals.
        BigDecimal fraction = isOfOrder()
                ? BigDecimal.ONE
                        .movePointLeft(4)
                        .divide(Decimals.toBigDecimal(price).abs(), MathContext.DECIMAL64)
                : BigDecimal.ZERO;
        return netsInWholeUnits().stream()
                .flatMap(net -> Stream.of(net, net.negate()))
                .flatMap(net -> included.stream().map(each -> near(net.subtract(each), fraction)))
                .toList();
    }

    /** What charges add to the value. A spread's value has a sign, and a single sale's has none. */
    private BigDecimal added(BigDecimal charged) {
        return isSpread() ? charged : paidBySide(charged);
    }

    private boolean isOnlyFill() {
        return !heading.report().states(Field.CUM_QTY)
                || heading.report().number(Field.CUM_QTY).compareTo(size()) == 0;
    }

    /** Beside a price in pence, an amount may be in pounds or in pence. */
    private List<BigDecimal> netsInWholeUnits() {
        BigDecimal stated = where(netField()).number(netField()).abs();
        return Denomination.of(heading.currency()).inHundredths()
                ? List.of(stated, stated.movePointLeft(2))
                : List.of(stated);
    }

    private boolean isOwnCurrency(String currency) {
        return currency.isEmpty() || (defined != null && currency.equals(defined.currency()));
    }

    private BigDecimal paidBySide(BigDecimal amount) {
        return Heading.side(heading.own(), Field.SIDE) == Side.BUY ? amount : amount.negate();
    }

    private BigDecimal size() {
        return isOfOrder() ? heading.report().number(Field.CUM_QTY) : new SideQuantity(heading).read();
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
