package org.shortfall.protocol.wire;

import org.jspecify.annotations.Nullable;
import org.shortfall.protocol.FeedOutcome;
import org.shortfall.protocol.service.AnswerRows;
import org.shortfall.protocol.service.ChangePage;
import org.shortfall.protocol.service.Envelope;
import org.shortfall.protocol.service.Failure;
import org.shortfall.protocol.service.Listing;
import org.shortfall.protocol.service.Receipt;

/**
 * A frame from a node. In {@link Acked} and {@link Answered} the client knows each account by its index, so the name is
 * not sent. An {@code agedAtNs} is the node's monotonic time, no later than when it read the ages of any answers.
 */
@SuppressWarnings("ArrayRecordComponent")
public sealed interface Response {
    default long id() {
        return Wire.CONNECTION;
    }

    /**
     * The node's heartbeat. The two monotonic times let the client bound how long any later frame took.
     *
     * @param generation rises whenever the shard forgets expired instruments
     */
    record Pong(long clientNs, long nodeNs, boolean serving, int generation) implements Response {}

    /** A piece of a long frame, so that short ones can pass it. Long frames are sent one after another. */
    record Part(boolean last, byte[] bytes) implements Response {}

    /**
     * From here on, the {@link Acked} and {@link Answered} frames share one numbering of reasons, which starts again at zero. Only a client
     * that has sent {@link Request.KeepReasons} gets this.
     */
    record ReasonsRenumbered() implements Response {}

    record Failed(long id, Failure failure) implements Response {}

    record Acked(long id, Receipt receipt) implements Response {}

    record Answered(long id, AnswerRows answers, long agedAtNs) implements Response {}

    record Changed(long id, ChangePage page, long agedAtNs) implements Response {}

    record Published(long id, FeedOutcome outcome) implements Response {}

    /** A query's result, as Smile. It has no envelope if the query read no replicated state. */
    record Result(
            long id, byte[] smile, long agedAtNs, @Nullable Envelope envelope) implements Response {}

    /** A query's result that is a listing, which can be long enough to need a faster coding. */
    record Listed(
            long id,
            Listing listing,
            long agedAtNs,
            @Nullable Envelope envelope) implements Response {}

    /** A subscription's list, changes or heartbeat. Only a heartbeat's listing has an age of its own. */
    record Streamed(long id, Event event, Listing listing, long agedAtNs) implements Response {}

    /** Ends a subscription whose changes are no longer known. */
    record StreamGap(long id, String reason) implements Response {}

    /** What a {@link Streamed} frame holds. */
    enum Event {
        LIST,
        CHANGES,
        HEARTBEAT,
        UPDATES
    }
}
