package org.shortfall.prices;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.shortfall.protocol.FeedMessage;

/** Holds the parts of a long message that is taken or refused whole, until its last has come. */
final class MessageParts {
    /** Over all feeds, so that messages which are never finished take no more than about 80 MB. */
    private static final int MOST_TICKS = 4_000_000;

    /** By feed, the one that began first at the head. */
    private final Map<String, List<FeedMessage>> held = new LinkedHashMap<>();

    private long ticks;

    /**
     * The parts that may be taken now: none while more are to come, and all of them with the last. A part that follows none
     * is given back alone, for its feed's numbering to judge.
     */
    List<FeedMessage> add(FeedMessage part) {
        List<FeedMessage> parts = held.get(part.feed());
        boolean follows =
                parts != null && parts.size() == part.part() && parts.getFirst().sequence() == part.sequence();
        if (!follows) {
            drop(part.feed());
            if (part.conflated() || part.last() || part.part() > 0) {
                return List.of(part);
            }
        }
        parts = held.computeIfAbsent(part.feed(), _ -> new ArrayList<>());
        parts.add(part);
        ticks += weightOf(part);
        if (part.last()) {
            drop(part.feed());
            return parts;
        }
        while (ticks > MOST_TICKS) {
            drop(held.keySet().iterator().next());
        }
        return List.of();
    }

    private void drop(String feed) {
        List<FeedMessage> parts = held.remove(feed);
        if (parts != null) {
            parts.forEach(part -> ticks -= weightOf(part));
        }
    }

    /** A tick that brings its name takes several times the room, and an empty part takes some. */
    private static int weightOf(FeedMessage part) {
        return 64 + part.ticks().size() + 8 * part.ticks().literals().size();
    }
}
