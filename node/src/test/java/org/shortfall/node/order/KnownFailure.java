package org.shortfall.node.order;

import static org.shortfall.node.order.When.DAY;
import static org.shortfall.node.order.When.HOUR;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * An open bug: the {@linkplain Shrinker#shape shapes} of the smallest weeks that show it, and one such week, which must still
 * fail. Take it out with its fix.
 */
record KnownFailure(String bug, String shapes, Week example) {
    private static final int MONDAY_NIGHT = 21 * HOUR;
    private static final int TUESDAY = DAY + 10 * HOUR;
    private static final int WEDNESDAY = TUESDAY + DAY;

    static final List<KnownFailure> ALL = List.of(
            new KnownFailure(
                    "a statement books what a late input books too",
                    "WRONG.*\\(late.* statement.*",
                    late(
                            List.of(MONDAY_NIGHT + " positions"),
                            opening("CCC"),
                            new Event.CashMerger(TUESDAY, "CCC"),
                            new Event.Statement(WEDNESDAY, "ASH"))),
            new KnownFailure(
                    "a dividend's payment is loaded as cash too",
                    "WRONG.* payment.*",
                    late(
                            List.of(WEDNESDAY + " payment to ASH"),
                            opening("AAA"),
                            new Event.Dividend(TUESDAY, "AAA", 10, 0),
                            new Event.Payment(WEDNESDAY, TUESDAY))));

    static boolean includes(String shape) {
        return ALL.stream().anyMatch(known -> Pattern.matches(known.shapes, shape));
    }

    private static Event opening(String held) {
        return new Event.Opening(MONDAY_NIGHT, "ASH", 10_000, 0, Map.of(held, 333));
    }

    /** The calls with these keys come last, in this order. */
    private static Week late(List<String> keys, Event... events) {
        Map<String, List<Integer>> arrivals = new HashMap<>();
        keys.forEach(key -> arrivals.put(key, List.of(When.END - keys.size() + keys.indexOf(key))));
        return new Week(List.of(events), Firm.OPTIONS, List.of(), arrivals, List.of());
    }
}
