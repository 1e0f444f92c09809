package org.shortfall.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A node's word to one shard on one connection of a drop copy. Each replaces the connection's last. The shard opens and
 * ends the session's {@linkplain SourceGap gap} by these, since the node that knew may be gone.
 *
 * @param connection a random number that names it
 * @param serial rises with each report on the connection
 * @param continues the earlier connections that leave no doubt: this one goes on with their sequence, or has told of
 *     their loss
 * @param timing null until the shard has acknowledged a report on the connection
 * @param logonNumber that of the counterparty's Logon, or zero if there is none, or all before it is accounted for
 * @param follows null, unless it was sent without waiting for these batches of fills: see {@link #ahead}
 * @param logonSentNs the Logon's SendingTime, raised if need be above that of every Logon that the journal held; or zero if it is not known
 */
public record SessionProgress(
        String source,
        String session,
        String node,
        long connection,
        long serial,
        State state,
        SessionBookmark bookmark,
        List<Long> continues,
        @Nullable Timing timing,
        int logonNumber,
        @Added(since = Version.V6) @Nullable List<Long> follows,
        @Added(since = Version.V6, dispensable = true) long logonSentNs)
        implements Input.ForEveryShard {
    public static final int MOST_CONTINUED = 32;

    /** No report has this serial, so it dates nothing. */
    private static final Timing SECOND_HAND = new Timing(0, 0, 0, null);

    /** Journals hold these names. */
    public enum State {
        /** The node is about to send its Logon, or awaits the counterparty's. */
        OPENING,
        /** The exchange of Logons failed, so there never was a session. */
        ABANDONED,
        LOGGED_ON,
        /** Messages have been missing for longer than a resend takes. */
        MISSING_MESSAGES,
        /** The connection has ended with no Logout. */
        DROPPED,
        /** It has left by a Logout, and all that it had sent is saved. */
        LOGGED_OUT
    }

    /**
     * Times that count from the acknowledgement of an earlier report. The shard knows when it took that one, so neither a
     * report that was held up nor a wrong clock at the node can pass for news.
     *
     * @param madeNs when this report was made
     * @param heardNs when the counterparty's last message came
     * @param provedNs all that the counterparty had sent by then is saved; null if that can't be said of any time yet
     */
    public record Timing(
            long sinceSerial,
            long madeNs,
            long heardNs,
            @Nullable Long provedNs) {}

    public SessionProgress(
            String source,
            String session,
            String node,
            long connection,
            long serial,
            State state,
            SessionBookmark bookmark,
            List<Long> continues,
            @Nullable Timing timing) {
        this(source, session, node, connection, serial, state, bookmark, continues, timing, 0);
    }

    public SessionProgress(
            String source,
            String session,
            String node,
            long connection,
            long serial,
            State state,
            SessionBookmark bookmark,
            List<Long> continues,
            @Nullable Timing timing,
            int logonNumber) {
        this(source, session, node, connection, serial, state, bookmark, continues, timing, logonNumber, null, 0);
    }

    /**
     * The same report, to be sent right behind the fills that it covers. The shard refuses it unless it has taken every row of these
     * batches. It only moves the bookmark that the next connection starts from, and renews no lease.
     */
    public SessionProgress ahead(List<Long> batches) {
        return new SessionProgress(
                source,
                session,
                node,
                connection,
                serial,
                state,
                bookmark,
                continues,
                null,
                logonNumber,
                batches,
                logonSentNs);
    }

    /** The same report as another node passes it on, to a shard that its own node never told. */
    public SessionProgress secondHand() {
        return new SessionProgress(
                source,
                session,
                node,
                connection,
                serial,
                state,
                bookmark,
                continues,
                SECOND_HAND,
                logonNumber,
                null,
                logonSentNs);
    }

    /** The report that the connection would have left had its Logon gone unanswered. */
    public SessionProgress logonOnly() {
        return new SessionProgress(
                source,
                session,
                node,
                connection,
                1,
                State.ABANDONED,
                SessionBookmark.START,
                List.of(),
                null,
                logonNumber,
                null,
                logonSentNs);
    }

    public boolean isSecondHand() {
        return SECOND_HAND.equals(timing);
    }

    public SessionProgress {
        Limits.name("source", source);
        Limits.name("session", session);
        Limits.name("node", node);
        Limits.whole("the number of continued connections", continues.size(), 0, MOST_CONTINUED);
        continues = List.copyOf(continues);
        follows = follows == null ? null : List.copyOf(follows);
    }
}
