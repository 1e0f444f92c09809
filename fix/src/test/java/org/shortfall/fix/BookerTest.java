package org.shortfall.fix;

import static java.time.format.DateTimeFormatter.BASIC_ISO_DATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.fix.Result.DUPLICATE;
import static org.shortfall.fix.Result.IGNORED;
import static org.shortfall.fix.Result.REJECTED;
import static org.shortfall.fix.Result.SAVED;
import static org.shortfall.fix.reports.Texts.wrapped;
import static org.shortfall.model.Decimals.ONE;

import java.lang.reflect.Proxy;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.YearMonth;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.shortfall.client.ClusterDirectory;
import org.shortfall.client.Consistency;
import org.shortfall.client.Seen;
import org.shortfall.client.ShortfallClient;
import org.shortfall.client.ShortfallException;
import org.shortfall.cluster.FixSession;
import org.shortfall.fix.reports.Booker;
import org.shortfall.fix.reports.Texts;
import org.shortfall.model.Alias;
import org.shortfall.model.CutOff;
import org.shortfall.model.Execution;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.Instrument;
import org.shortfall.model.Kind;
import org.shortfall.model.Outcome;
import org.shortfall.model.Rates;
import org.shortfall.model.Side;
import org.shortfall.model.Stated;
import org.shortfall.model.StatementAdjustment;
import org.shortfall.model.SymbolChange;
import org.shortfall.model.Times;
import org.shortfall.model.naming.Maturity;
import org.shortfall.protocol.service.Query;
import org.shortfall.protocol.service.TermsNews;

/** Reports whose meaning depends on what came before, against real nodes. */
class BookerTest extends BookerFixture {
    private static final String LEGS = "31=10|555=2|600=ACME|624=1|687=10|637=50|600=BETA|624=2|687=20|637=20";

    @Test
    void aContractThatWasJustFoundIsFoundAfreshOnceItsTermsOrNamesChange() {
        LocalDate expiry = dayZero.plusDays(40);
        String terms = "|167=OPT|201=1|202=77|541=" + expiry.format(BASIC_ISO_DATE);
        cluster.client.submit(call("FIRST", 77, expiry)).join();
        assertThat(book(report("17=1" + terms))).containsExactly(SAVED);
        assertThat(book(report("17=2" + terms))).containsExactly(SAVED);

        cluster.client.submit(call("TWIN", 77, expiry)).join();
        assertThat(book(report("17=3" + terms))).containsExactly(REJECTED);

        cluster.client.submit(Stated.asEdit(call("TWIN", 78, expiry))).join();
        assertThat(book(report("17=3" + terms))).containsExactly(SAVED);

        assertThat(book(report("17=4|48=XS1"))).containsExactly(SAVED);
        cluster.client.submit(new Alias("BETA", "XS1")).join();
        assertThat(book(report("17=5|48=XS1"))).containsExactly(REJECTED);
        assertFlagged("FIRST 30", "ACME 10");
    }

    @Test
    void chargesAreBookedOnceAndFollowTheirTrade() {
        String charged = report("17=1|12=0.1|13=1|136=2|137=3|139=4|137=0.01|139=1|891=2|118=509");
        assertThat(book(charged, charged)).containsExactly(SAVED, DUPLICATE);
        assertEquity("-9");
        book(capture("571=R|17=1").replace("\00110=000", "\00112=1\001159=2\00110=000"));
        assertEquity("-11");
        book(report("17=2|150=G|19=1|32=20"));
        assertEquity("-11");
        book(report("17=4|150=G|19=3|32=5|12=0.5"), report("17=3|150=G|19=2|12=70"));
        assertEquity("-10.5");
        assertFlagged("ACME 5");
        book(report("17=6|150=G|19=4|32=5|137=0|159=0"));
        assertEquity("-0.5");
        assertHolds("ACME 5");
        book(report("17=5|150=H|19=4|32=5"), charged);
        assertEquity("0");
        assertHolds();
    }

    private String charged(String message, String fields) {
        return message.replace("\00110=000", ("|" + fields + "|10=000").replace('|', '\001'));
    }

    @Test
    void anUndatedCorrectionFindsItsTradeByTheTimeBehindAnAlias() {
        String old = capture("571=R1|17=X|" + at(-1, "12:00:00"));
        String today = capture("571=R1|17=Y|55=BETA|31=20");
        String correction = capture("571=R9|572=R1|487=2|32=9|" + at(-1, "12:00:00"));
        book(old, today);
        book(correction);
        assertHolds("ACME 9", "BETA 10");
        open();
        book(
                capture("571=R1|17=X|" + at(-1, "12:00:00")),
                capture("571=R1|17=Y|55=BETA|31=20"),
                capture("571=R9|572=R1|487=2|32=9|" + at(-1, "12:00:00")));
        assertHolds("ACME 9", "BETA 10");
    }

    @Test
    void aCaptureCanCorrectBackToAnEarlierCorrectionsFigures() {
        String sent = "|52=" + dayZero.format(BASIC_ISO_DATE) + "-12:00:0";
        String first = capture("571=R|17=1|487=2|32=900" + sent + 1);
        book(capture("571=R|17=1"), first, capture("571=R|17=1|487=2|32=150" + sent + 2));
        assertThat(book(first, capture("97=Y|571=R|17=1|487=2|32=900" + sent + 3)))
                .containsOnly(DUPLICATE);
        assertFlagged("ACME 150");
        book(capture("571=R|17=1|487=2|32=900" + sent + 4));
        assertFlagged("ACME 900");
    }

    @Test
    void anEveningsTradeIsTheSameUnderItsOtherDateForAllThatFollows() {
        String evening = at(-1, "23:30:00");
        String next = "75=" + dayZero.format(BASIC_ISO_DATE) + "|" + evening;
        book(report("17=1|" + evening), report("17=2|150=G|19=1|32=9|" + at(-1, "23:40:00")));
        assertThat(book(charged(capture("571=R|17=1|32=9|" + next), "12=5"))).containsExactly(DUPLICATE);
        assertHolds("ACME 9");
        assertEquity("-5");
        book(capture("571=S|572=R|487=1|32=9|" + next));
        assertHolds();
        assertThat(book(report("17=3|" + evening), report("17=3|32=7|" + next))).containsExactly(SAVED, REJECTED);
        assertFlagged("ACME 10");
    }

    @Test
    void aFeeIsTheSameWithAndWithoutItsType() {
        book(report("17=1|136=1|137=5"), charged(capture("571=R|17=1"), "136=1|137=5|139=4"));
        assertEquity("-5");
        assertHolds("ACME 10");
        book(report("17=2|136=1|137=5|139=4"), charged(capture("571=S|17=2"), "136=1|137=7"));
        assertFlagged("ACME 20");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSpreadsChargesAreBookedFromOneFormOnly(boolean isSummaryFirst) {
        String summary = report(
                "17=S|55=PAIR|442=3|31=0|12=10|136=1|137=200|555=2|600=ACME|624=1|623=1|637=50|600=BETA|624=2|623=1|637=20");
        book(isSummaryFirst ? new String[] {summary} : new String[0]);
        book(report("17=1|442=2|12=5"), report("17=2|442=2|55=BETA|54=2|31=20|12=5|136=1|137=200"), summary);
        assertHolds("ACME 10", "BETA -10");
        assertEquity("-210");
    }

    @Test
    void instrumentsAreFetchedInPartsSinceTheWholeMayNotFitInTheHeap() {
        cluster.client
                .submitAll(IntStream.range(0, 12_000)
                        .mapToObj(number -> Instrument.stock("MANY" + number, ONE))
                        .toList())
                .join();
        ShortfallClient tight = (ShortfallClient) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ShortfallClient.class},
                (_, method, args) -> args != null && args.length == 3 && args[1] instanceof Query.Instruments
                        ? CompletableFuture.failedFuture(
                                new ShortfallException(ShortfallException.Reason.UNAVAILABLE, "no room"))
                        : method.invoke(cluster.client, args));
        booker = new Booker(session, tight, new ClusterDirectory(tight, 1));

        assertThat(book(report("17=1|55=MANY11999|31=1|15=EUR"), report("17=2|15=EUR"), report("17=3")))
                .containsExactly(REJECTED, REJECTED, SAVED);
    }

    @Test
    void aCapturesChargesMayStandBeforeItsSides() {
        book(capture("571=R|17=1|12=5"));
        assertEquity("-5");
    }

    @Test
    void netMoneyAloneIsComparedWithTheChargesThatAreBooked() {
        book(
                report("17=1|12=5|118=505"),
                charged(capture("571=R|17=1"), "118=505"),
                report("17=2|150=G|19=1|31=51|118=515"));
        assertHolds("ACME 10");
        book(report("17=3|150=G|19=2|31=51|118=525"));
        assertFlagged("ACME 10");
    }

    @Test
    void netMoneyIsComparedForAStockThatIsDefinedLater() {
        book(report("17=1|55=LATER|118=550"));
        cluster.client.submit(Instrument.stock("LATER", 50 * ONE)).join();
        assertFlagged("LATER 10");
    }

    @Test
    void aRejectedReportsChargesAreAwaitedEvenOnceItsTradeIsBooked() {
        book(report("17=1|12=5|423=9"), report("17=1"));
        assertFlagged("ACME 10");
        book(report("17=1|12=5"), report("17=1|12=5|423=9"));
        assertHolds("ACME 10");
        book(report("17=2"), report("17=2|12=5|423=9"));
        assertFlagged("ACME 20");
    }

    @Test
    void aRejectedReportOfOtherFiguresFlagsThoughItsIdentityIsBooked() {
        book(report("17=1"), report("17=1|423=9"));
        assertHolds("ACME 10");
        book(report("17=1|32=900|423=9"));
        assertFlagged("ACME 10");
    }

    @Test
    void aCorrectionThatNamesNoContractIsReadInItsTradesTerms() {
        book(report("17=1|55=ESH7"), report("17=2|150=G|19=1|55=ES|15=USD|12=0.01|13=2"));
        assertHolds("ESH7 10");
        assertEquity("-250");
        assertThat(book(report("17=3|150=G|19=1|55=|15=EUR"))).containsExactly(REJECTED);
    }

    @ParameterizedTest
    @ValueSource(strings = {"55=", "55=UNDEFINED"})
    void aBustsPriceIsComparedThoughItNamesNoKnownInstrument(String symbol) {
        book(report("17=1"), report("17=2|150=H|19=1|31=9|" + symbol));
        assertFlagged("ACME 10");
    }

    @Test
    void aStockIsNoRootOfAnUndefinedClassOfIt() {
        book(report("17=1|65=PRA"), report("17=2|150=G|19=1"));
        assertHolds("ACME 10");
    }

    @Test
    void aRejectedBustCanBeSentAgainWithNoFigures() {
        book(report("17=1"));
        book(report("17=2|150=H|19=1|32=4"));
        book(report("17=2|150=H|19=1|55=|32=|31="));
        assertHolds();
    }

    @Test
    void aBustThatStatesTheCorrectedFiguresMayComeFirst() {
        book(report("17=3|150=H|19=1|32=9"));
        book(report("17=1"));
        book(report("17=2|150=G|19=1|32=9"));
        assertHolds();
    }

    @Test
    void chargesWaitWithTheirTrade() {
        book(report("17=1|55=LATE|12=4"));
        assertEquity("0");
        cluster.client.submit(Instrument.stock("LATE", 50 * ONE)).join();
        assertEquity("-4");
    }

    @ParameterizedTest
    @ValueSource(strings = {"12=4|13=6", "12=4|479=XYZ", "118=520", "120=EUR|119=450"})
    void chargesThatAreNotKnownExactlyFlagTheBookedTrade(String fields) {
        book(report("17=1|" + fields));
        assertFlagged("ACME 10");
    }

    @ParameterizedTest
    @ValueSource(strings = {"32=4", "55=BETA", "31=51"})
    void aBustThatMisstatesItsTradeUndoesNothingInEitherOrder(String fields) {
        assertThat(book(report("17=1"), report("17=2|150=H|19=1|" + fields))).containsExactly(SAVED, REJECTED);
        assertFlagged("ACME 10");
        open();
        book(report("17=2|150=H|19=1|" + fields));
        book(report("17=1"));
        assertFlagged("ACME 10");
    }

    @Test
    void anAmendmentWithNoDateThatFitsSeveralOldTradesIsRejected() {
        book(report("17=1|" + at(-2, "12:00:00")), report("17=1|" + at(-1, "12:00:00")));
        assertThat(book(report("17=2|150=G|19=1|32=6|" + at(1, "00:00:00")))).containsExactly(REJECTED);
        assertFlagged("ACME 20");
    }

    @Test
    void aBareRootLeavesATradeInItsContract() {
        book(report("17=1|55=ESH7"), report("17=2|150=G|19=1|55=ES|32=7"));
        assertHolds("ESH7 7");
        book(report("17=3|150=H|19=2|55=ES|32=7"));
        assertHolds();
    }

    @Test
    void correctionsThatRepeatTheTradesTimeStandInTheOrderOfSendingAndAreFlagged() {
        String sent = at(0, "12:00:05").replace("60=", "|52=");
        book(
                capture("571=R|17=E|34=1" + sent),
                capture("571=R|17=E|487=2|32=900|34=2" + sent),
                capture("571=R|17=E|487=2|32=150|34=3" + sent));
        assertFlagged("ACME 150");
    }

    @Test
    void aCorrectedCapturesNewExecIdNamesItsTrade() {
        book(capture("571=R1|17=E1"), capture("571=R2|487=2|572=R1|17=E2|32=20"));
        assertThat(load("E2", 0, Side.BUY, "ACME", 20, 50)).isEqualTo(Outcome.DUPLICATE);
        assertHolds("ACME 20");
    }

    @Test
    void aWrappedTradeIsKnownByItsExecIdInEitherOrder() {
        book(Texts.wrapped(report("17=7:TN0000001")));
        assertThat(load("7:TN0000001", 0, Side.BUY, "ACME", 10, 50)).isEqualTo(Outcome.DUPLICATE);
        load("7:TN0000002", 0, Side.BUY, "ACME", 10, 50);
        assertThat(book(Texts.wrapped(report("17=7:TN0000002")))).containsExactly(DUPLICATE);
        book(Texts.wrapped(report("17=9|150=H|19=TN0000002")));
        assertHolds("ACME 10");
    }

    @Test
    void aSpreadsLegsAreKnownByTheirSummarysExecId() {
        declare("summaries");
        book(report("17=S|442=3|" + LEGS));
        assertThat(load("S", 0, Side.BUY, "ACME", 10, 50)).isEqualTo(Outcome.DUPLICATE);
        assertThat(load("S", 0, Side.SELL, "BETA", 20, 20)).isEqualTo(Outcome.DUPLICATE);
        assertHolds("ACME 10", "BETA -20");
        book(report("17=B|150=H|19=S"));
        assertFlagged("ACME 10", "BETA -20");
        open();
        load("S", 0, Side.BUY, "ACME", 10, 50);
        book(report("17=S|442=3|" + LEGS));
        assertFlagged("ACME 10");
    }

    @Test
    void anExecIdInUtf8IsKnownAsAFileSpellsItAndAsEarlierReleasesSavedIt() {
        load("\u00c3\u00a9-old", 0, Side.BUY, "ACME", 10, 50);
        load("\u00e9-file", 0, Side.BUY, "ACME", 10, 50);
        assertThat(book(report("17=\u00c3\u00a9-old"), report("17=\u00c3\u00a9-file")))
                .containsOnly(DUPLICATE);
        assertHolds("ACME 20");
    }

    @Test
    void anEveningTradeIsBookedOnceUnderEitherDate() {
        book(report("17=1"));
        assertThat(load("1", 1, Side.BUY, "ACME", 10, 50)).isEqualTo(Outcome.DUPLICATE);
        assertThat(load("2", 1, Side.BUY, "ACME", 10, 50)).isEqualTo(Outcome.SAVED);
        assertThat(book(report("17=2"))).containsExactly(DUPLICATE);
        assertHolds("ACME 20");
    }

    @Test
    void aTradeThatIsSentAgainForAnotherAccountFlagsBoth() {
        String first = account;
        book(report("17=MOVED"));
        open();
        book(report("17=MOVED|97=Y"));
        assertFlagged("ACME 10");
        assertThat(cluster.margin(first).incomplete()).isTrue();
    }

    @Test
    void aRejectedAmendmentsDoubtIsEndedByNoTrade() {
        book(report("17=1"), report("17=1|150=H"));
        assertFlagged("ACME 10");
        open();
        book(report("17=2|150=H"), report("17=2|" + at(1, "00:00:00")));
        assertFlagged("ACME 10");
    }

    @ParameterizedTest
    @ValueSource(strings = {"150=H", "150=G|32=5"})
    void anAmendmentUnderItsTradesOwnExecIdIsRejectedByName(String fields) {
        book(report("17=1"));
        assertThat(booker.book(List.of(report("17=1|19=1|" + fields))).join())
                .singleElement()
                .satisfies(settled -> assertThat(settled.reason()).contains("is the report's own"));
        assertFlagged("ACME 10");
    }

    @Test
    void aBustThatNamedNoAccountFlagsTheTradeThatFollowsIt() {
        book(report("17=B|150=H|19=STRAY|1="));
        book(report("17=STRAY"));
        assertFlagged("ACME 10");
    }

    @Test
    void aDismissalSilencesNoLaterSummaryOfItsOrder() {
        declare("summaries");
        book(report("17=S1|442=3"));
        dismissAll();
        assertHolds();
        book(report("17=S2|442=3"));
        assertFlagged();
    }

    @Test
    void aDismissedReportIsNotBookedWhenItComesAgain() {
        book(report("17=1|15=EUR"));
        dismissAll();
        book(report("17=1"));
        assertFlagged();
    }

    private static Instrument call(String name, long strike, LocalDate expiry) {
        return new Instrument(
                name, Kind.CALL, ONE, 1, "ACME", strike * ONE, expiry, 0, Rates.DEFAULT, 0, "USD", "main");
    }

    @ParameterizedTest
    @CsvSource({"31=", "31=-1", "15=JPY", "167=FUT", "54=8", "60=noon", "32=0.0000001", "150=Z"})
    void aRejectedReportFlagsItsAccountUntilItIsBooked(String flaw) {
        assertThat(book(report("17=1"), report("17=2|" + flaw), report("17=3")))
                .containsExactly(SAVED, REJECTED, SAVED);
        assertThat(cluster.margin(account).incomplete()).isTrue();
        assertThat(book(report("17=2"))).containsExactly(SAVED);
        assertHolds("ACME 30");
    }

    @Test
    void aReportThatANodeTurnsAwaySpoilsNoOther() {
        List<Booker.Settled> settled =
                booker.book(List.of(report("17=1"), report("17=2|75=21000101"))).join();
        assertThat(settled.getLast().reason()).contains("trade date 2100-01-01 is more than 4 days ahead");
        assertThat(positions(account)).containsExactly("ACME 10");
        assertThat(cluster.margin(account).incomplete()).isTrue();
    }

    @Test
    void anOptionIsFoundByAnUnpaddedSymbolAndByItsUnderlyingsNewOne() {
        LocalDate expiry = dayZero.plusYears(1);
        String terms = expiry.format(BASIC_ISO_DATE).substring(2) + "P00040000";
        String osi = "OLD   " + terms;
        cluster.client
                .submitAll(List.of(
                        Instrument.stock("OLD", 50 * ONE),
                        new Instrument(
                                osi, Kind.PUT, ONE, 100, "OLD", 40 * ONE, expiry, 0, Rates.DEFAULT, 0, "USD", "main"),
                        new SymbolChange("OLD", "NEW")))
                .join();

        assertThat(book(report("17=1|31=1|55=OLD" + terms))).containsExactly(SAVED);
        restart();
        assertThat(book(report("17=2|31=1|55=NEW|201=0|202=40|541=" + expiry.format(BASIC_ISO_DATE))))
                .containsExactly(SAVED);
        assertHolds(osi + " 20");
    }

    @Test
    void aCurrencyPairIsBookedOnlyIfItsQuantityIsOfTheFirstCurrency() {
        cluster.client
                .submitAll(List.of(
                        new Instrument("EUR", Kind.FX, ONE, 1, null, 0, null, 0, Rates.DEFAULT, 0, "USD", "main"),
                        new Alias("EUR", "EUR/USD")))
                .join();
        String pair = "55=EUR/USD|167=FOR|31=1|";
        assertThat(book(report(pair + "17=1|15=EUR"), report(pair + "17=2|15=USD")))
                .containsExactly(SAVED, REJECTED);
        assertFlagged();
        assertThat(cluster.client
                        .query(1, new Query.Detail(account, 10), Consistency.CONFIRMED)
                        .join()
                        .value()
                        .cash()
                        .get("EUR"))
                .isEqualByComparingTo("10");
    }

    @Test
    void anOptionIsFoundAsSoonAsItIsDefined() {
        LocalDate expiry = dayZero.plusYears(1);
        String terms = "167=OPT|201=1|31=1|541=" + expiry.format(BASIC_ISO_DATE);
        for (int strike : List.of(55, 60)) {
            cluster.client
                    .submit(new Instrument(
                            "C" + strike,
                            Kind.CALL,
                            ONE,
                            100,
                            "ACME",
                            strike * ONE,
                            expiry,
                            0,
                            Rates.DEFAULT,
                            1000,
                            "USD",
                            "main"))
                    .join();
            assertThat(book(report(terms + "|17=" + strike + "|202=" + strike))).containsExactly(SAVED);
        }
        assertHolds("C55 10", "C60 10");
    }

    @Test
    void aBustWithNoTradeDateFindsItsTradeAfterMidnightAndNoLaterOne() {
        String bust = report("17=2|150=H|19=1|" + at(0, "00:03:00"));
        assertThat(book(report("17=1|" + at(-1, "23:58:00")), bust)).containsExactly(SAVED, SAVED);
        assertHolds();
        restart();
        assertThat(book(report("17=1|32=7"), bust)).containsExactly(SAVED, DUPLICATE);
        assertThat(book(report("17=3|150=G|19=1|32=6|" + at(1, "00:00:00")))).containsExactly(SAVED);
        assertHolds("ACME 6");
    }

    @ParameterizedTest
    @CsvSource({
        "priced one two, false",
        "one two priced, false",
        "bare one two, false",
        "bare one two, true",
        "one two bare, true",
        "one priced two, false",
        "priced unmarked1 unmarked2, false",
        "unmarked1 unmarked2 priced, false",
        "bare unmarked1 unmarked2, false"
    })
    void theLegsOfASpreadAreBookedOnceInWhateverFormTheyCome(String forms, boolean restarts) {
        for (int copy = 0; copy < 2; copy++) {
            for (String form : forms.split(" ", -1)) {
                book(inForm(form));
                if (restarts) {
                    restart();
                }
            }
            assertHolds("ACME 10", "BETA -20");
            restart();
        }
    }

    @ParameterizedTest
    @CsvSource({
        "priced one two",
        "one two priced",
        "one priced two",
        "priced unmarked1 unmarked2",
        "unmarked1+unmarked2 priced",
        "unmarked1 priced unmarked2"
    })
    void aRestartBetweenTheFormsOfASpreadDoublesNothingAndFlagsNobody(String forms) {
        for (String between : forms.split(" ", -1)) {
            book(Stream.of(between.split("[+]", -1)).map(this::inForm).toArray(String[]::new));
            restart();
        }
        assertHolds("ACME 10", "BETA -20");
        book(Stream.of(forms.split("[ +]", -1)).map(this::inForm).toArray(String[]::new));
        assertHolds("ACME 10", "BETA -20");
    }

    @Test
    void twoCopiesOfAnOrderThatStartAtDifferentFillsRaiseNoDoubt() {
        book(report("17=1"), report("17=2"));
        restart();
        book(report("17=3"), report("17=2"), report("17=1"));
        assertHolds("ACME 30");
    }

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true"})
    void aTradeIdTiesExecutionReportsAndCapturesAlike(boolean firstIsReport, boolean secondIsReport) {
        String first = firstIsReport ? report("17=E|1003=T") : capture("571=1|1003=T");
        assertThat(book(first, first)).containsExactly(SAVED, DUPLICATE);
        assertHolds("ACME 10");
        restart();
        assertThat(book(secondIsReport ? report("17=F|1003=T") : capture("571=2|1003=T"), report("17=G|1003=U")))
                .containsExactly(REJECTED, SAVED);
        assertFlagged("ACME 20");
    }

    @Test
    void aSummaryAndItsLegsMayShareATradeId() {
        book(
                report("17=S|1003=T|442=3|" + LEGS),
                report("17=1|1003=T|442=2"),
                report("17=2|1003=T|442=2|55=BETA|54=2|32=20|31=20"));
        assertHolds("ACME 10", "BETA -20");
    }

    @ParameterizedTest
    @CsvSource({
        "764=CFD,",
        "607=13,",
        "587=7,",
        "588=20990101,",
        ",762=Repo",
        ",460=13",
        ",63=7",
        ",64=20990101",
    })
    void aSummaryIsRejectedIfItOrALegIsNoPlainTrade(@Nullable String ofLeg, @Nullable String ofSummary) {
        declare("summaries");
        String legs = ofLeg == null ? ofSummary + "|" + LEGS : LEGS.replace("637=50", "637=50|" + ofLeg);
        assertThat(book(report("17=S|442=3|" + legs))).containsExactly(REJECTED);
        assertFlagged();
        book(report("17=S|442=3|762=Pair|460=5|63=0|" + LEGS.replace("637=50", "637=50|607=5|587=2")));
        assertThat(positions(account)).containsExactlyInAnyOrder("ACME 10", "BETA -20");
    }

    @ParameterizedTest
    @CsvSource({"0, 00:00, true", "0, 15:00, true", "-1, 21:00, false"})
    void aTradeWithNoTimeFlagsAnAccountWhoseCutOffIsOnItsDate(int day, LocalTime time, boolean flagged) {
        long cutOffNs = Times.toNs(dayZero.plusDays(day).atTime(time).toInstant(ZoneOffset.UTC));
        bookStatementThatAgrees(cutOffNs);
        String date = dayZero.format(BASIC_ISO_DATE);
        assertThat(book(report("17=1|60=|75=" + date + "|52=" + date + "-22:00:00")))
                .containsExactly(SAVED);
        assertThat(positions(account)).containsExactly("ACME 10");
        assertThat(cluster.margin(account).incomplete()).isEqualTo(flagged);
    }

    /** The trade is from noon, and the statement from 16:00. Only an amendment's own TransactTime can show that it came later. */
    @ParameterizedTest
    @CsvSource({
        "H, 17:00:00, false",
        "H, 12:00:00, true",
        "H, , true",
        "G, 17:00:00, false",
        "G, 12:00:00, true",
        "G, , true"
    })
    void anAmendmentIsNotPlacedAgainstACutOffByItsSending(String type, @Nullable String time, boolean flagged) {
        book(report("17=1"));
        long cutOffNs = Times.toNs(dayZero.atTime(16, 0).toInstant(ZoneOffset.UTC));
        bookStatementThatAgrees(cutOffNs);

        String date = dayZero.format(BASIC_ISO_DATE);
        String made = time == null ? "60=" : at(0, time);
        assertThat(book(report("17=2|19=1|150=%s|75=%s|52=%s-18:00:00|%s".formatted(type, date, date, made))))
                .containsExactly(SAVED);

        assertThat(cluster.margin(account).reasons())
                .extracting(reason -> reason.cause().label())
                .containsExactlyElementsOf(flagged ? List.of("bust_after_statement") : List.of());
    }

    private void bookStatementThatAgrees(long cutOffNs) {
        cluster.client.submit(new CutOff(account, cutOffNs, true)).join();
        cluster.client
                .submit(new StatementAdjustment(
                        account, cutOffNs, Integer.MAX_VALUE, 1, 0, true, List.of(), List.of(), "ann", "it agrees"))
                .join();
    }

    private String inForm(String form) {
        return report(
                switch (form) {
                    case "priced" -> "17=S|55=[N/A]|442=3|" + LEGS;
                    case "bare" -> "17=S|55=[N/A]|442=3";
                    case "one" -> "17=1|442=2";
                    case "two" -> "17=2|442=2|55=BETA|54=2|32=20|31=20";
                    case "unmarked1" -> "17=1";
                    default -> "17=2|55=BETA|54=2|32=20|31=20";
                });
    }

    @Test
    void aSpreadWithNoOrderIsBookedOnce() {
        book(report("17=S|37=|442=3|" + LEGS), report("17=1|37=|442=2"), sale("17=2|37=|442=2|32=20"));
        assertHolds("ACME 10", "BETA -20");
    }

    @Test
    void aLegForAnotherAccountIsBookedOnlyFromItsOwnReport() {
        declare("summaries");
        String other = account + "b";
        cluster.buyer(session, other);
        assertThat(book(report("17=S|442=3|" + LEGS.replace("637=50", "637=50|539=1|524=" + other + "|538=24"))))
                .containsExactly(REJECTED);
        assertFlagged();
        assertThat(cluster.margin(other).incomplete()).isTrue();
        dismissAll();
        declare("both");
        book(report("17=1|442=2|1=" + other), inForm("two"));
        assertHolds("BETA -20");
        assertThat(positions(other)).containsExactly("ACME 10");
    }

    @Test
    void aCaptureIsKnownByItsExecId() {
        assertThat(book(
                        capture("571=1|17=2"),
                        capture("571=2|17=1|32=7|" + at(0, "12:00:01")),
                        capture("571=3|17=2|570=Y"),
                        capture("571=4|572=3|17=2"),
                        report("17=2")))
                .containsExactly(SAVED, SAVED, DUPLICATE, DUPLICATE, DUPLICATE);
        assertHolds("ACME 17");
        restart();
        book(capture("571=5|572=4|17=9|487=1"));
        assertHolds("ACME 7");
        book(capture("571=6|17=1|487=1|32=7"));
        assertHolds();
    }

    @ParameterizedTest
    @CsvSource({"571=2|17=E|32=90", "571=2|572=1|17=F", "571=1|17=F", "571=2|570=Y", "571=2|572=1"})
    void aCaptureThatMayRepeatATradeOrContradictsItIsRejected(String second) {
        assertThat(book(capture("571=1|17=E"), capture(second))).containsExactly(SAVED, REJECTED);
        assertFlagged("ACME 10");
    }

    @ParameterizedTest
    @CsvSource({"17=F, true", "17=F, false", "17=, true"})
    void aCaptureThatRepeatsATradeIdUnderAnotherNameIsRejected(String execId, boolean restarts) {
        String first = capture("571=1|17=E|1003=T");
        if (restarts) {
            book(first);
            restart();
        }
        assertThat(book(restarts ? report("150=0") : first, capture("571=2|1003=T|" + execId)))
                .endsWith(REJECTED);
        assertFlagged("ACME 10");
    }

    @Test
    void aTradeIdMayComeAgainWithItsExecIdOrInAnotherInstrument() {
        assertThat(book(
                        capture("571=1|17=E|1003=T"),
                        capture("571=2|17=E|1003=T"),
                        capture("571=3|17=F|1003=T|55=BETA|31=20"),
                        capture("571=4|17=T|1003=U")))
                .containsExactly(SAVED, DUPLICATE, SAVED, SAVED);
        assertHolds("ACME 20", "BETA 10");
    }

    @Test
    void aCaptureThatWasSavedUnderItsReportIdIsNotBookedAgain() {
        ExecutionId id = new ExecutionId(session.source(), dayZero, "T1", account, Side.BUY);
        long noonNs = Times.toNs(dayZero.atTime(12, 0).toInstant(ZoneOffset.UTC));
        cluster.client
                .submit(new Execution(id, "", "ACME", 10, 50 * ONE, noonNs))
                .join();
        assertThat(book(capture("571=T1|17=E"))).containsExactly(REJECTED);
        assertFlagged("ACME 10");
    }

    @Test
    void aCancelThatNamesTwoTradesFlagsItsAccount() {
        book(capture("571=1|17=E"), capture("571=2|17=F"), capture("571=3|572=1|17=F|487=1"));
        assertFlagged("ACME 10");
    }

    @ParameterizedTest
    @CsvSource({"1=, true", "1=, false", "1=OTHER, true", "1=OTHER, false", "1=|54=, false"})
    void aBustThatDoesNotNameItsTradesAccountFlagsThatAccount(String fields, boolean inOneBatch) {
        String trade = report("17=T" + account);
        String bust = "17=B" + account + "|150=H|19=T" + account;
        if (!inOneBatch) {
            book(trade);
            restart();
        }
        book(inOneBatch ? trade : report("150=0"), report(bust + "|" + fields));
        assertFlagged("ACME 10");
        book(report(bust));
        assertHolds();
    }

    @ParameterizedTest
    @CsvSource({"USD, false", "JPY, true"})
    void aFillThatWaitsForItsInstrumentIsCheckedForItsCurrency(String currency, boolean flagged) {
        assertThat(book(report("17=1|55=N" + account + "|15=" + currency))).containsExactly(SAVED);
        cluster.client.submit(Instrument.stock("N" + account, 50 * ONE)).join();
        assertThat(positions(account)).containsExactly("N" + account + " 10");
        assertThat(cluster.margin(account).incomplete()).isEqualTo(flagged);
    }

    @Test
    void aSummaryIsCorrectedAndBustedLegByLeg() {
        declare("summaries");
        assertThat(book(
                        report("17=S|442=3|" + LEGS),
                        report("17=C|150=G|19=S|442=3|"
                                + LEGS.replace("687=20", "687=15").replace("31=10", "31=20"))))
                .containsExactly(SAVED, SAVED);
        assertHolds("ACME 10", "BETA -15");
        assertThat(book(report("17=B|150=H|19=S|442=3|31="))).containsExactly(SAVED);
        assertHolds();
    }

    @Test
    void aSummarysBustWhoseLegsHaveNoPricesMustNameItsInstruments() {
        declare("summaries");
        cluster.client.submit(Instrument.stock("OTHER", ONE)).join();
        book(report("17=S|442=3|" + LEGS));

        assertThat(book(report("17=B|150=H|19=S|442=3|31=|555=2|600=ACME|600=OTHER")))
                .doesNotContain(SAVED);
        assertFlagged("ACME 10", "BETA -20");
        assertThat(book(report("17=C|150=H|19=S|442=3|31=|555=2|600=BETA|600=ACME")))
                .containsExactly(SAVED);
    }

    @ParameterizedTest
    @ValueSource(strings = {"600=UNLISTED|600=UNHEARD", "600=CL|609=FUT|600=CL|609=FUT", "600=ACME|600=CLH7"})
    void soMustOneWhoseLegsAreNotDefined(String legs) {
        declare("summaries");
        book(report("17=S|442=3|" + LEGS));

        book(report("17=B|150=H|19=S|442=3|31=|555=2|" + legs));

        assertFlagged("ACME 10", "BETA -20");
    }

    @ParameterizedTest
    @ValueSource(strings = {"600=ES", "600=ES|609=FUT", "600=ESH7"})
    void itMayNameALegByItsRoot(String leg) {
        declare("summaries");
        book(report("17=S|442=3|31=1|555=2|600=ESH7|624=1|623=1|637=51|600=ACME|624=2|623=1|637=50"));

        book(report("17=B|150=H|19=S|442=3|31=|555=2|" + leg + "|600=ACME"));

        assertHolds();
    }

    @Test
    void aWrappedBustNamesItsTradeByTheEndOfItsExecId() {
        String future = "55=ES|107=ESH7|167=FUT|150=2|";
        assertThat(book(
                        wrapped(report(future + "17=64:M:101TN0000007")),
                        wrapped(report(future + "17=64:M:102TN0000008|32=3")),
                        wrapped(report("35=BZ")),
                        wrapped(report(future + "17=64:M:103TN0000007|20=1|19=TN0000007"))))
                .containsExactly(SAVED, SAVED, IGNORED, SAVED);
        assertHolds("ESH7 3");
    }

    @Test
    void tradeCapturesAreBookedReplacedAndCancelled() {
        assertThat(book(capture("571=T1|487=0"), capture("571=T2|487=2|572=T1|32=8"), capture("571=U1|32=100")))
                .containsOnly(SAVED);
        assertHolds("ACME 108");
        assertThat(book(capture("571=T3|487=1|572=T2|32=8"), capture("571=U1|487=2|32=90")))
                .containsOnly(SAVED);
        assertHolds("ACME 90");
        assertThat(book(capture("571=U1|856=6|32=90"))).containsOnly(SAVED);
        assertHolds();
    }

    @Test
    void theCaptureOfATradeThatWasReportedIsARepeat() {
        assertThat(book(report("17=E"), capture("571=T1|17=E"))).containsExactly(SAVED, DUPLICATE);
        assertHolds("ACME 10");
        assertThat(book(capture("571=T2|487=1|572=T1|17=E"))).containsExactly(SAVED);
        assertHolds();
    }

    @ParameterizedTest
    @CsvSource({
        "167=CS|15=USD, STOCK, false",
        "167=CORP, STOCK, true",
        "167=CORP|854=0|15=USD, BOND, false",
        "854=1, BOND, true",
        "167=CORP|231=1000, BOND, true",
        "231=50.0|15=USD, FUTURE, false",
        "231=5|15=USD, FUTURE, true"
    })
    void aFillThatWaitsForItsInstrumentIsCheckedForItsKindAndUnits(String fields, String kind, boolean flagged) {
        String name = "N" + account;
        assertThat(book(report("17=1|55=" + name + "|" + fields))).containsExactly(SAVED);
        cluster.client
                .submit(new Instrument(
                        name,
                        Kind.valueOf(kind),
                        50 * ONE,
                        kind.equals("FUTURE") ? 50 : 1,
                        null,
                        0,
                        null,
                        kind.equals("FUTURE") ? ONE : 0,
                        Rates.DEFAULT,
                        0,
                        "USD",
                        "main"))
                .join();
        assertThat(positions(account)).containsExactly(name + " 10");
        assertThat(cluster.margin(account).incomplete()).isEqualTo(flagged);
    }

    @Test
    void aSecurityIdThatNamesAnotherInstrumentIsRejected() {
        cluster.client
                .submitAll(List.of(new Alias("ACME", "US0000000001"), new Alias("BETA", "US0000000002")))
                .join();
        assertThat(book(report("17=1|48=US0000000001"), report("17=2|48=US0000000009"), report("17=3|48=US0000000002")))
                .containsExactly(SAVED, SAVED, REJECTED);
        assertFlagged("ACME 20");
    }

    @Test
    void eachSideThatNamesAnAccountIsBooked() {
        String other = account + "b";
        cluster.buyer(session, other);
        String trade = "35=AE|55=ACME|32=10|31=50|" + at(0, "12:00:00");
        assertThat(book(
                        Texts.message(trade, "571=1|552=2|54=1|1=" + account + "|54=2|453=1|448=" + other + "|452=24"),
                        Texts.message(trade, "571=2|552=2|54=2|453=1|448=THEM|452=17|54=1|1=" + account)))
                .containsOnly(SAVED);
        assertHolds("ACME 20");
        assertThat(positions(other)).containsExactly("ACME -10");
    }

    private static FixSession sessionOf(String source, @Nullable Map<String, BigDecimal> scales) {
        return new FixSession(source, "4.4", "V", "SHORTFALL", null, null, null, null, null, null, scales, null);
    }

    @ParameterizedTest
    @CsvSource({"1=, true", "1=, false", "1=OTHER, true", "1=OTHER, false"})
    void aStrayBustFlagsTheAccountThatGetsItsTradeByAnyRoute(String fields, boolean isFromAFile) {
        book(report("17=B" + account + "|150=H|19=T" + account + "|" + fields));
        restart();
        if (isFromAFile) {
            load("T" + account, 0, Side.BUY, "ACME", 10, 50);
        } else {
            book(report("17=T" + account));
        }
        assertFlagged("ACME 10");
        book(report("17=B" + account + "|150=H|19=T" + account));
        assertHolds();
    }

    @ParameterizedTest
    @CsvSource({"000123,123", "123,000123", "0123,000123"})
    void anExecIdThatHasLostItsLeadingZerosFlagsItsAccount(String first, String again) {
        book(report("17=" + first), report("17=0124|32=7"), report("17=125"), report("17=1230"));
        assertHolds("ACME 37");
        book(report("17=" + again));
        assertFlagged("ACME 47");
    }

    @Test
    void soDoesOneWhoseTwinIsBusted() {
        book(report("17=000123"), report("17=000124|150=H|19=000123"));
        assertHolds();
        book(report("17=123"));
        assertFlagged("ACME 10");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "09:10:07.250",
                "09:00:05.251",
                "09:10:07",
                "09:00:05.250",
                "09:00:05",
                "09:10:00",
                "12:00:45.100"
            })
    void twoSourcesEqualTradesAreFlaggedWhateverTheirTimes(String time) {
        book(report("17=1|" + at(-1, "12:00:05.250")));
        restart(sessionOf("other", null));
        book(report("17=1|" + at(-1, time)));
        assertFlagged("ACME 20");
    }

    @Test
    void aTradeThatIsCorrectedToAnotherSourcesFiguresFlagsItsAccount() {
        book(report("17=1|31=51"));
        restart(sessionOf("other", null));
        book(report("17=1|31=50"));
        assertHolds("ACME 20");
        book(report("17=2|150=G|19=1|31=51"));
        assertFlagged("ACME 20");
    }

    @Test
    void oneTradeUnderTwoSourcesFlagsItsAccount() {
        book(report("17=1"), report("17=2"), report("17=3"));
        restart(sessionOf("other", null));
        book(report("17=1|32=7"), report("17=2|31=51"), report("17=4"));
        assertHolds("ACME 57");
        book(report("17=3"));
        assertFlagged("ACME 67");
        book(report("17=5|150=H|19=3"));
        dismissAll();
        assertHolds("ACME 57");
    }

    @ParameterizedTest
    @CsvSource({"0, 12:00:30, 0, true", "0, 12:00:00, 1, true", "-1, 12:00:00, 0, false"})
    void aCopyUnderAnotherSourceIsFlaggedThoughItsTimeOrItsDateDiffers(
            int day, String time, int copysDay, boolean isFlagged) {
        restart(sessionOf("other", null));
        book(report("17=1|" + at(day, time)));
        load("1", copysDay, Side.BUY, "ACME", 10, 50);
        assertThat(cluster.margin(account).incomplete()).isEqualTo(isFlagged);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "|12=5|13=3"})
    void equalSpreadsAtTwoVenuesAreTwoTrades(String commission) {
        declare("summaries");
        book(summary("17=S1|37=O" + commission));
        restart(sessionOf("other", null).withReports("summaries", null));
        book(summary("17=S2|37=O" + commission));
        assertHolds("ACME 20", "BETA -20");
    }

    @Test
    void aFileUnderAnotherSourceIsComparedWithATradesOtherNames() {
        restart(sessionOf("other", null));
        book(wrapped(report("17=64:M:101TN0000007")));
        load("64:M:101TN0000007", 0, Side.BUY, "ACME", 10, 50);
        assertFlagged("ACME 20");
    }

    @ParameterizedTest
    @CsvSource({"55=, true", "55=, false", "55=ES, true", "55=ES, false"})
    void aCorrectionThatComesBeforeItsTradeIsScaledInItsTerms(String symbol, boolean inOneBatch) {
        restart(sessionOf(session.source(), Map.of("ESH7", new BigDecimal("0.01"))));
        String first = report("17=C|150=G|19=1|32=1|31=4800|" + symbol);
        String second = report("17=D|150=G|19=C|32=2|31=4900|" + symbol);
        if (!inOneBatch) {
            assertThat(book(second, first)).containsOnly(REJECTED);
            assertFlagged();
        }
        String trade = report("17=1|55=ESH7|32=1|31=5000");
        book(inOneBatch ? new String[] {second, first, trade} : new String[] {trade});
        assertHolds("ESH7 2");
        assertEquity("100");
    }

    @Test
    void aReportIsReadWithTermsThatOnlyTheLeaderHasApplied() {
        String name = "N" + account;
        cluster.client.submit(Instrument.stock(name, 50 * ONE)).join();
        ShortfallClient lagging = (ShortfallClient) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ShortfallClient.class},
                (_, method, args) -> args != null
                                && args.length == 3
                                && args[1] instanceof Query.TermsSince(long since)
                                && since > 0
                                && args[2] != Consistency.CONFIRMED
                        ? CompletableFuture.completedFuture(
                                new Seen<>(new TermsNews(since, List.of(), true), cluster.client.token()))
                        : method.invoke(cluster.client, args));
        booker = new Booker(session, lagging, new ClusterDirectory(lagging, 1));
        assertThat(book(report("17=1|55=" + name))).containsExactly(SAVED);
        cluster.client.submit(new Alias("BETA", "X" + account)).join();
        assertThat(book(report("17=2|55=" + name + "|48=X" + account))).containsExactly(REJECTED);
    }

    @Test
    void plainFillsWaitForNoQuestionAndAreReadAgainIfTheInstrumentsHaveChanged() {
        AtomicInteger questions = new AtomicInteger();
        ShortfallClient counting = (ShortfallClient) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {ShortfallClient.class}, (_, method, args) -> {
                    questions.addAndGet(method.getName().startsWith("query") ? 1 : 0);
                    return method.invoke(cluster.client, args);
                });
        booker = new Booker(session, counting, new ClusterDirectory(counting, 1));
        for (int i = 0; i < 3; i++) {
            book(report("17=first" + i));
        }
        questions.set(0);
        String otherName = "|48=X" + account;

        assertThat(book(report("17=1|1003=T1|12=2" + otherName), report("17=2|150=0"), report("17=3|1003=T1")))
                .containsExactly(SAVED, Result.IGNORED, REJECTED);
        assertThat(questions).hasValue(0);
        cluster.client.submit(new Alias("BETA", "X" + account)).join();
        assertThat(book(report("17=4"), report("17=5" + otherName))).containsExactly(SAVED, REJECTED);
        assertFlagged("ACME 50");
    }

    private String summary(String fields) {
        return report(
                "55=PAIR|442=3|31=0|" + fields + "|555=2|600=ACME|624=1|623=1|637=50|600=BETA|624=2|623=1|637=20");
    }

    private String unpriced(String fields) {
        return summary(fields).replaceAll("637=\\d+\001", "");
    }

    private String sale(String fields) {
        return report("55=BETA|54=2|31=20|" + fields);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSummaryWithNoLegPricesAndItsLegsAreChargedOnce(boolean isSummaryFirst) {
        book(isSummaryFirst ? new String[] {unpriced("17=S|12=10")} : new String[0]);
        book(report("17=1|442=2|12=5"), sale("17=2|442=2|12=5"), unpriced("17=S|12=10"));
        assertHolds("ACME 10", "BETA -10");
        assertEquity("-10");
    }

    @Test
    void loneBustsInTwoFillsOfOneSecondAreNoWholeFill() {
        String later = "|" + at(0, "12:00:00.500");
        book(unpriced("17=S|12=10"), report("17=1|442=2"), sale("17=2|442=2"));
        book(unpriced("17=T|12=20" + later), report("17=3|442=2" + later), sale("17=4|442=2" + later));
        book(report("17=A|150=H|19=1"), sale("17=B|150=H|19=4"));
        assertFlagged("ACME 10", "BETA -10");
    }

    @Test
    void loneBustsInTwoFillsOfOneInstantAreNoWholeFill() {
        book(unpriced("17=S|12=10"), report("17=1|442=2"), sale("17=2|442=2"));
        book(unpriced("17=T|12=20"), report("17=3|442=2"), sale("17=4|442=2"));
        book(report("17=A|150=H|19=1"), sale("17=B|150=H|19=4"));
        assertFlagged("ACME 10", "BETA -10");
    }

    @Test
    void aCorrectionThatChargesNothingChoosesNoForm() {
        book(report("17=1|442=2|12=0"), sale("17=2|442=2|12=0"), report("17=C|150=G|19=1|442=2|12=0"));
        book(summary("17=S|12=10"), report("17=D|150=G|19=1|442=2|12=0"));
        assertHolds("ACME 10", "BETA -10");
        assertEquity("-10");
        book(summary("17=E|150=G|19=S|12=0"));
        assertHolds("ACME 10", "BETA -10");
        assertEquity("0");
    }

    @Test
    void aCorrectionThatWaivesWhatTheOtherFormHasBookedFlagsItsAccount() {
        book(report("17=1|442=2|12=5"), sale("17=2|442=2|12=5"), summary("17=S|12=10"));
        book(summary("17=C|150=G|19=S|12=0"));
        assertFlagged("ACME 10", "BETA -10");
    }

    @Test
    void aLegsCorrectedCommissionLeavesItsSummarysFeeAlone() {
        book(report("17=1|442=2|12=5"), sale("17=2|442=2|12=5"), report("17=C|150=G|19=1|442=2|12=4"));
        book(summary("17=S|136=1|137=200"), report("17=D|150=G|19=C|442=2|12=3"));
        assertHolds("ACME 10", "BETA -10");
        assertEquity("-208");
    }

    @ParameterizedTest
    @ValueSource(strings = {"37=", "37=NONE", "37=OTHER"})
    void aLegsCorrectionIsOfItsTradesOrderWhicheverItNames(String order) {
        book(summary("17=S|12=10"), report("17=1|442=2|12=5"), sale("17=2|442=2|12=5"));
        book(report("17=C|150=G|19=1|442=2|12=5|" + order), sale("17=D|150=G|19=2|12=5|" + order));
        assertHolds("ACME 10", "BETA -10");
        assertEquity("-10");
        book(sale("17=E|150=G|19=2|12=4|" + order));
        assertFlagged("ACME 10", "BETA -10");
    }

    @Test
    void aHeldCorrectionIsBookedBeforeTheBustThatFollowsItsTrade() {
        book(report("17=C|150=G|19=1|31=60|12=0.001|13=2"));
        assertThat(book(report("17=1|12=0.001|13=2"), report("17=H|150=H|19=1|31=60")))
                .containsOnly(SAVED);
        assertHolds();
        assertEquity("0");
    }

    @Test
    void bustsOfBothSidesOfACrossMayComeBeforeIt() {
        String other = account + "b";
        cluster.buyer(session, other);
        book(report("17=HA|150=H|19=X"), report("17=HB|150=H|19=X|54=2|1=" + other));
        book(report("17=X"), report("17=X|54=2|1=" + other));
        assertHolds();
        assertThat(cluster.margin(other).incomplete()).isFalse();
    }

    @Test
    void theFeeOfAnUnmarkedFirstLegIsNotBookedFromItsSummaryToo() {
        book(sale("17=2|136=1|137=200"), report("17=1"), summary("17=S|136=1|137=200"));
        assertHolds("ACME 10", "BETA -10");
        assertEquity("-200");
    }

    @ParameterizedTest
    @CsvSource({"false, S, true", "true, 1, true", "true, 2, true", "true, S, false", "false, 2, false"})
    void aCorrectionLeavesTheChargesOfTheOtherFormAlone(boolean isSummaryFirst, String corrected, boolean isOther) {
        book(isSummaryFirst ? new String[] {summary("17=S|12=200")} : new String[0]);
        book(report("17=1|442=2|12=100"), sale("17=2|442=2|12=100"), summary("17=S|12=200"));
        for (int more : List.of(0, 1)) {
            String fields = "17=C" + more + "|150=G|19=" + corrected + "|" + at(0, "12:01:0" + more);
            book(corrected.equals("S") ? new String[] {report("17=L" + more + "|150=G|19=1")} : new String[0]);
            book(
                    switch (corrected) {
                        case "S" -> summary(fields + "|12=" + (200 + more));
                        case "1" -> report(fields + "|442=2|12=" + (100 + more));
                        default -> sale(fields + "|442=2|12=" + (100 + more));
                    });
            assertEquity(isOther || more == 0 ? "-200" : "-201");
            assertThat(cluster.margin(account).incomplete()).isEqualTo(isOther && more > 0);
        }
    }

    @Test
    @ExpectedToFail(
            value = "A copy under another source and ExecID is booked, as the other half of a split order must be",
            withExceptions = AssertionError.class)
    void aCopyUnderAnotherSourceAndExecIdFlagsItsAccount() {
        book(report("17=1"));
        restart(sessionOf("other", null));
        book(report("17=COPY"));
        assertThat(cluster.margin(account).incomplete()).isTrue();
    }

    @Test
    void aWeeklyOptionThatIsReportedByItsMonthAloneIsNotBookedAsTheMonthlyOne() {
        YearMonth month = YearMonth.from(dayZero).plusMonths(2);
        cluster.client
                .submitAll(List.of(
                        call("WEEKLY", 63, Maturity.inWeek(month, 1).date()),
                        call("MONTHLY", 63, Maturity.inWeek(month, 3).date())))
                .join();
        book(report("17=1|167=OPT|201=1|202=63|31=1|200=" + month.toString().replace("-", "")));
        assertFlagged();
    }
}
