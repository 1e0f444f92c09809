package org.shortfall.margin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.shortfall.model.Decimals;
import org.shortfall.model.Instrument;
import org.shortfall.model.Kind;

class ShockedMarketTest {
    private static final int STOCK = 0;
    private static final int PUT = 1;
    private static final int CALL_WITHOUT_VECTOR = 2;
    private static final int FUTURE = 3;
    private static final List<Long> PUT_GAINS = Stream.of(
                    "5.60", "4.25", "3", "1.85", "0.85", "-0.65", "-1.15", "-1.5", "-1.75", "-1.9")
            .map(ShockedMarketTest::decimal)
            .toList();
    private static final List<Listing> REAL = List.of(
            listing(Instrument.stock("S", decimal("50")), List.of()),
            listing(Instrument.option("P", Kind.PUT, decimal("2"), "S", decimal("50")), PUT_GAINS),
            listing(Instrument.option("C", Kind.CALL, decimal("1"), "S", decimal("52")), List.of()),
            listing(Instrument.future("F", decimal("10"), 1000, decimal("7500")), List.of()));

    @Test
    void anOptionFollowsItsVectorAtBetweenAndBeyondThePoints() {
        assertThat(mark("-0.15", STOCK)).isEqualTo("42.5");
        assertThat(mark("-0.15", PUT)).isEqualTo("7.6");
        assertThat(mark("-0.045", PUT)).isEqualTo("3.35");
        assertThat(mark("-0.18", PUT)).isEqualTo("8.95");
        assertThat(mark("0", PUT)).isEqualTo("2");
        assertThat(mark("0.5", PUT)).isEqualTo("0");
    }

    @Test
    void anOptionWithoutAVectorGainsItsChangeInIntrinsicValue() {
        assertThat(mark("0.1", CALL_WITHOUT_VECTOR)).isEqualTo("4");
        assertThat(mark("0.1", FUTURE)).isEqualTo("10");
    }

    @Test
    void aGivenPriceReplacesTheMoveAndCarriesItsOptions() {
        Market market = new ShockedMarket(REAL::get, decimal("0.1"), Map.of(STOCK, decimal("47")));
        assertThat(market.listing(STOCK).mark()).isEqualTo(decimal("47"));
        assertThat(market.listing(PUT).mark()).isEqualTo(decimal("3.85"));
    }

    private static String mark(String move, int instrument) {
        return Decimals.format(new ShockedMarket(REAL::get, decimal(move), Map.of())
                .listing(instrument)
                .mark());
    }

    private static Listing listing(Instrument terms, List<Long> gains) {
        return new Listing(Terms.of(terms, STOCK, Terms.USD, 0), terms.price(), gains, false);
    }

    private static long decimal(String text) {
        return Decimals.parse("value", text);
    }
}
