package org.shortfall.cli.csv;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.model.Decimals.ONE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.shortfall.model.AccountChange;
import org.shortfall.model.ActionDate;
import org.shortfall.model.Amendment;
import org.shortfall.model.CashMovement;
import org.shortfall.model.Decimals;
import org.shortfall.model.Dividend;
import org.shortfall.model.FillBust;
import org.shortfall.model.Input;
import org.shortfall.model.Instrument;
import org.shortfall.model.InstrumentChange;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Kind;
import org.shortfall.model.Limits;
import org.shortfall.model.Multiplier;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.Rates;
import org.shortfall.model.StatedTerms;
import org.shortfall.model.Tick;
import org.shortfall.model.Times;
import org.shortfall.model.Trade;
import org.shortfall.model.TradeDays;
import org.shortfall.model.UnknownTime;
import org.shortfall.model.naming.Claims;
import org.shortfall.model.naming.Directory;
import org.shortfall.model.rows.RowKind;

/** A file gives what its writer meant, or is refused. In the tables, a tilde ends a line. */
class UnclearFilesTest {
    private static final long NOW_NS = Times.toNs(Instant.parse("2027-01-07T12:00:00Z"));
    private static final String FILL = "source,sequence,account,instrument,quantity,price";
    private static final String EXECUTION = "source,trade_date,exec_id,account,side,instrument,quantity,price";
    private static final List<Instrument> DEFINED = List.of(
            Instrument.stock("ELM", 50 * ONE),
            Instrument.stock("FUND", 480 * ONE),
            Instrument.future("OILF", 70 * ONE, 1000, 0),
            Instrument.future("DOW30", 5000 * ONE, 10, 0).withExpiry(LocalDate.parse("2027-03-19")),
            Instrument.future("ESH7", 5000 * ONE, 50, 0).withExpiry(LocalDate.parse("2027-03-19")),
            Instrument.future("CL0327", 70 * ONE, 1000, 0).withExpiry(LocalDate.parse("2027-02-22")),
            Instrument.future("CL MAR27", 70 * ONE, 1000, 0),
            new Instrument("THAMES", Kind.STOCK, 450 * ONE, 1, null, 0, null, 0, Rates.DEFAULT, 0, "GBP", "main")
                    .withMultiplier(Multiplier.parse("0.01")));

    @TempDir
    Path folder;

    private Spelling spelling = Spelling.UNSTATED;
    private boolean legsShareIds;
    private Directory directory = Directory.of(DEFINED);

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            time       | 2027-01-05                            | 2027-01-05T21:00:00Z
            time       | 1/5/2027 12:00:00 AM                  | 2027-01-05T21:00:00Z
            Date       | 2027-01-05 00:00:00                   | 2027-01-05T21:00:00Z
            Date       | 2027-01-05T00:00:00Z                  | 2027-01-05T21:00:00Z
            Date       | 2027-01-05T19:30:00-05:00             | 2027-01-06T00:30:00Z
            Trade Date | 2027-01-05 08:00                      | 2027-01-05T13:00:00Z
            time       | 2027-01-05T00:00:00Z                  | 2027-01-05T00:00:00Z
            time       | 2027-01-05 00:00~2027-01-05 00:01     | 2027-01-05T05:00:00Z 2027-01-05T05:01:00Z
            Date       | 2027-01-05T05:00:00Z                  | 2027-01-05T21:00:00Z
            Date,time  | 2027-01-05,00:00:00                   | 2027-01-05T21:00:00Z
            time,TZ    | 20270105-10:30:00,America/New_York    | 2027-01-05T15:30:00Z
            time       | 2027-02-01                            | is in the future
            Date,TZ    | 2027-01-05,JST                        | 2027-01-05T07:00:00Z
            Date,time  | 2027-01-05,19:30                      | 2027-01-06T00:30:00Z
            Date,time  | 2027-01-05 09:30,10:30                | time '10:30' is not that in date
            Date,time  | 2027-01-05,21:05                      | give --session-start
            """)
    void aTradesTimeGoesByItsCellsAndNotByTheirColumns(String columns, String cells, String expected) {
        spelling = new Spelling(
                null, Spelling.DateOrder.MDY, ZoneId.of("America/New_York"), null, null, null, false, false, false);
        StringBuilder text = new StringBuilder(FILL + "," + columns);
        int sequence = 0;
        for (String cell : cells.split("~", -1)) {
            text.append("~oms,").append(++sequence).append(",A,ELM,1,50,").append(cell);
        }
        assertThat(read(RowKind.FILLS, text.toString(), UnclearFilesTest::time)).contains(expected);
    }

    @Test
    void aDateAloneIsTheSameTimeInEveryKindOfFile() {
        spelling = new Spelling(null, null, ZoneId.of("America/New_York"), null, null, null, false, false, false);
        assertThat(List.of(
                        read(RowKind.EXECUTIONS, EXECUTION + "~v,2027-01-05,X,A,buy,ELM,1,50", UnclearFilesTest::time),
                        read(RowKind.PRICES, "instrument,price,time~ELM,50,2027-01-05", UnclearFilesTest::time),
                        read(
                                RowKind.CASH,
                                "source,sequence,account,amount,time~b,1,A,5,2027-01-05",
                                UnclearFilesTest::time),
                        read(
                                RowKind.BUSTS,
                                FILL + ",fill_sequence,fill_time~oms,2,A,ELM,1,50,1,2027-01-05",
                                UnclearFilesTest::time)))
                .containsOnly("2027-01-05T21:00:00Z");
        assertThat(FileCheck.of(file(RowKind.FILLS, FILL + ",time~oms,1,A,ELM,1,50,2027-01-05"), DEFINED, _ -> {})
                        .prefaces())
                .hasSize(1);
    }

    @Test
    void anActionThatIsGivenAsADateSaysSoAheadOfItself() {
        ZoneId zone = ZoneId.of("America/New_York");
        spelling = new Spelling(null, null, zone, null, null, null, false, false, false);
        String dividends = "source,sequence,instrument,amount,ex_time~v,1,ELM,1,2027-01-05~v,2,ELM,1,2027-01-04 09:30";

        assertThat(FileCheck.of(file(RowKind.DIVIDENDS, dividends), DEFINED, _ -> {})
                        .prefaces())
                .containsExactly(ActionDate.of("ELM", LocalDate.of(2027, 1, 5), zone));
    }

    @Test
    void aCutOffInTheLastNanosecondOfAnHourIsADateOnlyAtMidnightOrInUtc() {
        spelling = new Spelling(null, null, ZoneId.of("Europe/London"), null, null, null, false, false, false);

        assertThat(List.of(
                        "2027-01-04 11:59:59.999999999",
                        "2027-01-04 23:59:59.999999999",
                        "2027-01-05T04:59:59.999999999Z"))
                .map(text -> TradeDays.isDate(
                        StatedCutOff.given("--as-of", text, spelling).timeNs()))
                .containsExactly(false, true, true);
    }

    @Test
    void withNoZoneANumberedFillsDateMayStartAtMidnightInAmerica() {
        String fills = FILL + ",time,Trade Date~oms,1,A,ELM,1,50,2027-01-05T02:30:00Z,2027-01-05"
                + "~oms,2,B,ELM,1,50,2027-01-05T15:00:00Z,2027-01-05";

        assertThat(FileCheck.of(file(RowKind.FILLS, fills), DEFINED, _ -> {}).prefaces())
                .containsExactly(new UnknownTime(
                        "A",
                        Times.toNs(Instant.parse("2027-01-05T02:45:00Z")) - 1,
                        Times.toNs(Instant.parse("2027-01-05T06:00:00Z"))));
    }

    @Test
    void aNumberedFillFromTheEveningBeforeItsDatePutsThatMidnightInDoubt() {
        spelling = new Spelling(null, null, ZoneId.of("America/New_York"), null, null, null, false, false, false);
        String fills = FILL
                + ",time,date~oms,1,A,ELM,1,50,2027-01-04 21:30,2027-01-05~oms,2,A,ELM,1,50,2027-01-05 10:00,2027-01-05";

        assertThat(FileCheck.of(file(RowKind.FILLS, fills), DEFINED, _ -> {}).prefaces())
                .containsExactly(new UnknownTime(
                        "A",
                        Times.toNs(Instant.parse("2027-01-05T02:45:00Z")) - 1,
                        Times.toNs(Instant.parse("2027-01-05T05:00:00Z"))));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            OILF | 21:05 |       | give --session-start
            OILF | 16:10 |       | give --session-start
            OILF | 15:55 |       | 2027-01-05T21:55:00Z
            ELM  | 18:05 |       | 2027-01-06T00:05:00Z
            OILF | 21:05 | 17:00 | 2027-01-05T03:05:00Z
            OILF | 16:10 | 17:00 | 2027-01-05T22:10:00Z
            ELM  | 18:05 | 17:00 | 2027-01-06T00:05:00Z
            OILF | 21:05 | 00:00 | 2027-01-06T03:05:00Z
            """)
    void anEveningsTradeMayBeFromTheDayBeforeItsTradeDate(String name, String time, LocalTime start, String expected) {
        spelling = new Spelling(null, null, ZoneId.of("America/Chicago"), start, null, null, false, false, false);
        assertThat(read(
                        RowKind.EXECUTIONS,
                        EXECUTION + ",time~v,2027-01-05,X,A,buy," + name + ",1,70," + time,
                        UnclearFilesTest::time))
                .contains(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            27/01/05  |     | its year could be first or last
            26.01.27  |     | its year could be first or last
            27-Jan-05 |     | would be in 2005
            15/01/27  |     | 2027-01-15T14:30:00Z
            27/01/05  | YMD | 2027-01-05T14:30:00Z
            26/01/27  | DMY | 2027-01-26T14:30:00Z
            """)
    void aYearOfTwoDigitsIsNotGuessedAt(String date, Spelling.DateOrder order, String expected) {
        spelling = new Spelling(null, order, null, null, null, null, false, false, false);
        assertThat(read(
                        RowKind.DIVIDENDS,
                        "source,sequence,instrument,amount,ex_time~v,1,ELM,2," + date + " 09:30 ET",
                        UnclearFilesTest::time))
                .contains(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            POSITIONS | account,instrument,quantity~A,ELM,1~~account,instrument,quantity,price~A,OILF,3,70 | lines 1 and 4 are both headers
            POSITIONS | account,symbol,qty~A,ELM,1~account,instrument,quantity,price~A,OILF,3,70           | line 2 looks like a row
            POSITIONS | account,name,instrument,isin,sector,quantity~A,N,ELM,I,S,1~account,instrument,quantity,price~A,OILF,3,70 | are both headers
            ACCOUNTS  | account,Id,Account Name,cash~A,7,"North,~Leeds",1234                                | 1234
            CASH      | source,sequence,account,€ Amount~b,1,A,40                                          | 40 EUR
            CASH      | source,sequence,account,Amount (₪)~b,1,A,40                                        | leaves the currency unclear
            POSITIONS | A,ELM,1~account,instrument,quantity~B,ELM,3                                        | line 1 looks like a row
            POSITIONS | Positions,Kestrel,20270105~Account,U1~account,instrument,quantity~B,ELM,3          | 3 ELM
            POSITIONS | account,instrument,quantity~A,ELM,1000~A,ELM,1000                                  | add up lots
            POSITIONS | account,instrument,quantity,broker~A,ELM,1,"~B,ELM,2,"~C,ELM,3,N                   | a quotation mark in it
            POSITIONS | account,instrument,quantity,broker,book~A,ELM,1,"~B,ELM,2,"                        | a quotation mark in it
            CASH      | source,sequence,account,Debit (£),Credit (£)~b,1,A,,40                             | 40 GBP
            CASH      | source,sequence,account,Debit (£),Credit (€)~b,1,A,,40                             | leaves the currency unclear
            POSITIONS | broker,account,instrument,quantity~",A,ELM,1~",B,ELM,2                             | a quotation mark in it
            POSITIONS | account,instrument,quantity,broker~A,ELM,1,"North,~gate"                           | 1 ELM
            POSITIONS | account,instrument,quantity~1.23457E+11,ELM,1                                      | rounded by a spreadsheet
            POSITIONS | account,instrument,Long,Short~A,ELM,,-5~B,ELM,,-6                                  | -5 ELM -6 ELM
            POSITIONS | account,instrument,Long,Short~A,ELM,,5~B,ELM,,-6                                   | could be a reversal
            CASH      | source,sequence,account,Debit,Credit~b,1,A,40.00,~b,2,A,(40.00),                   | could be a reversal
            CASH      | source,sequence,account,Debit,Credit~b,2,A,-40,                                    | could be a reversal
            CASH      | source,sequence,account,Debit,Credit~b,1,A,40 DR,~b,2,A,30 CR,                     | -40 30
            DIVIDENDS | source,sequence,instrument,amount,currency,ex_time~v,1,THAMES,0.08,GBP,2027-01-05T08:00Z | 8 a share
            DIVIDENDS | source,sequence,instrument,amount,currency,ex_time~v,1,THAMES,8,GBX,2027-01-05T08:00Z    | 8 a share
            FILLS     | source,sequence,account,instrument,quantity,Price (£)~oms,1,A,ELM,1,40            | is in GBP
            CASH      | source,sequence,account,Amount (¥)~b,1,A,40                                        | leaves the currency unclear
            DIVIDENDS | source,sequence,instrument,amount,currency,ex_time~v,1,ELM,8,EUR,2027-01-05T08:00Z       | is in EUR
            """)
    void noRowIsDroppedAndNoSignOrUnitGuessed(RowKind kind, String text, String expected) {
        assertThat(read(kind, text, UnclearFilesTest::figure)).contains(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            amount_jpy      | JPY
            Amount (jpy)    | JPY
            Amount-JPY      | JPY
            Amount/JPY      | JPY
            AmountJPY       | JPY
            JPY Amount      | JPY
            Amount (JPY)*   | JPY
            Amount (C$)     | CAD
            Price (GBp)     | GBp
            Net Amount ($)  | none
            Top Price       | none
            Amount (JPY m)  | is scaled
            Amount bn       | is scaled
            Amount ($k)     | is scaled
            Amount EUR/USD  | unclear
            Amount (yen)    | unclear
            Amount (EURm)   | is scaled
            Amount (kEUR)   | is scaled
            Amount (EUR million) | is scaled
            Amount (KEUR)   | is scaled
            TEUR            | is scaled
            Amount (T €)    | is scaled
            Amount (EUR mln) | is scaled
            Amount (INR Cr) | is scaled
            Amount (100s)   | is scaled
            Amount (千円)    | is scaled
            Amount (RMB)    | unclear
            Amount (S$)     | unclear
            Amount (p)      | unclear
            Amount (%)      | unclear
            AMOUNTJPY       | unclear
            amount_try      | unclear
            Amount (£ EUR)  | unclear
            Amount (Canadian dollars) | unclear
            JPYAmount       | JPY
            amountJpy       | JPY
            Amount (CAD$)   | CAD
            Amount ¥ (JPY)  | JPY
            NETAMOUNT       | none
            """)
    void aHeadingsUnitCountsHoweverItIsWritten(String heading, String expected) {
        String read;
        try {
            read = HeadingUnits.currencyIn(List.of(heading), Map.of("minus", 0), List.of())
                    .orElse("none");
        } catch (InvalidInputException e) {
            read = e.getMessage().replace(heading, "");
        }
        assertThat(read).contains(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            quantity      | Qty (lots)         | --plain-words 'lots'
            quantity      | Nominal (EUR)      | none
            price         | Price %            | none
            price         | Price per share    | none
            price         | Price per contract | --plain-words 'per'
            new_price     | New Price (p)      | --plain-words 'p'
            strike        | Strike x1000       | --plain-words 'x1000'
            interest_rate | Interest rate (%)  | --plain-words '%'
            down5         | Down 5             | none
            amount        | Betrag (EUR)       | EUR
            amount        | Betrag (Mio EUR)   | --plain-words 'Mio'
            instrument    | Wertpapier         | none
            """)
    void everyWordOverAFigureMustBeKnownOrSaidToBePlain(String column, String heading, String expected) {
        String read;
        try {
            read = HeadingUnits.currencyIn(List.of(heading), Map.of(column, 0), List.of("betrag"))
                    .orElse("none");
        } catch (InvalidInputException e) {
            read = e.getMessage();
        }
        assertThat(read).endsWith(expected);
    }

    @ParameterizedTest
    @CsvSource({"PLUS, -40 30", "MINUS, 40 -30"})
    void anOptionSaysWhichDebitsAreReversals(Spelling.Sign sign, String expected) {
        spelling = new Spelling(null, null, null, null, sign, null, false, false, false);
        assertThat(read(
                        RowKind.CASH,
                        "source,sequence,account,Debit,Credit~b,1,A,40,~b,2,A,-30,",
                        UnclearFilesTest::figure))
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            ELM,1,£40.00,,             | is in GBP
            NEW,1,€40.00,,             | is in EUR
            OILF,1,5'120,,             | may be in 32nds
            DOW30,1,5000,FUT,20270618  | DOW30 is defined as
            DOW30,1,5000,FUT,202706    | DOW30 is defined as
            ESH7,1,5000,FUT,2027-06-18 | ESH7 is defined as
            CL MAR27,1,70,FUT,202704   | CL MAR27 is defined as
            ESH7,1,5000,FUT,20270301   | 1 ESH7
            ESH7,1,5000,FUT,20270331   | 1 ESH7
            CL0327,1,70,FUT,202703     | 1 CL0327
            DOW30,1,5000,FUT,20270318  | 1 DOW30
            DOW30,1,5000,FUT,202703    | 1 DOW30
            CL MAR27,1,70,FUT,202703   | 1 CL MAR27
            """)
    void aTradeIsInTheCurrencyAndTheContractThatItStates(String cells, String expected) {
        assertThat(read(RowKind.FILLS, FILL + ",Asset Class,Expiry~oms,1,A," + cells, UnclearFilesTest::figure))
                .contains(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            1.23457E+15        | X                  | false | rounded by a spreadsheet
            1.23457e+15        | 1.23457E15         | false | line 3: exec_id '1.23457E15' was rounded
            123456789012341000 | 123456789012342000 | false | give --exact-ids
            123456789012341000 | 123456789012342000 | true  | 1 ELM 1 ELM
            123456789012341000 | 123456789012342417 | false | 1 ELM 1 ELM
            12E45              | 123456789012340    | false | 1 ELM 1 ELM
            """)
    void anIdThatASpreadsheetRoundedIsRefused(String one, String other, boolean exact, String expected) {
        spelling = new Spelling(null, null, null, null, null, null, exact, false, false);
        String rows = "~v,2027-01-05,%s,A,buy,ELM,1,50~v,2027-01-05,%s,A,buy,ELM,1,50".formatted(one, other);
        assertThat(read(RowKind.EXECUTIONS, EXECUTION + rows, UnclearFilesTest::figure))
                .contains(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            2027-01-05             | 2027-01-05        |                   | 2027-01-05T23:59:59.999999999Z
            2027-01-05             | 2027-01-05T21:00Z |                   | 2027-01-05T21:00:00Z
            2027-01-05             | 2027-01-05        | 2027-01-06T02:00Z | 2027-01-06T02:00:00Z
            2027-01-07             | 2027-01-07        |                   | none
            2027-01-07             | 2027-01-06        |                   | a statement has one cut-off
            2027-01-06             | 2027-01-07        |                   | a statement has one cut-off
            2027-01-05             | 2027-01-05        | 2027-01-06T21:00Z | a statement has one cut-off
            2027-01-05             | 2027-01-05        | 2027-01-04T21:00Z | a statement has one cut-off
            2027-01-05             | 2027-01-05T21:00Z | 2027-01-05T22:00Z | a statement has one cut-off
            2027-01-05 12:00:00 AM | 2027-01-05 00:00  |                   | the start or the end of that day
            2027-01-05 12:00:00 AM | 2027-01-05 00:00  | 2027-01-05        | 2027-01-05T23:59:59.999999999Z
            """)
    void everyDateOfAStatementMustAgree(String one, String other, String option, String expected) {
        List<StatedCutOff> stated = new ArrayList<>();
        for (String asOf : List.of(one, other)) {
            InputFile file = file(RowKind.POSITIONS, "account,instrument,quantity,Statement Date~A,ELM,1," + asOf);
            assertThat(FileCheck.of(file, DEFINED, _ -> {}).badRows().describe())
                    .isEmpty();
            stated.add(file.table().cutOff().orElseThrow());
        }
        if (option != null) {
            stated.add(StatedCutOff.given("--as-of", option, spelling));
        }
        String agreed;
        try {
            agreed = StatedCutOff.agreed(stated, NOW_NS).map(Instant::toString).orElse("none");
        } catch (InvalidInputException e) {
            agreed = e.getMessage();
        }
        assertThat(agreed).contains(expected);
    }

    @Test
    void lotsUnderTwoNamesOfOneStockAreStillLots() {
        directory = Directory.of(DEFINED, Map.of("US123", "ELM"));
        assertThat(read(RowKind.POSITIONS, "account,instrument,quantity~A,ELM,5~A,US123,5", UnclearFilesTest::figure))
                .contains("add up lots");
    }

    @Test
    void theSignOfDebitsSaysNothingOfShorts() {
        spelling = new Spelling(null, null, null, null, Spelling.Sign.MINUS, null, false, false, false);
        assertThat(read(RowKind.POSITIONS, "account,instrument,Long,Short~A,ELM,,5", UnclearFilesTest::figure))
                .isEqualTo("-5 ELM");
    }

    @Test
    void aDividendsTotalIsOfItsFiguresAsWritten() {
        String text =
                "source,sequence,instrument,amount,currency,ex_time~v,1,THAMES,0.08,GBP,2027-01-05T08:00Z~Total,,,0.08";
        assertThat(read(RowKind.DIVIDENDS, text, UnclearFilesTest::figure)).isEqualTo("8 a share");
    }

    @Test
    void theStatedZonesMidnightIsNoCutOffInAnyZone() {
        spelling = new Spelling(null, null, ZoneId.of("America/New_York"), null, null, null, false, false, false);
        InputFile file = file(RowKind.POSITIONS, "account,instrument,quantity,as_of~A,ELM,1,2027-01-05T05:00:00Z");
        assertThat(FileCheck.of(file, DEFINED, _ -> {}).badRows().describe()).isEmpty();
        List<StatedCutOff> stated =
                List.of(file.table().cutOff().orElseThrow(), StatedCutOff.given("--as-of", "2027-01-05", spelling));
        assertThat(StatedCutOff.agreed(stated, NOW_NS)).contains(Instant.parse("2027-01-06T04:59:59.999999999Z"));
    }

    /** Why the file is refused, or else its inputs. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            book~A,OAK,200,~A,ELM,-1,500,        | '-1,500' may be one number
            book~A,OAK,200,~A,ELM,US$1,500,      | 'US$1,500' may be one number
            book~A,ELM,-1,500,                   | '-1,500' may be one number
            book,~A,ELM,1,500,,                  | '1,500' may be one number
            book~A,OAK,200,,~A,ELM,1,500,,~A,FIR,1,5,  | '1,500' may be one number
            book~A,OAK,200,~A,ELM,1,5,           | needs quotes
            book~A,ELM,1,500,~A,OAK,20,7,        | 1 ELM 20 OAK
            book~A,U123,100,,~A,ELM,1,500,,~A,OAK,7,x,  | '1,500'
            book~A,ELM,1,500,~A,OAK,7,x,  | 1 ELM 7 OAK
            book~A,U123,100,,           | 100 U123
            book,~A,ELM,1,500,                   | 1 ELM
            book~A,OAK,200,main~A,ELM,5,main,    | 200 OAK 5 ELM
            book~A,OAK,200~A,ELM,1,500           | '1,500' may be one number
            book~A,ELM,1,500~A,OAK,200           | '1,500' may be one number
            cost~A,ELM,-1,500.5~A,OAK,200        | '-1,500.5' may be one number
            book,note~A,OAK,200,main~A,ELM,1,500 | '1,500' may be one number
            book,note~A,ELM,1,500                | '1,500' may be one number
            book~A,OAK,200,~A,ELM,1,500          | '1,500' may be one number
            book~A,ELM,1,500                     | '1,500' may be one number
            book~A,OAK,200,main~A,ELM,1,500      | '1,500' may be one number
            book,isin~A,ELM,1,500,main           | '1,500' may be one number
            book~A,FIR,2,7~A,ELM,1,500~A,OAK,200, | '1,500' may be one number
            book~A,ELM,1,500~A,OAK,2000,500      | 1 ELM 2000 OAK
            book~A,OAK,200~A,ELM,1,main          | 200 OAK 1 ELM
            book~A,OAK,200~A,ELM,1,500~A,FIR,2000,500 | '1,500' may be one number
            cost~A,ELM,1,500~A,OAK,200~A,FIR,2,7.5 | '1,500' may be one number
            cost~A,OAK,200~A,FIR,2,7.5           | 200 OAK 2 FIR
            """)
    void aCommaInANumberMovesNoCells(String rest, String expected) {
        assertThat(read(RowKind.POSITIONS, "account,instrument,quantity," + rest, UnclearFilesTest::figure))
                .contains(expected);
    }

    @Test
    void twoCellsAreTwoNumbersIfTheRowWouldBeInvalidWithOne() {
        String text = FILL + ",book~v,1,A,ELM,100,150.25,main~v,2,A,ELM,50,150.10,";
        assertThat(read(RowKind.FILLS, text, UnclearFilesTest::figure)).isEqualTo("100 ELM 50 ELM");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            false | ACCOUNTS    | account,cash~101,500~102,750.25
            false | POSITIONS   | account,instrument,quantity,price~A,ELM,2000,~A,OILF,10,102.5
            true  | POSITIONS   | account,instrument,quantity,price~A,ELM,2000,~A,OILF,1,500
            true  | POSITIONS   | account,instrument,quantity,price~A,ELM,1,100
            true  | POSITIONS   | account,instrument,quantity,price~A,FUND,-1,500
            false | POSITIONS   | account,instrument,quantity,price~A,FUND,-1,500.25
            true  | POSITIONS   | account,instrument,quantity,price~A,THAMES,50,450~A,ELM,2000,
            false | FILLS       | source,sequence,time,account,instrument,quantity,price,book~v,1,2027-01-05T15:00Z,A,OILF,50,100,7
            true  | FILLS       | source,sequence,time,account,instrument,quantity,price,book~v,1,2027-01-05T15:00Z,A,OILF,50,100,70
            true  | FILLS       | source,sequence,time,account,instrument,quantity,price,book~v,1,2027-01-05T15:00Z,A,NEW,50,100,7
            false | INSTRUMENTS | instrument,kind,underlying,price,strike~FIR,stock,,100,~C,call,FIR,5,105
            false | INSTRUMENTS | instrument,kind,price,multiplier,contract_margin~FIR,stock,10,,~F,future,70,100,600
            false | INSTRUMENTS | instrument,kind,underlying,price,strike,multiplier~FIR,stock,,50,,~C,call,FIR,2.5,50,100
            false | INSTRUMENTS | instrument,kind,underlying,price,strike,multiplier~C,call,FIR,2.5,50,100~FIR,stock,,50,,
            true  | INSTRUMENTS | instrument,kind,underlying,price,strike,multiplier~FIR,stock,,5000,,~C,call,FIR,2.5,5,100
            false | INSTRUMENTS | instrument,kind,underlying,strike,price,multiplier~C,call,ELM,50,3,100
            false | INSTRUMENTS | instrument,price,contract_margin~OILF,71,900
            true  | INSTRUMENTS | instrument,price,contract_margin~ESH7,5,100
            true  | INSTRUMENTS | instrument,kind,price,multiplier~FIR,stock,50,100
            """)
    void orIfItsInstrumentFitsOnlyTheTwo(boolean isRefused, RowKind kind, String text) {
        assertThat(read(kind, text, _ -> "loaded")).contains(isRefused ? "may be one number" : "loaded");
    }

    @Test
    void aStocksPositionAtItsOwnPriceIsRead() {
        assertThat(read(
                        RowKind.POSITIONS,
                        "account,instrument,quantity,price~A,THAMES,50,450",
                        UnclearFilesTest::figure))
                .isEqualTo("50 THAMES");
    }

    @Test
    void aFileMaySayThatItsRowsAreRagged() {
        String text = FILL + ",order_id~v,1,A,ELM,100,150.25,88123~v,2,A,ELM,50,150.10";
        assertThat(read(RowKind.FILLS, text, UnclearFilesTest::figure)).contains("give --ragged-rows");

        spelling = new Spelling(null, null, null, null, null, null, false, true, false);
        assertThat(read(RowKind.FILLS, text, UnclearFilesTest::figure)).isEqualTo("100 ELM 50 ELM");
    }

    @ParameterizedTest
    @CsvSource({
        "2027-01-05 00:00:00-05:00, 2027-01-05T21:00:00Z",
        "2027-01-05 00:00:00+09:00, 2027-01-05T07:00:00Z",
        "2027-01-05 12:00 AM EST,   2027-01-05T21:00:00Z",
        "2027-01-05T00:00:00Z,      2027-01-05T16:00:00Z"
    })
    void aDailyBarKeepsItsZone(String date, String close) {
        assertThat(read(
                        RowKind.PRICES,
                        "instrument,Date,price~ELM," + date + ",88",
                        input -> Times.toInstant(((Tick) input).timeNs()).toString()))
                .isEqualTo(close);
    }

    @Test
    void aBrokersFourSidesAreRead() {
        String text = FILL + ",side~v,1,A,ELM,1,5,B~v,2,A,ELM,2,5,S~v,3,A,ELM,3,5,SS~v,4,A,ELM,4,5,BC";
        assertThat(read(RowKind.FILLS, text, UnclearFilesTest::figure)).isEqualTo("1 ELM -2 ELM -3 ELM 4 ELM");
    }

    @Test
    void norAmongNumberedBooks() {
        assertThat(read(
                        RowKind.POSITIONS,
                        "account,instrument,quantity,book~A,OAK,20,7~A,ELM,1,500",
                        UnclearFilesTest::figure))
                .containsAnyOf("may be one number", "1500 ELM");
    }

    @Test
    @ExpectedToFail(
            value = "any figure may stand in a last column that is not read",
            withExceptions = AssertionError.class)
    void norAmongFiguresThatAreNotRead() {
        assertThat(read(
                        RowKind.POSITIONS,
                        "account,instrument,quantity,cost~A,OAK,20,7~A,ELM,1,500",
                        UnclearFilesTest::figure))
                .containsAnyOf("may be one number", "1500 ELM");
    }

    @Test
    @ExpectedToFail(
            value = "one book's number vouches for no other, so the row could be 300,102 shares",
            withExceptions = AssertionError.class)
    void aSmallHoldingInANumberedBookIsRead() {
        assertThat(read(
                        RowKind.POSITIONS,
                        "account,instrument,quantity,book~A,OAK,2000,101~A,ELM,300,102",
                        UnclearFilesTest::figure))
                .isEqualTo("2000 OAK 300 ELM");
    }

    @Test
    void norWhereNoOtherRowIsShort() {
        assertThat(read(RowKind.POSITIONS, "account,instrument,quantity,book~A,ELM,1,500", UnclearFilesTest::figure))
                .containsAnyOf("may be one number", "1500 ELM");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            side~o,1,A,ELM,100,50,Sell~o,2,A,ELM,-100,50,Sell     | could be a reversal
            side~o,1,A,ELM,-100,50,Sell~o,2,A,ELM,100,50,Sell     | could be a reversal
            side~o,1,A,ELM,-100,50,Sell~o,2,A,ELM,-7,50,Sell~o,3,A,ELM,5,50,Buy | -100 ELM -7 ELM 5 ELM
            side,Open/Close~o,1,A,ELM,100,50,Long,Close           | Open/Close
            side,Open/Close~o,1,A,ELM,9,50,S,C~o,2,A,ELM,9,50,L,O | Open/Close
            side,Open/Close~o,1,A,ELM,100,50,Short,C              | Open/Close
            side,Open/Close~o,1,A,ELM,9,50,Short,Open~o,2,A,ELM,9,50,Buy,Close | -9 ELM 9 ELM
            """)
    void aTradesSideIsNotTakenAloneIfAnotherCellMayReverseIt(String rest, String expected) {
        assertThat(read(RowKind.FILLS, FILL + "," + rest, UnclearFilesTest::figure))
                .contains(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            transfer,400,DR~v,2,A,transfer,(400),DR | could be a reversal
            transfer,400 CR,DR                      | is a credit, but side is 'DR'
            deposit,400,D                           | could be either
            transfer,400 DR,DR~v,2,A,fee,-3,D       | -400.00000000 -3.00000000
            """)
    void norIsThatOfCash(String rest, String expected) {
        assertThat(read(
                        RowKind.CASH,
                        "source,sequence,account,purpose,amount,side~v,1,A," + rest,
                        cash -> ((CashMovement) cash).amount().toPlainString()))
                .contains(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            kind,multiplier,currency,price~GBP,fx,,,1.25~AZN,stock,0.01,GBP,£72.50 | price=7250
            kind,multiplier,currency,price~GBP,fx,,,1.25~AZN,stock,0.01,GBP,7250p  | price=7250
            price~THAMES,£4.60                                       | price=460
            kind,underlying,expiry,price,strike~C,call,THAMES,2027-03-19,9,£4.60 | with no currency
            kind,underlying,expiry,price,strike~C,call,THAMES,2027-03-19,£0.09,460 | with no currency
            kind,multiplier,currency,price,underlying,expiry,strike~C,put,10,GBP,9,AZN,2027-03-19,£70~GBP,fx,,,1.25~AZN,stock,0.01,GBP,7250 | with no currency
            kind,multiplier,currency,price~GBP,fx,,,1.25~AZN,stock,0.01,GBP,€72.50 | is not in the row's currency
            """)
    void aStocksOwnRowIsConvertedBetweenPoundsAndPence(String rest, String expected) {
        assertThat(read(RowKind.INSTRUMENTS, "instrument," + rest, input -> {
                    InstrumentChange change = (InstrumentChange) input;
                    return "price="
                            + Decimals.toBigDecimal(change.price())
                                    .stripTrailingZeros()
                                    .toPlainString() + ".";
                }))
                .contains(expected.contains("=") ? expected + "." : expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Multiplier | 1,98,1000     | 1000 | 100
            Principal  | 100,99,99000  | 10   | 0.01
            Principal  | 3,10.01,30    | 1    | 100
            Principal  | 2,4,300900    | 37600| 3760
            Principal  | 1000,99,990.4 | 0.01 | 1
            """)
    void aRowThatWaitsClaimsItsMultiplier(String column, String cells, String right, String wrong) {
        List<StatedTerms> stated = FileCheck.of(
                        file(RowKind.FILLS, FILL + "," + column + "~v,1,A,NEW," + cells), DEFINED, _ -> {})
                .statedTerms();
        Instrument stock = Instrument.stock("NEW", ONE);

        assertThat(stated).singleElement().satisfies(claim -> {
            assertThat(Claims.metBy(stock.withMultiplier(Multiplier.parse(right))))
                    .contains(claim.terms());
            assertThat(Claims.metBy(stock.withMultiplier(Multiplier.parse(wrong))))
                    .doesNotContain(claim.terms());
        });
    }

    @ParameterizedTest
    @CsvSource({"39600, a factor of 0.4 would fit", "99000, 100000 NEW", "0, 100000 NEW"})
    void itsValueMustFitTheMultiplierThatItStates(String value, String expected) {
        String text = FILL + ",Multiplier,Principal~v,1,A,NEW,100000,99,0.01," + value;
        assertThat(read(RowKind.FILLS, text, UnclearFilesTest::figure)).contains(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Market Value            | 100,99000         | BOND  | false
            Market Value            | 100000,39600      | BOND  | false
            Market Value            | 100000,99000      | BOND  | true
            Market Value            | -100000,-80000    | BOND  | true
            Market Value            | 100,99000         | STOCK | true
            Market Value            | 1,700000          | STOCK | true
            Market Value            | 100000,3          | STOCK | true
            Market Value,Multiplier | 100,99000,0.01    | BOND  | false
            Market Value,Multiplier | 100000,99000,0.01 | BOND  | true
            Asset Class             | 100,Bond          | STOCK | false
            Asset Class             | 100,Equity        | BOND  | true
            Asset Class,Multiplier  | 100,Bond,0.01     | BOND  | true
            Asset Class,Multiplier  | 100,STK,0.01      | BOND  | false
            """)
    void aPositionThatWaitsClaimsItsKindAndABondsValue(String columns, String cells, Kind kind, boolean isMet) {
        InputFile file = file(RowKind.POSITIONS, "account,instrument,quantity," + columns + "~A,NEW," + cells);
        FileCheck check = FileCheck.of(file, DEFINED, _ -> {});
        Instrument defined = new Instrument("NEW", kind, 99 * ONE, 1, null, 0, null, 0, Rates.DEFAULT, 0, "USD", "main")
                .withMultiplier(Multiplier.parse(kind == Kind.BOND ? "0.01" : "1"));

        assertThat(check.badRows().describe()).isEmpty();
        assertThat(check.statedTerms()).extracting(StatedTerms::id).doesNotHaveDuplicates();
        assertThat(check.statedTerms().stream()
                        .allMatch(claim -> Claims.metBy(defined).anyMatch(claim.terms()::equals)))
                .isEqualTo(isMet);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            100000,99-16,99500,USD   | BOND   | 0.01 | true
            100,99-16,99500,USD      | BOND   | 0.01 | false
            100,99-166,99520,USD     | BOND   | 0.01 | false
            2,111-088,222550,USD     | FUTURE | 1000 | true
            2,111'08.5,222530,USD    | FUTURE | 2000 | false
            2,1'250.50,2501,CHF      | STOCK  | 1    | true
            2,1'250.50,250100,CHF    | STOCK  | 1    | false
            2,7250,145,GBX           | STOCK  | 0.01 | true
            2,7250,14500,GBX         | STOCK  | 1    | true
            2,7250p,145,GBP          | STOCK  | 1    | true
            2,7250,145,GBX           | FUTURE | 10   | false
            """)
    void soDoesOneThatIsMarkedIn32ndsOrPence(String cells, Kind kind, String multiplier, boolean isMet) {
        String text = "account,instrument,quantity,Mark Price,Market Value,Currency~A,NEW," + cells;
        FileCheck check = FileCheck.of(file(RowKind.POSITIONS, text), DEFINED, _ -> {});
        Instrument defined = new Instrument("NEW", kind, 99 * ONE, 1, null, 0, null, 0, Rates.DEFAULT, 0, "USD", "main")
                .withMultiplier(Multiplier.parse(multiplier));

        assertThat(check.badRows().describe()).isEmpty();
        assertThat(check.statedTerms().stream()
                        .allMatch(claim -> Claims.metBy(defined).anyMatch(claim.terms()::equals)))
                .isEqualTo(isMet);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            2,7250,145000,GBX,        | a factor of 1000 would fit
            2,7250p,58,GBP,           | a factor of 0.4 would fit
            2,7250,58,GBX,0.01        | a factor of 0.4 would fit
            2,7250,145,GBX,0.01       | 2 NEW
            2,7250,145,GBX,1          | 2 NEW
            2,7250,0,GBX,             | 2 NEW
            1000,99-16,398,USD,0.01   | a factor of 0.4 would fit
            1000,99-16,995,USD,0.01   | 1000 NEW
            2,111'085,222530,USD,     | may be in 32nds, or thousands
            2,111'085,0,USD,          | 2 NEW
            """)
    void andIsRefusedAtOnceIfNoDefinitionCouldFitItsValue(String cells, String expected) {
        String text = "account,instrument,quantity,Mark Price,Market Value,Currency,Multiplier~A,NEW," + cells;
        assertThat(read(RowKind.POSITIONS, text, UnclearFilesTest::figure)).contains(expected);
    }

    @ParameterizedTest
    @CsvSource({"true, OAK, 10 ELM 7 OAK", "true, ELM, but other content", "false, OAK, but other content"})
    void legsOnOneSideMayShareTheirSummarysExecId(boolean isDeclared, String second, String expected) {
        legsShareIds = isDeclared;
        String text = EXECUTION + "~v,2027-01-05,S1,A,buy,ELM,10,50~v,2027-01-05,S1,A,buy," + second + ",7,50";
        assertThat(read(RowKind.EXECUTIONS, text, UnclearFilesTest::figure)).contains(expected);
    }

    @Test
    void eachBookOfAPositionThatWaitsHasItsOwnClaim() {
        String text = "account,book,instrument,quantity,Market Value~A,,NEW,100,99000~A,x,NEW,1000,990~A,"
                + "y".repeat(Limits.MAX_NAME_LENGTH) + ",NEW,10,99";
        assertThat(FileCheck.of(file(RowKind.POSITIONS, text), DEFINED, _ -> {}).statedTerms())
                .extracting(StatedTerms::id)
                .hasSize(3)
                .doesNotHaveDuplicates();
    }

    @Test
    void aPositionThatWaitsKeepsItsChecks() {
        String columns = "account,instrument,quantity,Mark Price,Market Value";
        assertThat(read(RowKind.POSITIONS, columns + "~A,NEW,1000,50,-50000", UnclearFilesTest::figure))
                .contains("the row's value is negative");
        assertThat(FileCheck.of(file(RowKind.POSITIONS, columns + "~A,NEW,2,5,1000~A,ELM,1,50,50"), DEFINED, _ -> {})
                        .statedTerms())
                .extracting(StatedTerms::terms)
                .containsExactly("with a multiplier of 100");
        assertThat(read(
                        RowKind.POSITIONS,
                        columns + ",Currency~A,SAP,100,50,5000,EUR~A,UST,1000,99-16,995,USD~A,AZN,2,7250,145,GBX",
                        UnclearFilesTest::figure))
                .isEqualTo("100 SAP 1000 UST 2 AZN");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            time      | 16:00                | 1970-01-01T00:00:00Z
            time      | 2027-01-06T16:00:00Z | 2027-01-06T16:00:00Z
            Date,time | 2027-01-06,16:00     | 2027-01-06T16:00:00Z
            """)
    void anAmendmentsTimeOfDayIsNotPutOnItsTradesDate(String columns, String cells, String made) {
        String header = "source,trade_date,exec_id,account,side,ref_exec_id,TZ," + columns;
        String row = "~venue,2027-01-05,B1,A,buy,E1,UTC," + cells;
        Function<Input, String> madeAt =
                input -> Times.toInstant(((Amendment) input).madeNs()).toString();

        assertThat(read(RowKind.EXECUTION_BUSTS, header + row, madeAt)).isEqualTo(made);
        assertThat(read(RowKind.EXECUTION_CORRECTIONS, header + ",quantity,price" + row + ",1,50", madeAt))
                .isEqualTo(made);
    }

    private String read(RowKind kind, String text, Function<Input, String> describe) {
        try {
            InputFile file = file(kind, text);
            List<String> lines = new ArrayList<>(
                    FileCheck.of(file, DEFINED, _ -> {}).badRows().describe());
            if (lines.isEmpty()) {
                file.forEach((input, _) -> lines.add(describe.apply(input)), new BadRows());
            }
            return String.join(" ", lines);
        } catch (InvalidInputException e) {
            return e.getMessage();
        }
    }

    private InputFile file(RowKind kind, String text) {
        try {
            Path path = Files.writeString(folder.resolve("file.csv"), text.replace('~', '\n') + "\n");
            return new InputFile(
                    new CsvTable(path, kind, spelling, Columns.AS_NAMED, NOW_NS, _ -> false, directory),
                    kind,
                    legsShareIds,
                    false,
                    false);
        } catch (IOException e) {
            throw new AssertionError(e);
        }
    }

    private static String time(Input input) {
        long timeNs = switch (input) {
            case Trade trade -> trade.timeNs();
            case FillBust bust -> bust.fill().timeNs();
            case CashMovement cash -> cash.timeNs();
            case Tick tick -> tick.timeNs();
            default -> ((Dividend) input).exTimeNs();
        };
        return Times.toInstant(timeNs).toString();
    }

    private static String figure(Input input) {
        return switch (input) {
            case Trade trade -> trade.exactQuantity() + " " + trade.instrument();
            case OpeningPosition position -> position.exactQuantity() + " " + position.instrument();
            case AccountChange account -> account.cash().toPlainString();
            case CashMovement cash ->
                Decimals.shortest(cash.amount()).toPlainString()
                        + (cash.currency().equals("USD") ? "" : " " + cash.currency());
            default -> Decimals.format(((Dividend) input).amount()) + " a share";
        };
    }
}
