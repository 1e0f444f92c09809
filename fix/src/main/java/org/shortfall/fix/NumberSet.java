package org.shortfall.fix;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Sequence numbers, kept as runs, since a gap may be millions long. An end is exclusive. */
final class NumberSet {
    private final TreeMap<Integer, Integer> runs = new TreeMap<>();

    void add(int from, int to) {
        if (from >= to) {
            return;
        }
        remove(from, to);
        Map.Entry<Integer, Integer> before = runs.lowerEntry(from);
        Integer after = runs.remove(to);
        runs.put(before != null && before.getValue() == from ? before.getKey() : from, after == null ? to : after);
    }

    /** Returns how many of them were here. */
    int remove(int from, int to) {
        int removed = 0;
        for (var run = runs.lowerEntry(to);
                from < to && run != null && run.getValue() > from;
                run = runs.lowerEntry(to)) {
            int start = run.getKey();
            int end = run.getValue();
            runs.remove(start);
            if (start < from) {
                runs.put(start, from);
            }
            if (end > to) {
                runs.put(to, end);
            }
            removed += Math.min(end, to) - Math.max(start, from);
        }
        return removed;
    }

    boolean contains(int number) {
        Map.Entry<Integer, Integer> run = runs.floorEntry(number);
        return run != null && number < run.getValue();
    }

    boolean isEmpty() {
        return runs.isEmpty();
    }

    int size() {
        return runs.entrySet().stream()
                .mapToInt(run -> run.getValue() - run.getKey())
                .sum();
    }

    /** The lowest number, or the highest there is if the set is empty. */
    int first() {
        return runs.isEmpty() ? Integer.MAX_VALUE : runs.firstKey();
    }

    int endOfFirstRun() {
        return runs.firstEntry().getValue();
    }

    /** The start and the end of each run. The last takes in all that would be too many, and what lies between them. */
    List<Integer> bounds(int mostRuns) {
        List<Integer> bounds = new ArrayList<>();
        runs.entrySet().stream().limit(mostRuns).forEach(run -> bounds.addAll(List.of(run.getKey(), run.getValue())));
        if (!bounds.isEmpty()) {
            bounds.set(bounds.size() - 1, runs.lastEntry().getValue());
        }
        return bounds;
    }

    void clear() {
        runs.clear();
    }
}
