package org.shortfall.fix;

import java.util.List;
import java.util.OptionalLong;
import java.util.function.UnaryOperator;
import org.shortfall.model.SessionBookmark;
import org.shortfall.model.SessionProgress;
import org.shortfall.model.SessionProgress.State;

/**
 * What a {@link SessionProgress} says, with its times still by this process's own clock.
 *
 * @param logonNumber that of the connection's Logon, or zero if the node has accounted for all before it
 */
record Status(
        long connection,
        long serial,
        State state,
        SessionBookmark bookmark,
        List<Long> continues,
        long madeNs,
        long heardNs,
        OptionalLong provedNs,
        int logonNumber,
        long logonSentNs) {
    boolean isLast() {
        return state == State.ABANDONED || state == State.DROPPED || state == State.LOGGED_OUT;
    }

    Status with(UnaryOperator<SessionBookmark> change) {
        return new Status(
                connection,
                serial,
                state,
                change.apply(bookmark),
                continues,
                madeNs,
                heardNs,
                provedNs,
                logonNumber,
                logonSentNs);
    }

    /** The next report, which differs only in the connections that it accounts for. */
    Status continuing(List<Long> connections) {
        return new Status(
                connection,
                serial + 1,
                state,
                bookmark,
                connections,
                madeNs,
                heardNs,
                provedNs,
                logonNumber,
                logonSentNs);
    }
}
