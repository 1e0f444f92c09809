package org.shortfall.cli.csv;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.StringWriter;
import java.io.Writer;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.shortfall.commands.TableWriter;

class TableWriterTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "=D", "'=D", "''=D", "'D", "'", "x;'-1", "x;-1", "' +3", "'\"@A", "O'-Neil", "'7'", "=\"7\"", "=a'"
            })
    void aGuardedNameReadsBackAsItWas(String name, @TempDir Path folder) throws IOException {
        Path file = folder.resolve("names.csv");
        try (Writer out = Files.newBufferedWriter(file);
                TableWriter table = new TableWriter(out, List.of("account"))) {
            table.write(List.of(name));
        }
        try (CsvRecords records = new CsvRecords(file, ',')) {
            assertThat(records.next()).containsExactly("account");
            assertThat(records.next()).containsExactly(name);
        }
    }

    @Test
    void namesStayTextAndNumbersStayNumbers() {
        StringWriter out = new StringWriter();
        try (TableWriter table = new TableWriter(out, List.of("account", "excess"))) {
            for (String name : List.of("A-1", "=1+1", "@SUM(A1)", "-2", " +3", "x;=1", "a,\"b\"", "two\nlines")) {
                table.write(List.of(name, new BigDecimal("-1.50")));
            }
        }
        assertThat(out).hasToString("""
            account,excess
            A-1,-1.50
            '=1+1,-1.50
            '@SUM(A1),-1.50
            '-2,-1.50
            ' +3,-1.50
            x;'=1,-1.50
            "a,""b\""",-1.50
            "two
            lines",-1.50
            """);
    }
}
