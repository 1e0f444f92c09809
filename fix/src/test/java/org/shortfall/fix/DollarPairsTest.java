package org.shortfall.fix;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.model.Decimals.ONE;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.shortfall.model.Instrument;
import org.shortfall.model.Kind;
import org.shortfall.model.Rates;

/** A dollar buys 1.25 Canadian dollars, so one of those is marked at 0.80. */
class DollarPairsTest extends SimulatedReports {
    private static final String PAIR = "55=USD/CAD|167=FOR|32=1000|31=1.25|";

    @BeforeEach
    void defineTheCurrency() {
        define(currency("CAD", 80 * ONE / 100));
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            15=CAD|120=USD,           1000,  -800
            15=CAD|1056=800,          1000,  -800
            15=USD|120=CAD,           -1250, 1000
            15=USD|1056=1250,         -1250, 1000
            15=USD|54=2,              1250,  -1000
            54=1,                     -1250, 1000
            15=USD|12=5|479=USD,      -1250, 995
            35=AE|571=R|552=1|54=2,   1250,  -1000
            """)
    void aTradeIsBookedInTheOtherCurrencyAtItsPriceInDollars(String fields, long held, long dollars) {
        book("17=1|" + PAIR + fields + "|1=" + ACCOUNT);
        assertThat(shard().cash(ACCOUNT, "CAD")).isEqualByComparingTo(String.valueOf(held));
        assertThat(shard().cash(ACCOUNT, "USD")).isEqualByComparingTo(String.valueOf(dollars));
        assertFlagged(false);
    }

    @Test
    void itsCorrectionAndItsBustFindIt() {
        book("17=1|55=USDCAD|32=1000|31=1.25", "17=C|150=G|19=1|55=USDCAD|32=500|31=1.28");
        assertThat(shard().cash(ACCOUNT, "CAD")).isEqualByComparingTo("-640");
        book("17=B|150=H|19=C|55=USDCAD|32=500|31=1.28");
        assertThat(shard().margin(ACCOUNT).equity()).isZero();
        assertFlagged(false);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"15=EUR", "15=USD|1056=800", "15=CAD|1056=1250", "15=USD|12=0.001|13=1|479=USD", "1009=500"})
    void oneThatContradictsThatReadingIsFlagged(String fields) {
        book("17=1|" + PAIR + fields);
        assertFlagged(true);
    }

    @Test
    void aTradeAtParityDoesNotReverseTheSideOfLaterReports() {
        define(currency("CHF", ONE));
        book("17=1|55=ELM|54=2", "17=2|55=USD/CHF|31=1", "17=3|55=ELM|32=30");
        assertThat(figures()).containsEntry("ELM", 20L);
    }

    private static Instrument currency(String name, long price) {
        return new Instrument(name, Kind.FX, price, 1, null, 0, null, 0, Rates.DEFAULT, 0, "USD", "main");
    }
}
