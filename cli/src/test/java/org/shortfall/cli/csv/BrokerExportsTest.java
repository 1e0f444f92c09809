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

    private static Instrument defined(String name, Kind kind, String currency) {
        return new Instrument(name, kind, 99 * ONE, 1, null, 0, null, 0, Rates.DEFAULT, 0, currency, "main");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            FILLS       | Date=2027-01-04; Settle Date=2027-01-06          | 10 OAK 80
            FILLS       | Posted=Y                                         | 10 OAK 80
            POSITIONS   | instrument=UST; Current Face=10.00               | 10 UST
            POSITIONS   | Current Face=0                                   | 10 OAK
            FILLS       | Trade Date=2027-01-04; Order Date=2027-01-02     | 10 OAK 80
            POSITIONS   | instrument=UST; Market Value=800                 | 10 UST
            FILLS       | side=sell                                        | -10 OAK 80
            FILLS       | Buy/Sell=SLD; quantity=-10                       | -10 OAK 80
            FILLS       | Action=Buy to Cover; Long/Short=Short            | 10 OAK 80
            FILLS       | B/S Indicator=S                                  | -10 OAK 80
            FILLS       | side=; quantity=-10                              | -10 OAK 80
            FILLS       | Strategy=short; quantity=-10; Size=9; Desk=S     | -10 OAK 80
            FILLS       | Status=Filled; Cancelled=N; Commission=0.00      | 10 OAK 80
            FILLS       | Note=YOU SOLD OAK; is_short=Y; quantity=-10      | -10 OAK 80
            FILLS       | Name=NASDAQ 100 COVERED CALL ETF; isBuyer=true   | 10 OAK 80
            FILLS       | instrument=UST; Name=4% 2031 CALL 6/15/27        | 10 UST 80
            POSITIONS   | Name=ULTRA SHORT 20 YR; LevelOfDetail=SUMMARY    | 10 OAK
            ACCOUNTS    | Base Currency=EUR; cash=0                        | 0
            EXECUTIONS  | side=Sold; quantity=(10)                         | -10 OAK 80
            CORRECTIONS | side=sell                                        | -10 then -7
            POSITIONS   | Long/Short=S; Currency=EUR                       | -10 OAK
            POSITIONS   | quantity; Long=3; Short=8                        | -5 OAK
            POSITIONS   | Put/Call=P; Strike=75; Expiration=19-Mar-27      | 10 OAK   270319P00075000
            POSITIONS   | Right=C; Strike=7.5; Expiry=202703               | 10 OAK   270319C00007500
            FILLS       | instrument=ES; Contract Month=Mar27; Mult=50     | 10 ESH7 80
            POSITIONS   | Asset Class=STK; Strike=0; Expiry=-; Multiplier=1 | 10 OAK
            CASH        | Dr/Cr=DR                                         | -100 USD
            CASH        | amount; Debit=25.50; Credit=                     | -25.5 USD
            CASH        | amount=$1,200.50 DR; Type=Reversal               | -1200.5 USD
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
            FILLS       | Buy/Sell=BUY (Ca.); quantity=-10; Code=Ca        | -10 OAK 80
            FILLS       | Buy/Sell=SELL (Ca.); Type=TradeCancel            | 10 OAK 80
            FILLS       | Proceeds=($807.00)                               | 10 OAK 80
            FILLS       | quantity=1; price=0.4; Value=0                   | 1 OAK 0.4
            FILLS       | instrument=ESH7; Value=0.00                      | 10 ESH7 80
            FILLS       | instrument=VOD; price=7250; Ccy=GBp; Value=72500 | 10 VOD 72.5
            FILLS       | instrument=VOD; price=7250; Ccy=GBp; Value=725   | 10 VOD 72.5
            POSITIONS   | Close Price=N/A; Value=5; Risk Factor=0.3        | 10 OAK
            POSITIONS   | Strike=75; Right=P; Expiry=20270319; price=2; Value=2000 | 10 OAK   270319P00075000
            INSTRUMENTS | instrument=ZNH7; price=110-16; Point Value=1000  | 110.5 x1000
            """)
    void aColumnOrNotationThatChangesARowIsRead(RowKind kind, String cells, String expected) throws IOException {
        assertThat(read(kind, row(kind, cells))).containsExactly(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            FILLS       | side=buy; quantity=-10          | quantity -10 is negative, but side is 'buy'
            FILLS       | Executed At=2027-01-02T10:00:00Z | may be the row's time
            FILLS       | Settle Date=2027-01-06          | may be the row's time, or follow it
            FILLS       | SettlDt=20270106                | may be the row's time, or follow it
            CASH        | Payment Date=2027-01-02         | may be the row's time
            POSITIONS   | instrument=UST; Current Face=4.5 | is not the quantity
            FILLS       | instrument=UST; Remaining Par Value=0 | is not the quantity
            CASH        | Value Date=02-Jan-27            | may be the row's time
            SPLITS      | new_shares=2; Ex Date=20270102  | may be the row's time
            PRICES      | As Of=1/2/2027                  | may be the row's time
            POSITIONS   | instrument=UST; Inflation Index Ratio=1.2 | scales the bond's principal
            POSITIONS   | instrument=UST; MV=445.50       | a factor of 0.45 would fit
            FILLS       | side=                           | side is empty
            FILLS       | Action=Dividend                 | side 'Dividend' is not buy, sell, long or short
            FILLS       | Trans Code=SELL                 | give --column side='Trans Code'
            FILLS       | Trans Code=STC                  | may be the row's side
            FILLS       | Transaction=S                   | may be the row's side
            FILLS       | Sign=-                          | may be the row's side
            FILLS       | Art=Verkauf                     | may be the row's side
            FILLS       | Description=YOU SOLD OAK        | may be the row's side
            FILLS       | isBuyer=false                   | may be the row's side
            POSITIONS   | is_short=true                   | may be the row's side
            CASH        | Type=Wire Out                   | may be the row's side
            CASH        | CdtDbtInd=DBIT                  | may be the row's side
            CASH        | State=Pending                   | may not stand
            FILLS       | Name=OAK MAR 19 2027 75 PUT     | describes an option
            POSITIONS   | Name=OAK 03/19/2027 75.00 P     | describes an option
            FILLS       | LevelOfDetail=ORDER             | sums up or repeats others
            ACCOUNTS    | Base Currency=EUR               | is not USD
            DIVIDENDS   | ex_time=2027-02-01T14:30Z; Type=Stock Dividend | is not paid in cash
            FILLS       | Long/Short=Short                | may be the row's side
            FILLS       | Status=Cancelled                | Status 'Cancelled' says that the row may not stand
            FILLS       | Cancel Flag=Y                   | Cancel Flag 'Y' says that the row may not stand
            FILLS       | Remarks=void                    | Remarks 'void' says that the row may not stand
            FILLS       | Commission=-1.25                | Commission '-1.25' moves cash
            FILLS       | Price Scale=100                 | scales the price
            FILLS       | Price Type=Yield                | is not a price per unit
            FILLS       | Qty Unit=lots                   | scales the quantity
            FILLS       | Currency=JPY                    | the price is in JPY, but OAK is priced in USD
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
            CASH        | Type=Withdrawal                 | may be the row's side
            CASH        | amount=€100                     | is not in the row's currency, USD
            CASH        | amount=-100 DR                  | has two signs
            ACCOUNTS    | Currency=EUR                    | cash must be in USD, not EUR
            FILLS       | Value=809                       | a factor of 1.011 would fit
            FILLS       | instrument=OAK   270319P00075000; price=120; Value=1,200.00 | a factor of 0.01 would fit
            EXECUTIONS  | side=buy; Gross Amount=80000    | a factor of 100 would fit
            POSITIONS   | instrument=UST; MarkPrice=98; PositionValue=441 | a factor of 0.45 would fit
            POSITIONS   | instrument=ESH7; price=50; Market Value=2500000 | a factor of 100 would fit
            POSITIONS   | instrument=UST; PrincipalAdjustFactor=0.45 | scales the bond's principal
            FILLS       | instrument=UST; Index Ratio=1.2 | scales the bond's principal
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
        columns = new Columns(Map.of("amount", "Amount (GBP)"), Map.of(), List.of(), false);
        assertThat(read(RowKind.CASH, row(RowKind.CASH, "amount; Amount (GBP)=5")))
                .containsExactly("5 GBP");
        assertThat(read(RowKind.CASH, row(RowKind.CASH, "amount; Amount (GBP)=5; Ccy=GBP")))
                .containsExactly("5 GBP");
        assertThat(read(RowKind.CASH, row(RowKind.CASH, "amount; Amount (GBP)=5; Ccy=EUR")))
                .containsExactly("line 2: the row's currency is 'EUR', but a heading says GBP");
        columns = new Columns(Map.of("price", "Price GBp"), Map.of(), List.of(), false);
        assertThat(read(RowKind.FILLS, row(RowKind.FILLS, "instrument=VOD; price; Price GBp=7250")))
                .containsExactly("10 VOD 72.5");
        columns = new Columns(Map.of("quantity", "Face (000s)"), Map.of(), List.of(), false);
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
        return checked(RowKind.POSITIONS, row(RowKind.POSITIONS, cells)).table().cutOff();
    }

    @Test
    void aZoneThatAFileNamesHoldsForItsOtherTimesAndAForeignSignIsNoted() throws IOException {
        String text = """
                source,sequence,account,instrument,quantity,price,time
                x,1,A,OAK,1,€80.00,20270104;093001
                x,2,A,OAK,1,80,01/14/2026 09:30:03 ET
                """;
        assertThat(times(text))
                .containsExactly(Instant.parse("2027-01-04T14:30:01Z"), Instant.parse("2026-01-14T14:30:03Z"));
        assertThat(checked(RowKind.FILLS, text).table().notes())
                .singleElement()
                .asString()
                .contains("EUR");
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
        columns = new Columns(Map.of(), Map.of("account", "A"), List.of(), false);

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
        columns = new Columns(renamed, Map.of("source", "broker"), List.of("comm"), false);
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

    private InputFile file(RowKind kind, String text) throws IOException {
        Path path = Files.writeString(folder.resolve("export.csv"), text);
        return new InputFile(
                new CsvTable(path, kind, Spelling.UNSTATED, columns, NOW_NS, _ -> false, Directory.of(DEFINED)), kind);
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
