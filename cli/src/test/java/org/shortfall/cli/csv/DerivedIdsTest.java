package org.shortfall.cli.csv;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.shortfall.model.Decimals.ONE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.shortfall.model.CashMovement;
import org.shortfall.model.Fill;
import org.shortfall.model.Instrument;
import org.shortfall.model.Times;
import org.shortfall.model.naming.Directory;
import org.shortfall.model.rows.RowKind;

/** A file with no ids can be loaded again, or overlap another, and each of its rows still counts once. */
class DerivedIdsTest {
    private static final String HEADER = "account,instrument,quantity,price,time\n";
    private static final String ROW = "A,OAK,5,80,2027-01-04T15:00:20Z\n";
    private static final List<Instrument> DEFINED = List.of(Instrument.stock("OAK", 80 * ONE));

    @TempDir
    Path folder;

    private long nowNs = Times.toNs(Instant.parse("2027-01-05T12:00:00Z"));

    /** Clusters hold these numbers, so they must never change. */
    @Test
    void equalRowsHaveConsecutiveNumbers() throws IOException {
        assertThat(ids(RowKind.FILLS, HEADER + ROW + ROW)).containsExactly(2522707196545900158L, 2522707196545900159L);
        assertThat(ids(RowKind.CASH, "account,amount,date\nA,5.50,2027-01-04\n"))
                .containsExactly(1799077428439964998L);
    }

    @Test
    void aLaterExportKeepsTheNumbersInAnyOrderOrSpelling() throws IOException {
        List<Long> first = ids(RowKind.FILLS, HEADER + ROW + "A,OAK,-3,81,2027-01-04T16:00:00Z\n");
        assertThat(ids(RowKind.FILLS, """
                        Time;Side;Account;Instrument;Quantity;Price
                        2027-01-04 17:00Z;Buy;A;OAK;5;80,00
                        2027-01-04 16:00Z;Sell;A;OAK;3;81,00
                        2027-01-04 15:00Z;Buy;A;OAK;5;80,00
                        """)).hasSize(3).doesNotHaveDuplicates().containsAll(first);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "B,OAK,5,80,2027-01-04T15:00:20Z",
                "A,OAK,-5,80,2027-01-04T15:00:20Z",
                "A,OAK,5,80.01,2027-01-04T15:00:20Z",
                "A,OAK,5,80,2027-01-04T15:01:20Z",
                "A,OAK,5,80,2027-01-03T15:00:20Z"
            })
    void anotherTradeInAnotherFileHasAnotherNumber(String other) throws IOException {
        assertThat(ids(RowKind.FILLS, HEADER + other + "\n"))
                .doesNotContainAnyElementsOf(ids(RowKind.FILLS, HEADER + ROW));
    }

    @Test
    void aRowOfTodayWithNoTimeOfDayKeepsItsNumber() throws IOException {
        String text = HEADER + "A,OAK,5,80,2027-01-05\n";
        List<Long> first = ids(RowKind.FILLS, text);
        nowNs += Times.NS_PER_DAY;
        assertThat(ids(RowKind.FILLS, text)).isEqualTo(first);
    }

    @Test
    void ranksRunThroughAFileThatWouldOtherwiseBeReadInParts() throws IOException {
        assertThat(ids(RowKind.FILLS, HEADER + ROW.repeat(40_000)).stream().distinct())
                .hasSize(40_000);
    }

    @Test
    void theRefusalOfAFileWithNoIdsNamesTheOption() {
        assertThatThrownBy(() -> table(RowKind.FILLS, HEADER + ROW, Map.of("source", "x")))
                .hasMessageEndingWith("these options load it: --derive-ids");
    }

    private List<Long> ids(RowKind kind, String text) throws IOException {
        CsvTable table = table(kind, text, Map.of("source", "x", DerivedIds.COLUMN, "0"));
        InputFile file = new InputFile(table, kind, false, false, true);
        assertThat(FileCheck.of(file, DEFINED, _ -> {}).badRows().describe()).isEmpty();
        List<Long> ids = new ArrayList<>();
        file.forEach(
                (input, _) -> ids.add(input instanceof Fill fill ? fill.sequence() : ((CashMovement) input).sequence()),
                new BadRows());
        return ids;
    }

    private CsvTable table(RowKind kind, String text, Map<String, String> fixed) throws IOException {
        Path path = Files.writeString(folder.resolve("export.csv"), text);
        Columns columns = new Columns(Map.of(), fixed, List.of(), List.of(), false);
        return new CsvTable(path, kind, Spelling.UNSTATED, columns, nowNs, _ -> false, Directory.of(DEFINED));
    }
}
