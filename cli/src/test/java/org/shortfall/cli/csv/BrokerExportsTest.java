package org.shortfall.cli.csv;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.shortfall.model.Decimals.ONE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.shortfall.model.AccountChange;
import org.shortfall.model.CashMovement;
import org.shortfall.model.Decimals;
import org.shortfall.model.Fill;
import org.shortfall.model.FillCorrection;
import org.shortfall.model.Input;
import org.shortfall.model.Instrument;
import org.shortfall.model.InstrumentChange;
import org.shortfall.model.Kind;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.Rates;
import org.shortfall.model.Times;
import org.shortfall.model.Trade;
import org.shortfall.model.naming.Directory;
import org.shortfall.model.rows.RowKind;

class BrokerExportsTest {
    private static final long NOW_NS = Times.toNs(Instant.parse("2027-01-05T12:00:00Z"));
    private static final List<Instrument> DEFINED = List.of(
            Instrument.stock("OAK", 80 * ONE),
            Instrument.future("ZNH7", 113 * ONE, 1000, 0),
            Instrument.future("ESH7", 5000 * ONE, 50, 0),
            Instrument.option("OAK   270319P00075000", Kind.PUT, ONE, "OAK", 75 * ONE),
            defined("UST", Kind.BOND, "USD"),
            defined("GBP", Kind.FX, "USD"),
            defined("VOD", Kind.STOCK, "GBP"));

    @TempDir
    Path folder;

    private Columns columns = Columns.AS_NAMED;
    private Spelling spelling = Spelling.UNSTATED;

    private static Instrument defined(String name, Kind kind, String currency) {
        return new Instrument(name, kind, 99 * ONE, 1, null, 0, null, 0, Rates.DEFAULT, 0, currency, "main");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            FILLS       | Date=2027-01-04; Settle Date=2027-01-06          | 10 OAK 80
            POSITIONS   | instrument=UST; Current Face=10.00               | 10 UST
            POSITIONS   | Current Face=0                                   | 10 OAK
            FILLS       | Trade Date=2027-01-04; Order Date=2027-01-02     | 10 OAK 80
            POSITIONS   | instrument=UST; Market Value=800                 | 10 UST
            FILLS       | P/S=P; Type=Limit; Trade ID=T-17; Venue=XNYS      | 10 OAK 80
            FILLS       | P/S=S; Trans Code=SELL; Open/Close=C             | -10 OAK 80
            FILLS       | Filled Qty=10; Avg Price=80.00; isBuyer=true     | 10 OAK 80
            FILLS       | Fees & Comm=$0.00; Whatever=; Status=; Levy=N/A  | 10 OAK 80
            FILLS       | ISIN=US0000000001; Security Name=OAK HOLDINGS    | 10 OAK 80
            POSITIONS   | Description=OAK INC; Cost Basis=7; Gain/Loss %=3 | 10 OAK
            POSITIONS   | Name=OAK 500; mark=80; Value=800; Status=Open    | 10 OAK
            CASH        | side=WDL; Status=Posted; Account Name=Alder      | -100 USD
            ACCOUNTS    | Name=Alder; equity=5; Base Currency=USD          | 100
            FILLS       | side=sell                                        | -10 OAK 80
            FILLS       | Buy/Sell=SLD; quantity=-10                       | -10 OAK 80
            FILLS       | B/S Indicator=S                                  | -10 OAK 80
            FILLS       | side=; quantity=-10                              | -10 OAK 80
            FILLS       | Status=Filled; Cancelled=N; Commission=0.00      | 10 OAK 80
            FILLS       | instrument=UST; Name=4% 2031 CALL 6/15/27        | 10 UST 80
            EXECUTIONS  | side=Sold; quantity=(10)                         | -10 OAK 80
            CORRECTIONS | side=sell                                        | -10 then -7
            POSITIONS   | Long/Short=S; Currency=EUR                       | -10 OAK
            POSITIONS   | quantity; Long=3; Short=8                        | -5 OAK
            POSITIONS   | Put/Call=P; Strike=75; Expiration=19-Mar-27      | 10 OAK   270319P00075000
            POSITIONS   | Right=C; Strike=7.5; Expiry=20270319             | 10 OAK   270319C00007500
            FILLS       | instrument=ES; Contract Month=Mar27; Mult=50     | 10 ESH7 80
            POSITIONS   | Asset Class=STK; Strike=0; Expiry=-; Multiplier=1 | 10 OAK
            CASH        | Dr/Cr=DR                                         | -100 USD
            CASH        | amount; Debit=25.50; Credit=                     | -25.5 USD
            CASH        | amount=$1,200.50 DR                              | -1200.5 USD
            CASH        | amount=£5CR; Ccy=GBP                             | 5 GBP
            ACCOUNTS    | side=debit; currency=USD                         | -100
            FILLS       | instrument=ZNH7; price=111'085                   | 10 ZNH7 111.265625
            FILLS       | instrument=ZNH7; price=111-08+                   | 10 ZNH7 111.265625
            FILLS       | instrument=ZNH7; price=111'087                   | 10 ZNH7 111.2734375
            FILLS       | instrument=UST; price=99-166                     | 10 UST 99.5234375
            FILLS       | instrument=ESH7; price=5'120                     | 10 ESH7 5120
            FILLS       | price=1'085                                      | 10 OAK 1085
            FILLS       | Currency=usd; price=US$80                        | 10 OAK 80
            FILLS       | instrument=VOD; price=7250p                      | 10 VOD 72.5
            FILLS       | instrument=VOD; price=7250; Ccy=GBp              | 10 VOD 72.5
            FILLS       | instrument=VOD; price=£72.50                     | 10 VOD 72.5
            FILLS       | Buy/Sell=BUY (Ca.); quantity=-10                 | -10 OAK 80
            FILLS       | Buy/Sell=SELL (Ca.)                              | 10 OAK 80
            FILLS       | Proceeds=($807.00)                               | 10 OAK 80
            FILLS       | quantity=1; price=0.4; Value=0                   | 1 OAK 0.4
            FILLS       | instrument=ESH7; Value=0.00                      | 10 ESH7 80
            FILLS       | instrument=VOD; price=7250; Ccy=GBp; Value=72500 | 10 VOD 72.5
            FILLS       | instrument=VOD; price=7250; Ccy=GBp; Value=725   | 10 VOD 72.5
            POSITIONS   | Close Price=N/A; Value=5                         | 10 OAK
            POSITIONS   | Strike=75; Right=P; Expiry=20270319; price=2; Value=2000 | 10 OAK   270319P00075000
            INSTRUMENTS | instrument=ZNH7; price=110-16; Point Value=1000  | 110.5 x1000
            """)
    void aColumnOrNotationThatChangesARowIsRead(RowKind kind, String cells, String expected) throws IOException {
        assertThat(read(kind, row(kind, cells))).containsExactly(expected);
    }

    @Test
    void aMonthAloneNamesAnOptionOnlyIfTheFileIsSaidToMeanTheMonthlyOne() throws IOException {
        String text = row(RowKind.POSITIONS, "Right=C; Strike=7.5; Expiry=202703");
        assertThat(read(RowKind.POSITIONS, text)).singleElement().asString().contains("--monthly-options");
        spelling = new Spelling(null, null, null, null, null, null, false, false, true);
        assertThat(read(RowKind.POSITIONS, text)).containsExactly("10 OAK   270319C00007500");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            FILLS       | side=buy; quantity=-10          | quantity -10 is negative, but side is 'buy'
            POSITIONS   | instrument=UST; MV=445.50       | a factor of 0.45 would fit
            FILLS       | side=                           | side is empty
            FILLS       | Proceeds=800                    | has proceeds, as a sale does
            FILLS       | side=V                          | side 'V' is not buy, sell, long or short
            CASH        | side=UTTAK                      | side 'UTTAK' is not credit or debit
            POSITIONS   | Sec Type=WAR                    | security type 'WAR' is not stock
            POSITIONS   | Market Value=(800)              | value is negative, but its quantity has no minus
            FILLS       | Action=Dividend                 | side 'Dividend' is not buy, sell, long or short
            DIVIDENDS   | ex_time=2027-02-01T14:30Z; Dividend Type=Stock Dividend | type 'Stock Dividend' is not one of regular, cash, special
            FILLS       | Currency=JPY                    | the price is in JPY, but OAK is priced in USD
            FILLS       | instrument=LATER; Currency=JPY  | is in JPY, and LATER is not defined
            FILLS       | price=£80                       | the price is in GBP, but OAK is priced in USD
            FILLS       | price=80 EUR                    | the price is in EUR, but OAK is priced in USD
            FILLS       | instrument=VOD; price=$80       | the price is in USD, but VOD is priced in GBP
            FILLS       | price=80-16                     | may be in 32nds
            FILLS       | instrument=NEW; price=111'085   | may be in 32nds, or thousands
            FILLS       | instrument=ZNH7; price=111'084  | ends in no part of a 32nd
            FILLS       | time=2026-07-01 09:30 EST       | is not in the season of EST
            FILLS       | time=2027-01-04 09:30 CST       | several countries
            FILLS       | time=20270104 093001            | has no time zone
            POSITIONS   | Strike=75                       | names no one option
            POSITIONS   | Multiplier=100                  | multiplier 100 is not that of OAK, 1
            POSITIONS   | Sec Type=FUT                    | OAK is defined as a stock, not a future
            POSITIONS   | Short=4                         | is not the net of the row's other columns
            CASH        | amount=€100                     | is not in the row's currency, USD
            CASH        | amount=-100 DR                  | has two signs
            ACCOUNTS    | Currency=EUR                    | cash must be in USD, not EUR
            FILLS       | Value=809                       | a factor of 1.011 would fit
            FILLS       | instrument=OAK   270319P00075000; price=120; Value=1,200.00 | a factor of 0.01 would fit
            EXECUTIONS  | side=buy; Gross Amount=80000    | a factor of 100 would fit
            POSITIONS   | instrument=UST; MarkPrice=98; PositionValue=441 | a factor of 0.45 would fit
            POSITIONS   | instrument=ESH7; price=50; Market Value=2500000 | a factor of 100 would fit
            POSITIONS   | instrument=OAK   270319P00075000; price=3 | leave its price empty
            POSITIONS   | LevelOfDetail=LOT               | follows no row of its whole position
            INSTRUMENTS | price=7250p; currency=GBP       | is not in the row's currency, GBP
            """)
    void orElseRefused(RowKind kind, String cells, String reason) throws IOException {
        assertThat(read(kind, row(kind, cells)))
                .singleElement()
                .asString()
                .startsWith("line 2: ")
                .contains(reason);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            FILLS       | Executed At=2027-01-02T10:00:00Z
            FILLS       | Settle Date=2027-01-06
            FILLS       | SettlDt=20270106
            POSITIONS   | Cost Basis=($800.00)
            CASH        | Payment Date=2027-01-02
            POSITIONS   | instrument=UST; Current Face=4.5
            FILLS       | instrument=UST; Remaining Par Value=0
            CASH        | Value Date=02-Jan-27
            PRICES      | As Of=1/2/2027
            POSITIONS   | instrument=UST; Inflation Index Ratio=1.2
            FILLS       | Trans Code=SELL
            FILLS       | Trans Code=STC
            FILLS       | Transaction=S
            FILLS       | Sign=-
            FILLS       | Art=Verkauf
            FILLS       | Description=YOU SOLD OAK
            FILLS       | isBuyer=false
            POSITIONS   | is_short=true
            CASH        | Type=Wire Out
            CASH        | CdtDbtInd=DBIT
            CASH        | State=Pending
            FILLS       | Name=OAK MAR 19 2027 75 PUT
            POSITIONS   | Name=OAK 03/19/2027 75.00 P
            FILLS       | LevelOfDetail=ORDER
            ACCOUNTS    | Base Currency=EUR
            FILLS       | Long/Short=Short
            FILLS       | Status=Cancelled
            FILLS       | Cancel Flag=Y
            FILLS       | Remarks=void
            FILLS       | Commission=-1.25
            FILLS       | Price Scale=100
            FILLS       | Price Type=Yield
            FILLS       | Qty Unit=lots
            CASH        | Type=Withdrawal
            POSITIONS   | instrument=UST; PrincipalAdjustFactor=0.45
            FILLS       | instrument=UST; Index Ratio=1.2
            FILLS       | Status=partially_filled
            FILLS       | Status=confirmed
            FILLS       | Status=New
            FILLS       | OrdStatus=0
            FILLS       | Status=Filled; cumulative_quantity=0
            FILLS       | Filled Qty=4
            FILLS       | Avg Price=81
            FILLS       | Fees & Comm=$65.00
            FILLS       | Sens=V
            FILLS       | Transaksjonstype=SALG
            FILLS       | is_buy=0
            FILLS       | Order Type=Sell
            FILLS       | Type=P
            FILLS       | Open/Close=C
            FILLS       | Reference=sold
            FILLS       | Price Factor=0
            FILLS       | =S
            CASH        | Tran Code=WDL
            CASH        | Status=Pending
            ACCOUNTS    | cash; Balance=5
            ACCOUNTS    | cash; equity=5
            INSTRUMENTS | multipler=10
            INSTRUMENTS | crncy=EUR
            PRICES      | Unit=pence
            SCENARIOS   | Currency=EUR
            DIVIDENDS   | ex_time=2027-02-01T14:30Z; Dr/Cr=DR
            BUSTS       | Cancelled Qty=4
            EXERCISES   | Status=Requested
            SYMBOL_CHANGES | new_symbol=ELM; Ex Date=2027-02-01
            POSITIONS   | Date=2027-01-04
            """)
    void anyOtherColumnRefusesTheFileUntilItIsIgnored(RowKind kind, String cells) throws IOException {
        String[] last = cells.substring(cells.lastIndexOf(';') + 1).strip().split("=", 2);
        // A column with no heading counts only before the last that has one.
        String text = row(kind, cells + "; Spare=");
        String named = "column '%s' has '%s' in line 2".formatted(last[0], last[1]);
        String options = switch (last[0]) {
            case "Filled Qty", "cumulative_quantity" ->
                "--column quantity='" + last[0] + "' --ignore-column 'quantity'";
            case "Avg Price" -> "--column price='Avg Price' --ignore-column 'price'";
            default -> "'" + last[0] + "'";
        };
        if (last[1].matches("YOU SOLD OAK|Wire Out|Short")) {
            options = "Find which is right before you ignore either.";
        }
        assertThat(read(kind, text)).contains(named).last().asString().endsWith(options);

        columns = new Columns(Map.of(), Map.of(), List.of(last[0]), List.of(), false);
        assertThat(FileCheck.of(file(kind, text), DEFINED, _ -> {}).badRows().describe())
                .noneMatch(line -> line.startsWith("column"));
    }

    @Test
    void aRefusalNamesEveryColumnAndTheOptionsThatLoadTheFile() throws IOException {
        String text = """
                source,sequence,account,instrument,quantity,price,Way,Today's Fee,@desk,Tax
                x,1,A,OAK,5,80,Buy,0,,0
                x,2,A,OAK,3,80,Sell,1.10,7,0.00
                """;
        assertThat(read(RowKind.FILLS, text))
                .startsWith(
                        "column 'Way' has 'Buy' in line 2",
                        "column 'Today's Fee' has '1.10' in line 3",
                        "column '@desk' has '7' in line 3")
                .last()
                .asString()
                .endsWith(": --column side='Way' --ignore-column 'Today'\\''s Fee' --ignore-column='@desk'");
        columns = new Columns(Map.of("side", "Way"), Map.of(), List.of("Today's Fee", "@desk"), List.of(), false);
        assertThat(read(RowKind.FILLS, text)).containsExactly("5 OAK 80", "-3 OAK 80");
    }

    @Test
    void theOptionsForAnOrderBookWhatWasFilled() throws IOException {
        String text = row(RowKind.FILLS, "Filled Qty=4; Avg Price=79.5");
        assertThat(read(RowKind.FILLS, text))
                .last()
                .asString()
                .endsWith(
                        ": --column quantity='Filled Qty' --ignore-column 'quantity' --column price='Avg Price' --ignore-column 'price'");
        columns = new Columns(
                Map.of("quantity", "Filled Qty", "price", "Avg Price"),
                Map.of(),
                List.of("quantity", "price"),
                List.of(),
                false);
        assertThat(read(RowKind.FILLS, text)).containsExactly("4 OAK 79.5");
    }

    @Test
    void aColumnThatAnOptionDisplacesIsNotPassedOver() throws IOException {
        columns = new Columns(Map.of(), Map.of("account", "B"), List.of(), List.of(), false);
        assertThat(read(RowKind.FILLS, row(RowKind.FILLS, "account=A; Account Name=Alder")))
                .startsWith("column 'account' has 'A' in line 2", "column 'Account Name' has 'Alder' in line 2");
    }

    @Test
    void anEmptyStatusAmongOthersIsNotFilledInAnyPartOfTheFile() throws IOException {
        String text = "source,sequence,account,instrument,quantity,price,status\n"
                + IntStream.range(0, 50)
                        .mapToObj("x,%d,A,OAK,1,80,\n"::formatted)
                        .collect(Collectors.joining())
                + "x,50,A,OAK,1,80,Filled\n";
        for (int parts : new int[] {1, 4}) {
            assertThat(FileCheck.of(file(RowKind.FILLS, text), DEFINED, _ -> {}, 1, parts)
                            .badRows()
                            .describe())
                    .startsWith("column 'status' has nothing in line 2");
        }
    }

    @Test
    void valuesOfBothSignsShowASaleInAFileWithNoSide() throws IOException {
        assertThat(read(RowKind.FILLS, """
                source,sequence,account,instrument,quantity,price,Gross Amount
                x,1,A,OAK,10,80,-800
                x,2,A,OAK,10,70,700
                """)).singleElement().asString().contains("line 3", "may have another side");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            time=20270104-14:30:02.120                       | 2027-01-04T14:30:02.120Z
            time=20270104T143002Z                            | 2027-01-04T14:30:02Z
            time=07/14/2026 09:30:03 ET                      | 2026-07-14T13:30:03Z
            time=2026-11-01 1:30 AM EDT                      | 2026-11-01T05:30:00Z
            time=20270104 09:30:01 US/Eastern                | 2027-01-04T14:30:01Z
            time=2027-01-04 15:30 GMT+1                      | 2027-01-04T14:30:00Z
            time=2027-01-04T14:30:00-00:00                   | 2027-01-04T14:30:00Z
            Trade Date=4 Jan 2027; time=08:30:01; TZ=CT      | 2027-01-04T14:30:01Z
            Trade Date=2027-01-04                            | 2027-01-04T16:00:00Z
            Trade Date=2027-01-05                            | 2027-01-05T12:00:00Z
            """)
    void timesAreReadAsBrokersWriteThem(String cells, Instant expected) throws IOException {
        assertThat(times(row(RowKind.FILLS, cells))).containsExactly(expected);
    }

    @Test
    void aUnitInAHeadingIsReadOrRefused() throws IOException {
        columns = new Columns(Map.of("amount", "Amount (GBP)"), Map.of(), List.of(), List.of(), false);
        assertThat(read(RowKind.CASH, row(RowKind.CASH, "amount; Amount (GBP)=5")))
                .containsExactly("5 GBP");
        assertThat(read(RowKind.CASH, row(RowKind.CASH, "amount; Amount (GBP)=5; Ccy=GBP")))
                .containsExactly("5 GBP");
        assertThat(read(RowKind.CASH, row(RowKind.CASH, "amount; Amount (GBP)=5; Ccy=EUR")))
                .containsExactly("line 2: the row's currency is 'EUR', but a heading says GBP");
        columns = new Columns(Map.of("price", "Price GBp"), Map.of(), List.of(), List.of(), false);
        assertThat(read(RowKind.FILLS, row(RowKind.FILLS, "instrument=VOD; price; Price GBp=7250")))
                .containsExactly("10 VOD 72.5");
        columns = new Columns(Map.of("quantity", "Face (000s)"), Map.of(), List.of(), List.of(), false);
        assertThatThrownBy(() -> read(RowKind.FILLS, row(RowKind.FILLS, "quantity; Face (000s)=5")))
                .hasMessageContaining("is scaled");
    }

    @Test
    void positionsMayStateTheirOwnCutOff() throws IOException {
        assertThat(cutOff("as_of=2027-01-04 16:00 ET")).contains(Instant.parse("2027-01-04T21:00:00Z"));
        assertThat(cutOff("Report Date=20270104")).contains(Instant.parse("2027-01-04T23:59:59.999999999Z"));
        assertThat(cutOff("Report Date=20270105")).isEmpty();
        String twoDays = "account,instrument,quantity,as_of\nA,OAK,1,20270104\nB,OAK,1,20270103\n";
        assertThat(read(RowKind.POSITIONS, twoDays)).singleElement().asString().contains("one cut-off");
    }

    private Optional<Instant> cutOff(String cells) throws IOException {
        return StatedCutOff.agreed(
                checked(RowKind.POSITIONS, row(RowKind.POSITIONS, cells)).table().cutOff().stream()
                        .toList(),
                NOW_NS);
    }

    @Test
    void aZoneThatAFileNamesHoldsForItsOtherTimes() throws IOException {
        String text = """
                source,sequence,account,instrument,quantity,price,time
                x,1,A,OAK,1,80.00,20270104;093001
                x,2,A,OAK,1,80,01/14/2026 09:30:03 ET
                """;
        assertThat(times(text))
                .containsExactly(Instant.parse("2027-01-04T14:30:01Z"), Instant.parse("2026-01-14T14:30:03Z"));
        assertThat(read(RowKind.FILLS, text + "x,3,A,OAK,1,80,01/14/2026 09:30:03 CT\n")
                        .getFirst())
                .contains("line 2", "has no time zone");
    }

    @Test
    void lotsAreCountedOnlyByTheirPositions() throws IOException {
        String text = """
                Open Positions,Header,DataDiscriminator,instrument,Quantity,Close Price,Value
                Open Positions,Data,Summary,OAK,20,80,1600
                Open Positions,Data,Lot,OAK,12,80,960
                Open Positions,Data,Lot,OAK,8,80,640
                Open Positions,Total,,,,,1600
                Open Positions,Header,DataDiscriminator,instrument,Quantity,Close Price,Value
                Open Positions,Data,Summary,UST,5,99,495
                Open Positions,Total,,,,,495
                """;
        columns = new Columns(Map.of(), Map.of("account", "A"), List.of(), List.of(), false);

        assertThat(read(RowKind.POSITIONS, text)).containsExactly("20 OAK", "5 UST");
        assertThat(read(RowKind.POSITIONS, text.replace("Lot,OAK,8", "Lot,VOD,8")))
                .singleElement()
                .asString()
                .startsWith("line 4: it is a lot");
    }

    @Test
    void aBrokersOwnHeaderIsMapped() throws IOException {
        String text = """
                Trades
                Trade #,Acct,Symbol,Way,Qty,Price,T. Price,Comm
                7,A,OAK,S,5,1,80.25,1.10
                Total,,,,5,,,
                """;
        Map<String, String> renamed = Map.of(
                "sequence",
                "Trade #",
                "account",
                "acct",
                "instrument",
                "Symbol",
                "side",
                "Way",
                "quantity",
                "Qty",
                "price",
                "T. Price");
        columns = new Columns(renamed, Map.of("source", "broker"), List.of("comm", "Price"), List.of(), false);
        assertThat(read(RowKind.FILLS, text)).containsExactly("-5 OAK 80.25");
        assertThatThrownBy(() -> read(RowKind.FILLS, text.replace("Way", "How")))
                .hasMessage("line 2: the header has no column 'Way' to read as side");
        assertThatThrownBy(() -> columns.requireKnownTo(List.of(RowKind.CASH)))
                .hasMessageContaining("not one of our columns");
    }

    /** A file of one usual row, with cells set by {@code name=value} and left out by a bare name. */
    private static String row(RowKind kind, String cells) {
        Map<String, String> usual = Map.of(
                "instrument",
                "OAK",
                "quantity",
                "10",
                "price",
                "80",
                "amount",
                "100",
                "trade_date",
                "2027-01-04",
                "fill_sequence",
                "2",
                "fill_time",
                "2027-01-04T10:00Z",
                "new_quantity",
                "7");
        Map<String, String> row = new LinkedHashMap<>(kind == RowKind.ACCOUNTS ? Map.of("cash", "100") : Map.of());
        kind.required().forEach(column -> row.put(column, usual.getOrDefault(column, "1")));
        for (String cell : cells.split("; ", -1)) {
            String[] parts = cell.split("=", 2);
            row.compute(parts[0], (_, _) -> parts.length == 1 ? null : parts[1]);
        }
        return String.join("\t", row.keySet()) + "\n" + String.join("\t", row.values()) + "\n";
    }

    @ParameterizedTest
    @CsvSource({
        "FILLS, instrument=LATER; Currency=USD, 1",
        "EXECUTIONS, side=buy; instrument=LATER; price=US$80, 1",
        "FILLS, instrument=LATER, 0",
        "FILLS, Currency=USD, 0"
    })
    void dollarsForAnUndefinedInstrumentAreLeftToItsShardToCompare(RowKind kind, String cells, int count)
            throws IOException {
        assertThat(FileCheck.of(checked(kind, row(kind, cells)), DEFINED, _ -> {})
                        .statedTerms())
                .hasSize(count)
                .allMatch(stated ->
                        stated.instrument().equals("LATER") && stated.terms().equals("in USD"));
    }

    private InputFile file(RowKind kind, String text) throws IOException {
        Path path = Files.writeString(folder.resolve("export.csv"), text);
        return new InputFile(
                new CsvTable(path, kind, spelling, columns, NOW_NS, _ -> false, Directory.of(DEFINED)), kind);
    }

    private InputFile checked(RowKind kind, String text) throws IOException {
        InputFile file = file(kind, text);
        assertThat(FileCheck.of(file, DEFINED, _ -> {}).badRows().describe()).isEmpty();
        return file;
    }

    private List<Instant> times(String text) throws IOException {
        List<Instant> times = new ArrayList<>();
        checked(RowKind.FILLS, text)
                .forEach((input, _) -> times.add(Times.toInstant(((Fill) input).timeNs())), new BadRows());
        return times;
    }

    /** The bad rows if there are any, and otherwise the inputs. */
    private List<String> read(RowKind kind, String text) throws IOException {
        InputFile file = file(kind, text);
        List<String> lines =
                new ArrayList<>(FileCheck.of(file, DEFINED, _ -> {}).badRows().describe());
        if (lines.isEmpty()) {
            file.forEach((input, _) -> lines.add(describe(input)), new BadRows());
        }
        return lines;
    }

    private static String describe(Input input) {
        return switch (input) {
            case Trade trade -> trade.exactQuantity() + " " + trade.instrument() + " " + Decimals.format(trade.price());
            case FillCorrection change -> change.fill().exactQuantity() + " then " + change.exactQuantity();
            case OpeningPosition position -> position.exactQuantity() + " " + position.instrument();
            case CashMovement cash -> Decimals.shortest(cash.amount()) + " " + cash.currency();
            case AccountChange account -> Decimals.shortest(account.cash()).toString();
            case InstrumentChange terms -> Decimals.format(terms.price()) + " x" + terms.multiplier();
            default -> input.toString();
        };
    }
}
