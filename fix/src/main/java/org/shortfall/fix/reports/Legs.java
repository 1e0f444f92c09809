package org.shortfall.fix.reports;

import static java.util.Objects.requireNonNullElse;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.shortfall.model.Decimals;
import org.shortfall.model.Execution;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.Instrument;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Quantity;
import org.shortfall.model.ReportDetails.DueLeg;
import org.shortfall.model.Side;
import org.shortfall.model.naming.Conditions;

/** Reads the legs in a summary's NoLegs group as fills. */
record Legs(Heading heading, Securities securities) {
    /** Empty if the summary only describes the spread, and gives no leg a price. */
    List<Execution> read() {
        Tags report = heading.report();
        boolean hasOnlyNetPrice = report.states(Field.LAST_PX) && !report.states(Field.LEG_LAST_PX);
        if (!report.has(Field.LEG_LAST_PX) || hasOnlyNetPrice) {
            return List.of();
        }
        List<Tags> legs = report.group(Field.NO_LEGS, Field.LEG_SYMBOL);
        if (legs.isEmpty() || legs.size() > ExecutionId.MOST_LEGS) {
            throw report.invalid(Field.NO_LEGS, "from 1 to " + ExecutionId.MOST_LEGS);
        }
        if (!otherAccounts().isEmpty()) {
            throw new InvalidInputException("a leg is for another account than its summary");
        }
        if (!report.has(Field.ORDER_QTY) && legs.stream().allMatch(this::contradictsItsRatio)) {
            throw new InvalidInputException("no leg's %s is its ratio of %s, so those may be the whole order's"
                    .formatted(Field.LEG_QTY, Field.LAST_QTY));
        }
        // A bust finds its legs by their numbers, so it need not show their sides.
        boolean isBust = heading.event() == Event.BUST;
        if (!isBust && lacksAPrice(legs)) {
            throw new InvalidInputException(
                    "a leg's " + Field.LEG_LAST_PX + " is zero, and the others don't add up to " + Field.LAST_PX);
        }
        boolean reversed = !isBust && areReversed(legs);
        List<Execution> fills = new ArrayList<>();
        for (Tags leg : legs) {
            boolean buys = isBust || (Heading.side(leg, Field.LEG_SIDE) == Side.BUY) != reversed;
            ExecutionId summary = heading.id(buys ? Side.BUY : Side.SELL);
            String name = securities.nameOfLeg(leg, summary.tradeDate());
            securities.requireUnits(leg, InstrumentFields.LEG, name, size(leg));
            fills.add(new Execution(
                    summary.withExecId(ExecutionId.ofLeg(summary.execId(), fills.size() + 1)),
                    heading.book(),
                    name,
                    Quantity.of("a leg's quantity", size(leg)),
                    priceOf(leg, name),
                    heading.tradeTimeNs(),
                    !heading.isDated()));
        }
        long places = fills.stream().map(Execution::instrument).distinct().count();
        if (places == 1
                && fills.stream().map(fill -> fill.id().side()).distinct().count() > 1) {
            throw new InvalidInputException("the legs buy and sell "
                    + fills.getFirst().instrument() + ", which may be only their product's code");
        }
        return fills;
    }

    List<String> readableNames() {
        return stated().stream().flatMap(leg -> nameOf(leg).stream()).toList();
    }

    /** For a bust, whose legs need no figures. A leg whose terms name no contract still has its LegSymbol. */
    List<BustedLegs.Named> asBusted() {
        return stated().stream().map(this::asBusted).toList();
    }

    private BustedLegs.Named asBusted(Tags leg) {
        String given = nameOf(leg).orElseGet(() -> leg.first(Field.LEG_SYMBOL));
        String name = given.equals(InstrumentFields.NO_SYMBOL) ? "" : given;
        BigDecimal size =
                leg.states(Field.LEG_LAST_QTY) ? leg.number(Field.LEG_LAST_QTY).abs() : BigDecimal.ZERO;
        long price = leg.states(Field.LEG_LAST_PX) ? priceOf(leg, name) : 0;
        return new BustedLegs.Named(name, Quantity.of("a leg's quantity", size), price, securities.directory());
    }

    private long priceOf(Tags leg, String name) {
        return securities.price(
                leg, InstrumentFields.LEG, name, leg.find(Field.LEG_CURRENCY).orElseGet(heading::currency));
    }

    private List<Tags> stated() {
        Tags report = heading.report();
        return report.has(Field.LEG_SYMBOL) ? report.from(Field.LEG_SYMBOL) : List.of();
    }

    private Optional<String> nameOf(Tags leg) {
        LocalDate date = heading.id(Side.BUY).tradeDate();
        return Optional.ofNullable(Heading.ifReadable(() -> securities.nameOfLeg(leg, date)));
    }

    /** Follows {@link #read}. See {@link NetPrice}. */
    void checkNetPrice(List<Execution> fills) {
        Tags report = heading.report();
        if (!report.states(Field.LAST_PX) || !report.states(Field.LAST_QTY)) {
            return;
        }
        List<Tags> legs = report.group(Field.NO_LEGS, Field.LEG_SYMBOL);
        List<NetPrice.Leg> priced = new ArrayList<>();
        for (Execution fill : fills) {
            BigDecimal asSent = legs.get(priced.size()).number(Field.LEG_LAST_PX);
            priced.add(new NetPrice.Leg(fill, asSent, securities.definition(fill.instrument())));
        }
        if (!new NetPrice(report.number(Field.LAST_PX), report.number(Field.LAST_QTY)).followsFrom(priced)) {
            throw report.invalid(Field.LAST_PX, "the sum or the average of its legs' prices");
        }
    }

    /** What a summary may be worth, with either sign, if its legs are booked from other reports. Empty if they are not paid for. */
    List<BigDecimal> possibleValues() {
        List<Instrument> defined = readableNames().stream()
                .flatMap(name -> Stream.ofNullable(securities.definition(name)))
                .toList();
        if (defined.stream().anyMatch(leg -> !Conditions.isPaidInFull(leg.kind()))) {
            return List.of();
        }
        List<BigDecimal> values = new ArrayList<>();
        List<Execution> fills = requireNonNullElse(Heading.ifReadable(this::read), List.of());
        if (!fills.isEmpty()) {
            values.add(fills.stream()
                    .map(fill -> NetPrice.valueOf(fill, securities.definition(fill.instrument())))
                    .reduce(BigDecimal.ZERO, BigDecimal::add));
        }
        BigDecimal points = requireNonNullElse(Heading.ifReadable(this::netCost), BigDecimal.ZERO);
        if (fills.isEmpty() || points.signum() != 0) {
            // The legs may name nothing, or only their options' underlying.
            if (defined.stream().distinct().count() < 2) {
                values.addAll(List.of(points, points.multiply(NetPrice.SHARES_IN_OPTION)));
            }
            defined.forEach(
                    leg -> values.add(points.multiply(leg.exactMultiplier().toBigDecimal())));
        }
        return values;
    }

    /** Follows {@link #read}. See {@link UnbookedFields}. */
    void checkUnbookedFields(List<Execution> fills) {
        List<Tags> legs = heading.report().group(Field.NO_LEGS, Field.LEG_SYMBOL);
        for (int i = 0; i < fills.size(); i++) {
            new UnbookedFields(heading, legs.get(i), fills.get(i).instrument(), securities).check(InstrumentFields.LEG);
            new RestatedFigures(heading, securities).checkLeg(legs.get(i), fills.get(i));
        }
    }

    /** The fills that are due in the summary's own account, if each leg is reported by itself. It never refuses. */
    List<DueLeg> dueInOwnAccount() {
        if (!List.of().equals(Heading.ifReadable(this::otherAccounts))) {
            return List.of();
        }
        int given = FieldTable.count(heading.report().first(Field.NO_LEGS));
        int count = Math.min(given > 0 ? given : 2, ExecutionId.MOST_LEGS);
        List<Tags> legs = stated();
        if (legs.size() != count) {
            return Collections.nCopies(count, DueLeg.UNKNOWN);
        }
        List<String> names = legs.stream().map(leg -> nameOf(leg).orElse("")).toList();
        List<DueLeg> due = new ArrayList<>();
        for (Tags leg : legs) {
            String name = names.get(due.size());
            // A name that is not defined, or that legs share, may be only a product's code or an underlying.
            boolean isItsOwn = Collections.frequency(names, name) == 1 && securities.definition(name) != null;
            Quantity size = Heading.ifReadable(
                    () -> Quantity.of("a leg's quantity", leastSize(leg).abs()));
            Long price = size != null && leg.states(Field.LEG_LAST_PX)
                    ? Heading.ifReadable(() -> Decimals.of("a leg's price", leg.number(Field.LEG_LAST_PX)))
                    : null;
            due.add(new DueLeg(
                    isItsOwn ? name : "", requireNonNullElse(size, Quantity.ZERO), requireNonNullElse(price, 0L)));
        }
        return due;
    }

    private BigDecimal leastSize(Tags leg) {
        return contradictsItsRatio(leg) ? statedSize(leg).min(sizeByRatio(leg)) : statedSize(leg);
    }

    /** The accounts that the legs name for themselves, other than the summary's. */
    List<String> otherAccounts() {
        String own = heading.id(Side.BUY).account();
        return Parties.ofLegs(heading.report())
                .filter(name -> !name.equals(own))
                .distinct()
                .toList();
    }

    private BigDecimal size(Tags leg) {
        BigDecimal size = statedSize(leg);
        if (size.signum() == 0 && heading.event() == Event.TRADE) {
            throw new InvalidInputException("a leg's quantity must be positive");
        }
        return size;
    }

    /** In an ExecutionReport, LegQty is the whole order's. */
    private BigDecimal statedSize(Tags leg) {
        if (leg.states(Field.LEG_LAST_QTY)) {
            return leg.number(Field.LEG_LAST_QTY);
        }
        if (leg.states(Field.LEG_QTY) && (heading.form() == Heading.Form.TRADE_CAPTURE || fillsWholeOrder())) {
            if (heading.event() == Event.CORRECTION
                    && heading.report().has(Field.LAST_QTY)
                    && !heading.report().states(Field.LAST_QTY)) {
                throw new InvalidInputException(
                        Field.LAST_QTY + " is zero, so a leg's " + Field.LEG_QTY + " may be the whole order's");
            }
            return leg.number(Field.LEG_QTY);
        }
        if (leg.has(Field.LEG_RATIO_QTY)) {
            return sizeByRatio(leg);
        }
        if (heading.event() == Event.BUST) {
            return BigDecimal.ZERO;
        }
        throw new InvalidInputException(
                "a leg of a partial fill needs " + Field.LEG_LAST_QTY + " or " + Field.LEG_RATIO_QTY);
    }

    /** Follows {@link #read}. Whether each leg's quantity is its stated ratio of the summary's. */
    boolean followTheirRatios() {
        return stated().stream()
                .allMatch(leg -> Boolean.TRUE.equals(Heading.ifReadable(
                        () -> leg.states(Field.LEG_RATIO_QTY) && statedSize(leg).compareTo(sizeByRatio(leg)) == 0)));
    }

    private boolean contradictsItsRatio(Tags leg) {
        return heading.form() != Heading.Form.TRADE_CAPTURE
                && !leg.states(Field.LEG_LAST_QTY)
                && leg.states(Field.LEG_RATIO_QTY)
                && statedSize(leg).compareTo(sizeByRatio(leg)) != 0;
    }

    private BigDecimal sizeByRatio(Tags leg) {
        return leg.number(Field.LEG_RATIO_QTY).multiply(heading.report().number(Field.LAST_QTY));
    }

    private boolean fillsWholeOrder() {
        Tags report = heading.report();
        BigDecimal filled = report.number(Field.LAST_QTY);
        return isAbsentOr(Field.ORDER_QTY, filled)
                && isAbsentOr(Field.CUM_QTY, filled)
                && isAbsentOr(Field.LEAVES_QTY, BigDecimal.ZERO);
    }

    private boolean isAbsentOr(Field field, BigDecimal value) {
        return !heading.report().has(field) || heading.report().number(field).compareTo(value) == 0;
    }

    /**
     * The legs of a spread that is sold have, by venue, the sides of its definition or those that traded. Their prices
     * add up to the spread's in the first case, and to its opposite in the second.
     */
    private boolean areReversed(List<Tags> legs) {
        String side = heading.own().text(Field.SIDE);
        if (side.isEmpty() || side.equals("B") || side.equals("C")) {
            return side.equals("C");
        }
        if (Heading.side(heading.own(), Field.SIDE) == Side.BUY) {
            return false;
        }
        BigDecimal paid = costOf(legs);
        BigDecimal whole = netCost();
        if (whole.signum() == 0 || paid.abs().compareTo(whole.abs()) != 0) {
            throw new InvalidInputException("the legs' prices don't show whether " + Field.LEG_SIDE
                    + " is as traded or as defined, in a spread that is sold");
        }
        return paid.signum() == whole.signum();
    }

    /** Senders that fill every field give a price that they don't know as zero. */
    private boolean lacksAPrice(List<Tags> legs) {
        if (legs.stream()
                .allMatch(leg -> leg.states(Field.LEG_LAST_PX) || size(leg).signum() == 0)) {
            return false;
        }
        return costOf(legs)
                        .abs()
                        .compareTo(
                                heading.report().states(Field.LAST_PX)
                                        ? netCost().abs()
                                        : BigDecimal.ZERO)
                != 0;
    }

    private BigDecimal costOf(List<Tags> legs) {
        BigDecimal paid = BigDecimal.ZERO;
        for (Tags leg : legs) {
            BigDecimal cost = size(leg).multiply(leg.number(Field.LEG_LAST_PX));
            paid = Heading.side(leg, Field.LEG_SIDE) == Side.BUY ? paid.add(cost) : paid.subtract(cost);
        }
        return paid;
    }

    private BigDecimal netCost() {
        return heading.report().number(Field.LAST_PX).multiply(heading.report().number(Field.LAST_QTY));
    }
}
