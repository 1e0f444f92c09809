package org.shortfall.cli.csv;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.rows.Directions;
import org.shortfall.model.rows.Layout;

/** Finds a file's header, and what each of its columns is for. */
record HeaderSearch(Layout kind, Columns told) {
    private static final String SEPARATORS = ",;\t|";
    private static final int MAX_TITLE_ROWS = 30;
    private static final Pattern HEADER_RECORD = Pattern.compile("(?i)[#* ]*(?:file ?)?(?:hdr|header)[* ]*");
    private static final Pattern MAY_HOLD_A_DATE =
            Pattern.compile(".*(?:time|date|as_of|stated_at|good_until|effective|expiry|sequence|exec_id|book)");
    private static final Pattern DATE = Pattern.compile(
            "20[0-9]{2}-?[01][0-9]-?[0-3][0-9](?:[0-9]{6}|[T ].*)?|[0-9]{1,2}[./][0-9]{1,2}[./]20[0-9]{2}"
                    + "|[0-9]{2}[0-3][0-9]{3}|[0-9]{1,2}[- ]?[A-Za-z]{3}[- ]?20[0-9]{2}|[0-9]{1,2}-[A-Za-z]{3}-[0-9]{2}");

    private record Candidate(char separator, int line, List<String> cells, long knownCells, List<Candidate> above) {}

    /** The header is the early row, under any separator, that names the most columns of this kind of file. */
    Header in(Path file) {
        Candidate best = new Candidate(',', 0, List.of(), 0, List.of());
        for (int i = 0; i < SEPARATORS.length(); i++) {
            best = improve(best, file, SEPARATORS.charAt(i));
        }
        if (best.knownCells == 0) {
            throw new InvalidInputException("the file has no header row that names a known column; " + describeColumns()
                    + ". If they have other names there, give --column OURS=THEIRS for each");
        }
        Header header = of(best);
        best.above.forEach(row -> requireATitle(row, header));
        return header;
    }

    /** Every column that a file of this kind may be given. */
    List<String> readable() {
        return Stream.concat(own(), qualifiers().map(Qualifier::column))
                .distinct()
                .toList();
    }

    private Candidate improve(Candidate start, Path file, char separator) {
        Candidate best = start;
        List<Candidate> above = new ArrayList<>();
        try (CsvRecords records = new CsvRecords(file, separator)) {
            for (int row = 0; row <= MAX_TITLE_ROWS; row++) {
                List<String> cells = records.next();
                if (cells == null) {
                    break;
                }
                long known = cells.stream().filter(c -> !heldBy(c).isEmpty()).count();
                above.add(new Candidate(separator, records.line(), List.copyOf(cells), known, List.copyOf(above)));
                if (known > best.knownCells) {
                    best = above.getLast();
                }
            }
            return best;
        } catch (CsvRecords.Malformed wrongSeparator) {
            return best;
        }
    }

    /** A file may have sections with different headers, or have been sorted with its header. */
    private void requireATitle(Candidate row, Header header) {
        long filled = row.cells.stream().filter(cell -> !cell.isEmpty()).count();
        long required =
                kind.required().stream().filter(header.columns()::containsKey).count();
        if (row.knownCells > 1 && (2 * row.knownCells > filled || row.knownCells >= required)) {
            throw new InvalidInputException(
                    "lines %d and %d are both headers, with different columns: give them the same, or load each section as a file of its own"
                            .formatted(row.line, header.line()));
        }
        Function<String, String> cell = column -> {
            int place = header.columns().getOrDefault(column, row.cells.size());
            return place < row.cells.size() ? row.cells.get(place) : "";
        };
        boolean isComplete = kind.required().stream()
                .filter(header.columns()::containsKey)
                .noneMatch(column -> cell.apply(column).isEmpty());
        if (isComplete
                && filled > 1
                && !row.cells.getFirst().endsWith(":")
                && !isHeaderRecord(row.cells, header)
                && header.columns().keySet().stream().map(cell).anyMatch(Trailer::isFigure)) {
            throw new InvalidInputException(
                    "line %d looks like a row, but is above the header in line %d: move it down, or remove it"
                            .formatted(row.line, header.line()));
        }
    }

    static boolean hasHeaderLabel(List<String> cells) {
        return HEADER_RECORD.matcher(cells.getFirst()).matches();
    }

    /** A title is dropped, and an account may be called HDR. So such a title must also have a date where no row would. */
    private static boolean isHeaderRecord(List<String> cells, Header header) {
        if (!hasHeaderLabel(cells)) {
            return false;
        }
        List<Integer> dated = header.columns().keySet().stream()
                .filter(MAY_HOLD_A_DATE.asMatchPredicate())
                .map(header.columns()::get)
                .toList();
        return IntStream.range(1, cells.size())
                .filter(i -> i >= header.width() || (header.columns().containsValue(i) && !dated.contains(i)))
                .anyMatch(i -> DATE.matcher(cells.get(i)).matches());
    }

    private Header of(Candidate row) {
        Map<String, Integer> places = placesIn(row);
        int width = row.cells.size();
        while (row.cells.get(width - 1).isEmpty()) {
            width--;
        }
        List<Integer> unread = IntStream.range(0, width)
                .boxed()
                .filter(i -> !places.containsValue(i) && !told.ignores(row.cells.get(i)))
                .toList();
        String figure = Stream.of("quantity", "amount", "cash")
                .filter(c -> Qualifier.has(kind, c))
                .findFirst()
                .orElse("");
        requireComplete(row.line, places, figure);
        Integer side = places.get(Directions.COLUMN);
        Map<String, Integer> qualifiers = new HashMap<>(places);
        own().forEach(qualifiers::remove);
        Map<String, String> fixed = new HashMap<>(told.fixed());
        fixed.keySet().retainAll(readable());
        HeadingUnits.currencyIn(row.cells, places, told.plainWords()).ifPresent(currency -> {
            fixed.putIfAbsent(Qualifier.CURRENCY.column(), currency);
            fixed.put(HeadingUnits.CURRENCY, currency);
        });
        places.keySet().removeAll(qualifiers.keySet());
        Set<String> fixedQualifiers = new HashSet<>(fixed.keySet());
        own().forEach(fixedQualifiers::remove);
        return new Header(
                row.separator,
                row.line,
                row.above.size(),
                width,
                places,
                qualifiers,
                fixed,
                fixedQualifiers,
                unread,
                row.cells,
                side != null && heldBy(row.cells.get(side)).isEmpty(),
                figure,
                kind);
    }

    private Map<String, Integer> placesIn(Candidate row) {
        Map<String, Integer> places = new HashMap<>();
        for (int i = 0; i < row.cells.size(); i++) {
            for (String column : heldBy(row.cells.get(i))) {
                if (places.put(column, i) != null) {
                    throw new InvalidInputException("line " + row.line + ": there are two columns named " + column);
                }
            }
        }
        qualifiers()
                .filter(it -> !told.provides(it.column()))
                .forEach(qualifier -> IntStream.range(0, row.cells.size())
                        .boxed()
                        .filter(i -> !places.containsValue(i) && !told.ignores(row.cells.get(i)))
                        .filter(i -> qualifier.rank(row.cells.get(i)) >= 0)
                        .min(Comparator.comparingInt(i -> qualifier.rank(row.cells.get(i))))
                        .ifPresent(i -> places.putIfAbsent(qualifier.column(), i)));
        return places;
    }

    private void requireComplete(int line, Map<String, Integer> places, String figure) {
        for (String column : readable()) {
            String theirs = told.renamed().get(column);
            if (theirs != null && !places.containsKey(column) && !told.isShared()) {
                throw new InvalidInputException(
                        "line %d: the header has no column '%s' to read as %s".formatted(line, theirs, column));
            }
        }
        boolean paired = places.containsKey(Qualifier.PLUS.column()) && places.containsKey(Qualifier.MINUS.column());
        List<String> missing = kind.required().stream()
                .filter(c -> !places.containsKey(c) && !told.fixed().containsKey(c) && !(paired && c.equals(figure)))
                .toList();
        if (!missing.isEmpty()) {
            String ifNoIds = missing.equals(List.of(DerivedIds.COLUMN)) && DerivedIds.suit(kind)
                    ? ". If no column has an id for each row, these options load it: --derive-ids"
                    : "";
            throw new InvalidInputException(
                    "line %d: the header has no column %s; %s. If it has another name there, give --column %s=NAME%s"
                            .formatted(
                                    line,
                                    String.join(" or ", missing),
                                    describeColumns(),
                                    missing.getFirst(),
                                    ifNoIds));
        }
    }

    /** Our columns that a header's cell names, whatever its case and spacing. */
    private List<String> heldBy(String cell) {
        List<String> mapped =
                told.heldBy(cell).stream().filter(readable()::contains).toList();
        if (!mapped.isEmpty() || told.ignores(cell)) {
            return mapped;
        }
        String simple = Columns.simplify(cell).replace("dividendtype", "type");
        return own().filter(column -> column.replace("_", "").equals(simple))
                .filter(column -> !told.provides(column)
                        || (told.isShared() && !told.fixed().containsKey(column)))
                .toList();
    }

    private Stream<String> own() {
        return kind.columns().stream();
    }

    private Stream<Qualifier> qualifiers() {
        return Stream.of(Qualifier.values()).filter(qualifier -> qualifier.appliesTo(kind));
    }

    private String describeColumns() {
        return "a file of " + kind + " needs " + String.join(", ", kind.required());
    }
}
