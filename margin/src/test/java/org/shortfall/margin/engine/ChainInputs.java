package org.shortfall.margin.engine;

import static org.shortfall.model.Decimals.ONE;

import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.shortfall.margin.rules.MarkedTerms;
import org.shortfall.margin.rules.Market;
import org.shortfall.margin.rules.RiskProfile;
import org.shortfall.margin.rules.Rules;
import org.shortfall.margin.rules.Terms;
import org.shortfall.model.Instrument;
import org.shortfall.model.Kind;
import org.shortfall.model.Multiplier;
import org.shortfall.model.Quantity;
import org.shortfall.model.Rates;

/**
 * A market such as a broker sees, where small random trades often form strategies: a few underlyings near 100, each with a
 * chain of options on a few strikes. The first two stocks share a class, and the first two futures another.
 */
final class ChainInputs extends RandomInputs {
    static final int UNDERLYINGS = 6;

    private static final int STOCKS = 4;

    private final Random random;
    private final double fractions;

    ChainInputs(Random random, int instruments, double fractions) {
        super(random, instruments, 0, 0);
        this.random = random;
        this.fractions = fractions;
    }

    @Override
    Terms terms(int instrument) {
        return instrument < UNDERLYINGS ? underlying(instrument) : option(instrument);
    }

    private Terms underlying(int instrument) {
        boolean isStock = instrument < STOCKS;
        boolean isGrouped = isStock && random.nextInt(3) > 0;
        RiskProfile risk = new RiskProfile(
                !isStock ? STOCKS : instrument < 2 ? 0 : RiskProfile.NO_CLASS,
                isGrouped ? "G" : null,
                isGrouped ? ONE * random.nextInt(5, 10) / 10 : 0,
                random.nextInt(300) * ONE,
                0,
                0,
                0,
                0,
                0,
                false,
                null);
        return terms(
                        isStock ? Kind.STOCK : Kind.FUTURE,
                        Multiplier.of(isStock ? 1 : 100),
                        0,
                        0,
                        null,
                        random.nextInt(4) == 0 ? rates() : Rates.DEFAULT)
                .withRisk(risk);
    }

    /** Half are on the first stock, so that its nets have many legs. The first ten of those are a full chain of one expiry. */
    private Terms option(int instrument) {
        boolean isInFirstChain = instrument % 2 == 0 && instrument < UNDERLYINGS + 20;
        return terms(
                        instrument / 2 % 2 == 0 ? Kind.CALL : Kind.PUT,
                        isFraction() ? Multiplier.parse("27.5") : Multiplier.of(100),
                        instrument % 2 == 0 ? 0 : instrument / 4 % UNDERLYINGS,
                        (70 + 15L * (instrument % 2 == 0 ? instrument / 4 % 5 : random.nextInt(5))) * ONE,
                        isFraction() ? Multiplier.of(150) : null,
                        Rates.DEFAULT)
                .withExpiryDay(isInFirstChain || random.nextBoolean() ? FIRST_DAY + 30 : expiryDay());
    }

    private static Terms terms(
            Kind kind, Multiplier multiplier, int underlying, long strike, Multiplier deliverable, Rates rates) {
        return new Terms(
                kind,
                multiplier,
                underlying,
                strike,
                1_000 * ONE,
                rates,
                Instrument.ALWAYS_LIQUID,
                Terms.USD,
                0,
                deliverable);
    }

    @Override
    long openingMark(Terms terms) {
        if (!terms.kind().isOption()) {
            return 100 * ONE;
        }
        return Math.max(0, Rules.inTheMoney(terms, 100 * ONE))
                + random.nextLong(random.nextBoolean() ? ONE / 2 : 5 * ONE);
    }

    /** Mostly within a band, now and then by a tenth, and seldom to anywhere from a crash to a boom. An option's moves are larger. */
    @Override
    long nextMark(MarkedTerms listing) {
        if (!listing.terms().kind().isOption() && random.nextInt(40) == 0) {
            return random.nextLong(40 * ONE, 160 * ONE);
        }
        long step = 1
                + (listing.mark()
                        >> (listing.terms().kind().isOption() ? random.nextInt(1, 5) : random.nextInt(3, 14)));
        return Math.max(0, listing.mark() + random.nextLong(-step, step + 1));
    }

    @Override
    long quantity(Terms terms) {
        long lots = random.nextInt(1, 3) * (random.nextBoolean() ? 1L : -1L);
        return lots * (terms.kind() == Kind.STOCK ? 100 : 1) * Quantity.ONE
                - (isFraction() ? random.nextLong(Quantity.ONE) : 0);
    }

    /** The legs of an iron condor, a butterfly, a box or a calendar spread, which trades at random would seldom form. */
    @Override
    Map<Integer, Long> spread(Market market, int instruments) {
        // Options 8 and 28 are calls at one strike, and the second may expire on another day.
        if (instruments > 28 && random.nextInt(3) == 0) {
            return new TreeMap<>(Map.of(8, -Quantity.ONE, 28, Quantity.ONE));
        }
        long[][] shapes = {
            {-70, -85, 115, 130},
            {85, 100, 100, 115},
            {-70, -85, -100, -115},
            {-85, -115, 115, 85},
            {-85, -100, 100, 115}
        };
        long[] strikes = shapes[random.nextInt(shapes.length)];
        Map<Integer, Long> legs = new HashMap<>();
        for (int leg = 0; leg < strikes.length; leg++) {
            long contracts = leg == 0 || leg == strikes.length - 1 ? Quantity.ONE : -Quantity.ONE;
            for (int option = UNDERLYINGS; option < instruments; option++) {
                Terms terms = market.listing(option).terms();
                if (terms.underlying() == 0
                        && terms.strike() * (terms.kind() == Kind.CALL ? 1 : -1) == strikes[leg] * ONE) {
                    legs.merge(option, contracts, Long::sum);
                    break;
                }
            }
        }
        return legs;
    }

    private boolean isFraction() {
        return random.nextDouble() < fractions;
    }
}
