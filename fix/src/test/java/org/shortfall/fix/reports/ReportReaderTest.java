package org.shortfall.fix.reports;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.model.Decimals.ONE;

import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.shortfall.cluster.FixSession;
import org.shortfall.model.Decimals;
import org.shortfall.model.Execution;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.Instrument;
import org.shortfall.model.Kind;
import org.shortfall.model.Multiplier;
import org.shortfall.model.Quantity;
import org.shortfall.model.Rates;
import org.shortfall.model.ReportedFigures;
import org.shortfall.model.Side;
import org.shortfall.model.Times;
import org.shortfall.model.UnbookedReport;
import org.shortfall.model.naming.Directory;
import org.shortfall.model.naming.PastMeaning;

class ReportReaderTest {
    private static final long TIME_NS = Times.toNs(Instant.parse("2026-03-03T01:30:00.250Z"));
    private static final String FILL = "35=8|1=A|17=X|37=O|150=F|55=ACME|54=1|32=10|31=49.5|60=20260303-01:30:00.250";
    private static final Directory DEFINED = Directory.of(
            List.of(
                    Instrument.stock("ACME", ONE),
                    Instrument.stock("CL", ONE),
                    Instrument.stock("7203", ONE),
                    Instrument.stock("US0378331005", ONE),
                    defined("UST", Kind.BOND, null, 0, "2036-02-15", "USD"),
                    defined("VOD", Kind.STOCK, null, 0, null, "GBP"),
                    defined("BP", Kind.STOCK, null, 0, null, "GBP").withMultiplier(Multiplier.parse("0.01")),
                    defined("CLH7", Kind.FUTURE, null, 0, "2027-02-22", "USD"),
                    defined("CLJ7", Kind.FUTURE, null, 0, "2027-03-22", "USD"),
                    defined("ESH7", Kind.FUTURE, null, 0, null, "USD"),
                    defined("GC APR27", Kind.FUTURE, null, 0, "2027-04-28", "USD"),
                    defined("NG", Kind.FUTURE, null, 0, null, "USD"),
                    defined("ESH7 P5500", Kind.PUT, "ESH7", 5500, "2027-03-19", "USD"),
                    defined("ACME-MAR-C50", Kind.CALL, "ACME", 50, "2027-03-19", "USD"),
                    defined("ACME-WK1-C50", Kind.CALL, "ACME", 50, "2027-03-05", "USD"),
                    defined("ACME1 270319C00060000", Kind.CALL, "ACME", 60, "2027-03-19", "USD"),
                    defined("ACME-TWIN-1", Kind.PUT, "ACME", 70, "2027-03-19", "USD"),
                    defined("ACME-TWIN-2", Kind.PUT, "ACME", 70, "2027-03-19", "USD"),
                    defined("BRKB  270319C00460000", Kind.CALL, "BRK.B", 460, "2027-03-19", "USD"),
                    Instrument.stock("META", ONE),
                    defined("FB    270319P00300000", Kind.PUT, "META", 300, "2027-03-19", "USD"),
                    defined("ACME1 270319C00065000", Kind.CALL, "ACME", 65, "2027-03-19", "USD"),
                    defined("EUR", Kind.FX, null, 0, null, "USD"),
                    defined("HO-FRONT", Kind.FUTURE, null, 0, "2027-03-31", "USD"),
                    defined("OZNG7 C110", Kind.CALL, "ZNH7", 110, "2027-01-22", "USD"),
                    defined("OZNH7 C110", Kind.CALL, "ZNH7", 110, "2027-02-19", "USD"),
                    defined("EW1H7 C5000", Kind.CALL, "ESH7", 5000, "2027-03-05", "USD"),
                    defined("SPX   270319C05000000", Kind.CALL, "SPX", 5000, "2027-03-19", "USD"),
                    defined("SPXW  270319C05000000", Kind.CALL, "SPX", 5000, "2027-03-19", "USD"),
                    defined("TWO   270319C00300000", Kind.CALL, "TWO", 150, "2027-03-19", "USD"),
                    defined("TWO   270319C00150000", Kind.CALL, "TWO", 75, "2027-03-19", "USD"),
                    Instrument.future("ZNH7", ONE, 1000, ONE)),
            Map.of(
                    "FB",
                    "META",
                    "OLD",
                    "ACME",
                    "GB0007980591",
                    "BP",
                    "EUR/USD",
                    "EUR",
                    "ACME  270319C00065000",
                    "ACME1 270319C00065000"));

    private static final Map<FixSession, ReportReader> USED_READERS = new HashMap<>();

    private FixSession session = FixSession.of("venue", "4.4", "V").withReports(null, true);

    static Instrument defined(String name, Kind kind, String underlying, long strike, String expiry, String currency) {
        LocalDate date = expiry == null ? null : LocalDate.parse(expiry);
        return new Instrument(
                name, kind, ONE, 1, underlying, strike * ONE, date, 0, Rates.DEFAULT, 0, currency, "main");
    }

    /** Every case is also given to a reader that has kept the contracts of all the cases before it. */
    private Meaning translate(String fields) {
        String report = Texts.message(FILL, fields);
        Meaning meaning = new ReportReader(session, DEFINED).translate(report);
        ReportReader used = USED_READERS.computeIfAbsent(session, _ -> new ReportReader(session, DEFINED));
        assertThat(List.of(used.translate(report), used.translate(report))).containsOnly(meaning);
        return meaning;
    }

    private Execution booked(String fields) {
        Meaning meaning = translate(fields);
        assertThat(meaning.refusal()).isEmpty();
        return ((Notice.Traded) meaning.notices().getFirst()).execution();
    }

    @ParameterizedTest
    @CsvSource({
        "1=|453=01|448=P|452=024, P",
        "1=    |453=1|448=P|452=24 |58=x, P",
        "1=Caf\u00c3\u00a9, Caf\u00e9",
        "1=Caf\u00e9, Caf\u00e9",
        "14=10|355=filled|1=P|151=0, P",
        "354=10|355=filled|1=Q|1=P, P"
    })
    void theAccountIsFoundHoweverItsFieldsAreSpelt(String fields, String account) {
        assertThat(booked(fields).account()).isEqualTo(account);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {
                "460=013; Product (460)",
                "1=|453=1|448=A|452=2x; PartyRole (452)",
                "55=EUR|15=EUR|120=GBP; SettlCurrency (120)",
                "35=AE|571=R|552=2|37=O|1=A|54=2|37=THEIRS; does not begin with Side (54)"
            })
    void whatCouldBeMisreadIsRejectedAndFlagsItsAccount(String fields, String cause) {
        Meaning meaning = translate(fields);
        assertThat(meaning.refusal()).contains(cause);
        assertThat(meaning.doubts()).extracting(UnbookedReport::account).containsExactly("A");
    }

    @ParameterizedTest
    @CsvSource({
        "FUT, 620=CLZ9, 620=CLM0, CLZ9",
        "MLEG, 620=CLZ9, 620=CLM0, CLZ9",
        "FUT, 602=1, 602=2, ''",
        "MLEG, 602=1, 602=2, ''"
    })
    void aLegIsNeverBookedAsItsProductsCode(String type, String near, String far, String first) {
        String legs = "555=2|600=CL|%s|623=1|624=1|637=70|600=CL|%s|623=1|624=2|637=71".formatted(near, far);
        Notice.Spread spread = (Notice.Spread)
                translate("55=CL|167=" + type + "|442=3|" + legs).notices().getFirst();
        assertThat(spread.legs().stream().map(Execution::instrument).findFirst().orElse(""))
                .isEqualTo(first);
        assertThat(spread.flaw().isEmpty()).isEqualTo(!first.isEmpty());
    }

    @Test
    void aStockThatIsTradedAgainstItsOptionStaysAStock() {
        String legs = "555=2|600=ACME|623=100|624=1|637=50|600=ACME-MAR-C50|623=1|624=2|637=2";
        Notice.Spread spread =
                (Notice.Spread) translate("461=OMXXXX|442=3|" + legs).notices().getFirst();
        assertThat(spread.legs()).extracting(Execution::instrument).containsExactly("ACME", "ACME-MAR-C50");
    }

    @ParameterizedTest
    @CsvSource({"0, ACME-C100", "1, ACME-C50"})
    void anOptionIsFoundByTheTermsThatItHadAtTheTradesTime(long splitAfterNs, String name) {
        Directory split = Directory.of(
                List.of(
                        Instrument.stock("ACME", ONE),
                        defined("ACME-C100", Kind.CALL, "ACME", 50, "2027-03-19", "USD"),
                        defined("ACME-C50", Kind.CALL, "ACME", 25, "2027-03-19", "USD")),
                Map.of(),
                Stream.of(50, 100)
                        .map(strike -> defined("ACME-C" + strike, Kind.CALL, "ACME", strike, "2027-03-19", "USD"))
                        .map(old -> new PastMeaning(old.instrument(), TIME_NS + splitAfterNs, old))
                        .toList());

        ReportReader reader = new ReportReader(session, split);
        String terms = "167=OPT|201=1|202=50|541=20270319";
        String otherSpan = splitAfterNs == 0 ? "|60=20260303-01:30:00.249" : "|60=20260303-01:30:00.251";
        reader.translate(Texts.message(FILL, terms + otherSpan));

        Meaning meaning = reader.translate(Texts.message(FILL, terms));

        assertThat(((Notice.Traded) meaning.notices().getFirst()).execution().instrument())
                .isEqualTo(name);

        Meaning early = reader.translate(Texts.message(FILL, terms + "|17=C|150=G|19=X|60=20260305-12:00:00"));
        Meaning correction = reader.translate(
                early.text(), ((Notice.Traded) meaning.notices().getFirst()).execution());

        assertThat(((Notice.Amended) early.notices().getFirst()).needsItsTrade())
                .isTrue();
        assertThat(((Notice.Amended) correction.notices().getFirst()).figures().instrument())
                .isEqualTo(name);
    }

    @ParameterizedTest
    @CsvSource({"1, 10.5", "2, -10.5", "3, 10.5", "4, -10.5", "5, -10.5", "6, -10.5"})
    void theSideSignsTheLastQuantity(String side, String quantity) {
        assertThat(booked("32=10.500|54=" + side).exactQuantity()).hasToString(quantity);
    }

    @Test
    void theTradeDatePrevailsOverTheTimeAndASuffixIsPartOfTheName() {
        ExecutionId id = new ExecutionId("venue", LocalDate.of(2026, 3, 4), "X", "A", Side.BUY);
        assertThat(booked("75=20260304|43=Y|65=B"))
                .isEqualTo(new Execution(id, "", "ACME.B", 10, 99 * ONE / 2, TIME_NS));
    }

    @Test
    void aResentReportWithoutATimeKeepsTheTimeOfItsFirstSending() {
        assertThat(booked("60=|75=20260303|52=20260304-09:00:00|122=20260303-01:30:00.250")
                        .timeNs())
                .isEqualTo(TIME_NS);
    }

    @Test
    void aTradeWithoutATimeThatIsReportedOnALaterDayCountsOnItsOwn() {
        assertThat(Times.toInstant(
                        booked("60=|75=20260303|52=20260305-09:00:00").timeNs()))
                .isBetween("2026-03-03T00:00:00Z", "2026-03-03T23:00:00Z");
    }

    @Test
    void spacesAroundAnAccountAreDropped() {
        assertThat(booked("1=FUND  ").account()).isEqualTo("FUND");
    }

    @Test
    void aLeapSecondStaysInItsDay() {
        assertThat(booked("60=20161231-23:59:60.500").id().tradeDate()).hasToString("2016-12-31");
    }

    @Test
    void aFieldAfterTheSidesOfATradeCaptureIsEverySides() {
        String sides = "35=AE|571=T|55=VOD|31=7250|552=2|54=1|1=A|54=2|15=GBX";
        assertThat(Decimals.format(booked(sides).price())).isEqualTo("72.5");
    }

    @Test
    void aSessionMayNameItsOwnTagsAccountAndZone() {
        session = new FixSession("venue", "4.4", "V", "S", "HOUSE", 48, 9001, "America/New_York", null)
                .withReports(null, true);
        ExecutionId id = new ExecutionId("venue", LocalDate.of(2026, 3, 2), "X", "HOUSE", Side.BUY);
        assertThat(booked("1=|48=ACME 50 C|202=50|453=1|448=BRKR|452=1|9001=hedge"))
                .isEqualTo(new Execution(id, "hedge", "ACME 50 C", 10, 99 * ONE / 2, TIME_NS).withDateInferred(true));
        assertThat(booked("55=AAPL|48=US0378331005|167=OPT|200=202703|201=1|202=250")
                        .instrument())
                .isEqualTo("AAPL  270319C00250000");
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            55=CL|167=CS|200=202703|201=0|202=0;             CL
            55=IBM|65=WS|167=WAR;                            IBM.WS
            55=CL|167=CS|107=CLH7;                           CL
            55=CL|167=FUT|200=202703;                        CLH7
            55=CL|200=202704;                                CLJ7
            55=CL|461=FXXXXX|541=20270322;                   CLJ7
            55=CL|167=FUT|200=202712;                        CLZ7
            55=CL|167=FUT|200=203703;                        CLH37
            55=CLH7|167=FUT|200=202703;                      CLH7
            55=CLM7|167=FUT|200=202706;                      CLM7
            55=GC|167=FUT|200=202704;                        GC APR27
            55=NG|167=FUT|200=202706;                        NGM7
            55=ES|107=ESH7|167=FUT;                          ESH7
            55=EW|107=ESH7 P5500|167=OPT;                    ESH7 P5500
            55=ESH7|167=OPT|200=202703|201=0|202=5500;       ESH7 P5500
            55=ES|167=OOF|200=202703|461=OPAFPS|202=5500;    ESH7 P5500
            55=ESH7|167=OPT|200=202703|201=1|202=5500;       ESH7  270319C05500000
            55=7203|167=OPT|200=202703|201=1|202=25;         7203  270319C00025000
            55=IBM|167=OPT|200=202703|205=12|201=1|202=152.5; IBM   270312C00152500
            167=OPT|200=202703|201=1|202=50;                 ACME-MAR-C50
            167=OPT|200=202703w1|201=1|202=50;               ACME-WK1-C50
            461=OCASPS|200=20270305|202=50;                  ACME-WK1-C50
            167=OPT|541=20270319|201=1|202=60;               ACME  270319C00060000
            55=OZN|167=OPT|200=202702|201=1|202=110;         OZNG7 C110
            55=OZN|167=OPT|200=202703|201=1|202=110;         OZNH7 C110
            55=ES|167=OPT|200=202703|201=1|202=5000;         ES    270319C05000000
            55=CL|167=FUT|200=202703|205=22;                 CLJ7
            55=CL|167=FUT|200=202703|541=20270220;           CLH7
            55=GC|167=FUT|200=202704|205=27;                 GC APR27
            55=CL|167=FUT|200=20270322;                      CLJ7
            55=HO|167=FUT|200=202703;                        HOH7
            55=SPX|48=SPXW  270319C05000000|201=1|202=5000;  SPXW  270319C05000000
            55=SPX|107=SPXW270319C05000000;                  SPXW  270319C05000000
            55=TWO   270319C00150000;                        TWO   270319C00300000
            55=TWO|167=OPT|541=20270319|201=1|202=150;       TWO   270319C00300000
            55=EUR/USD|167=FOR|15=EUR;                       EUR/USD
            55=UST|231=1000|854=0;                           UST
            55=ACME-MAR-C50|167=OPT|201=1|202=50;            ACME-MAR-C50
            55=IBM   270319C00150000|167=OPT|201=1|202=150;  IBM   270319C00150000
            55=BRK|65=B|167=OPT|200=202703|201=1|202=460;    BRKB  270319C00460000
            55=BRKB270319C00460000;                          BRKB  270319C00460000
            55=ACME  270305C00050000|167=OPT;                ACME-WK1-C50
            55=ACME270305C00051000;                          ACME270305C00051000
            55=META|167=OPT|200=202703|201=0|202=300;        FB    270319P00300000
            55=OLD|167=OPT|200=202703|201=1|202=50;          ACME-MAR-C50
            55=ZNH7|231=100000|854=0;                        ZNH7
            55=ZNH7|231=1000|854=1|32=2000;                  ZNH7
            55=UST|541=20360215;                             UST
            460=5|762=Common|63=0|64=00000000;               ACME
            167=ETF|460=2|762=Bank Loan;                     ACME
            55=UST|460=6|63=6|64=20260317;                   UST
            55=EUR|460=4|63=C;                               EUR
            55=NEW|460=3;                                    NEW
            65=WI|63=7;                                      ACME.WI
            55=CLH7|460=2|63=6|64=20270222;                  CLH7
            55=ACME270305C00051000|460=5|64=20270305;        ACME270305C00051000
            """)
    void aContractIsKnownByItsTerms(String fields, String name) {
        assertThat(booked(fields).instrument()).isEqualTo(name);
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            31=99.501953125;             99.50195312
            31=99.505859375;             99.50585938
            31=00050.;                   50
            15=USD|423=2;                49.5
            55=UST|423=1|31=99;          99
            55=UST|423=9|31=4.25|669=99; 99
            55=VOD|15=GBp|31=7250;       72.5
            55=VOD|15=GBP|31=72.5;       72.5
            55=GB0007980591|15=GBP|31=4.5; 450
            55=BP|15=GBX|31=450;         450
            55=BP|15=GBP|31=4.5;         450
            """)
    void aPriceIsInTheInstrumentsUnits(String fields, String price) {
        assertThat(Decimals.format(booked(fields).price())).isEqualTo(price);
    }

    @Test
    void aSessionMayScaleItsPricesByRoot() {
        session = new FixSession(
                "venue",
                "4.4",
                "V",
                "S",
                null,
                null,
                null,
                null,
                null,
                new BigDecimal("0.01"),
                Map.of("CL", new BigDecimal("0.001")),
                null);
        assertThat(booked("55=ESH7|31=500025").price()).isEqualTo(Decimals.parse("", "5000.25"));
        assertThat(booked("55=ES|107=ESH7 P5500|167=OPT|202=550000").instrument())
                .isEqualTo("ESH7 P5500");
        assertThat(booked("55=CLH7|31=70125").price()).isEqualTo(Decimals.parse("", "70.125"));
    }

    @Test
    void anOptionOnAScaledFutureNeedsAScaleOfItsOwn() {
        session = new FixSession(
                "venue",
                "4.4",
                "V",
                "S",
                null,
                null,
                null,
                null,
                null,
                null,
                Map.of("ES", new BigDecimal("0.01")),
                null);
        assertThat(translate("55=EW|107=EW1H7 C5000|167=OPT|31=9000").refusal()).contains("none for EW1H7 C5000");
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            1=|453=2|448=BRKR|447=D|452=1|448=CLIENT|447=D|452=24|802=1|523=X|803=1; CLIENT
            1=|453=2|448=FUND|452=3|448=POS|452=38;                                  POS
            1=|453=2|448=TRADER|452=11|448=CLIENT|452=51;                            CLIENT
            1=|453=1|448=FUND|452=3;                                                 FUND
            1=|453=2|448=BRKR|452=1|448=77|447=P|452=3;                              HOUSE
            453=1|448=CLIENT|452=24;                                                 A
            """)
    void anAccountInThePartiesPrevailsOverTheSessions(String fields, String account) {
        session = new FixSession("venue", "4.4", "V", "S", "HOUSE", null, null, null, null);
        assertThat(booked(fields).account()).isEqualTo(account);
    }

    @Test
    void fieldsMeanTheSameInAnyOrderAroundGroupsAndData() {
        List<String> parts = new ArrayList<>(List.of(
                "453=2|448=P|447=D|452=1|448=Q|452=4",
                "9100=2|9101=a|9101=b",
                "354=7|355=a|32=99",
                "20=1",
                "19=W",
                "1=A",
                "17=X",
                "54=2",
                "75=20260303",
                "150=2",
                "52=20260303-01:30:00.250"));
        Notice bust = new Notice.Amended(
                new Notice.Target(
                        new ExecutionId("venue", LocalDate.of(2026, 3, 3), "X", "A", Side.SELL),
                        List.of("W"),
                        true,
                        TIME_NS,
                        false,
                        false,
                        TIME_NS,
                        false),
                null,
                false);
        Random random = new Random(1);
        for (int i = 0; i < 200; i++) {
            Collections.shuffle(parts, random);
            String text = Texts.message("35=8", String.join("|", parts));
            assertThat(new ReportReader(session, DEFINED).translate(text).notices())
                    .containsExactly(bust);
        }
    }

    @Test
    void noDamageToAReportMakesTheReadingFail() {
        String whole = Texts.message(
                FILL,
                "35=AE|571=T|552=1|54=1|453=1|448=P|452=24|442=3|555=1|600=ACME|624=1|687=1|637=5|610=202703|612=5");
        Random random = new Random(2);
        for (int i = 0; i < 20_000; i++) {
            char[] text = (i % 2 == 0
                            ? whole
                            : Texts.wrapped(Texts.message(FILL, "167=OPT|200=202703|205=19|201=1|202=50")))
                    .toCharArray();
            for (int changes = 0; changes < 3; changes++) {
                text[random.nextInt(text.length)] = "\001=0123456789-.".charAt(random.nextInt(14));
            }
            Meaning meaning = new ReportReader(session, DEFINED).translate(new String(text));
            assertThat(meaning.refusal().isEmpty() ? meaning.doubts() : meaning.notices())
                    .isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"150=4", "150=I", "150=2|20=3", "35=9", "35=j", "35=W", "35=N", "35=AE|856=1", "35=AE|939=1"})
    void someMessagesReportNoTrade(String fields) {
        Meaning meaning = translate(fields);
        assertThat(meaning.notices()).isEmpty();
        assertThat(meaning.refusal()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"442=3", "167=MLEG", "555=2", "35=AE|571=T|1=|54=|552=1|54=1|1=A|752=3"})
    void aSummaryIsNoFill(String fields) {
        assertThat(translate(fields).notices()).singleElement().isInstanceOf(Notice.Spread.class);
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            54=1|31=1;         10 -20
            54=C|31=1;         -10 20
            54=2|31=1;         -10 20
            54=2|31=-1;        10 -20
            """)
    void legsTakeTheirRatioAndTheSidesThatTraded(String fields, String quantities) {
        Notice.Spread spread = (Notice.Spread)
                translate(fields + "|38=50|555=2|600=ACME|623=1|687=50|624=1|637=5|600=CL|623=2|687=100|624=2|637=2")
                        .notices()
                        .getFirst();
        assertThat(spread.legs())
                .extracting(leg -> leg.exactQuantity().toString())
                .containsExactly(quantities.split(" "));
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            32=0.1234567; LastQty (32) 0.1234567 has more than 6 decimals
            32=0;         LastQty (32) '0' is not positive
            31=1E-999999; LastPx (31) '1E-999999' is not a number
            31=1|31=2;    LastPx (31) is both '1' and '2'
            54=8;         Side (54) '8' is not a buy or a sale
            17=;          ExecID (17) is missing
            60=;          TradeDate (75) and TransactTime (60) are both missing
            60=noon;      TransactTime (60) 'noon' is not a time
            75=20260230;  TradeDate (75) '20260230' is not a date
            150=H;        ExecRefID (19) is missing
            150=Z;        ExecType (150) 'Z'
            58=a|oops;    what follows tag 58 is not a field
            35=UCC;       MsgType (35) 'UCC' is not an ExecutionReport
            202=50;       the ACME call or put at 50 names no one option
            167=FUT;      ACME is defined as a stock, not a future
            167=OPT;      names no one option
            167=CORP;     ACME is defined as a stock, not a bond
            167=REPO;     is not an outright trade
            167=CFD;      is not an outright trade
            762=CFD;      SecuritySubType (762) 'CFD' is not an outright trade
            762=Equity Swap;                  SecuritySubType (762)
            55=UST|762=Reverse Repo;          SecuritySubType (762)
            460=3;        Product (460) '3' is not that of an outright trade in ACME
            55=CL|460=2;  Product (460)
            55=UST|460=5; Product (460)
            55=NEW|460=13;                    Product (460)
            55=UST|63=7|64=20260305;          SettlType (63) '7' is not a regular settlement
            63=6;         SettlType (63)
            55=EUR|63=M3; SettlType (63)
            63=0|64=20260318;                 SettlDate (64) '20260318' is not within 14 days
            461=SESTXC;   is not an outright trade
            461=LRSTXD;   is not an outright trade
            461=HESAVC;   is not an outright trade
            55=CL|167=FUT|541=20270422;       no CL future is defined to expire on 2027-04-22
            55=CL|167=FUT|200=202703|205=21;  no CL future is defined with an expiry of 2027-03-21
            55=CL|200=202704|541=20270420;    2027-04 may be the month of that day or of the contract
            55=ES|167=FUT|200=202703|205=19;  no ES future is defined with an expiry of 2027-03-19
            55=BZ|167=FUT|200=202703|205=31;  no BZ future is defined with an expiry of 2027-03-31
            55=CL|200=202705|541=20270322;    CLJ7 expires on 2027-03-22, but is not the contract of 2027-05
            775=1;        BookingType (775) '1' is not an outright trade
            55=CLH7|200=202704|541=20270322;  CLH7 is defined as a future of 2027-02-22
            55=OZNH7 C110|167=OPT|200=202702; OZNH7 C110 is defined as a call
            55=TWO   270319C00300000;         is defined as a call of 2027-03-19 at 150
            55=ACME  270319C00065000;         ACME1 270319C00065000 is defined as
            200=202703|201=1|202=65;          ACME1 270319C00065000 is defined as
            55=SPX   270319C05000000|48=SPXW  270319C05000000; the report names both
            55=EUR/USD|167=FOR|15=USD;        the quantity is in USD, but EUR/USD is booked in EUR
            55=UST|231=1000|854=1;            UST is not held in contracts
            55=UST|854=1;                     QtyType (854) '1' is not units
            55=UST|228=0.4;                   Factor (228) '0.4' is not 1
            231=100;                          ACME is not held in contracts
            55=CLH7|32=2500|9018=31;          NumOfLots (9018) '31' is not the quantity
            167=WAR;      names no one option
            461=RSSXXX;   names no one option
            167=CS|202=5; is said to be both a stock and a call or put
            55=ESH7|461=ESXXXX;               ESH7 is defined as a future, not a stock
            55=ESH7|167=FUT|200=202706;       ESH7 is defined as a future, not a future of 2027-06
            55=ZZ|167=FUT;                    the ZZ future has no maturity
            55=ACME-MAR-C50|201=0|202=50;     is defined as a call of 2027-03-19 at 50, not a put at 50
            200=202703|201=0|202=70;          both ACME-TWIN-1 and ACME-TWIN-2 fit
            167=FUT|200=2027;                 MaturityMonthYear (200) '2027' is not a month
            55=OLD|15=JPY;                    the price is in JPY, but OLD is priced in USD
            55=ZNH7|231=500;                  ContractMultiplier (231) '500' is not that of ZNH7, 1000
            55=ZNH7|854=0|32=2000;            QtyType (854) '0' is not contracts
            15=JPY;                           the price is in JPY, but ACME is priced in USD
            55=NEW|15=GBp;                    the price is in hundredths of GBP, and NEW is not defined
            55=UST|423=9;                     PriceType (423) '9' is not a price per unit
            423=1;                            LastPx (31) is a percentage of par, but ACME is not a bond
            """)
    void whatCanNotBeBookedIsRefusedByNameAndDoubtsItsAccount(String fields, String reason) {
        Meaning meaning = translate(fields);
        assertThat(meaning.refusal()).contains(reason);
        assertThat(meaning.doubts()).extracting(UnbookedReport::account).containsExactly("A");
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            55=VOD|15=GBP|120=USD|119=600|155=1.2; SettlCurrency (120) is USD, and the trade is booked in GBP
            55=VOD|120=USD;                   SettlCurrency (120)
            55=NEW|15=EUR|120=USD;            SettlCurrency (120)
            55=CLH7|120=EUR;                  SettlCurrency (120)
            150=G|19=W|120=EUR;               SettlCurrency (120)
            35=AE|571=T|120=EUR|552=1|54=1|1=A; SettlCurrency (120)
            736=EUR;                          AllocSettlCurrency (736)
            442=3|555=1|600=ACME|624=1|623=1|637=5|675=EUR; LegSettlCurrency (675)
            442=3|120=EUR|555=1|600=ACME|624=1|623=1|637=5; SettlCurrency (120)
            155=1.1;                          SettlCurrFxRate (155)
            119=520;                          SettlCurrAmt (119)
            55=UST|118=520;                   NetMoney (118)
            55=ACME-MAR-C50|118=520;          NetMoney (118)
            55=BP|15=GBX|479=GBP|118=700;     NetMoney (118)
            381=49500;                        GrossTradeAmt (381)
            55=UST|157=30;                    AccruedInterestAmt (159) is missing
            55=UST|158=0.04;                  AccruedInterestAmt (159) is missing
            518=1|519=1|520=5;                ContAmtValue (520)
            237=5;                            TotalTakedown (237)
            238=5;                            Concession (238)
            2640=5;                           CommissionAmount (2640)
            753=2|707=TVAR|708=5|707=CASH|708=9; PosAmt (708)
            55=EUR|192=10|193=20260603;       OrderQty2 (192)
            55=EUR|40=G;                      OrdType (40)
            55=EUR|195=0.01;                  LastForwardPoints (195)
            55=UST|227=0.04;                  RepurchaseRate (227)
            55=UST|921=495|922=500;           StartCash (921)
            55=UST|917=20260310;              EndDate (917)
            55=UST|541=20460215;              MaturityDate (541)
            55=UST|667=202606;                ContractSettlMonth (667)
            454=1|455=GB0007980591|456=4;     SecurityAltID (455)
            541=20270319|201=1|202=50|206=1;  OptAttribute (206)
            55=ACME-MAR-C50|947=EUR;          StrikeCurrency (947)
            55=ESH7 P5500|711=1|311=CLH7;     UnderlyingSymbol (311)
            """)
    void aFieldThatChangesWhatIsOwedAndIsNotBookedIsNamed(String fields, String cause) {
        Meaning meaning = translate("12=1|" + fields);
        assertThat(meaning.notices()).hasSize(1);
        assertThat(meaning.extras().getFirst().flaw())
                .startsWith("the trade is booked, but")
                .contains(cause);
        assertThat(meaning.extras().getFirst().charges()).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "120=USD|155=1|119=495|381=495.00|118=495",
                "12=5|119=500",
                "12=5|119=495",
                "14=30|381=1490|119=1490",
                "55=BP|15=GBX|120=GBP|155=0.01|118=4.95|381=495",
                "55=BP|15=GBX|118=495",
                "55=UST|157=30|159=2|118=497|541=20360215",
                "55=UST|157=30|258=Y",
                "55=EUR|120=USD|119=1|195=0.0001|63=1",
                "55=CLH7|916=20270301|917=20270331|753=1|707=TVAR|708=-50|118=3",
                "55=ACME-MAR-C50|206=1|947=USD|311=ACME|12=2|118=2",
                "55=ESH7 P5500|311=CL",
                "454=1|455=CL|456=8",
                "237=0|238=0.0|192=0|227=0|775=0|155=0|381=0|917=00000000"
            })
    void theSameFieldsAreQuietWhereTheyAgreeWithWhatIsBooked(String fields) {
        assertThat(translate(fields).extras())
                .singleElement()
                .extracting(Extras::flaw)
                .isEqualTo("");
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            167=OPT|200=202703|201=1|202=50;             ''
            55=IBM|167=OPT|200=202703|201=1|202=50;      ''
            55=ES|167=OPT|200=202703|201=1|202=5000;     ''
            167=OPT|200=202703|205=19|201=1|202=50;      ACME-MAR-C50
            167=OPT|200=202703w1|201=1|202=50;           ACME-WK1-C50
            55=ACME-MAR-C50|200=202703|201=1|202=50;     ACME-MAR-C50
            55=OZN|167=OPT|200=202702|201=1|202=110;     OZNG7 C110
            """)
    void aMonthAloneNamesNoOptionThatMayBeAWeeklyOneUnlessTheSessionSaysSo(String fields, String name) {
        session = session.withReports(null, null);
        if (name.isEmpty()) {
            assertThat(translate(fields).refusal()).contains("monthly_options = true");
        } else {
            assertThat(booked(fields).instrument()).isEqualTo(name);
        }
    }

    @Test
    void aTradeThatIsSharedOutDoubtsEachOfItsAccounts() {
        assertThat(translate("35=AE|571=T|1=|552=1|54=1|78=3|79=B|80=4|79=C|80=5|79=D|80=1")
                        .doubts())
                .extracting(UnbookedReport::account)
                .containsExactly("B", "C", "D");
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            35=J|70=AL1|78=2|79=B|80=6|79=C|80=4;                        AL1; B C
            35=J|70=AL1|1=BLOCK|124=1|17=X|78=2|79=B  |80=6|79=C|80=4;   AL1; BLOCK B C
            35=AS|755=R1|70=AL1|78=1|79=B|539=1|524=C|538=24;            R1;  B C
            35=AK|664=C1|70=AL1|453=2|448=B|452=24|448=FIRM|452=1;       C1;  B
            35=AL|1=B;                                                   '';  B
            35=J|70=AL1;                                                 AL1; ''
            35=8|17=X|150=F|54=1|453=2|448=B|452=24|448=C|452=24;        X;   B C
            """)
    void aRejectedMessageOfAnyTypeDoubtsEachAccountThatItNames(String fields, String name, String accounts) {
        List<UnbookedReport> doubts = translate("17=|1=|32=|31=|150=|" + fields).doubts();
        assertThat(doubts).extracting(UnbookedReport::account).containsExactly(accounts.split(" "));
        assertThat(doubts).extracting(UnbookedReport::execId).containsOnly(name);
    }

    @Test
    void rejectedMessagesWithNoNameAreToldApartButTheirResendsAreNot() {
        List<UnbookedReport> first = translate("17=|52=20260303-01:30:00").doubts();
        assertThat(translate("17=|52=20260303-01:31:00").doubts()).isNotEqualTo(first);
        assertThat(translate("17=|52=20260303-01:31:00|122=20260303-01:30:00").doubts())
                .isEqualTo(first);
    }

    @Test
    void aReportWithNoAccountStillLeavesADoubt() {
        assertThat(translate("1=").doubts())
                .containsExactly(new UnbookedReport(
                        "venue",
                        LocalDate.of(2026, 3, 3),
                        "X",
                        "",
                        Side.BUY,
                        "ACME",
                        "Account (1) is missing",
                        new ReportedFigures("ACME", Side.BUY, "", null, 0, Quantity.of(10), 4_950_000_000L)));
    }
}
