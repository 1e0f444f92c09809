package org.shortfall.cli.csv;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.shortfall.cli.csv.Widths.Reading;
import org.shortfall.model.Input;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Kind;
import org.shortfall.model.Method;
import org.shortfall.model.naming.Directory;
import org.shortfall.model.naming.PastMeaning;
import org.shortfall.model.rows.Fields;
import org.shortfall.model.rows.Layout;
import org.shortfall.model.rows.RowKind;
import org.shortfall.model.rows.ScheduleRows;

/**
 * A CSV file's rows of data, between its header and any trailer. It holds no rows: each pass reads the file again, and
 * passes may run side by side.
 */
public final class CsvTable {
    private static final String AS_OF = Qualifier.AS_OF.column();

    private final Path path;
    private final Header header;
    private final Spelling spelling;
    private final long nowNs;
    private final long modifiedMs;
    private final Predicate<String> isAccount;
    private final Layout layout;
    private final Directory directory;
    private final KnownTerms known;
    private final Set<String> notes = new ConcurrentSkipListSet<>();
    private final AtomicReference<@Nullable String> asOf = new AtomicReference<>();
    private Numbers numbers;
    private Dates dates;
    private Ids ids;
    private Widths widths;
    private UnreadColumns unread;

    /**
     * Reads the header.
     *
     * @param nowNs the time of rows that give none
     * @param isAccount is asked about a name such as {@code TOTAL}, which otherwise labels a trailer
     */
    public CsvTable(
            Path path,
            Layout layout,
            Spelling spelling,
            Columns columns,
            long nowNs,
            Predicate<String> isAccount,
            Directory directory) {
        this.directory = directory;
        this.known = new KnownTerms(directory);
        this.path = path;
        this.layout = layout;
        this.modifiedMs = path.toFile().lastModified();
        this.header = new HeaderSearch(layout, columns).in(path);
        this.unread = new UnreadColumns(header);
        this.spelling = spelling;
        this.nowNs = nowNs;
        this.isAccount = isAccount;
        forgetSpelling();
    }

    /** What the passes so far have passed over, for the user. */
    public List<String> notes() {
        List<String> all = new ArrayList<>(notes);
        if (header.titleRows() > 0) {
            all.add("Rows above the header in line %d, which were taken for a title: %d"
                    .formatted(header.line(), header.titleRows()));
        }
        if (!unread.headings().isEmpty()) {
            all.add("Columns not used: " + String.join(", ", unread.headings()));
        }
        return all;
    }

    /** Whether a row's instrument may be another than the one that it names. */
    public boolean describesContracts() {
        return header.describesContracts();
    }

    public boolean hasColumn(String column) {
        return header.columns().containsKey(column);
    }

    /** Totals of no rows, for a pass to add to. */
    public ControlTotals newTotals() {
        return new ControlTotals(header);
    }

    /**
     * Passes on each row with its line. A row that can't be read, or that the consumer refuses, is a bad row.
     *
     * @param totals gets the rows and trailers. It is null in a pass over a file that has been checked
     * @return how many lines the part has
     */
    public int forEach(
            FileSlice part, ObjIntConsumer<Fields> consumer, BadRows badRows, @Nullable ControlTotals totals) {
        if (!part.equals(FileSlice.WHOLE) && path.toFile().lastModified() != modifiedMs) {
            throw new InvalidInputException(path + " changed while it was loaded");
        }
        if (part.equals(FileSlice.WHOLE) && totals != null) {
            unread = new UnreadColumns(header);
        }
        int headerLines = part.start() == 0 ? header.line() : 0;
        int lastPlace = header.lastRequiredPlace();
        LotRows lots = new LotRows(notes::add);
        try (CsvRecords records = new CsvRecords(path, part, header.separator())) {
            try {
                for (List<String> cells; (cells = records.next()) != null; ) {
                    // A statement repeats its header for each class of asset.
                    if (records.line() <= headerLines || cells.equals(header.headings())) {
                        continue;
                    }
                    if (records.mayHideARow(lastPlace)) {
                        badRows.add(
                                records.line(),
                                "a quotation mark in it takes in the next lines, which look like rows: remove the mark, or the line breaks");
                    } else if (HeaderSearch.hasHeaderLabel(cells) && !namesSomething(cells)) {
                        badRows.add(
                                records.line(),
                                "it looks like a header record, as of a second file: remove it. If it is a row, define '%s' first"
                                        .formatted(cells.getFirst()));
                    } else {
                        passOn(cells, records.line(), lots, consumer, badRows, totals);
                    }
                }
            } catch (CsvRecords.Malformed e) {
                badRows.add(records.line(), String.valueOf(e.getMessage()));
            }
            if (totals != null) {
                badRows.setColumns(unread.refusal());
            }
            return records.linesRead();
        }
    }

    private void passOn(
            List<String> cells,
            int line,
            LotRows lots,
            ObjIntConsumer<Fields> consumer,
            BadRows badRows,
            @Nullable ControlTotals totals) {
        try {
            Trailer trailer = Trailer.in(cells, line, header);
            if (trailer == null || isData(trailer)) {
                Row plain = new Row(cells, header, numbers, dates, ids, nowNs);
                widths.check(cells, line);
                if (lots.isLot(plain)) {
                    return;
                }
                QualifiedRow row = new QualifiedRow(plain, directory, spelling, notes::add);
                if (totals != null) {
                    unread.see(row, line);
                }
                row.check();
                noteCutOff(plain.cell(AS_OF));
                consumer.accept(row, line);
                if (header.definesTerms()) {
                    known.noteDefinition(row);
                }
                if (totals != null) {
                    totals.add(row, line);
                }
            } else if (totals != null) {
                totals.add(trailer, trailer.figures(numbers));
            }
        } catch (InvalidInputException e) {
            badRows.add(line, String.valueOf(e.getMessage()));
        }
    }

    private void noteCutOff(String text) {
        if (text.isEmpty() || text.equals(asOf.get())) {
            return;
        }
        var _ = cutOff(text);
        String first = asOf.updateAndGet(old -> old == null ? text : old);
        if (!text.equals(first)) {
            throw new InvalidInputException(
                    "it is as of %s, but another row is as of %s: a statement has one cut-off".formatted(text, first));
        }
    }

    /** The cut-off that the rows read so far state. */
    public Optional<StatedCutOff> cutOff() {
        return Optional.ofNullable(asOf.get()).map(this::cutOff);
    }

    public long nowNs() {
        return nowNs;
    }

    private StatedCutOff cutOff(String text) {
        return StatedCutOff.of(String.valueOf(path.getFileName()), dates.read(AS_OF, text), dates, false);
    }

    /** An account, an instrument or a source may have a trailer's label for its name. */
    private boolean isData(Trailer row) {
        if (row.isLabelledIn("schedule")
                || !layout.required().stream()
                        .filter(header.columns()::containsKey)
                        .allMatch(row::has)) {
            return false;
        }
        return !row.isLabelledIn("account") || row.hasText("method") || isAccount.test(row.label());
    }

    /** Whether a row's first cell, which has a header record's label, is known to be the name of something. */
    private boolean namesSomething(List<String> cells) {
        Row row = new Row(cells, header, numbers, dates, ids, nowNs);
        String label = cells.getFirst();
        if (Objects.equals(header.columns().get("account"), 0)) {
            return isOneOf(row.cell("method"), Method.values()) || isAccount.test(label);
        } else if (Objects.equals(header.columns().get("instrument"), 0)) {
            return isOneOf(row.cell("kind"), Kind.values()) || directory.find(label) != null;
        }
        // A source is defined by its rows, which have more required cells than a header record could fill.
        return Objects.equals(header.columns().get("source"), 0)
                && layout.required().stream()
                        .filter(header.columns()::containsKey)
                        .allMatch(row::has);
    }

    private static boolean isOneOf(String word, Enum<?>[] choices) {
        return Arrays.stream(choices).anyMatch(choice -> choice.name().equalsIgnoreCase(word));
    }

    /** Two parts may each show half of a column's fault. */
    boolean hasBadColumns() {
        return !unread.refusal().isEmpty();
    }

    /** The one name of an instrument that may have several. */
    String symbolOf(String name) {
        // At any stated time, a merged stock's name means that stock and not its buyer.
        return directory.at(PastMeaning.FOR_GOOD - 1).symbolOf(name);
    }

    Path path() {
        return path;
    }

    Header header() {
        return header;
    }

    /** Forgets what earlier passes learned of how the file spells its numbers and dates. */
    void forgetSpelling() {
        numbers = new Numbers(spelling.decimalMark(), header.separator());
        dates = new Dates(spelling, nowNs);
        ids = new Ids(spelling.exactIds());
        widths = new Widths(header, spelling.raggedRows(), this::compare);
    }

    /** Whether the row is valid with two of its cells joined, and whether its instrument shows that it is meant as written. */
    private Reading compare(List<String> written, List<String> joined) {
        Input other = null;
        try {
            if (header.layout() instanceof RowKind kind) {
                other = kind.read(guess(joined));
                Input own = kind.read(guess(written));
                if (known.fit(own) && !known.fit(other)) {
                    return Reading.ONLY_AS_WRITTEN;
                }
                return known.isAtItsPrice(own) && !known.isAtItsPrice(other)
                        ? Reading.LIKELY_AS_WRITTEN
                        : Reading.EITHER;
            } else if (header.isOfSchedules()) {
                var _ = new ScheduleRows().add(guess(joined));
            }
            return Reading.EITHER;
        } catch (InvalidInputException _) {
            return other == null ? Reading.ONLY_AS_WRITTEN : Reading.EITHER;
        }
    }

    /** The cells are only a guess, so they must teach nothing of how the file is spelt. */
    private Fields guess(List<String> cells) {
        Row row = new Row(
                cells,
                header,
                new Numbers(spelling.decimalMark(), header.separator()),
                new Dates(spelling, nowNs),
                new Ids(spelling.exactIds()),
                nowNs);
        return new QualifiedRow(row, directory, spelling, _ -> {});
    }

    /** Whether the first pass learned only part-way through how the file spells its numbers or dates. */
    public boolean needsAnotherReading() {
        return numbers.needAnotherReading()
                || dates.needAnotherReading()
                || ids.needAnotherReading()
                || widths.needAnotherReading();
    }
}
