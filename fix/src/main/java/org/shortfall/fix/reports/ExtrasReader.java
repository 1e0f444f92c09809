package org.shortfall.fix.reports;

import static java.util.Objects.requireNonNullElse;

import java.math.BigDecimal;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Charge;
import org.shortfall.model.Decimals;
import org.shortfall.model.Execution;
import org.shortfall.model.Instrument;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Quantity;
import org.shortfall.model.ReportDetails;
import org.shortfall.model.ReportedFigures;
import org.shortfall.model.Side;
import org.shortfall.model.naming.Denomination;

/**
 * Reads the {@link Extras} of a report whose {@link Notice} has been read.
 *
 * @param legsComeApart the session reports each leg of a spread by itself, as well as the summary
 */
record ExtrasReader(Heading heading, Securities securities, boolean legsComeApart) {
    /** Good till cancelled, and good till a date. */
    private static final Set<String> OVER_SEVERAL_DAYS = Set.of("1", "6");

    /** @param traded the instrument of the trade that it amends, or empty if that is not known */
    Extras read(Notice notice, String traded) {
        Tags report = heading.report();
        boolean isPossResend = report.message().first(Field.POSS_RESEND).equals("Y");
        String execId =
                notice instanceof Notice.Traded || notice instanceof Notice.Amended ? heading.otherExecId() : "";
        ReportedFigures ofSummary = isOfSpread(notice) && !legsComeApart ? figuresOfSummary() : null;
        if (heading.event() == Event.BUST) {
            ReportDetails.Busted busted = notice instanceof Notice.Amended ? busted(traded) : null;
            boolean namesNoKind = busted != null
                    && (securities.namesNoKind(report, busted.instrument())
                            || !rootInPlaceOfContract().isEmpty());
            return new Extras(List.of(), List.of(), "", namesNoKind, busted, execId, isPossResend, ofSummary);
        }
        Notice.Figures figures = figuresOf(notice);
        String name = figures == null ? "" : figures.instrument();
        boolean namesNoKind = notice instanceof Notice.Amended && securities.namesNoKind(report, name);
        String meant = figures == null ? "" : securities.meantBy(report, name, traded);
        List<Charge> charges = List.of();
        String flaw = "";
        ChargeFields amounts = null;
        if (ChargeFields.areIn(heading)) {
            Instrument defined = meant.isEmpty() ? null : securities.definition(meant);
            long price = figures == null ? 0 : figures.price();
            amounts = new ChargeFields(heading, defined, valueOf(notice, meant, price), price);
            try {
                charges = needsItsOwnCurrency(notice) ? inCurrency(amounts.read(), defined) : amounts.read();
            } catch (InvalidInputException e) {
                flaw = "the trade is booked without its charges: " + e.getMessage();
            }
        }
        try {
            if (amounts != null && flaw.isEmpty()) {
                amounts.checkImpliedAmounts(charges);
                if (legsComeApart && isOfSpread(notice) && ChargeFields.statesItsValue(heading)) {
                    charges = amounts.withTotalOfSummary(charges, new Legs(heading, securities).possibleValues());
                }
            }
            checkUnbookedFields(notice, meant);
            if (!(notice instanceof Notice.OrderTotal)) {
                RestatedFigures restated = new RestatedFigures(heading, securities);
                restated.checkPricesAndParts();
                if (figures != null && !meant.isEmpty()) {
                    restated.checkContraAmount(meant, figures.price());
                }
            }
        } catch (InvalidInputException e) {
            flaw = (flaw.isEmpty() ? "the trade is booked, but " : flaw + "; and ") + e.getMessage();
        }
        List<String> inPercent = amounts == null || charges.isEmpty() ? List.of() : amounts.sortsInPercent();
        return charges.isEmpty()
                        && flaw.isEmpty()
                        && !namesNoKind
                        && !isPossResend
                        && execId.isEmpty()
                        && ofSummary == null
                ? Extras.NONE
                : new Extras(charges, inPercent, flaw, namesNoKind, null, execId, isPossResend, ofSummary);
    }

    /** Side B trades a spread as it is defined, and side C the opposite. */
    private ReportedFigures figuresOfSummary() {
        ReportedFigures stated = heading.figures();
        Side side = switch (heading.own().first(Field.SIDE)) {
            case "B" -> Side.BUY;
            case "C" -> Side.SELL;
            default -> stated.side();
        };
        String symbol = stated.symbol().equals(InstrumentFields.NO_SYMBOL) ? "" : stated.symbol();
        return new ReportedFigures(symbol, side, "", null, 0, Quantity.ZERO, stated.price());
    }

    /** The instrument and the price on which its charges are reckoned. Null for a spread, and if the instrument is not known. */
    private Notice.@Nullable Figures figuresOf(Notice notice) {
        return switch (notice) {
            case Notice.Traded traded ->
                new Notice.Figures(
                        traded.execution().instrument(),
                        Quantity.ZERO,
                        traded.execution().price());
            case Notice.Amended amended -> amended.figures();
            case Notice.OrderTotal total -> {
                Tags report = heading.report();
                String name = report.has(Field.LEG_SYMBOL)
                        ? null
                        : Heading.ifReadable(() ->
                                securities.name(report, total.summary().id().tradeDate()));
                Long price = name == null
                        ? null
                        : Heading.ifReadable(() -> securities.price(
                                report, InstrumentFields.REPORT, Field.AVG_PX, name, heading.currency()));
                yield name == null ? null : new Notice.Figures(name, Quantity.ZERO, requireNonNullElse(price, 0L));
            }
            case Notice.Spread _, Notice.SpreadAmended _ -> null;
        };
    }

    private boolean needsItsOwnCurrency(Notice notice) {
        return notice instanceof Notice.OrderTotal || (isOfSpread(notice) && (legsComeApart || hasSeveralCurrencies()));
    }

    private static boolean isOfSpread(Notice notice) {
        return notice instanceof Notice.Spread || notice instanceof Notice.SpreadAmended;
    }

    /** A summary's charges go with its first leg, whose currency is theirs only if the whole spread has no other. */
    private boolean hasSeveralCurrencies() {
        Stream<String> stated = Stream.concat(
                        Stream.of(heading.currency()), heading.report().every(Field.LEG_CURRENCY))
                .filter(code -> !code.isEmpty())
                .map(code -> Denomination.of(code).currency());
        return Stream.concat(stated, currenciesOfLegs().stream()).distinct().count() > 1;
    }

    /** An {@link OrderSummary} has no instrument from which the shard could take a charge's currency. */
    private List<Charge> inCurrency(List<Charge> charges, @Nullable Instrument defined) {
        String own = charges.stream().noneMatch(charge -> charge.currency().isEmpty())
                ? ""
                : defined != null ? defined.currency() : currencyOfSpread();
        return charges.stream()
                .map(charge -> charge.currency().isEmpty() ? new Charge(charge.kind(), own, charge.amount()) : charge)
                .toList();
    }

    private String currencyOfSpread() {
        if (!heading.currency().isEmpty()) {
            return Denomination.of(heading.currency()).currency();
        }
        List<String> currencies = currenciesOfLegs();
        if (currencies.size() != 1) {
            throw new InvalidInputException(
                    Field.CURRENCY + " is missing, and no defined instrument gives their currency");
        }
        return currencies.getFirst();
    }

    private List<String> currenciesOfLegs() {
        return new Legs(heading, securities)
                .readableNames().stream()
                        .flatMap(name -> Stream.ofNullable(securities.definition(name)))
                        .map(Instrument::currency)
                        .distinct()
                        .toList();
    }

    private TradeValue valueOf(Notice notice, String meant, long price) {
        if (meant.isEmpty()) {
            List<Execution> legs = bookedLegs(notice);
            return new TradeValue(
                    securities,
                    legs.stream()
                            .map(leg -> new TradeValue.Part(
                                    leg.instrument(),
                                    (legs.size() > 1 ? leg.exactQuantity() : leg.exactSize())
                                            .toBigDecimal()
                                            .multiply(Decimals.toBigDecimal(leg.price()))))
                            .toList());
        }
        Tags report = heading.report();
        BigDecimal size = !(notice instanceof Notice.OrderTotal)
                ? statedSize()
                : report.states(Field.CUM_QTY) ? report.number(Field.CUM_QTY) : BigDecimal.ZERO;
        return new TradeValue(
                securities,
                List.of(new TradeValue.Part(
                        meant, size.multiply(Decimals.toBigDecimal(price)).abs())));
    }

    private BigDecimal statedSize() {
        SideQuantity quantity = new SideQuantity(heading);
        return quantity.isStated() ? quantity.read() : BigDecimal.ZERO;
    }

    private List<Execution> bookedLegs(Notice notice) {
        return switch (notice) {
            case Notice.Spread spread when !legsComeApart -> spread.legs();
            case Notice.SpreadAmended amended when !legsComeApart -> amended.legs();
            default -> List.of();
        };
    }

    private void checkUnbookedFields(Notice notice, String meant) {
        UnbookedFields.checkAmounts(heading);
        List<Execution> legs = bookedLegs(notice);
        if (!legs.isEmpty()) {
            new Legs(heading, securities).checkUnbookedFields(legs);
            new Legs(heading, securities).checkNetPrice(legs);
        } else if (meant.isEmpty()) {
            UnbookedFields.checkSettlement(heading, heading.currency());
        } else {
            new UnbookedFields(heading, heading.report(), meant, securities).check(InstrumentFields.REPORT);
        }
        if (notice instanceof Notice.OrderTotal && mayHaveEarlierFills(heading.report())) {
            throw new InvalidInputException("its charges may include those of the order's fills on earlier days, as "
                    + Field.DAY_CUM_QTY + " does not show that all were today");
        }
    }

    private static boolean mayHaveEarlierFills(Tags report) {
        return (report.has(Field.DAY_CUM_QTY) && report.has(Field.CUM_QTY))
                ? report.number(Field.DAY_CUM_QTY).compareTo(report.number(Field.CUM_QTY)) != 0
                : OVER_SEVERAL_DAYS.contains(report.text(Field.TIME_IN_FORCE));
    }

    /** A bust needs no figures, but one that states a figure which can't be read is rejected. Null if it states none. */
    private ReportDetails.@Nullable Busted busted(String traded) {
        Tags report = heading.report();
        Quantity size = Quantity.of(Field.LAST_QTY.toString(), statedSize()).abs();
        String root = rootInPlaceOfContract();
        if (!root.isEmpty()) {
            if (!traded.isEmpty() && !securities.isRootOf(root, traded)) {
                throw new InvalidInputException("it busts a contract on " + root + ", and its trade is in " + traded);
            }
            return new ReportDetails.Busted(traded.isEmpty() ? root : "", size, priceIn(traded));
        }
        String name = securities.namesOne(report, InstrumentFields.REPORT)
                ? securities.name(report, heading.id().tradeDate())
                : "";
        // A name that is not defined may be the venue's code for the product.
        String known = securities.definition(name) == null && securities.namesNoKind(report, name) ? "" : name;
        String meant = securities.meantBy(report, known, traded);
        return meant.isEmpty() && !report.has(Field.LAST_QTY)
                ? null
                : new ReportDetails.Busted(meant.equals(known) ? known : "", size, priceIn(meant));
    }

    private String rootInPlaceOfContract() {
        return securities.rootInPlaceOfContract(heading.report(), heading.id().tradeDate());
    }

    /** Zero if the price is not stated, or the instrument is not known. */
    private long priceIn(String instrument) {
        return instrument.isEmpty() || !heading.report().states(Field.LAST_PX)
                ? 0
                : securities.price(heading.report(), InstrumentFields.REPORT, instrument, heading.currency());
    }
}
