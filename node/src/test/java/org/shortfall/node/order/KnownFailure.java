package org.shortfall.node.order;

import static org.shortfall.node.order.SmallWeeks.FRIDAY;
import static org.shortfall.node.order.SmallWeeks.MONDAY_NIGHT;
import static org.shortfall.node.order.SmallWeeks.THURSDAY;
import static org.shortfall.node.order.SmallWeeks.TUESDAY;
import static org.shortfall.node.order.SmallWeeks.WEDNESDAY;
import static org.shortfall.node.order.SmallWeeks.late;
import static org.shortfall.node.order.SmallWeeks.opening;
import static org.shortfall.node.order.SmallWeeks.purchase;
import static org.shortfall.node.order.SmallWeeks.statement;

import java.util.List;

/**
 * An open bug: the {@linkplain Shrinker#shape shapes} of the smallest weeks that show it, and one such week, which must still
 * fail. Take it out with its fix.
 */
record KnownFailure(String bug, String shapes, Week example) {
    static final List<KnownFailure> ALL = List.of(
            new KnownFailure(
                    "a dividend's payment is loaded as cash before the late input that earns the dividend",
                    "WRONG.*\\(late\\).* dividend.* payment.*",
                    late(
                            List.of(THURSDAY + " payment to ASH", MONDAY_NIGHT + " positions"),
                            opening("AAA"),
                            new Event.Dividend(TUESDAY, "AAA", 10, 0),
                            new Event.Payment(THURSDAY, TUESDAY))),
            new KnownFailure(
                    "a late adjustment changes what a fill cost, after a statement has put that right",
                    "WRONG.* (split\\(late\\) adjustment|adjustment\\(late\\)).* trade.* statement.*",
                    late(
                            List.of(TUESDAY + " adjustment of AAA-P1"),
                            opening("BBB"),
                            new Event.Split(TUESDAY, "AAA", 5, 4),
                            purchase(WEDNESDAY, "AAA-P1", 2),
                            statement(FRIDAY))),
            new KnownFailure(
                    "a trade that only a statement books misses a dividend that the statement still lacks",
                    "WRONG.* trade\\(late\\).* dividend.* statement.*",
                    late(
                            List.of(TUESDAY + " trade"),
                            opening("AAA"),
                            purchase(TUESDAY, "BBB", 100),
                            new Event.Dividend(WEDNESDAY, "BBB", 10, 30),
                            statement(THURSDAY))),
            new KnownFailure(
                    "a late split leaves a dividend on the old shares, after a statement has booked the new ones",
                    "WRONG.* split\\(late\\).* dividend.* statement.*",
                    late(
                            List.of(TUESDAY + " split"),
                            opening("BBB"),
                            new Event.Split(TUESDAY, "BBB", 2, 1),
                            new Event.Dividend(WEDNESDAY, "BBB", 10, 30),
                            statement(THURSDAY))));

    static boolean includes(String shape) {
        return ALL.stream().anyMatch(known -> shape.matches(known.shapes));
    }
}
