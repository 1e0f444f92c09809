package org.shortfall.cli.csv;

import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Counts the rows that have something wrong, and remembers the first few, and any bad columns. Any thread may add rows. */
public final class BadRows {
    private static final int MAX_SHOWN = 50;

    private final NavigableMap<Integer, String> first = new TreeMap<>();
    private long count;
    private List<String> columns = List.of();

    public synchronized void add(int line, String problem) {
        if (first.putIfAbsent(line, problem) == null) {
            count++;
        }
        if (first.size() > MAX_SHOWN) {
            first.pollLastEntry();
        }
    }

    public long count() {
        return count;
    }

    void setColumns(List<String> refusal) {
        columns = refusal;
    }

    public boolean isEmpty() {
        return count == 0 && columns.isEmpty();
    }

    /** Such as {@code 2 bad rows}. */
    public String summary() {
        String rows = count == 1 ? "1 bad row" : count + " bad rows";
        return columns.isEmpty()
                ? rows
                : (count == 0 ? "" : rows + ", and ") + "columns that are not read and may matter";
    }

    public List<String> describe() {
        return Stream.of(
                        first.entrySet().stream().map(row -> "line " + row.getKey() + ": " + row.getValue()),
                        count > first.size()
                                ? Stream.of("and " + (count - first.size()) + " more")
                                : Stream.<String>empty(),
                        columns.stream())
                .flatMap(lines -> lines)
                .toList();
    }
}
