package org.shortfall.node.order;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;

/** What an account ends with. Its cash has paid for its futures, and its requirement is null if that is not known. */
record Figures(
        Map<String, BigDecimal> positions, Map<String, BigDecimal> cash, BigDecimal equity, BigDecimal requirement) {
    /** A statement gives cash to the cent, so booking one may move a balance by half of that. */
    private static final BigDecimal HALF_A_CENT = new BigDecimal("0.0051");

    /** Such a move may then round the other way. */
    private static final BigDecimal CENT = new BigDecimal("0.01");

    static String position(String book, String instrument) {
        return book.isEmpty() ? instrument : instrument + " in book " + book;
    }

    Figures withRequirement(BigDecimal known) {
        return new Figures(positions, cash, equity, known);
    }

    List<String> differencesFrom(Figures right) {
        List<String> found = new ArrayList<>();
        compare("", positions, right.positions, BigDecimal.ZERO, found);
        compare("cash in ", cash, right.cash, HALF_A_CENT, found);
        compare("equity", equity, right.equity, CENT, found);
        if (right.requirement != null) {
            compare("requirement", requirement, right.requirement, CENT, found);
        }
        return found;
    }

    private static void compare(
            String prefix,
            Map<String, BigDecimal> given,
            Map<String, BigDecimal> right,
            BigDecimal allowed,
            List<String> found) {
        TreeSet<String> keys = new TreeSet<>(given.keySet());
        keys.addAll(right.keySet());
        for (String key : keys) {
            compare(
                    prefix + key,
                    given.getOrDefault(key, BigDecimal.ZERO),
                    right.getOrDefault(key, BigDecimal.ZERO),
                    allowed,
                    found);
        }
    }

    private static void compare(
            String what, BigDecimal given, BigDecimal right, BigDecimal allowed, List<String> found) {
        if (given.subtract(right).abs().compareTo(allowed) > 0) {
            found.add("%s is %s, not %s".formatted(what, Row.text(given), Row.text(right)));
        }
    }
}
