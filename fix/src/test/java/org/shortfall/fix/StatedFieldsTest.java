package org.shortfall.fix;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.model.Decimals.ONE;

import java.time.LocalDate;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.shortfall.model.Instrument;
import org.shortfall.model.Kind;
import org.shortfall.model.Multiplier;
import org.shortfall.model.Rates;

/** What a report states of its instrument, legs or currency is booked or compared, and is never passed over. */
class StatedFieldsTest extends BookerFixture {
    private static final String LEGS = "|555=2|600=ACME|624=1|623=1|637=50|600=BETA|624=2|623=2|637=20";

    private static final String PRICES_ALONE = "555=2|600=ACME|637=50|600=BETA|637=20";

    @BeforeAll
    static void define() {
        cluster.client
                .submitAll(List.of(
                        terms("GBP", Kind.FX, 2, "1", null, 0, "USD"),
                        terms("VOD", Kind.STOCK, 70, "0.01", null, 0, "GBP"),
                        terms("VOD-C70", Kind.CALL, 3, "10", "VOD", 70, "GBP"),
                        terms("ACME-P40", Kind.PUT, 1, "100", "ACME", 40, "USD"),
                        terms("ACME-P50", Kind.PUT, 3, "100", "ACME", 50, "USD"),
                        terms("NOTE", Kind.BOND, 50, "0.01", null, 0, "USD")))
                .join();
    }

    @ParameterizedTest
    @ValueSource(strings = {"687=0", "1418=0"})
    void aLegsQuantityOfZeroGivesWayToItsRatio(String zero) {
        declare("summaries");
        book(spread("17=S" + LEGS.replace("637=", zero + "|637=")));
        assertHolds("ACME 10", "BETA -20");
    }

    @Test
    void aLegWithNoQuantityAtAllIsRejected() {
        declare("summaries");
        book(spread("17=S" + LEGS.replace("623=2", "623=0")));
        assertFlagged();
    }

    @ParameterizedTest
    @ValueSource(strings = {"461=DCFUFR", "461=DTFUFR", "461=DEXXXX", "167=PS", "461=EPNRFR"})
    void anIssuersOtherSecuritiesAreNotItsStock(String kind) {
        book(report("17=1|" + kind));
        assertFlagged();
    }

    @Test
    void aNoteThatSaysItIsExchangeTradedIsAStock() {
        book(report("17=1|167=ETN|461=DEXXXX"));
        assertHolds("ACME 10");
    }

    @ParameterizedTest
    @ValueSource(strings = {"200=203511|205=15", "200=203511", "200=20351115"})
    void aBondOfAnotherMaturityFlags(String maturity) {
        book(report("17=1|55=NOTE|167=CORP|200=204005"), report("17=2|55=NOTE|167=CORP|200=204005|205=18"));
        assertHolds("NOTE 20");
        book(report("17=3|55=NOTE|167=CORP|" + maturity));
        assertFlagged("NOTE 30");
    }

    @ParameterizedTest
    @ValueSource(strings = {"32=3" + LEGS, "32=5", "32=10|555=1|600=ACME|624=1|623=1|637=50"})
    void aBustOfPartOfASpreadUndoesNothing(String figures) {
        declare("summaries");
        book(spread("17=S" + LEGS));
        book(spread("17=B|150=H|19=S|" + figures));
        assertFlagged("ACME 10", "BETA -20");
    }

    @ParameterizedTest
    @ValueSource(strings = {"32=10" + LEGS, "32=10", "32=7" + LEGS, "32=7", "32=0"})
    void aBustMayRepeatASpreadAsItWasOrAsItStands(String figures) {
        declare("summaries");
        book(spread("17=S" + LEGS), spread("17=C|150=G|19=S|32=7" + LEGS));
        book(spread("17=B|150=H|19=S|" + figures));
        assertHolds();
    }

    @ParameterizedTest
    @ValueSource(strings = {"55=BETA|167=OPT|201=0|202=80|200=204005", "55=CL|167=FUT", "167=FUT", "15=EUR|31=77"})
    void aBustWhoseFiguresCannotBeItsTradesUndoesNothing(String figures) {
        book(report("17=1"));
        book(report("17=B|150=H|19=1|" + figures));
        assertFlagged("ACME 10");
    }

    @Test
    void aBustThatMisstatesOneLegUndoesNone() {
        declare("summaries");
        book(spread("17=S" + LEGS));
        book(spread("17=B|150=H|19=S" + LEGS.replace("637=50", "637=51")));
        assertFlagged("ACME 10", "BETA -20");
    }

    @Test
    void aFutureMayBeBustedUnderItsProductsCode() {
        book(report("17=1|55=ESH7"));
        book(report("17=B|150=H|19=1|55=ES|167=FUT"));
        assertHolds();
    }

    @ParameterizedTest
    @ValueSource(strings = {"48=ACME-P50", "167=OPT|201=0|202=50|541=20400518"})
    void aCorrectionWithNoSymbolMustDescribeItsTradesContract(String contract) {
        book(report("17=1|55=ACME-P40|31=1"));
        book(report("17=2|150=G|19=1|55=|31=1|32=20|167=OPT|201=0|202=40|" + at(0, "12:00:01")));
        assertHolds("ACME-P40 20");
        book(report("17=3|150=G|19=2|55=|31=3|32=30|" + contract + "|" + at(0, "12:00:02")));
        assertFlagged("ACME-P40 20");
    }

    @ParameterizedTest
    @CsvSource({"GBP, 0.03", "GBp, 3"})
    void anOptionOnAStockInPenceIsPricedInPence(String currency, String price) {
        book(report("17=1|55=VOD-C70|15=" + currency + "|31=" + price));
        assertHolds("VOD-C70 10");
        assertEquity("0");
    }

    @Test
    void aSpreadsCommissionIsInItsOwnCurrencyAndNotItsFirstLegs() {
        declare("summaries");
        book(spread("17=S|15=USD|12=500|555=2|600=VOD|624=1|623=1|556=GBp|637=70|600=BETA|624=2|623=1|637=20"));
        assertHolds("VOD 10", "BETA -10");
        assertEquity("-500");
    }

    @ParameterizedTest
    @ValueSource(strings = {"201=0|202=40|200=204005", "201=0|202=40", "200=204005", "201=0"})
    void aBustMayGiveOnlySomeOfItsOptionsTerms(String terms) {
        book(report("17=1|55=ACME-P40|31=1"));
        book(report("17=B|150=H|19=1|31=1|167=OPT|" + terms));
        assertHolds();
        book(report("17=B2|150=H|19=2|31=1|167=OPT|" + terms));
        book(report("17=2|55=ACME-P40|31=1"));
        assertHolds();
    }

    @ParameterizedTest
    @ValueSource(strings = {"167=OPT|201=1", "167=OPT|202=50", "167=OPT|200=204006", "167=FUT"})
    void butThoseMustBeItsTrades(String terms) {
        book(report("17=1|55=ACME-P40|31=1"));
        book(report("17=B|150=H|19=1|31=1|" + terms));
        assertFlagged("ACME-P40 10");
    }

    @ParameterizedTest
    @ValueSource(strings = {"202=50", "201=1"})
    void alsoIfTheBustComesFirst(String terms) {
        book(report("17=B|150=H|19=1|31=1|167=OPT|" + terms));
        book(report("17=1|55=ACME-P40|31=1"));
        assertFlagged("ACME-P40 10");
    }

    @Test
    void aSpreadsBustNeedNotShowItsLegsQuantities() {
        aSpreadsBustNeedNotShowItsLegsSides(PRICES_ALONE);
    }

    @ParameterizedTest
    @ValueSource(strings = {"54=" + LEGS, "555=2|600=ACME|623=1|637=50|600=BETA|623=2|637=20"})
    void aSpreadsBustNeedNotShowItsLegsSides(String figures) {
        declare("summaries");
        book(spread("17=S" + LEGS));
        book(spread("17=B|150=H|19=S|" + figures));
        assertHolds();
    }

    @Test
    void aBustThatMisstatesOneLegOfACorrectedSpreadUndoesNoLeg() {
        declare("summaries");
        book(spread("17=S" + LEGS), spread("17=C|150=G|19=S|32=7" + LEGS));
        book(spread("17=B|150=H|19=S" + LEGS.replace("637=50", "637=51")));
        assertFlagged("ACME 7", "BETA -14");
    }

    @Test
    void aSpreadWhoseRatiosAreNotInLowestTermsMayBeBustedWithNoLegs() {
        declare("summaries");
        book(spread("17=S" + LEGS.replace("623=1", "623=2")));
        book(spread("17=B|150=H|19=S"));
        assertHolds();
    }

    @Test
    void theBustOfASpreadWithOneCorrectedLegMayComeTwice() {
        String bust = spread("17=B|150=H|19=S" + correctOneLeg());
        book(bust);
        book(bust);
        assertHolds();
    }

    @Test
    void andMayRepeatItsFirstFigures() {
        correctOneLeg();
        book(spread("17=B|150=H|19=S" + LEGS));
        assertHolds();
    }

    @Test
    void legsThatAllCostNothingAreBookedOnlyIfTheirSpreadDoes() {
        String free = "|555=2|600=ACME-P50|624=1|623=1|637=0|600=ACME-P40|624=2|623=1|637=0.00";
        declare("summaries");
        assertThat(book(spread("17=S|31=2" + free))).containsExactly(Result.REJECTED);
        assertFlagged();
        assertThat(book(spread("17=T" + free))).containsExactly(Result.SAVED);
    }

    @ParameterizedTest
    @ValueSource(strings = {"17=C|150=G|19=S|32=4", "17=T|32=4|14=4|151=0"})
    void anOrdersLegQuantitiesAreNotBookedAgainstEveryRatio(String fewer) {
        String ordered = LEGS.replace("623=1", "623=1|687=10").replace("623=2", "623=2|687=20");
        declare("summaries");
        book(spread("17=S" + ordered));
        assertHolds("ACME 10", "BETA -20");
        book(spread(fewer + ordered));
        assertFlagged("ACME 10", "BETA -20");
    }

    @Test
    void legQuantitiesStandIfOneRatioOrTheOrdersQuantityBearsThemOut() {
        String inRoundLots = LEGS.replace("623=1", "623=1|687=1000");
        declare("summaries");
        book(spread("17=S" + inRoundLots.replace("623=2", "623=2|687=20")));
        book(spread("17=T|38=10" + inRoundLots.replace("623=2", "623=2|687=2000")));
        assertHolds("ACME 2000", "BETA -2020");
    }

    @Test
    void aCorrectionsCommissionOfZeroDoesNotSilentlyGiveBackAccruedInterest() {
        book(report("17=1|55=NOTE|167=CORP|12=0|159=2"));
        book(report("17=C|150=G|19=1|55=NOTE|167=CORP|12=0|" + at(0, "12:00:01")));
        assertHolds("NOTE 10");
        assertEquity("-2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"012", "021", "102", "120", "201", "210"})
    void eachSortOfChargeStandsFromTheLatestReportThatStatesIt(String order) {
        List<String> reports = List.of(
                report("17=1|55=NOTE|12=1|137=10|159=100"),
                report("17=C|150=G|19=1|55=NOTE|12=2|137=20|" + at(0, "12:00:01")),
                report("17=D|150=G|19=1|55=NOTE|12=3|" + at(0, "12:00:02")));
        order.repeat(2).chars().forEach(digit -> book(reports.get(digit - '0')));
        assertHolds("NOTE 10");
        assertEquity("-123");
        book(report("17=B|150=H|19=1|55=NOTE|" + at(0, "12:00:03")));
        assertEquity("0");
    }

    @ParameterizedTest
    @CsvSource({"502, true", "512, false"})
    void aCorrectionsNetMoneyMustIncludeTheChargesThatStillStand(String net, boolean isFlagged) {
        book(report("17=1|12=1|137=10|118=511"));
        book(report("17=C|150=G|19=1|12=2|118=" + net + "|" + at(0, "12:00:01")));
        assertEquity("-12");
        assertThat(cluster.margin(account).incomplete()).isEqualTo(isFlagged);
    }

    @ParameterizedTest
    @CsvSource({"150=G|32=100|159=20, -20", "150=G|32=10, -2", "150=H|32=100, 0"})
    void aCorrectedQuantityFlagsUntilItHasItsInterest(String remedy, String equity) {
        book(report("17=1|55=NOTE|159=2"));
        book(report("17=C|150=G|19=1|55=NOTE|32=100|" + at(0, "12:00:01")));
        assertFlagged("NOTE 100");
        book(report("17=D|19=1|55=NOTE|" + remedy + "|" + at(0, "12:00:02")));
        assertThat(cluster.margin(account).incomplete()).isFalse();
        assertEquity(equity);
    }

    @Test
    void aSummarysNetMoneyIsComparedWithItsLegs() {
        declare("summaries");
        book(spread("17=S|12=3|118=103" + LEGS), spread("17=T|54=C|12=3|118=97" + LEGS));
        assertHolds();
        book(spread("17=U|118=150" + LEGS));
        assertFlagged("ACME 10", "BETA -20");
    }

    @ParameterizedTest
    @CsvSource({
        "150=G|19=1|55=, 500, false",
        "150=G|19=1|55=, 520, true",
        "150=G|19=1|55=, 5000, true",
        "150=B|14=1000|6=50|55=%s, 500, false",
        "150=B|14=1000|6=50|55=%s, 520, true",
        "150=B|14=1000|6=50|55=%s, 5000, true"
    })
    void soIsThatOfACorrectionOrATotalBeforeItsDefinition(String kind, String net, boolean isFlagged) {
        String name = "NOTE-" + account;
        String bond = "55=" + name + "|167=CORP|32=1000|";
        book(report(bond + "17=1"));
        book(report(kind.replace("%s", name) + "|167=CORP|32=1000|17=2|118=" + net + "|" + at(0, "12:00:01")));
        cluster.client
                .submit(terms(name, Kind.BOND, 50, "0.01", null, 0, "USD"))
                .join();
        assertThat(cluster.margin(account).incomplete())
                .as("%s", cluster.margin(account).reasons())
                .isEqualTo(isFlagged);
    }

    @ParameterizedTest
    @ValueSource(strings = {"32=5", "32=5|" + PRICES_ALONE, "555=2|600=ACME|637=50|600=BETA|637=21"})
    void aBustWithNoLegQuantitiesIsStillCompared(String figures) {
        declare("summaries");
        book(spread("17=S" + LEGS.replace("623=1", "623=2")));
        book(spread("17=B|150=H|19=S|" + figures));
        assertFlagged("ACME 20", "BETA -20");
    }

    @Test
    void netMoneyIsComparedOnceItsBondIsDefined() {
        book(report("17=1|55=NEW-NOTE|167=CORP|32=1000|118=520"));
        cluster.client
                .submit(terms("NEW-NOTE", Kind.BOND, 50, "0.01", null, 0, "USD"))
                .join();
        assertFlagged("NEW-NOTE 1000");
    }

    private String correctOneLeg() {
        String corrected = LEGS.replace("637=50", "637=51");
        declare("summaries");
        book(spread("17=S" + LEGS), spread("17=C|150=G|19=S" + corrected));
        return corrected;
    }

    private String spread(String fields) {
        return report("55=PAIR|442=3|31=0|" + fields);
    }

    private static Instrument terms(
            String name, Kind kind, long price, String multiplier, String underlying, long strike, String currency) {
        LocalDate expiry = kind == Kind.FX || kind == Kind.STOCK ? null : LocalDate.of(2040, 5, 18);
        return new Instrument(
                        name,
                        kind,
                        price * ONE,
                        1,
                        underlying,
                        strike * ONE,
                        expiry,
                        0,
                        Rates.DEFAULT,
                        Instrument.ALWAYS_LIQUID,
                        currency,
                        "main")
                .withMultiplier(Multiplier.parse(multiplier));
    }
}
