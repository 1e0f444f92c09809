package org.shortfall.margin.rules;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.assertj.core.data.Offset;
import org.junit.jupiter.api.Test;
import org.shortfall.model.Decimals;
import org.shortfall.model.Instrument;
import org.shortfall.model.Kind;
import org.shortfall.model.Rates;
import org.shortfall.model.Version;

class ShockedMarketTest {
    private static final int STOCK = 0;
    private static final int PUT = 1;
    private static final int CALL_WITHOUT_VECTOR = 2;
    private static final int FUTURE = 3;
    private static final int NEGATIVE_FUTURE = 4;
    private static final int INVERSE_FUND = 5;
    private static final Offset<Double> CLOSE = Offset.offset(2e-7);
    private static final List<Long> PUT_GAINS = Stream.of(
                    "5.60", "4.25", "3", "1.85", "0.85", "-0.65", "-1.15", "-1.5", "-1.75", "-1.9")
            .map(ShockedMarketTest::decimal)
            .toList();
    private static final List<MarkedTerms> LISTINGS = List.of(
            listing(Instrument.stock("S", decimal("50")), List.of()),
            listing(Instrument.option("P", Kind.PUT, decimal("2"), "S", decimal("50")), PUT_GAINS),
            listing(Instrument.option("C", Kind.CALL, decimal("1"), "S", decimal("52")), List.of()),
            listing(Instrument.future("F", decimal("10"), 1000, decimal("7500")), List.of()),
            listing(Instrument.future("N", decimal("-10"), 1000, decimal("7500")), List.of()),
            new MarkedTerms(
                    Fixtures.STOCK.withRates(new Rates(0, 0, 0, 0, 0, 0, null, decimal("-3"), 0)),
                    decimal("20"),
                    List.of(),
                    false));
    private static final Market REAL = new Market() {
        @Override
        public MarkedTerms listing(int instrument) {
            return LISTINGS.get(instrument);
        }

        @Override
        public RiskVector vector(int option) {
            return option == PUT ? new RiskVector.Supplied(PUT_GAINS, decimal("50")) : Market.super.vector(option);
        }
    };

    /** The options' values are from SciPy. */
    @Test
    void anOptionFollowsTheModelAtTheVolatilityThatItsMarkImplies() {
        assertThat(mark("-0.15", STOCK)).isEqualTo(42.5);
        assertThat(mark("-0.15", PUT)).isCloseTo(7.6023560, CLOSE);
        assertThat(mark("0", PUT)).isEqualTo(2);
        assertThat(mark("0.5", PUT)).isCloseTo(0.0000363, CLOSE);
        assertThat(mark("0.1", CALL_WITHOUT_VECTOR)).isCloseTo(3.7797670, CLOSE);
    }

    @Test
    void aSuppliedVectorStandsOnlyForASmallMove() {
        assertThat(shocked("-0.01").vector(PUT).gains()).isEqualTo(PUT_GAINS);
        assertThat(shocked("-0.15").vector(PUT).gains().at(0) / 1e8).isCloseTo(6.2733225, CLOSE);
    }

    @Test
    void futuresMoveTooAndAFundByItsLeverage() {
        assertThat(mark("-0.1", FUTURE)).isEqualTo(9);
        assertThat(mark("-0.1", NEGATIVE_FUTURE)).isEqualTo(-11);
        assertThat(mark("-0.1", INVERSE_FUND)).isEqualTo(26);
        assertThat(mark("0.5", INVERSE_FUND)).isZero();
    }

    @Test
    void aGivenPriceReplacesTheMoveAndCarriesItsOptions() {
        Market market = new ShockedMarket(REAL, decimal("0.1"), Map.of(STOCK, decimal("47")));
        assertThat(market.listing(STOCK).mark()).isEqualTo(decimal("47"));
        assertThat(market.listing(PUT).mark() / 1e8).isCloseTo(3.7973846, CLOSE);
    }

    @Test
    void underVersionOneAnOptionFollowsItsVectorOrItsIntrinsicValueAndFuturesStay() {
        Market old = new Market() {
            @Override
            public MarkedTerms listing(int instrument) {
                return LISTINGS.get(instrument);
            }

            @Override
            public Version version() {
                return Version.V1;
            }
        };
        BiFunction<String, Integer, String> mark =
                (move, instrument) -> Decimals.format(new ShockedMarket(old, decimal(move), Map.of())
                        .listing(instrument)
                        .mark());

        assertThat(Stream.of("-0.15", "-0.045", "-0.18", "0", "0.5").map(move -> mark.apply(move, PUT)))
                .containsExactly("7.6", "3.35", "8.95", "2", "0");
        assertThat(mark.apply("0.1", CALL_WITHOUT_VECTOR)).isEqualTo("4");
        assertThat(mark.apply("0.1", FUTURE)).isEqualTo("10");
    }

    private static Market shocked(String move) {
        return new ShockedMarket(REAL, decimal(move), Map.of());
    }

    private static double mark(String move, int instrument) {
        return shocked(move).listing(instrument).mark() / 1e8;
    }

    private static MarkedTerms listing(Instrument terms, List<Long> gains) {
        return new MarkedTerms(Terms.of(terms, STOCK, Terms.USD, 0), terms.price(), gains, false);
    }

    private static long decimal(String text) {
        return Decimals.parse("value", text);
    }
}
