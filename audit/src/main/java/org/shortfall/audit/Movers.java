package org.shortfall.audit;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.names.InstrumentNames;
import org.shortfall.ledger.names.Names;
import org.shortfall.margin.rules.Breakdown;
import org.shortfall.margin.rules.Holdings;
import org.shortfall.margin.rules.Market;
import org.shortfall.margin.rules.Reference;
import org.shortfall.margin.rules.Terms;
import org.shortfall.model.Decimals;
import org.shortfall.model.Margin;
import org.shortfall.model.Movement;

/** Splits a change of margin by instrument, from the reference calculation's breakdowns before and after. */
final class Movers {
    private static final class Part {
        BigDecimal equity = BigDecimal.ZERO;
        BigDecimal requirement = BigDecimal.ZERO;
        BigDecimal quantity = BigDecimal.ZERO;

        @Nullable
        BigDecimal mark;
    }

    private final InstrumentNames names;
    private final Market market;
    private final Breakdown breakdown;
    private final List<String> overriddenMarks;
    private final Map<String, Part> parts = new HashMap<>();

    /** What each part's name meant, unless it is a group's. */
    private final Map<String, Integer> instruments = new HashMap<>();

    /** Takes the account apart at one position, under that position's names. */
    Movers(Holdings holdings, Market market, InstrumentNames names) {
        this.names = names;
        this.market = market;
        breakdown = Reference.explain(holdings, market);
        for (Breakdown.Position position : breakdown.positions()) {
            Part part = part(name(position.instrument()));
            part.equity = usd(position.value(), position.currency());
            part.quantity = Decimals.shortest(position.quantity());
            part.mark = Decimals.shortest(Decimals.toBigDecimal(position.mark()));
            charge(name(position.instrument()), position.concentration(), position.currency());
        }
        breakdown.strategies().forEach(each -> charge(name(each.subject()), each.charge(), each.currency()));
        breakdown.classes().forEach(each -> charge(name(each.riskClass()), each.charge(), each.currency()));
        breakdown.scans().forEach(each -> charge(name(each.riskClass()), each.charge(), each.currency()));
        breakdown.spans().forEach(each -> charge(each.commodity(), each.charge(), each.currency()));
        breakdown.surcharges().forEach(each -> charge(name(each.subject()), each.amount(), each.currency()));
        breakdown.groups().forEach(each -> charge(each.group(), each.charge(), each.currency()));
        foreign().forEach(each -> charge(name(each.currency()), each.addOnUsd(), Terms.USD));
        overriddenMarks = marksInUse()
                .filter(instrument -> market.listing(instrument).overridden())
                .map(names::name)
                .toList();
    }

    Stream<String> overriddenMarks() {
        return overriddenMarks.stream();
    }

    private Stream<Integer> marksInUse() {
        Stream<Integer> ofPositions = breakdown.positions().stream().flatMap(position -> {
            Terms terms = market.listing(position.instrument()).terms();
            return terms.kind().isOption()
                    ? Stream.of(position.instrument(), terms.underlying())
                    : Stream.of(position.instrument());
        });
        return Stream.concat(ofPositions, foreign().map(Breakdown.Currency::currency));
    }

    /** Unknown for a group's name. Call it at this one's own position. */
    int instrumentNamed(String name) {
        return parts.containsKey(name) ? instruments.getOrDefault(name, Names.UNKNOWN) : names.id(name);
    }

    Margin margin() {
        return breakdown.valuation().margin();
    }

    /** Call it once. What is traded counts at the later exchange rate, and a currency's part also has its move on the earlier cash. */
    List<Movement.Mover> since(Movers earlier, BookingLog bookings) {
        bookings.proceeds().forEach((name, sum) -> gain(name, usd(sum.amount(), sum.currency())));
        bookings.currenciesBought().forEach((currency, units) -> gain(names.name(currency), usd(units, currency)));
        earlier.foreign()
                .forEach(each -> gain(
                        names.name(each.currency()),
                        usd(each.cash(), each.currency()).subtract(earlier.usd(each.cash(), each.currency()))));
        Map<String, Movement.Mover> movers = new HashMap<>();
        Part none = new Part();
        earlier.parts.forEach((then, part) -> {
            Integer instrument = earlier.instruments.get(then);
            String name = instrument == null ? then : bookings.latestNameOf(instrument);
            movers.merge(name, mover(name, part, none), Movement.Mover::followedBy);
        });
        parts.forEach((name, part) -> movers.merge(name, mover(name, none, part), Movement.Mover::followedBy));
        return List.copyOf(movers.values());
    }

    private static Movement.Mover mover(String name, Part before, Part after) {
        return new Movement.Mover(
                name,
                cents(after.equity.subtract(before.equity)),
                cents(after.requirement.subtract(before.requirement)),
                before.quantity,
                after.quantity,
                before.mark,
                after.mark);
    }

    private String name(int instrument) {
        instruments.put(names.name(instrument), instrument);
        return names.name(instrument);
    }

    private Stream<Breakdown.Currency> foreign() {
        return breakdown.currencies().stream().filter(each -> each.currency() != Terms.USD);
    }

    private void gain(String name, BigDecimal usd) {
        part(name).equity = part(name).equity.add(usd);
    }

    private void charge(String name, BigDecimal amount, int currency) {
        part(name).requirement = part(name).requirement.add(usd(amount, currency));
    }

    private Part part(String name) {
        return parts.computeIfAbsent(name, _ -> new Part());
    }

    private BigDecimal usd(BigDecimal amount, int currency) {
        return currency == Terms.USD
                ? amount
                : amount.multiply(Decimals.toBigDecimal(market.listing(currency).mark()));
    }

    private static BigDecimal cents(BigDecimal amount) {
        return amount.setScale(2, RoundingMode.HALF_EVEN);
    }
}
