package org.shortfall.fix.reports;

import java.math.BigDecimal;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Instrument;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Kind;
import org.shortfall.model.naming.Conditions;
import org.shortfall.model.naming.Conditions.Term;
import org.shortfall.model.naming.Denomination;
import org.shortfall.model.naming.Description;
import org.shortfall.model.naming.Maturity;

/**
 * Checks the fields that can change what is owed, and that nothing books. The trade is booked without them, and each refusal here
 * flags its account. docs/fix-fields.md lists every such field.
 *
 * @param tags those of the report, or of one leg of a summary
 * @param name the instrument that the trade is booked in
 */
record UnbookedFields(Heading heading, Tags tags, String name, Securities securities) {
    private static final List<Field> OTHER_AMOUNTS = List.of(
            Field.TOTAL_TAKEDOWN,
            Field.CONCESSION,
            Field.CONT_AMT_VALUE,
            Field.COMMISSION_AMOUNT,
            Field.PAYMENT_AMOUNT);

    private static final List<Field> SECOND_SETTLEMENT = List.of(
            Field.ORDER_QTY_2,
            Field.SETTL_DATE_2,
            Field.REPURCHASE_TERM,
            Field.REPURCHASE_RATE,
            Field.LEG_REPURCHASE_TERM,
            Field.LEG_REPURCHASE_RATE,
            Field.LAST_FORWARD_POINTS_2,
            Field.LAST_SWAP_POINTS,
            Field.TERMINATION_TYPE,
            Field.MARGIN_RATIO,
            Field.END_ACCRUED_INTEREST_AMT,
            Field.START_CASH,
            Field.END_CASH);

    /** Terms that no standard series of options has. */
    private static final List<Field> SPECIAL_TERMS = List.of(
            Field.UNDERLYING_CASH_AMOUNT,
            Field.OPT_PAYOUT_AMOUNT,
            Field.CAP_PRICE,
            Field.FLOOR_PRICE,
            Field.NO_COMPLEX_EVENTS);

    /** Premiums and variation margin, which follow from the trade's price and the marks. */
    private static final Set<String> DERIVED_AMOUNTS = Set.of("PREM", "TVAR", "FMTM", "IMTM", "SMTM", "VADJ");

    /** CUSIP, SEDOL and ISIN. Other sources' codes may be a product's root. */
    private static final Set<String> UNIQUE_ID_SOURCES = Set.of("1", "2", "4");

    /** The first version of a series, and the letters by which some venues give its exercise style. */
    private static final Set<String> STANDARD_SERIES = Set.of("", "0", "A", "E");

    static boolean statesAnAmount(Tags report) {
        return OTHER_AMOUNTS.stream().anyMatch(report::states);
    }

    /** For the fields that are the same whatever the instrument. */
    static void checkAmounts(Heading heading) {
        for (Tags part : heading.parts()) {
            for (Field field : OTHER_AMOUNTS) {
                requireAbsent(part, field, "an amount that is not booked: load it as cash if the account owes it");
            }
            for (Field field : SECOND_SETTLEMENT) {
                requireAbsent(part, field, "a term of a repo or a swap, of which only the first leg is booked");
            }
            requireAbsent(
                    part,
                    Field.UNDERLYING_LAST_QTY,
                    "a quantity of the underlying, which is not booked: load that trade unless it has its own report");
            if (part.has(Field.SIDE_CURRENCY)) {
                requireCurrency(part, Field.SIDE_CURRENCY, heading.currency());
            }
            if (part.first(Field.ORD_TYPE).equals("G")) {
                throw part.invalid(Field.ORD_TYPE, "an outright order: only the first leg of a swap is booked");
            }
            if (part.has(Field.POS_AMT)) {
                part.from(Field.POS_AMT_TYPE).stream()
                        .filter(amount -> !DERIVED_AMOUNTS.contains(amount.first(Field.POS_AMT_TYPE)))
                        .forEach(amount -> requireAbsent(amount, Field.POS_AMT, "cash that is not booked"));
            }
        }
    }

    /** @param priceCurrency empty if the report states none */
    static void checkSettlement(Heading heading, String priceCurrency) {
        for (Tags part : heading.parts()) {
            requireCurrency(part, Field.SETTL_CURRENCY, priceCurrency);
            requireCurrency(part, Field.SIDE_SETTL_CURRENCY, priceCurrency);
            requireCurrency(part, Field.ALLOC_SETTL_CURRENCY, priceCurrency);
            // A rate of 100 or 0.01 goes between a currency and its hundredths.
            if (part.states(Field.SETTL_CURR_FX_RATE)
                    && !part.has(Field.SETTL_CURRENCY)
                    && !part.has(Field.SIDE_SETTL_CURRENCY)
                    && part.number(Field.SETTL_CURR_FX_RATE).compareTo(BigDecimal.ONE) != 0
                    && !Denomination.of(heading.currency()).inHundredths()) {
                throw part.invalid(Field.SETTL_CURR_FX_RATE, "1, and no " + Field.SETTL_CURRENCY + " is stated");
            }
        }
    }

    void check(InstrumentFields block) {
        Instrument defined = securities.definition(name);
        boolean isLeg = block.equals(InstrumentFields.LEG);
        if (defined == null) {
            checkUndefined();
            awaitDefinition(block, isLeg);
        } else if (defined.kind() != Kind.FX) {
            checkSettlement(heading, defined.currency());
            if (isLeg) {
                requireCurrency(tags, Field.LEG_SETTL_CURRENCY, defined.currency());
                requireCurrency(tags, Field.LEG_ALLOC_SETTL_CURRENCY, defined.currency());
            }
        } else {
            SecurityKinds.requireAgainstDollars(heading.own(), Field.SIDE_SETTL_CURRENCY, name);
        }
        if (defined == null || !Description.CONTRACTS.contains(defined.kind())) {
            checkOutright(defined);
        }
        requireSameMonth(block, isLeg ? Field.LEG_CONTRACT_SETTL_MONTH : Field.CONTRACT_SETTL_MONTH, defined);
        requireSameByOtherIds(
                isLeg ? Field.LEG_SECURITY_ALT_ID : Field.SECURITY_ALT_ID,
                isLeg ? Field.LEG_SECURITY_ALT_ID_SOURCE : Field.SECURITY_ALT_ID_SOURCE,
                defined);
        if (defined == null || defined.kind().isOption()) {
            requireStandardSeries(block, isLeg ? Field.LEG_OPT_ATTRIBUTE : Field.OPT_ATTRIBUTE);
        }
        if (defined != null && defined.kind().isOption()) {
            requireCurrency(tags, isLeg ? Field.LEG_STRIKE_CURRENCY : Field.STRIKE_CURRENCY, defined.currency());
            if (!isLeg) {
                requireSameUnderlying(defined);
            }
        } else if (defined != null && defined.kind() == Kind.BOND) {
            requireSameMaturity(block, defined);
        }
    }

    /** With no Currency, the shard compares the settlement's with the instrument's once that is defined. */
    private void checkUndefined() {
        String currency = heading.currency();
        if (currency.isEmpty()) {
            currency = heading.settlementCurrency();
            securities.claimCurrency(name, currency);
        }
        checkSettlement(heading, currency);
    }

    /** Leaves the checks below that need the definition to the shard. */
    private void awaitDefinition(InstrumentFields block, boolean isLeg) {
        Conditions conditions = securities.conditionsOn(name);
        if (heading.report().states(Field.END_DATE)) {
            securities.allow(name, Description.CONTRACTS::contains);
        }
        Maturity maturity = statedMaturity(block);
        if (maturity != null && block.describe(tags, name, name).kinds().contains(Kind.BOND)) {
            conditions.add(Term.MATURITY, maturity.date() == null ? maturity.nearestMonth() : maturity.date());
        }
        tags.every(isLeg ? Field.LEG_STRIKE_CURRENCY : Field.STRIKE_CURRENCY)
                .forEach(stated ->
                        conditions.add(Term.CURRENCY, Denomination.of(stated).currency()));
        if (isLeg) {
            Stream.of(Field.LEG_SETTL_CURRENCY, Field.LEG_ALLOC_SETTL_CURRENCY)
                    .flatMap(tags::every)
                    .forEach(stated ->
                            conditions.add(Term.SETTLED, Denomination.of(stated).currency()));
        } else {
            tags.every(Field.UNDERLYING_SYMBOL).forEach(symbol -> conditions.add(Term.UNDERLYING, symbol));
        }
    }

    private void checkOutright(@Nullable Instrument defined) {
        if (defined != null) {
            // A futures exchange gives a contract's delivery period in this field too.
            requireAbsent(heading.report(), Field.END_DATE, "the end of a loan, which is not booked");
        }
        // The settlement's date has been checked, if there is one.
        if (!heading.report().states(Field.SETTL_DATE) && !heading.report().states(Field.SETTL_TYPE)) {
            requireAbsent(heading.report(), Field.LAST_FORWARD_POINTS, "a forward's, and the trade is booked as spot");
            if (!tags.states(Field.LEG_SETTL_DATE) && !tags.states(Field.LEG_SETTL_TYPE)) {
                requireAbsent(tags, Field.LEG_LAST_FORWARD_POINTS, "a forward's, and the leg is booked as spot");
            }
        }
    }

    private void requireSameMonth(InstrumentFields block, Field settles, @Nullable Instrument defined) {
        boolean isItsMonth = tags.first(block.month()).startsWith(tags.first(settles));
        if (tags.states(settles) && !isItsMonth && (isFoundByTerms(block) || isBond(defined))) {
            throw tags.invalid(settles, "the month by which " + name + " was found");
        }
        if (tags.states(settles) && !isItsMonth && defined == null) {
            securities.allow(name, kind -> kind != Kind.BOND);
        }
    }

    private static boolean isBond(@Nullable Instrument defined) {
        return defined != null && defined.kind() == Kind.BOND;
    }

    private void requireSameByOtherIds(Field id, Field source, @Nullable Instrument defined) {
        for (Tags entry : tags.has(id) ? tags.from(id) : List.<Tags>of()) {
            Instrument other =
                    UNIQUE_ID_SOURCES.contains(entry.first(source)) ? securities.definition(entry.first(id)) : null;
            if (defined == null && UNIQUE_ID_SOURCES.contains(entry.first(source))) {
                securities.conditionsOn(name).add(Term.ID, entry.first(id));
            }
            boolean mayBeItsUnderlying =
                    defined == null || (other != null && other.instrument().equals(defined.underlying()));
            if (other != null && !other.equals(defined) && !mayBeItsUnderlying) {
                throw entry.invalid(id, "a name of " + name + ", but of " + other.instrument());
            }
        }
    }

    /** A series that a corporate action has adjusted can have the root, strike and expiry of a standard one. */
    private void requireStandardSeries(InstrumentFields block, Field attribute) {
        Field special = STANDARD_SERIES.contains(tags.first(attribute)) ? specialTerm() : attribute;
        if (special != null && isFoundByTerms(block)) {
            throw tags.invalid(special, "that of a standard series, as which " + name + " was found");
        }
    }

    private @Nullable Field specialTerm() {
        if (tags.first(Field.FLEXIBLE_INDICATOR).equals("Y")) {
            return Field.FLEXIBLE_INDICATOR;
        }
        if (Securities.isStated(tags, Field.STRIKE_MULTIPLIER)) {
            return Field.STRIKE_MULTIPLIER;
        }
        return SPECIAL_TERMS.stream().filter(tags::states).findFirst().orElse(null);
    }

    private boolean isFoundByTerms(InstrumentFields block) {
        return !name.equals(tags.first(block.symbol()))
                && !name.equals(tags.first(block.id()))
                && !name.equals(tags.first(block.description()));
    }

    private void requireSameUnderlying(Instrument option) {
        if (tags.has(Field.UNDERLYING_SYMBOL)
                && !Conditions.mayBeOn(option, tags.every(Field.UNDERLYING_SYMBOL), securities::definition)) {
            throw tags.invalid(Field.UNDERLYING_SYMBOL, "that of " + name + ", " + option.underlying());
        }
    }

    /** An issuer's bonds may share a Symbol. */
    private void requireSameMaturity(InstrumentFields block, Instrument bond) {
        Maturity stated = statedMaturity(block);
        if (stated != null && stated.days().noneMatch(day -> Conditions.maturesAbout(bond, day))) {
            throw tags.invalid(
                    tags.states(block.date()) ? block.date() : block.month(), "that of " + name + ", " + bond.expiry());
        }
    }

    private @Nullable Maturity statedMaturity(InstrumentFields block) {
        return tags.states(block.date()) || tags.states(block.month()) ? block.maturity(tags) : null;
    }

    private static void requireCurrency(Tags tags, Field field, String currency) {
        if (!tags.has(field) || currency.isEmpty()) {
            return;
        }
        String own = Denomination.of(currency).currency();
        for (String stated : tags.every(field).toList()) {
            if (!Denomination.of(stated).currency().equals(own)) {
                throw new InvalidInputException(
                        "%s is %s, and the trade is booked in %s: book the exchange of the two as a trade of its own"
                                .formatted(field, stated, own));
            }
        }
    }

    private static void requireAbsent(Tags tags, Field field, String meaning) {
        if (tags.states(field)) {
            throw new InvalidInputException(field + " is " + meaning);
        }
    }
}
