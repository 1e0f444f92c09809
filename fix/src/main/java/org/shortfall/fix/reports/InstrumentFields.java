package org.shortfall.fix.reports;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.YearMonth;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Decimals;
import org.shortfall.model.Kind;
import org.shortfall.model.naming.Description;
import org.shortfall.model.naming.Maturity;

/** The fields that describe an instrument and its price. A leg has the same ones as a report, under other tags. */
record InstrumentFields(
        Field symbol,
        Field suffix,
        Field id,
        Field description,
        Field type,
        Field cfi,
        Field month,
        Field day,
        Field date,
        Field putOrCall,
        Field strike,
        Field price,
        Field priceType,
        Field parPrice,
        Field multiplier,
        Field factor,
        Field subtype,
        Field product,
        Field settlType,
        Field settlDate,
        Field settlCurrency) {
    static final InstrumentFields REPORT = new InstrumentFields(
            Field.SYMBOL,
            Field.SYMBOL_SFX,
            Field.SECURITY_ID,
            Field.SECURITY_DESC,
            Field.SECURITY_TYPE,
            Field.CFI_CODE,
            Field.MATURITY_MONTH_YEAR,
            Field.MATURITY_DAY,
            Field.MATURITY_DATE,
            Field.PUT_OR_CALL,
            Field.STRIKE_PRICE,
            Field.LAST_PX,
            Field.PRICE_TYPE,
            Field.LAST_PAR_PX,
            Field.CONTRACT_MULTIPLIER,
            Field.FACTOR,
            Field.SECURITY_SUB_TYPE,
            Field.PRODUCT,
            Field.SETTL_TYPE,
            Field.SETTL_DATE,
            Field.SETTL_CURRENCY);
    static final InstrumentFields LEG = new InstrumentFields(
            Field.LEG_SYMBOL,
            Field.LEG_SYMBOL_SFX,
            Field.LEG_SECURITY_ID,
            Field.LEG_SECURITY_DESC,
            Field.LEG_SECURITY_TYPE,
            Field.LEG_CFI_CODE,
            Field.LEG_MATURITY_MONTH_YEAR,
            Field.NONE,
            Field.LEG_MATURITY_DATE,
            Field.LEG_PUT_OR_CALL,
            Field.LEG_STRIKE_PRICE,
            Field.LEG_LAST_PX,
            Field.LEG_PRICE_TYPE,
            Field.NONE,
            Field.LEG_CONTRACT_MULTIPLIER,
            Field.LEG_FACTOR,
            Field.LEG_SECURITY_SUB_TYPE,
            Field.LEG_PRODUCT,
            Field.LEG_SETTL_TYPE,
            Field.LEG_SETTL_DATE,
            Field.LEG_SETTL_CURRENCY);

    /** What FIX prescribes for a product that has no symbol. */
    static final String NO_SYMBOL = "[N/A]";

    private static final Pattern MONTH_YEAR =
            Pattern.compile("(?<year>[0-9]{4})(?<month>[0-9]{2})(?:(?<day>[0-9]{2})|[wW](?<week>[1-5]))?");

    /** Those that say which instrument it is, and whether the trade is an outright one. */
    List<Field> describing() {
        return List.of(
                symbol,
                suffix,
                id,
                description,
                type,
                cfi,
                month,
                day,
                date,
                putOrCall,
                strike,
                subtype,
                product,
                settlType,
                settlDate,
                settlCurrency,
                Field.BOOKING_TYPE);
    }

    Description describe(Tags tags, String name, String root) {
        Set<Kind> kinds = Description.both(SecurityKinds.ofType(tags, type), SecurityKinds.ofCfi(tags, cfi));
        if (SecurityKinds.isWarrantOrRight(tags.text(type), tags.text(cfi))
                && SecurityKinds.mayNameTheIssuersStock(name)) {
            kinds = Description.both(kinds, Description.OPTIONS);
        }
        if (SecurityKinds.isHeldAsNoStock(tags.text(type), tags.text(cfi), name)) {
            kinds = Description.both(kinds, Set.of(Kind.BOND));
        }
        long struck = tags.has(strike) ? Decimals.of(strike.toString(), tags.number(strike)) : 0;
        // Some senders fill every field, so a stock's PutOrCall is 0 and its strike is too.
        if (struck != 0 || Description.OPTIONS.containsAll(kinds)) {
            kinds = Description.both(kinds, SecurityKinds.ofPutOrCall(tags, putOrCall));
        } else if (kinds.equals(Description.ANY) && !tags.has(strike)) {
            kinds = SecurityKinds.ofPutOrCall(tags, putOrCall);
        }
        boolean mayMature = kinds.stream().anyMatch(Description.CONTRACTS::contains);
        return new Description(name, root, kinds, mayMature ? maturity(tags) : null, struck);
    }

    @Nullable
    Maturity maturity(Tags tags) {
        Optional<LocalDate> exact = tags.date(date);
        if (!tags.has(month)) {
            return exact.map(Maturity::on).orElse(null);
        }
        Matcher parts = MONTH_YEAR.matcher(tags.text(month));
        try {
            if (!parts.matches()) {
                throw new DateTimeException("no month");
            }
            YearMonth of = YearMonth.of(Integer.parseInt(parts.group("year")), Integer.parseInt(parts.group("month")));
            if (exact.isEmpty() && parts.group("week") != null) {
                return Maturity.inWeek(of, Integer.parseInt(parts.group("week")));
            }
            Optional<LocalDate> stated = Optional.ofNullable(parts.group("day"))
                    .or(() -> tags.find(day))
                    .map(Integer::parseInt)
                    .filter(number -> number != 0)
                    .map(of::atDay);
            // A whole date in the month's field is a day of expiry, which need not be in the contract's month.
            return parts.group("day") != null && stated.isPresent()
                    ? Maturity.on(exact.orElseGet(stated::get))
                    : new Maturity(of, exact.or(() -> stated).orElse(null));
        } catch (DateTimeException | NumberFormatException e) {
            throw tags.invalid(month, "a month such as 202703" + (tags.has(day) ? " with day " + tags.text(day) : ""));
        }
    }
}
