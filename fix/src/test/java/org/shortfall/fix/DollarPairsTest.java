package org.shortfall.fix;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.model.Decimals.ONE;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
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

    @ParameterizedTest
    @CsvSource(textBlock = """
            USDCAD=X,      true
            USDCAD Curncy, true
            USD/CAD-SPOT,  true
            USD/CAD 3M,    false
            USDCAD-MAR27,  false
            USDCAD.FUT,    false
            """)
    void aSymbolWithASuffixIsSpotOnlyIfThatSaysSo(String symbol, boolean isSpot) {
        book("17=1|32=1000|31=1.25|55=" + symbol);
        assertThat(shard().cash(ACCOUNT, "CAD")).isEqualByComparingTo(isSpot ? "-1250" : "0");
        assertFlagged(!isSpot);
    }

    /** So near parity, a rate and its inverse are within {@code max_move} of each other. */
    @ParameterizedTest
    @CsvSource({"USD/CHF, 0.96, 0.95, true", "CHF, 1.04, 1.05, false"})
    void aCorrectionWithNoSymbolIsRejectedIfItsRateLooksInverted(
            String symbol, String rate, String corrected, boolean isRejected) {
        define(currency("CHF", 104 * ONE / 100));
        book("17=1|15=CHF|32=1000|55=%s|31=%s".formatted(symbol, rate), "17=C|150=G|19=1|55=|32=500|31=" + corrected);
        assertThat(shard().cash(ACCOUNT, "CHF")).isEqualByComparingTo(isRejected ? "1000" : "500");
        assertFlagged(isRejected);
    }

    @Test
    void aChargeWithNoCurrencyIsNeverTakenInTheOneThatTheTradeIsRestatedIn() {
        book("17=1|" + PAIR + "15=USD|12=5");
        assertThat(shard().cash(ACCOUNT, "CAD")).isEqualByComparingTo("-1250");
        assertFlagged(shard().cash(ACCOUNT, "USD").intValueExact() != 995);
    }

    @Test
    @ExpectedToFail(value = "The inverse of a rate is rounded to 8 decimals", withExceptions = AssertionError.class)
    void theDollarsOfATradeInACurrencyWithASmallUnitAreExact() {
        define(currency("IDR", 6127));
        book("17=1|55=USD/IDR|32=1000000|31=16321");
        assertThat(shard().cash(ACCOUNT, "USD")).isEqualByComparingTo("1000000");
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
