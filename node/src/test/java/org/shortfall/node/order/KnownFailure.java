package org.shortfall.node.order;

import static org.shortfall.node.order.SmallWeeks.THURSDAY;
import static org.shortfall.node.order.SmallWeeks.TUESDAY;
import static org.shortfall.node.order.SmallWeeks.WEDNESDAY;
import static org.shortfall.node.order.SmallWeeks.late;
import static org.shortfall.node.order.SmallWeeks.opening;
import static org.shortfall.node.order.SmallWeeks.purchase;

import java.util.List;

/**
 * An open bug: the {@linkplain Shrinker#shape shapes} of the smallest weeks that show it, and one such week, which must still
 * fail. Take it out with its fix.
 */
record KnownFailure(String bug, String shapes, Week example) {
    static final List<KnownFailure> ALL = List.of(new KnownFailure(
            "a dividend's payment is loaded as cash after an amendment has changed the dividend's amount",
            "WRONG.* dividend.* payment.* amendment.*",
            late(
                    List.of(WEDNESDAY + When.HOUR + " payment to ASH"),
                    opening("BBB"),
                    purchase(TUESDAY, "AAA", 100),
                    new Event.Dividend(WEDNESDAY, "AAA", 10, 0),
                    new Event.Payment(WEDNESDAY + When.HOUR, WEDNESDAY),
                    new Event.Amendment(THURSDAY, TUESDAY, 50, 1, false))));

    static boolean includes(String shape) {
        return ALL.stream().anyMatch(known -> shape.matches(known.shapes));
    }
}
