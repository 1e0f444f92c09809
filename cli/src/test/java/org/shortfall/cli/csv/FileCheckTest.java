package org.shortfall.cli.csv;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.shortfall.model.rows.RowKind.ACCOUNTS;
import static org.shortfall.model.rows.RowKind.FILLS;
import static org.shortfall.model.rows.RowKind.INSTRUMENTS;
import static org.shortfall.model.rows.RowKind.POSITIONS;
import static org.shortfall.model.rows.RowKind.PRICES;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.shortfall.model.Decimals;
import org.shortfall.model.Input;
import org.shortfall.model.Instrument;
import org.shortfall.model.Tick;
import org.shortfall.model.naming.Directory;
import org.shortfall.model.rows.RowKind;

class FileCheckTest {
    private static final long NOW_NS = 1_800_000_000_000_000_000L;
    private static final List<Instrument> DEFINED =
            List.of(Instrument.stock("ALPHA", Decimals.ONE), Instrument.future("CL", Decimals.ONE, 1000, 0));

    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "instrument,price\nALPHA,1234\nCL,-37.63\n",
                "\uFEFF\"instrument\",\"price\"\r\n\"ALPHA\",\"1,234.00\"\r\nCL,-37.63",
                "instrument,price\rALPHA,1234\rCL,-37.63\r",
                "sep=;\nPrices, as of \"Friday\";\n;\n Instrument ; PRICE ;\nALPHA;1.234;\n\n;;\nCL;-37,63;\n",
                "price\tnote\tinstrument\n1 234\t\"two\nlines\"\tALPHA\u00A0\n(37.63)\t\tCL\n",
                ",,\n,Instrument,Price\n,ALPHA,\"1.234\"\n,CL,\"-37,63\"\n"
            })
    void filesAsPeopleSaveThemReadAlike(String text) throws IOException {
        InputFile file = file(PRICES, text);
        assertThat(FileCheck.of(file, DEFINED, _ -> {}).badRows().describe()).isEmpty();
        List<Input> inputs = new ArrayList<>();
        file.forEach((input, _) -> inputs.add(input), new BadRows());
        assertThat(inputs)
                .containsExactly(
                        new Tick("ALPHA", 1234 * Decimals.ONE, NOW_NS, true),
                        new Tick("CL", -3_763_000_000L, NOW_NS, true));
    }

    @Test
    void contractsThatHaveNoTimeOfExpiryAreNamed() throws IOException {
        FileCheck check = FileCheck.of(file(INSTRUMENTS, """
            instrument,kind,price,underlying,strike,expiry,expires_at,currency,settles
            EUR,fx,1.1,,,,,,
            BERG,stock,10,,,,,EUR,
            SPX,index,5000,,,,,,
            CL,,,,,2037-05-20,,,
            CL-CALL,call,1,CL,2,2037-05-15,,,
            CL-PUT,put,1,CL,2,2037-05-15,2037-05-15T18:30:00Z,,
            ALPHA-CALL,call,1,ALPHA,2,2037-05-15,,,
            BERG-CALL,call,1,BERG,12,2037-05-15,,,
            SPX   370515C05000000,call,90,SPX,5000,2037-05-15,,,am
            """), DEFINED, _ -> {});

        assertThat(check.badRows().describe()).isEmpty();
        assertThat(check.lackingTimesOfExpiry()).containsExactly("CL", "CL-CALL", "BERG-CALL");
    }

    @Test
    void everyBadRowIsNamedByItsLine() throws IOException {
        assertThat(problems(FILLS, """
            source,sequence,account,instrument,quantity,price,venue
            x,1,A,ALPHA,5,10,"two
            lines"

            x,2,A,ALPHA,5,-10,
            x,3,A,CL,5,-10,
            x,4,,CL,5,10,
            x,1,A,ALPHA,6,10,
            x,3,A,CL,5,-10,
            x,5,A,CL,1,000,10,note
            x,6,A,UNDEFINED,5,10,
            x,7,A,CL,5,10,"never closed
            x,8,A,CL,5,10,
            """))
                .satisfiesExactly(
                        row -> assertThat(row).startsWith("line 5: the price is negative, and ALPHA"),
                        row -> assertThat(row).isEqualTo("line 7: account is empty"),
                        row -> assertThat(row).startsWith("line 8: it has the same source and sequence as line 2"),
                        row -> assertThat(row).startsWith("line 9: it has the same source and sequence as line 6"),
                        row -> assertThat(row).startsWith("line 10: 'note' has no column"),
                        row -> assertThat(row).startsWith("line 12: its quotes are broken"));
    }

    @Test
    void instrumentsMayReferToLaterRowsOrToTheCluster() throws IOException {
        assertThat(problems(INSTRUMENTS, """
            instrument,kind,price,underlying,strike,currency
            C1,call,1,LATER,5,EUR
            C2,Call,1,ALPHA,5,
            C3,call,1,NOWHERE,5,
            F,future,1,,,
            LATER,stock,1,,,EUR
            EUR,fx,1.1,,,
            S,stock,1,,,GBP
            ALPHA,fx,1,,,
            """))
                .containsExactly(
                        "line 4: instrument NOWHERE is not defined",
                        "line 5: future F needs a contract_margin",
                        "line 8: currency 'GBP' is not defined as an instrument of kind fx",
                        "line 9: ALPHA can't change its kind to or from fx");
    }

    @Test
    void anAccentThatIsSavedApartFromItsLetterMakesNoSecondName() throws IOException {
        assertThat(problems(ACCOUNTS, "account,cash\nM\u00FCller,1\nMu\u0308ller,2\nAlder\u00A0Fund,3\n"))
                .satisfiesExactly(
                        row -> assertThat(row).startsWith("line 3: it has the same account as line 2"),
                        row -> assertThat(row).contains("line 4", "U+00A0 NO-BREAK SPACE"));
    }

    @Test
    void priceFromTheFutureIsBad() throws IOException {
        assertThat(problems(PRICES, "instrument,price,time\nCL,1,2100-01-01T00:00:00Z\n"))
                .containsExactly("line 2: time 2100-01-01T00:00:00Z is in the future");
    }

    @Test
    void markdownFenceIsNotAnAccount() throws IOException {
        assertThat(problems(ACCOUNTS, "```csv\naccount,cash\nA,1\n```\n"))
                .singleElement()
                .asString()
                .contains("fence");
    }

    @Test
    void aFileNamesTheInstrumentsThatItsCheckNeeds() throws IOException {
        assertThat(file(INSTRUMENTS, "instrument,kind,price,underlying,currency\nC,call,1,S,EUR\nT,stock,1\n")
                        .instrumentsNamed())
                .contains("C", "S", "EUR", "T")
                .doesNotContain("call");
    }

    @Test
    void repeatedKeysAreFoundInAnyNumberOfPasses() throws IOException {
        StringBuilder text = new StringBuilder("account,instrument,quantity\n");
        for (int row = 0; row < 10_100; row++) {
            text.append("A%d,ALPHA,%d\n".formatted(row % 10_000, row));
        }
        for (int passes : new int[] {1, 3}) {
            FileCheck check = FileCheck.of(file(POSITIONS, text.toString()), DEFINED, _ -> {}, passes, passes);
            assertThat(check.rows()).isEqualTo(10_100);
            assertThat(check.badRows().count()).isEqualTo(100);
            assertThat(check.badRows().describe()).hasSize(51).endsWith("and 50 more");
        }
    }

    @Test
    void partsGiveTheRowsLinesAndProblemsOfOneReadingFromTheTop() throws IOException {
        int readInParts = 0;
        for (int seed = 0; seed < 300; seed++) {
            String text = untidyPositions(new Random(seed));
            InputFile whole = file(POSITIONS, text);
            FileCheck expected = FileCheck.of(whole, DEFINED, _ -> {}, 1, 1);
            InputFile cut = file(POSITIONS, text);
            FileCheck check = FileCheck.of(cut, DEFINED, _ -> {}, 1, 2 + seed % 7);
            assertThat(check.badRows().describe())
                    .as(text)
                    .isEqualTo(expected.badRows().describe());
            assertThat(check.waitingRows()).isEqualTo(expected.waitingRows());
            assertThat(rowsWithLines(cut, check)).as(text).isEqualTo(rowsWithLines(whole, expected));
            readInParts += check.parts().size() > 1 ? 1 : 0;
        }
        assertThat(readInParts).isBetween(100, 250);
    }

    @Test
    void aFileThatChangesIsNotReadByItsOldParts() throws IOException {
        InputFile file = file(POSITIONS, "account,instrument,quantity\n" + "A,ALPHA,100\n".repeat(9));
        FileCheck check = FileCheck.of(file, DEFINED, _ -> {}, 1, 2);
        Files.setLastModifiedTime(file.path(), FileTime.fromMillis(0));
        assertThatThrownBy(() -> rowsWithLines(file, check)).hasMessageContaining("changed while it was loaded");
    }

    @Test
    void aBrokersAssetClassesAreNotTakenForClassesThatNet() throws IOException {
        assertThat(problems(
                        INSTRUMENTS,
                        "instrument,kind,price,class\nP,stock,1,Equity\nQ,stock,1,Common Stock\nR,stock,1,SPX\n"))
                .hasSize(2)
                .allMatch(problem -> problem.contains("looks like an asset class"));
    }

    @Test
    void twoStocksShareNoClassThatNamesNoInstrument() throws IOException {
        String rows = "instrument,kind,price,class\nP,stock,1,Technology\nQ,stock,1,Technology\n";
        assertThat(problems(INSTRUMENTS, rows)).hasSize(2).allMatch(problem -> problem.contains("names no instrument"));
        assertThat(problems(INSTRUMENTS, rows + "Technology,index,1,\n")).isEmpty();
    }

    private static String untidyPositions(Random random) {
        String lineEnd = random.nextBoolean() ? "\n" : "\r\n";
        StringBuilder text = new StringBuilder("\uFEFFBook\naccount;instrument;quantity;venue\n");
        for (int row = random.nextInt(30); row > 0; row--) {
            String quantity = rarely(random, "" + row, "1.000", "1,000", "2,0", "2.0", "many");
            String note = rarely(random, "5\" nail", "\"two\nlines\"", "\"\nX;ALPHA;1;\nY;ALPHA;2;\n\"", "\"open");
            text.append(rarely(random, "", "\n", ";;\n", " \n\n", "\r"));
            text.append(String.join(
                    ";", rarely(random, "\u00C4" + row, "A"), rarely(random, "ALPHA", "NEW"), quantity, note));
            text.append(row > 1 || random.nextBoolean() ? lineEnd : "");
        }
        return text.toString();
    }

    private static String rarely(Random random, String usual, String... others) {
        return random.nextInt(20) > 0 ? usual : others[random.nextInt(others.length)];
    }

    private static List<String> rowsWithLines(InputFile file, FileCheck check) {
        List<String> rows = new ArrayList<>();
        for (FileSlice part : check.parts()) {
            file.forEach(part, (input, line) -> rows.add(line + ": " + input), new BadRows());
        }
        return rows;
    }

    @Test
    void headerProblemsAreNamed() {
        assertThatThrownBy(() -> file(POSITIONS, "")).hasMessageContaining("no header row");
        assertThatThrownBy(() -> file(POSITIONS, "Acct,Symbol,Qty\nA,X,1\n"))
                .hasMessageContaining("--column OURS=THEIRS");
        assertThatThrownBy(() -> file(POSITIONS, "account,instrument,qty\n"))
                .hasMessageContaining("no column quantity");
        assertThatThrownBy(() -> file(PRICES, "instrument,price,Price\n")).hasMessageContaining("two columns");
    }

    @Test
    void otherEncodingsAreRefused() throws IOException {
        Path path = Files.writeString(
                folder.resolve("latin.csv"),
                "account\n" + "A\n".repeat(20_000) + "M\u00FCller\n",
                StandardCharsets.ISO_8859_1);
        assertThatThrownBy(() -> FileCheck.of(file(ACCOUNTS, path), DEFINED, _ -> {}))
                .hasMessageContaining("save it as \"CSV UTF-8\"");
    }

    private List<String> problems(RowKind kind, String text) throws IOException {
        return FileCheck.of(file(kind, text), DEFINED, _ -> {}).badRows().describe();
    }

    private InputFile file(RowKind kind, String text) throws IOException {
        return file(kind, Files.writeString(folder.resolve("file.csv"), text));
    }

    private static InputFile file(RowKind kind, Path path) {
        return new InputFile(
                new CsvTable(
                        path, kind, Spelling.UNSTATED, Columns.AS_NAMED, NOW_NS, _ -> false, Directory.of(DEFINED)),
                kind);
    }
}
