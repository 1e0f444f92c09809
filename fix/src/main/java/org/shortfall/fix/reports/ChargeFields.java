package org.shortfall.fix.reports;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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
 * @param price as it is booked
 */
record ChargeFields(Heading heading, @Nullable Instrument defined, boolean mayBeStock, long price) {
    static final String COMMISSION = "commission";
    static final String INTEREST = "accrued interest";

    private static final List<Field> AMOUNTS =
            List.of(Field.COMMISSION, Field.MISC_FEE_AMT, Field.ACCRUED_INTEREST_AMT);

    static boolean areIn(Heading heading) {
        return areIn(heading.own()) || (heading.form() == Heading.Form.TRADE_CAPTURE && areIn(shared(heading)));
    }

    private static boolean areIn(Tags tags) {
        return tags.has(Field.COMMISSION)
                || tags.has(Field.MISC_FEE_AMT)
                || tags.has(Field.ACCRUED_INTEREST_AMT)
                || tags.has(Field.NET_MONEY);
    }

    /** It never refuses. */
    static boolean chargesSomething(Heading heading) {
        return Stream.of(heading.own(), shared(heading))
                .flatMap(tags -> AMOUNTS.stream().flatMap(tags::every))
                .anyMatch(amount -> !amount.matches("[-0. ]*"));
    }

    /** Whether one is a percentage of the trade's value. */
    static boolean dependOnContract(Heading heading) {
        return Stream.of(heading.own(), shared(heading))
                .flatMap(
                        tags -> Stream.of(Field.COMM_TYPE, Field.MISC_FEE_BASIS).flatMap(tags::every))
                .anyMatch(basis -> basis.matches("0*2"));
    }

    private static Tags shared(Heading heading) {
        return heading.report().has(Field.NO_SIDES) ? heading.report().before(Field.NO_SIDES) : heading.own();
    }

    /** A capture may state a charge before its sides, if only one of them is ours. */
    private Tags where(Field field) {
        if (heading.own().has(field) || !shared(heading).has(field)) {
            return heading.own();
        }
        if (heading.report().group(Field.NO_SIDES, Field.SIDE).stream()
                        .filter(side -> Parties.account(side).isPresent())
                        .count()
                > 1) {
            throw new InvalidInputException(field + " stands before the sides, and may be either's");
        }
        return shared(heading);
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
        compareNetMoney(charges);
        return charges;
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
        if (amount.signum() == 0 && heading.event() == Event.TRADE) {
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

    /** NetMoney may include a charge that no field states. Only for a stock is it plain what else it is made of. A capture or a correction
     * may leave out the charges that are booked already, so the shard is given its total to compare. */
    private void compareNetMoney(List<Charge> charges) {
        Tags own = where(Field.NET_MONEY);
        if (!own.has(Field.NET_MONEY) || own.number(Field.NET_MONEY).signum() == 0) {
            return;
        }
        boolean isComparable = (defined == null ? mayBeStock : defined.kind() == Kind.STOCK)
                && !Denomination.of(heading.currency()).inHundredths()
                && isOwnCurrency(heading.report().first(Field.SETTL_CURRENCY))
                && charges.stream().allMatch(charge -> isOwnCurrency(charge.currency()));
        if (!isComparable) {
            return;
        }
        BigDecimal gross = defined == null ? size().multiply(Decimals.toBigDecimal(price)) : gross(own, Field.NONE);
        BigDecimal charged = charges.stream().map(Charge::amount).reduce(BigDecimal.ZERO, BigDecimal::add);
        BigDecimal stated = own.number(Field.NET_MONEY).abs();
        if (gross.add(paidBySide(charged)).abs().subtract(stated).abs().compareTo(Charge.ROUNDING) <= 0) {
            return;
        }
        if (heading.form() != Heading.Form.TRADE_CAPTURE && heading.event() == Event.TRADE) {
            throw own.invalid(Field.NET_MONEY, "the price with the charges that are stated");
        }
        charges.add(new Charge(
                Charge.TOTAL,
                "",
                paidBySide(stated.subtract(gross)).setScale(Decimals.PLACES, RoundingMode.HALF_EVEN)));
    }

    private boolean isOwnCurrency(String currency) {
        return currency.isEmpty() || (defined != null && currency.equals(defined.currency()));
    }

    private BigDecimal paidBySide(BigDecimal amount) {
        return Heading.side(heading.own(), Field.SIDE) == Side.BUY ? amount : amount.negate();
    }

    private BigDecimal size() {
        return heading.report().number(Field.LAST_QTY);
    }

    private BigDecimal gross(Tags charge, Field currency) {
        if (defined == null || !isOwnCurrency(charge.text(currency))) {
            throw new InvalidInputException("a charge is a percentage of a value that is not known in its currency");
        }
        return size().multiply(defined.exactMultiplier().toBigDecimal())
                .multiply(Decimals.toBigDecimal(price))
                .abs();
    }
}
