package org.shortfall.model;

import java.time.Instant;
import java.util.List;

/**
 * An input that sets a value which a later input may replace. The statement with the latest {@code stated_at} stands, in
 * whatever order they arrive, so an old file can't bring back old values.
 *
 * @param <T> the input's own type
 */
public interface Stated<T extends Input> {
    String COLUMN = "stated_at";

    /** The input gives no time. It may define something new, or repeat what stands. */
    long UNDATED = 0;

    /** The input is one edit, which is dated when its call began.  */
    long WHEN_SENT = -1;

    /** The input gives no time, and is no edit although it is alone in its call, as it is all of a file or a request. */
    long UNDATED_ROW = -2;

    /** How far a sender's clock may be ahead of the cluster's. */
    long MOST_AHEAD_NS = 2_000_000_000L;

    /** When the sender's records had these values, or one of the constants above. */
    long statedAtNs();

    T statedAt(long timeNs);

    default T statedAt(Instant time) {
        return statedAt(requireTime(Times.toNs(time)));
    }

    static long requireTime(long timeNs) {
        if (timeNs <= 0) {
            throw new InvalidInputException(COLUMN + " must be after the start of 1970");
        }
        return timeNs;
    }

    /** A statement that is dated ahead would supersede every true one until its time has come. */
    static long requireNotAhead(long timeNs, long nowNs) {
        if (isAhead(timeNs, nowNs)) {
            throw new InvalidInputException(COLUMN + " " + Times.toInstant(timeNs) + " is in the future");
        }
        return timeNs;
    }

    /** No time is ahead while the present one is unknown, which is zero. */
    static boolean isAhead(long timeNs, long nowNs) {
        return nowNs > 0 && timeNs > nowNs + MOST_AHEAD_NS;
    }

    /** Declares an input with no time to be an edit that has just been made. Any other stays as it is. */
    static Input asEdit(Input input) {
        return undatedAs(WHEN_SENT, input);
    }

    /** The rows of a file or a request, in a form that no node takes for one edit. Nothing shows how old they are. */
    static List<Input> asRows(List<Input> rows) {
        return rows.size() == 1 ? List.of(undatedAs(UNDATED_ROW, rows.getFirst())) : rows;
    }

    private static Input undatedAs(long timeNs, Input input) {
        return input instanceof Stated<?> stated && stated.statedAtNs() == UNDATED ? stated.statedAt(timeNs) : input;
    }
}
