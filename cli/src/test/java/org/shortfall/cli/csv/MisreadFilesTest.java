package org.shortfall.cli.csv;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.model.Decimals.ONE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.shortfall.cli.csv.Spelling.Fractions;
import org.shortfall.model.Decimals;
import org.shortfall.model.Execution;
import org.shortfall.model.Input;
import org.shortfall.model.Instrument;
import org.shortfall.model.Times;
import org.shortfall.model.Trade;
import org.shortfall.model.naming.Directory;
import org.shortfall.model.rows.RowKind;

/** Brokers' files that have a plausible wrong reading. Each is read as its writer meant it, or refused. */
class MisreadFilesTest {
    private static final long NOW_NS = Times.toNs(Instant.parse("2027-01-05T12:00:00Z"));
    private static final String FILLS = "source,sequence,account,instrument,quantity,price";
    private static final String EXECUTIONS = "source,trade_date,exec_id,account,side,instrument,quantity,price";
    private static final String ADVICE = "If they change nothing else, these options load it: ";
    private static final List<Instrument> DEFINED = List.of(
            Instrument.stock("OAK", 80 * ONE),
            Instrument.future("NOTE", 111 * ONE, 1000, 0),
            Instrument.future("CORN", 450 * ONE, 50, 0));

    @TempDir
    Path folder;

    private Columns columns = Columns.AS_NAMED;
    private Fractions fractions;
    private boolean hasCopies;
    private Function<Input, String> shown = input ->
            input instanceof Trade trade ? trade.exactQuantity() + " at " + Decimals.format(trade.price()) : "read";

    @ParameterizedTest
    @CsvSource({
        "direction, SHORT, activity_sub_type, BUY",
        "direction, LONG, activity_sub_type, BUY",
        "direction, Short, Action, Buy",
        "Side, SHORT, Type, Market buy"
    })
    void theAdviceTakesATradesSideOverItsPositions(String ofPosition, String held, String ofTrade, String traded)
            throws IOException {
        String text = "%s,%s,%s~x,1,A,OAK,5,80,%s,%s".formatted(FILLS, ofPosition, ofTrade, held, traded);
        assertThat(read(RowKind.FILLS, text))
                .endsWith(ADVICE + "--column side='%s' --ignore-column '%s'".formatted(ofTrade, ofPosition));

        columns = new Columns(Map.of("side", ofTrade), Map.of(), List.of(ofPosition), List.of(), false);
        assertThat(read(RowKind.FILLS, text)).containsExactly("5 at 80");
    }

    @Test
    void aColumnOfLongAndShortIsATradesSideOnlyIfTheUserSaysSo() throws IOException {
        String text = FILLS + ",Direction~x,1,A,OAK,5,80,Long~x,2,A,OAK,3,80,Short";
        assertThat(read(RowKind.FILLS, text)).singleElement().asString().contains("says only long or short");

        columns = new Columns(Map.of("side", "Direction"), Map.of(), List.of(), List.of(), false);
        assertThat(read(RowKind.FILLS, text)).containsExactly("5 at 80", "-3 at 80");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                ",Action~x,1,A,OAK,5,80,Short~x,2,A,OAK,3,80,Cover",
                ",Direction,Type~x,1,A,OAK,5,80,Short,Sell~x,2,A,OAK,3,80,Long,Buy"
            })
    void shortIsASaleAmongTradesOrBesideAColumnThatAgrees(String rest) throws IOException {
        assertThat(read(RowKind.FILLS, FILLS + rest)).containsExactly("-5 at 80", "3 at 80");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            FILLS     | ,side,Way~x,1,A,OAK,5,80,buy,Buy~x,2,A,OAK,3,80,buy,Sell | has 'Sell' in line 3
            FILLS     | ,Text~x,1,A,OAK,5,80,YOU BOUGHT OAK~x,2,A,OAK,3,80,YOU SOLD OAK | has 'YOU SOLD OAK' in line 3
            FILLS     | ,Way,Verb~x,1,A,OAK,5,80,Sell,Sold                    | Any of 'Way', 'Verb' could be the side
            FILLS     | ,Filled,Cum Qty~x,1,A,OAK,5,80,2,4                    | could be the quantity
            FILLS     | ,side,Open/Close~x,1,A,OAK,5,80,Short,Open~x,2,A,OAK,5,80,Short,Close | has 'Close' in line 3
            FILLS     | ,side,Position Effect~x,1,A,OAK,5,80,Long,C           | has 'C' in line 2
            FILLS     | ,side,Action~x,1,A,OAK,5,80,LONG,ENTRY~x,2,A,OAK,5,80,LONG,EXIT | has 'EXIT' in line 3
            FILLS     | ,side,Dir~x,1,A,OAK,5,80,Short,Close Short            | has 'Close Short' in line 2
            FILLS     | ,Market pos.~x,1,A,OAK,5,80,Long~x,2,A,OAK,5,80,Short | has 'Short' in line 3
            FILLS     | ,Dir~x,1,A,OAK,5,80,Open Long~x,2,A,OAK,5,80,Close Long | has 'Close Long' in line 3
            POSITIONS | account,instrument,quantity,side,Stance~A,OAK,5,long,short | has 'short' in line 2
            CASH      | source,sequence,account,amount,side,Text~x,1,A,5,credit,Wire withdrawal | has 'Wire withdrawal'
            """)
    void noOptionsAreOfferedThatWouldHideAContradiction(RowKind kind, String rows, String expected) throws IOException {
        assertThat(read(kind, rows.startsWith(",") ? FILLS + rows : rows))
                .noneMatch(line -> line.contains(ADVICE))
                .anyMatch(line -> line.contains(expected));
    }

    @Test
    void norAnyThatWouldLeaveTheSideUnsettled() throws IOException {
        assertThat(read(RowKind.FILLS, FILLS + ",Direction,Fee~x,1,A,OAK,5,80,Long,1"))
                .noneMatch(line -> line.contains(ADVICE))
                .anyMatch(line -> line.contains("says only long or short"));
    }

    @Test
    void aPositionsSideMayBeIgnoredBesideATrades() throws IOException {
        assertThat(read(RowKind.FILLS, FILLS + ",side,Stance~x,1,A,OAK,5,80,buy,short"))
                .endsWith(ADVICE + "--ignore-column 'Stance'");
        assertThat(read(RowKind.FILLS, FILLS + ",side,Stance~x,1,A,OAK,5,80,buy,Close Short"))
                .endsWith(ADVICE + "--ignore-column 'Stance'");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            FILLS      | source,sequence,account,instrument,quantity,price                | x,1,A,OAK,5,80
            EXECUTIONS | source,trade_date,exec_id,account,side,instrument,quantity,price | x,2027-01-04,E,A,buy,OAK,5,80
            CASH       | source,sequence,account,amount                                   | x,1,A,5
            EXERCISES  | source,sequence,account,instrument,quantity                      | x,1,A,OAK-CALL,5
            """)
    void equalRowsWithOneIdRefuseTheFileUnlessTheyAreSaidToBeCopies(RowKind kind, String header, String row)
            throws IOException {
        String text = String.join("~", header, row, row);
        assertThat(read(kind, text))
                .singleElement()
                .asString()
                .startsWith("line 3")
                .endsWith("--rows-are-copies");

        hasCopies = true;
        assertThat(read(kind, text)).hasSize(2).noneMatch(line -> line.startsWith("line"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"0773", "=\"0773\"", "\"=\"\"0773\"\"\"", "'0773", "'0773'"})
    void anIdThatIsMarkedAsTextIsTheSameId(String written) throws IOException {
        shown = input -> ((Execution) input).id().execId() + " " + ((Execution) input).account();
        assertThat(read(RowKind.EXECUTIONS, "%s~x,2027-01-04,%s,%2$s,buy,OAK,5,80".formatted(EXECUTIONS, written)))
                .containsExactly("0773 0773");
    }

    @ParameterizedTest
    @ValueSource(strings = {"`0773", "=T(\"0773\")", "\"\"\"0773\"\"\"", "\u20190773"})
    void anIdInAnyOtherWrappingIsRefused(String written) throws IOException {
        assertThat(read(RowKind.EXECUTIONS, "%s~x,2027-01-04,%s,A,buy,OAK,5,80".formatted(EXECUTIONS, written)))
                .singleElement()
                .asString()
                .contains("is wrapped for a spreadsheet");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
                     | CORN | 452'6   | could be in 32nds or in eighths
                     | CORN | 452'06  | could be in 32nds or in eighths
                     | NOTE | 111-06  | could be in 32nds or in eighths
                     | CORN | 452'0   | 1 at 452
                     | NOTE | 111'16  | 1 at 111.5
            GRAIN    | CORN | 452'6   | 1 at 452.75
            GRAIN    | CORN | 452-06  | 1 at 452.75
            GRAIN    | CORN | 1052'2  | 1 at 1052.25
            GRAIN    | NOTE | 111'16  | is not in eighths
            TREASURY | NOTE | 111-06  | 1 at 111.1875
            TREASURY | NOTE | 111'6   | 1 at 111.1875
            CME      | CORN | 452'6   | 1 at 452.75
            CME      | NOTE | 111'06  | 1 at 111.1875
            CME      | NOTE | 111'065 | 1 at 111.203125
            """)
    void aFractionIsReadOnlyIfItsDenominatorIsKnown(Fractions stated, String future, String price, String expected)
            throws IOException {
        fractions = stated;
        assertThat(read(RowKind.FILLS, "%s~x,1,A,%s,1,%s".formatted(FILLS, future, price)))
                .singleElement()
                .matches(line -> line.startsWith("line") ? line.contains(expected) : line.equals(expected));
    }

    @ParameterizedTest
    @CsvSource({
        "1799073000, 2027-01-04T14:30:00Z",
        "1799073000.25, 2027-01-04T14:30:00.250Z",
        "1799073000250, 2027-01-04T14:30:00.250Z",
        "1799073000000250, 2027-01-04T14:30:00.000250Z",
        "1799073000000000250, 2027-01-04T14:30:00.000000250Z"
    })
    void aTimeMayCountFrom1970(String written, String expected) throws IOException {
        shown = input -> Times.toInstant(((Trade) input).timeNs()).toString();
        assertThat(read(RowKind.FILLS, FILLS + ",time~x,1,A,OAK,5,80," + written))
                .containsExactly(expected);
    }

    /** The bad rows if there are any, and otherwise the inputs. A tilde ends a line. */
    private List<String> read(RowKind kind, String text) throws IOException {
        Path path = Files.writeString(folder.resolve("export.csv"), text.replace('~', '\n') + "\n");
        Spelling spelling = new Spelling(null, null, null, null, null, fractions, false, false, false);
        CsvTable table = new CsvTable(path, kind, spelling, columns, NOW_NS, _ -> false, Directory.of(DEFINED));
        InputFile file = new InputFile(table, kind, false, hasCopies, false);
        List<String> lines =
                new ArrayList<>(FileCheck.of(file, DEFINED, _ -> {}).badRows().describe());
        if (lines.isEmpty()) {
            file.forEach((input, _) -> lines.add(shown.apply(input)), new BadRows());
        }
        return lines;
    }
}
