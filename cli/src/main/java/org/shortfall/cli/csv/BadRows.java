package org.shortfall.cli.csv;

import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Counts the rows that have something wrong, and remembers the first few. Any thread may add to it. */
public final class BadRows {
    private static final int MAX_SHOWN = 50;

    private final NavigableMap<Integer, String> first = new TreeMap<>();
    private long count;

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

    public List<String> describe() {
        return Stream.concat(
                        first.entrySet().stream().map(row -> "line " + row.getKey() + ": " + row.getValue()),
                        count > first.size() ? Stream.of("and " + (count - first.size()) + " more") : Stream.empty())
                .toList();
    }
}
