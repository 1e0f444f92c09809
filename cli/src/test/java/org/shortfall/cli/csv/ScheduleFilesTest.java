package org.shortfall.cli.csv;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.model.Decimals.ONE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.shortfall.model.Instrument;
import org.shortfall.model.Kind;
import org.shortfall.model.Rates;
import org.shortfall.model.naming.Directory;
import org.shortfall.model.rows.ScheduleRows;

/** A file of schedules loses nothing that it states. In the tables, a tilde ends a line. */
class ScheduleFilesTest {
    private static final Directory DEFINED = Directory.of(List.of(
            new Instrument("SONY", Kind.STOCK, 1000 * ONE, 1, null, 0, null, 0, Rates.DEFAULT, 0, "JPY", "main")));

    @TempDir
    Path folder;

    private final ScheduleRows rows = new ScheduleRows();

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Asset Class,long_rate~S,Bond,30%                     | column 'Asset Class' has 'Bond'
            Put/Call,option_rate~S,Put,30%                       | column 'Put/Call' has 'Put'
            exchange,long_rate~S,OTC,30%                         | column 'exchange' has 'OTC'
            instrument,sector,long_rate~S,SONY,,40%~S,,Oil,30%   | column 'sector' has 'Oil'
            instrument,isin,long_rate~S,,US0378331005,30%        | column 'isin' has
            instrument,addon_rate,addon_above~S,SONY,10%,JPY 900 | currency, USD
            instrument,long_rate,minimum_equity~S,SONY,1,JPY 900 | currency, USD
            instrument,long_rate~RETAIL,,35%~Retail,SONY,100%    | Retail differs from RETAIL only in spelling
            """)
    void whatCannotBeUsedIsRefused(String rest, String cause) throws IOException {
        assertThat(refusalOf(rest)).contains(cause);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            instrument,addon_rate,addon_above~S,SONY,10%,$1000
            instrument,sector,addon_rate,addon_above~S,SONY,Games,10%,USD 1000
            note,exchange,addon_rate,addon_above~S,from May,,10%,1000
            """)
    void dollarsAndRemarksAreRead(String rest) throws IOException {
        assertThat(refusalOf(rest)).isEmpty();
        assertThat(rows.schedules().getFirst().rows().getFirst().rates().addonAbove())
                .isEqualTo(1000);
    }

    private String refusalOf(String rest) throws IOException {
        Path path = Files.writeString(folder.resolve("file.csv"), "schedule," + rest.replace('~', '\n') + "\n");
        CsvTable table =
                new CsvTable(path, ScheduleRows.LAYOUT, Spelling.UNSTATED, Columns.AS_NAMED, 0, _ -> false, DEFINED);
        BadRows bad = new BadRows();
        table.forEach(FileSlice.WHOLE, (fields, _) -> rows.add(fields), bad, table.newTotals());
        return String.join(" ", bad.describe());
    }
}
