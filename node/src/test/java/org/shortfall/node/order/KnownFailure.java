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
import java.util.Map;

/**
 * An open bug: the {@linkplain Shrinker#shape shapes} of the smallest weeks that show it, and one such week, which must still
 * fail. Take it out with its fix.
 */
record KnownFailure(String bug, String shapes, Week example) {
    static final List<KnownFailure> ALL = List.of(
            new KnownFailure(
                    "a dividend's payment is loaded as cash after an amendment has changed the dividend's amount",
                    "WRONG.* dividend.* payment.* amendment.*",
                    late(
                            List.of(WEDNESDAY + When.HOUR + " payment to ASH"),
                            opening("BBB"),
                            purchase(TUESDAY, "AAA", 100),
                            new Event.Dividend(WEDNESDAY, "AAA", 10, 0),
                            new Event.Payment(WEDNESDAY + When.HOUR, WEDNESDAY),
                            new Event.Amendment(THURSDAY, TUESDAY, 50, 1, false))),
            new KnownFailure(
                    "a deposit that happens to be a dividend's amount, gross or net of tax, is flagged",
                    "NOISY.* dividend cash",
                    late(
                            List.of(),
                            opening("BBB"),
                            purchase(TUESDAY, "AAA", 100),
                            new Event.Dividend(WEDNESDAY, "AAA", 10, 0),
                            new Event.Cash(THURSDAY, "ASH", Model.USD, 100, Event.Route.NUMBERED))),
            new KnownFailure(
                    "shares whose trade is never reported miss a dividend that the statement which books them still lacks",
                    "WRONG account\\(late\\) statement dividend statement",
                    late(
                                    List.of(),
                                    opening("BBB"),
                                    new Event.Trade(TUESDAY, "ASH", "", "AAA", 100, 0, Event.Route.STATEMENT),
                                    statement(WEDNESDAY),
                                    new Event.Dividend(THURSDAY, "AAA", 10, 30),
                                    statement(FRIDAY))
                            .withDelivery(
                                    Map.of(MONDAY_NIGHT + " account", List.of(WEDNESDAY + When.HOUR)), List.of())),
            new KnownFailure(
                    "a split and then a dividend both come after the statement, which pays the dividend on the old shares",
                    "WRONG split\\(late\\) dividend\\(late\\) statement",
                    late(
                            List.of(TUESDAY + " split", WEDNESDAY + " dividend"),
                            opening("AAA"),
                            new Event.Split(TUESDAY, "AAA", 2, 1),
                            new Event.Dividend(WEDNESDAY, "AAA", 10, 30),
                            statement(THURSDAY))));

    static boolean includes(String shape) {
        return ALL.stream().anyMatch(known -> shape.matches(known.shapes));
    }
}
