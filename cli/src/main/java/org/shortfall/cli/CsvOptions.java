package org.shortfall.cli;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.cli.csv.Columns;
import org.shortfall.cli.csv.CsvTable;
import org.shortfall.cli.csv.LazyDirectory;
import org.shortfall.cli.csv.Spelling;
import org.shortfall.cli.csv.StatedCutOff;
import org.shortfall.client.Consistency;
import org.shortfall.client.ShortfallClient;
import org.shortfall.client.ShortfallException;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.rows.Layout;
import picocli.CommandLine.Option;

/** How a command reads its CSV files. */
final class CsvOptions {
    private long namesNs = Long.MAX_VALUE;

    @Option(names = "--decimal", paramLabel = "point|comma", description = "The decimal mark, if the file is unclear.")
    private Spelling.@Nullable DecimalMark decimalMark;

    @Option(
            names = "--date-order",
            paramLabel = "dmy|mdy|ymd",
            description = "Day, month or year first, if the file is unclear.")
    private Spelling.@Nullable DateOrder dateOrder;

    @Option(names = "--time-zone", paramLabel = "ZONE", description = "For times with none, such as America/New_York.")
    private @Nullable ZoneId timeZone;

    @Option(
            names = "--session-start",
            paramLabel = "HH:MM",
            description = "When the night session of the next trade date begins, or 00:00 for calendar dates.")
    private @Nullable LocalTime sessionStart;

    @Option(
            names = "--debit-sign",
            paramLabel = "plus|minus",
            description = "The sign of an ordinary figure under Debit, if the file is unclear.")
    private Spelling.@Nullable Sign debitSign;

    @Option(
            names = "--fractions",
            paramLabel = "treasury|grain|cme",
            description = "Whether a future's price such as 111'06 is in 32nds or in eighths."
                    + " With cme, one digit is eighths and two are 32nds.")
    private Spelling.@Nullable Fractions fractions;

    @Option(
            names = "--exact-ids",
            description = "Ids of over 15 digits that end in zeros were not rounded by a spreadsheet.")
    private boolean exactIds;

    @Option(
            names = "--ragged-rows",
            description = "No number has a comma outside quotes, so rows may differ in their number of cells.")
    private boolean raggedRows;

    @Option(
            names = "--monthly-options",
            description =
                    "An option whose expiry is only a month is that month's standard one, and never a weekly one.")
    private boolean monthlyOptions;

    @Option(
            names = "--column",
            paramLabel = "OURS=THEIRS",
            description = "Read one of the file's columns as one of ours, such as quantity=Qty.")
    private Map<String, String> renamed = new LinkedHashMap<>();

    @Option(
            names = "--set",
            paramLabel = "OURS=VALUE",
            description = "Give every row a value that the file lacks, such as source=broker.")
    private Map<String, String> fixed = new LinkedHashMap<>();

    @Option(names = "--ignore-column", paramLabel = "THEIRS", description = "Pass over a column, whatever it says.")
    private List<String> ignored = new ArrayList<>();

    @Option(
            names = "--plain-words",
            paramLabel = "WORD",
            split = ",",
            description = "Words in the heading of a figure that are neither a scale nor a currency.")
    private List<String> plainWords = new ArrayList<>();

    /** The file itself, or a copy of a pipe: that can be read only once, and a file is read in several passes. */
    static Path rereadable(Path path) throws IOException {
        if (Files.isDirectory(path)) {
            throw new InvalidInputException(path + " is a folder, not a CSV file");
        }
        if (Files.isRegularFile(path)) {
            return path;
        }
        try (InputStream pipe = path.toString().equals("-") ? System.in : Files.newInputStream(path)) {
            Path copy = Files.createTempFile("shortfall-load", ".csv");
            copy.toFile().deleteOnExit();
            try (OutputStream out = Files.newOutputStream(copy)) {
                pipe.transferTo(out);
            }
            return copy;
        }
    }

    /** Files that are opened from now on name their contracts as of this cut-off, if there is one. */
    void readNamesAsOf(@Nullable String text) {
        namesNs = text == null ? Long.MAX_VALUE : given(text).timeNs();
    }

    /** Gives every row this value, as {@code --set} does. */
    void set(String column, String value) {
        if (fixed.putIfAbsent(column, value) != null) {
            throw new InvalidInputException("two options give " + column);
        }
    }

    /** The one cut-off that {@code --as-of} and the files that have been read agree on, if they state any. */
    Optional<Instant> cutOff(@Nullable String asOf, List<CsvTable> files) {
        Stream<StatedCutOff> stated = Stream.concat(
                Stream.ofNullable(asOf).map(this::given), files.stream().flatMap(file -> file.cutOff().stream()));
        return StatedCutOff.agreed(stated.toList(), files.getFirst().nowNs());
    }

    private StatedCutOff given(String asOf) {
        return StatedCutOff.given("--as-of", asOf, spelling());
    }

    Spelling spelling() {
        return new Spelling(
                decimalMark,
                dateOrder,
                timeZone,
                sessionStart,
                debitSign,
                fractions,
                exactIds,
                raggedRows,
                monthlyOptions);
    }

    CsvTable open(Path file, Layout layout, ShortfallClient cluster) {
        return open(file, layout, List.of(layout), cluster);
    }

    /** {@code all} are the kinds of every file that the command reads, which share these options. */
    CsvTable open(Path file, Layout layout, List<? extends Layout> all, ShortfallClient cluster) {
        Columns columns = new Columns(renamed, fixed, ignored, plainWords, all.size() > 1);
        columns.requireKnownTo(all);
        Map<String, Boolean> known = new ConcurrentHashMap<>();
        return new CsvTable(
                file,
                layout,
                spelling(),
                columns,
                ClusterTime.nowNs(cluster),
                name -> known.computeIfAbsent(name, _ -> mayBeAccount(name, cluster)),
                new LazyDirectory(new ClusterInstruments(cluster)::directory).at(namesNs));
    }

    /** A token that may not read can load only rows that have a source and a number, as no trailer has. */
    private static boolean mayBeAccount(String name, ShortfallClient cluster) {
        try {
            return cluster.read(name, Consistency.CONFIRMED).join().value().isPresent();
        } catch (CompletionException e) {
            if (ShortfallException.is(ShortfallException.Reason.FORBIDDEN, e)) {
                return true;
            }
            throw e;
        }
    }
}
