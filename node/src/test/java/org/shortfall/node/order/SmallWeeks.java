package org.shortfall.node.order;

import static org.shortfall.node.order.When.DAY;
import static org.shortfall.node.order.When.HOUR;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Short ways to write a week of one account. */
final class SmallWeeks {
    static final int MONDAY_NIGHT = 21 * HOUR;
    static final int TUESDAY = DAY + 10 * HOUR;
    static final int WEDNESDAY = TUESDAY + DAY;
    static final int THURSDAY = WEDNESDAY + DAY;
    static final int FRIDAY = THURSDAY + DAY;

    private SmallWeeks() {}

    static Event opening(String held) {
        return new Event.Opening(MONDAY_NIGHT, "ASH", 10_000, 0, Map.of(held, 333));
    }

    static Event purchase(int time, String instrument, int quantity) {
        return new Event.Trade(time, "ASH", "", instrument, quantity, 0, Event.Route.NUMBERED);
    }

    static Event statement(int time) {
        return new Event.Statement(time, "ASH");
    }

    /** The calls with these keys come last, in this order, on quiet shards. A key that is given twice is sent twice. */
    static Week late(List<String> keys, Event... events) {
        Map<String, List<Integer>> arrivals = new HashMap<>();
        for (int i = 0; i < keys.size(); i++) {
            arrivals.computeIfAbsent(keys.get(i), _ -> new ArrayList<>()).add(When.END - keys.size() + i);
        }
        return new Week(
                List.of(events),
                Firm.OPTIONS,
                List.of(Week.Trait.QUIET_SHARDS, Week.Trait.STATED_INPUTS_DISMISSED),
                arrivals,
                List.of());
    }
}
