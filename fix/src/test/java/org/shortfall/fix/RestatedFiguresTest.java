package org.shortfall.fix;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.model.Decimals.ONE;

import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.shortfall.model.Instrument;
import org.shortfall.model.Kind;
import org.shortfall.model.Rates;

/** A field that states a trade's quantity, price, currency or contract a second time is booked, or compared with what is booked. */
class RestatedFiguresTest extends SimulatedReports {
    private static final String CAPTURE = "35=AE|571=R|17=1|32=1000|552=2|54=1|37=O|1=" + ACCOUNT + "|";
    private static final String OTHER_SIDE = "|54=2|37=P|1009=1000";

    @ParameterizedTest
    @CsvSource(textBlock = """
            1009=400,                 -20000
            1009=400|12=0.01|13=1,    -20004
            1009=400|12=0.001|13=2,   -20020
            1009=400|12=3|118=20003,  -20003
            1009=400|1072=20000,      -20000
            1009=400|381=20000,       -20000
            1009=400|381=50000,       -20000
            """)
    void aSideOfACaptureIsBookedWithItsOwnQuantity(String side, long cash) {
        book(CAPTURE + side + OTHER_SIDE);
        assertThat(figures()).containsEntry("ELM", 400L).containsEntry(LedgerShard.CASH, cash);
        assertFlagged(false);
    }

    @Test
    void soAreItsCorrectionAndItsBust() {
        book(CAPTURE + "1009=400" + OTHER_SIDE);
        book(CAPTURE.replace("571=R", "571=C|572=R|487=2") + "1009=300" + OTHER_SIDE);
        assertThat(figures()).containsEntry("ELM", 300L);
        book(CAPTURE.replace("571=R", "571=B|572=R|487=1") + "1009=300" + OTHER_SIDE);
        assertThat(figures()).isEmpty();
        assertFlagged(false);
    }

    @Test
    void twoSidesOfOneAccountAreNotTakenForRepeats() {
        book(CAPTURE + "1009=500|54=1|37=P|1=" + ACCOUNT + "|1009=500");
        assertFlagged(true);
    }

    @Test
    void aSideCannotHaveMoreThanItsTrade() {
        book(CAPTURE + "1009=1400" + OTHER_SIDE);
        assertFlagged(true);
    }

    @Test
    void aSideWithPartOfASpreadIsRejected() {
        start(VenueRun.SESSION.withReports("summaries", null));
        book("55=PAIR|442=3|31=-1|555=2|600=ELM|624=1|623=1|637=50|600=OAK|624=2|623=1|637=51|" + CAPTURE + "1009=400"
                + OTHER_SIDE);
        assertThat(figures()).isEmpty();
        assertFlagged(true);
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            1009=10,                                    false
            1009=4,                                     true
            652=0|651=100,                              false
            652=1000|651=100,                           true
            1154=USD|1155=USD,                          false
            1154=EUR,                                   true
            15=USD|1154=EUR,                            true
            1155=EUR,                                   true
            1072=500,                                   false
            1072=5000,                                  true
            1362=2|1364=49|1365=5|1364=51|1365=5,       false
            1362=2|1364=50|1365=10|1364=50|1365=5,      true
            1362=2|1364=50|1365=5|1364=51|1365=5,       true
            1596=50|1597=50.0|1852=50,                  false
            1596=49,                                    true
            1597=49,                                    true
            1852=49,                                    true
            1071=0.002,                                 true
            40217=25,                                   true
            55=EUR|31=1.1|1056=11,                      false
            55=EUR|31=1.1|1056=9.09,                    true
            55=EUR|31=1.1|1155=CHF,                     true
            55=EUR|31=1.1|1155=USD,                     false
            """)
    void aRestatedFigureMustAgree(String fields, boolean isFlagged) {
        define(new Instrument("EUR", Kind.FX, 11 * ONE / 10, 1, null, 0, null, 0, Rates.DEFAULT, 0, "USD", "main"));
        book("17=1|" + fields);
        assertFlagged(isFlagged);
    }

    @ParameterizedTest
    @CsvSource({"1075=500, false", "1075=5000, true", "1367=EUR, true", "1073=0.01, true"})
    void soMustOneOfALeg(String field, boolean isFlagged) {
        start(VenueRun.SESSION.withReports("summaries", null));
        book("17=S|55=PAIR|442=3|31=-1|555=2|600=ELM|624=1|623=1|637=50|" + field + "|600=OAK|624=2|623=1|637=51");
        assertFlagged(isFlagged);
    }

    @ParameterizedTest
    @CsvSource({"1244=N|967=1, false", "1244=Y, true", "967=1.5, true", "1195=100, true", "973=12.5, true"})
    void anOptionThatIsFoundByItsTermsMustBeAStandardOne(String fields, boolean isFlagged) {
        define(call(LocalDate.of(2029, 10, 19)));
        book("17=1|31=5|167=OPT|201=1|202=50|541=20291019|" + fields);
        assertFlagged(isFlagged);
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            137=0.01|891=2,                   -505,  false
            137=25|891=2,                     -500,  true
            12=-2|13=2,                       -500,  true
            12=0.05|13=2,                     -500,  true
            12=0.05|13=2|118=525,             -525,  false
            12=1|13=1,                        -510,  false
            12=25|13=1,                       -500,  true
            137=-25|891=1,                    -500,  true
            12=25|13=1|118=750,               -750,  false
            """)
    void aRateThatIsOutOfProportionIsBookedOnlyIfNetMoneyConfirmsIt(String charge, long cash, boolean isFlagged) {
        book("17=1|" + charge);
        assertThat(figures()).containsEntry(LedgerShard.CASH, cash);
        assertFlagged(isFlagged);
    }

    @Test
    void thatHoldsForAReportWhoseFormAndContractAreCached() {
        book("17=1|12=0.1|13=1", "17=2|12=0.1|13=1", "17=3|12=25|13=1");
        assertThat(figures()).containsEntry(LedgerShard.CASH, -1502L);
        assertFlagged(true);
    }

    @ParameterizedTest
    @CsvSource({"0.005, false", "25, true"})
    void andForAnInstrumentThatIsDefinedLater(String rate, boolean isFlagged) {
        book("17=1|55=NEW|13=1|12=" + rate);
        define(Instrument.stock("NEW", 50 * ONE));
        assertFlagged(isFlagged);
    }

    @ParameterizedTest
    @CsvSource({"1, false", "25, true"})
    void andForASpread(String rate, boolean isFlagged) {
        start(VenueRun.SESSION.withReports("summaries", null));
        book("17=S|55=PAIR|442=3|31=-1|13=1|12=" + rate
                + "|555=2|600=ELM|624=1|623=1|637=50|600=OAK|624=2|623=1|637=51");
        assertFlagged(isFlagged);
    }

    @ParameterizedTest
    @ValueSource(strings = {"55=PENNY|31=0.002|12=0.005", "55=ELM   291019C00050000|31=0.01|12=2.5"})
    void aUsualRateMayExceedAVeryLowPrice(String fields) {
        define(Instrument.stock("PENNY", ONE / 500), call(LocalDate.of(2029, 10, 19), ONE / 100));
        book("17=1|13=1|" + fields);
        assertFlagged(false);
    }

    /** The third Friday is Good Friday in April 2030, and Juneteenth is observed on it in 2027. */
    @ParameterizedTest
    @CsvSource({
        "2029-10-18, false",
        "2029-04-19, false",
        "2028-06-15, false",
        "2030-04-18, true",
        "2033-04-14, true",
        "2027-06-17, true"
    })
    void aMonthFindsThursdaysOptionOnlyBeforeAHoliday(LocalDate thursday, boolean isFound) {
        define(call(thursday));
        start(VenueRun.SESSION.withReports(null, true));
        book("17=1|31=5|167=OPT|201=1|202=50|200=" + thursday.format(DateTimeFormatter.ofPattern("yyyyMM")));
        assertThat(figures().containsKey(call(thursday).instrument())).isEqualTo(isFound);
        assertFlagged(!isFound);
    }

    @ParameterizedTest
    @ValueSource(strings = {"L", "M", "N"})
    void anOrderThatIsTriggeredLockedOrReleasedIsNoTrade(String type) {
        book("17=1|32=|31=|150=" + type);
        assertFlagged(false);
    }

    @Test
    void aReportWithNoSymbolIsNamedByItsSecurityId() {
        book("17=1|55=[N/A]|48=OAK", "17=2|55=[N/A]|48=ELM", "17=3|55=[N/A]|48=OAK");
        book("17=B|150=H|19=3|55=[N/A]|48=OAK");
        assertThat(figures()).containsEntry("OAK", 10L).containsEntry("ELM", 10L);
        assertFlagged(false);
    }

    private static Instrument call(LocalDate expiry) {
        return call(expiry, 5 * ONE);
    }

    private static Instrument call(LocalDate expiry, long price) {
        String name = "ELM   " + expiry.format(DateTimeFormatter.ofPattern("yyMMdd")) + "C00050000";
        return new Instrument(name, Kind.CALL, price, 100, "ELM", 50 * ONE, expiry, 0, Rates.DEFAULT, 0, "USD", "main");
    }
}
