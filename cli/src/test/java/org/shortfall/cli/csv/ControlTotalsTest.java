package org.shortfall.cli.csv;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.shortfall.model.rows.RowKind.ACCOUNTS;
import static org.shortfall.model.rows.RowKind.CASH;
import static org.shortfall.model.rows.RowKind.POSITIONS;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.shortfall.model.naming.Directory;
import org.shortfall.model.rows.RowKind;

class ControlTotalsTest {
    private static final String ROWS = "account,instrument,quantity,value\nA,X,1500,7\nB,X,-300,8\n";

    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "TRAILER,2,1200",
                "Trailer,0000002",
                "TRL,20270104,2,1200,,",
                "Total,,\"1,200\",15",
                ",Grand Total:,1200",
                "Record count: 2",
                "EOF,rows=2,quantity=1200",
                "Total,,1200\nTRAILER,2"
            })
    void aTrailerThatAgreesIsNoRow(String trailer) throws IOException {
        for (int parts = 1; parts <= 3; parts++) {
            FileCheck check = check(POSITIONS, ROWS + trailer + "\n", parts);
            assertThat(check.badRows().describe()).isEmpty();
            assertThat(check.totals()).hasToString("2 rows, with quantity adding up to 1200, as its trailer states");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "HDR,20270107,001",
                "FILE HDR,270107,001",
                "Header,2027-01-07,12,POS",
                "HDR,POS,1,,20270107",
                "HDR,07-Jan-2027,001",
                "Firm:,Kestrel,1234"
            })
    void aHeaderRecordIsNoRow(String record) throws IOException {
        assertThat(check(POSITIONS, record + "\n" + ROWS + "TRAILER,2\n", 1).totals())
                .hasToString("2 rows, with quantity adding up to 1200, as its trailer states");
    }

    @ParameterizedTest
    @ValueSource(strings = {"HDR,X,100", "A,20270107,100", "HDR,X,100,2027-01-07", "HDR,20270107,001\nC,X,5"})
    void whatMayBeARowIsNotTakenForAHeaderRecord(String above) {
        assertThatThrownBy(() -> check(POSITIONS, above + "\naccount,instrument,quantity,as_of\nA,X,1,2027-01-07\n", 1))
                .hasMessageContaining("looks like a row");
    }

    @Test
    void aHeaderRecordWithAShortDateIsABadRow() throws IOException {
        assertThat(check(POSITIONS, ROWS + "HDR,270107,001\n", 1).badRows().describe())
                .isNotEmpty();
    }

    @Test
    void aHeaderRecordAmongTheRowsIsABadRow() throws IOException {
        assertThat(check(
                                POSITIONS,
                                ROWS + "HDR,20270107,001\n"
                                        + ROWS.lines().findFirst().orElseThrow(),
                                1)
                        .badRows()
                        .describe()
                        .toString())
                .contains("looks like a header record");
        assertThat(check(POSITIONS, ROWS + "HDR,X,100\n", 1).badRows().describe())
                .singleElement()
                .asString()
                .contains("define 'HDR' first");
        assertThat(check(RowKind.ACCOUNTS, "account,method,cash\nHDR,rules,5\n", 1)
                        .badRows()
                        .describe())
                .isEmpty();
    }

    @Test
    void aTrailerMayAddUpWithoutSigns() throws IOException {
        for (int parts = 1; parts <= 3; parts++) {
            FileCheck check = check(POSITIONS, ROWS + "TRAILER,2,1800\n", parts);
            assertThat(check.badRows().describe()).isEmpty();
            assertThat(check.totals())
                    .hasToString("2 rows, with quantity adding up to 1200 (1800 without signs), as its trailer states");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"TRAILER,3,1200", "TRAILER,2,1300", "Total,,2", "TOTAL,,1201,15", "# rows: 3", "TRAILER,5"})
    void aTrailerThatDisagreesIsBad(String trailer) throws IOException {
        for (int parts = 1; parts <= 3; parts++) {
            assertThat(check(POSITIONS, ROWS + trailer + "\n", parts).badRows().describe())
                    .singleElement()
                    .asString()
                    .startsWith("line 4: ")
                    .endsWith("but the file has 2 rows, with quantity adding up to 1200");
        }
    }

    @Test
    void rowsAfterATrailerAreNotPassedOver() throws IOException {
        assertThat(problems(POSITIONS, ROWS + "TRAILER,2,1200\nC,X,1,9\n"))
                .containsExactly("line 4: 'TRAILER' is a row of totals, but more rows follow it");
    }

    @Test
    void aTotalOfCashIsNeverAnAccount() throws IOException {
        assertThat(check(ACCOUNTS, "account,cash\nA,1\nB,2\nTotal,3\n", 1).rows())
                .isEqualTo(2);
        assertThat(problems(ACCOUNTS, "account,cash\nA,1\nB,2\nTOTAL,7\n"))
                .containsExactly("line 4: 'TOTAL' states 7, but the file has 2 rows, with cash adding up to 3");
    }

    @Test
    void aNameMayLookLikeALabel() throws IOException {
        assertThat(check(ACCOUNTS, "account,method,cash\nTOTAL,rules,7\nA,,1\n", 1)
                        .rows())
                .isEqualTo(2);
        assertThat(check(POSITIONS, "instrument,account,quantity\nTOTAL,A,5\n", 1)
                        .rows())
                .isEqualTo(1);
        assertThat(check(POSITIONS, "account,instrument,quantity\nSum,X,5\n", 1).rows())
                .isEqualTo(1);
    }

    @Test
    void currenciesAreAddedUpApart() throws IOException {
        String rows = "source,sequence,account,amount,currency\nb,1,A,5,\nb,2,A,7.5,EUR\n";
        assertThat(check(CASH, rows + "Total,,,7.5,EUR\nTotal,,,5,USD\n", 1).totals())
                .hasToString("2 rows, with amount adding up to 7.5 EUR and 5 USD, as its trailer states");
        assertThat(problems(CASH, rows + "Total,,,5,EUR\n")).hasSize(1);
    }

    @Test
    void theUserMayStateTheTotals() throws IOException {
        ControlTotals totals = check(POSITIONS, ROWS, 1).totals();
        totals.require(2L, new BigDecimal("1200.0"));
        assertThatThrownBy(() -> totals.require(3L, null)).hasMessageContaining("3 rows were expected");
        assertThatThrownBy(() -> totals.require(null, BigDecimal.TEN)).hasMessageContaining("a total of 10");
    }

    private List<String> problems(RowKind kind, String text) throws IOException {
        return check(kind, text, 1).badRows().describe();
    }

    private FileCheck check(RowKind kind, String text, int parts) throws IOException {
        Path path = Files.writeString(folder.resolve("file.csv"), text);
        CsvTable table = new CsvTable(
                path, kind, Spelling.UNSTATED, Columns.AS_NAMED, 0, "Sum"::equals, Directory.of(List.of()));
        return FileCheck.of(new InputFile(table, kind), List.of(), _ -> {}, 1, parts);
    }
}
