package org.shortfall.node.order;

import static org.shortfall.node.order.When.DAY;
import static org.shortfall.node.order.When.HOUR;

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
    private static final int THURSDAY = WEDNESDAY + DAY;
    private static final int FRIDAY = THURSDAY + DAY;

    static final List<KnownFailure> ALL = List.of(
            new KnownFailure(
                    "a corporate action that comes after a later one is refused or misapplied, and flags nobody",
                    "WRONG.* ((split|dividend|merger|adjustment|expiry)\\((late|early)|away).*",
                    late(
                            TUESDAY + " dividend",
                            opening(0, "AAA"),
                            new Event.Dividend(TUESDAY, "AAA", 10, 0),
                            new Event.Split(WEDNESDAY, "AAA", 2, 1))),
            new KnownFailure(
                    "a price or an exercise from before a split or a merger comes after it",
                    "WRONG.* (price|trade|delivery)\\(late.* split.*",
                    late(
                            TUESDAY + " price",
                            opening(0, "CCC"),
                            new Event.Price(TUESDAY, "CCC", 10, false),
                            new Event.StockMerger(WEDNESDAY, "CCC", "BBB"))),
            new KnownFailure(
                    "a statement books what a late input books too",
                    "WRONG.*\\(late.* statement.*",
                    late(
                            MONDAY_NIGHT + " positions",
                            opening(0, "CCC"),
                            new Event.CashMerger(TUESDAY, "CCC"),
                            new Event.Statement(WEDNESDAY, "ASH"))),
            new KnownFailure(
                    "a dividend's payment is loaded as cash too",
                    "WRONG.* payment.*",
                    late(
                            WEDNESDAY + " payment to ASH",
                            opening(0, "AAA"),
                            new Event.Dividend(TUESDAY, "AAA", 10, 0),
                            new Event.Payment(WEDNESDAY, TUESDAY))),
            new KnownFailure(
                    "after a merger, an amendment of the target's trade or a split of the buyer raises a false alarm",
                    "NOISY.* merger .*",
                    late(
                            "",
                            opening(0, "AAA"),
                            new Event.Trade(TUESDAY, "ASH", "", "CCC", 100, 0, Event.Route.NUMBERED),
                            new Event.StockMerger(WEDNESDAY, "CCC", "AAA"),
                            new Event.Dividend(THURSDAY, "AAA", 10, 0),
                            new Event.Amendment(FRIDAY, TUESDAY, 0, 0, false))));

    static boolean includes(String shape) {
        return ALL.stream().anyMatch(known -> Pattern.matches(known.shapes, shape));
    }

    private static Event opening(int euros, String held) {
        return new Event.Opening(MONDAY_NIGHT, "ASH", 10_000, euros, Map.of(held, 333));
    }

    /** The call with this key comes last. */
    private static Week late(String key, Event... events) {
        return new Week(List.of(events), Firm.OPTIONS, List.of(), Map.of(key, List.of(When.END)), List.of());
    }
}
