package org.shortfall.model;

import java.util.List;

/**
 * A node's word on one of a source's sessions, until version 5 brings {@link SessionProgress}.
 * A session that has logged on must be reported as caught up again and
 * again, until it logs out. If the reports stop, each shard opens a {@linkplain SourceGap gap} of the session's name by
 * itself, since the node that knew may be gone.
 *
 * @param number of a Logon, or else of the next message that is due. Zero for a Logon that the node has accounted for
 * @param seen the position that the node had seen of each shard, which tells a new report from one that was held up
 */
public record SessionReport(String source, String session, String node, State state, int number, List<Long> seen)
        implements Input.ForEveryShard {
    /** Journals hold these names. */
    public enum State {
        LOGGED_ON,
        /** The counterparty has just been heard, and all that it had sent is saved. */
        CAUGHT_UP,
        /** It has left by a Logout, and all that it had sent is saved. */
        LOGGED_OUT
    }

    public SessionReport {
        Limits.name("source", source);
        Limits.name("session", session);
        Limits.name("node", node);
        seen = List.copyOf(seen);
    }

    public boolean hadSeen(int shard, long position) {
        return position <= (shard <= seen.size() ? seen.get(shard - 1) : 0);
    }
}
