package org.shortfall.prices;

import java.util.BitSet;
import org.shortfall.model.Limits;
import org.shortfall.model.Scope;
import org.shortfall.protocol.FeedMessage;
import org.shortfall.protocol.FeedMessage.Ticks;

/** The feeds whose instruments a message may price: its own, and those that its sender's token names. */
record Reach(String ownFeed, Scope scope) {
    private static final Reach EVERY_FEED = new Reach("", Scope.EVERYTHING);

    static Reach of(FeedMessage message) {
        return message.scope().namesEveryFeed() ? EVERY_FEED : new Reach(message.feed(), message.scope());
    }

    boolean includes(String feed) {
        return feed.equals(ownFeed) || scope.namesFeed(feed);
    }

    /** The rows of defined instruments that are out of reach. */
    BitSet beyond(Ticks ticks, FeedInstruments catalogue) {
        BitSet rows = new BitSet();
        if (equals(EVERY_FEED)) {
            return rows;
        }
        long reached = 0;
        for (int feed = 0; feed < Limits.MAX_FEEDS; feed++) {
            reached |= includes(catalogue.assignments.name(feed)) ? 1L << feed : 0;
        }
        for (int row = 0; row < ticks.size(); row++) {
            int id = catalogue.idOf(ticks, row);
            if (catalogue.isDefined(id) && (reached & 1L << catalogue.assignments.feedOf(id)) == 0) {
                rows.set(row);
            }
        }
        return rows;
    }
}
