package org.shortfall.margin.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.shortfall.margin.rules.Anchor;
import org.shortfall.margin.rules.Holdings;
import org.shortfall.margin.rules.Lot;
import org.shortfall.margin.rules.MarkedTerms;
import org.shortfall.margin.rules.Market;
import org.shortfall.margin.rules.Reference;
import org.shortfall.margin.rules.RiskVector;
import org.shortfall.margin.rules.ShockedMarket;
import org.shortfall.margin.rules.SupposedMarket;
import org.shortfall.margin.rules.Terms;
import org.shortfall.margin.rules.Valuation;
import org.shortfall.model.Reason;

/** Checks that a random what-if on an excerpt equals the reference calculation of the whole account. */
record RandomWhatIfs(Book book, PlainBook plain, int instruments, Random random) {
    /**
     * A random day has stocks with negative marks, and supplied vectors that are far from their marks. A shocked market
     * would replace those even where nothing has moved, so this one keeps them.
     */
    private record Repriced(Market real, Map<Integer, Long> marks) implements SupposedMarket {
        private Market shocked() {
            return new ShockedMarket(real, 0, marks);
        }

        @Override
        public MarkedTerms listing(int instrument) {
            MarkedTerms listing = real.listing(instrument);
            return marks.containsKey(instrument)
                            || marks.containsKey(listing.terms().underlying())
                    ? shocked().listing(instrument)
                    : listing;
        }

        @Override
        public RiskVector vector(int option) {
            return Anchor.of(this, option).equals(Anchor.of(real, option))
                    ? real.vector(option)
                    : shocked().vector(option);
        }
    }

    void check(int account) {
        List<Integer> traded =
                random.ints(random.nextInt(3), 0, instruments).boxed().toList();
        Map<Integer, Long> marks = new HashMap<>();
        random.ints(random.nextInt(2), 0, instruments)
                .forEach(id -> marks.put(id, plain.listing(id).mark() / 2));
        Holdings whole = book.holdings(account);
        List<Lot> trades = traded.stream()
                .map(id -> new Lot(id, 0, quantityToTrade(whole, id)))
                .toList();
        Valuation expected = Reference.value(with(whole, trades), new Repriced(plain, marks));

        AccountExcerpt.Scope scope = new AccountExcerpt.Scope(traded, List.copyOf(marks.keySet()), false);
        for (AccountExcerpt.Scope each : List.of(scope, scope.everything())) {
            AccountExcerpt excerpt = book.excerpt(account, each, Integer.MAX_VALUE);
            Valuation found = excerpt.valueWith(with(excerpt.part(), trades), new Repriced(excerpt.market(), marks));
            if (found != null || each.isEverything()) {
                assertThat(reported(excerpt.actual(), found)).isEqualTo(reported(plain.value(account), expected));
            }
        }
    }

    /** Half of the trades close the position, which can end a flag. */
    private BigDecimal quantityToTrade(Holdings holdings, int instrument) {
        return random.nextBoolean()
                ? BigDecimal.valueOf(random.nextInt(-500, 500))
                : holdings.lots().stream()
                        .filter(lot -> lot.instrument() == instrument)
                        .map(Lot::quantity)
                        .reduce(BigDecimal.ZERO, BigDecimal::add)
                        .negate();
    }

    private static Holdings with(Holdings held, List<Lot> trades) {
        List<Lot> lots = Stream.concat(held.lots().stream(), trades.stream()).toList();
        return new Holdings(
                        held.method(),
                        held.incomplete(),
                        held.cash(),
                        lots,
                        held.doubts(),
                        held.houseMultiplier(),
                        held.ties(),
                        held.schedule())
                .withCash(Terms.USD, new BigDecimal("-12.345"));
    }

    /** A what-if is as old as the older of the two values. */
    private static List<Object> reported(Valuation actual, Valuation supposed) {
        return List.of(
                actual,
                supposed.margin(),
                actual.feedMask() | supposed.feedMask(),
                Reason.join(actual.staleDoubts(), supposed.staleDoubts()),
                Reason.join(Reason.notesOf(actual.staleReasons()), Reason.notesOf(supposed.staleReasons())));
    }
}
