package org.shortfall.node.order;

import java.util.List;
import java.util.stream.Collectors;

/**
 * What a sender gives the cluster in one go.
 *
 * @param key stays the same when other events are left out
 * @param time of its event, which is the cut-off of an opening or a statement
 * @param due when it is sent in the manual's order
 * @param account null if it is firm-wide
 */
record Call(String key, int time, int due, Way way, String account, List<Row> rows) {
    enum Way {
        LOAD,
        /** It is loaded, and may be sent ahead of its time. */
        ANNOUNCE,
        /** {@code load --as-of}. */
        OPEN,
        /** {@code reconcile --apply}. */
        RECONCILE,
        /** It reports again what another call includes. The manual says to leave it out, so its order does. */
        SECOND_ROUTE,
        /** It reaches each shard that is up, on time. */
        FEED
    }

    boolean isPrice() {
        return rows.getFirst().kind().equals("prices");
    }

    boolean isTrade() {
        return way == Way.LOAD && key.endsWith(" trade");
    }

    boolean isTradeOrCash() {
        return isTrade() || (way == Way.LOAD && key.endsWith(" cash"));
    }

    @Override
    public String toString() {
        String how = switch (way) {
            case LOAD, ANNOUNCE, SECOND_ROUTE -> "";
            case OPEN -> "as of " + When.instant(time) + ", ";
            case RECONCILE -> "reconcile " + account + " as of " + When.instant(time) + ", ";
            case FEED -> "by feed, ";
        };
        return rows.stream().map(Row::toString).collect(Collectors.joining(" | ", how, ""));
    }
}
