package org.shortfall.cli.csv;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.rows.Layout;

/**
 * What the user has said about a file's header.
 *
 * @param renamed for each of our columns, the file's name for it
 * @param fixed the values of columns that the file lacks
 * @param ignored the file's columns that mean nothing to the load
 * @param plainWords words of its headings that are neither a scale nor a currency
 * @param isShared it was said of several files, so this one need not have every column mentioned
 */
public record Columns(
        Map<String, String> renamed,
        Map<String, String> fixed,
        List<String> ignored,
        List<String> plainWords,
        boolean isShared) {
    public static final Columns AS_NAMED = new Columns(Map.of(), Map.of(), List.of(), List.of(), false);

    /** Refuses a column of ours that none of these kinds of file has. */
    public void requireKnownTo(List<? extends Layout> kinds) {
        List<String> known = kinds.stream()
                .flatMap(kind -> new HeaderSearch(kind, this).readable().stream())
                .distinct()
                .toList();
        for (String ours : Stream.concat(renamed.keySet().stream(), fixed.keySet().stream())
                .toList()) {
            if (!known.contains(ours)) {
                throw new InvalidInputException("'%s' is not one of our columns, which go before the '=': %s"
                        .formatted(ours, String.join(", ", known)));
            }
        }
    }

    /** Leaves out case, spaces and punctuation. */
    static String simplify(String name) {
        return name.toLowerCase(Locale.ROOT).replaceAll("[^\\p{L}\\p{N}]", "");
    }

    static boolean alike(String one, String other) {
        return one.equals(other) || (!simplify(one).isEmpty() && simplify(one).equals(simplify(other)));
    }

    /** Our columns that a header's cell was said to hold. */
    List<String> heldBy(String cell) {
        return renamed.keySet().stream()
                .filter(ours -> alike(cell, renamed.getOrDefault(ours, "")))
                .toList();
    }

    boolean ignores(String cell) {
        return ignored.stream().anyMatch(name -> alike(name, cell));
    }

    /** Whether the user has said where this column of ours comes from. */
    boolean provides(String ours) {
        return renamed.containsKey(ours) || fixed.containsKey(ours);
    }
}
