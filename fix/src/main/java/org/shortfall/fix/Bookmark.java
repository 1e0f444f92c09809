package org.shortfall.fix;

import java.util.List;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.SessionBookmark;
import org.shortfall.model.SessionBookmark.Origin;
import org.shortfall.model.SessionCopy;

/**
 * How far a session has read the counterparty's sequence. One that lags only causes repeats.
 *
 * @param firstMissing every message before it has arrived
 * @param next one past the highest number seen
 * @param loggedOut whether nothing that the counterparty sent is unaccounted for, as after a Logout, or it has never come
 * @param dropped see {@link SessionBookmark}, as for the rest
 */
record Bookmark(
        int firstMissing,
        int next,
        Landmark landmark,
        boolean loggedOut,
        List<Integer> dropped,
        boolean answersProbes,
        @Nullable Origin origin) {
    static final Bookmark NEW = new Bookmark(1, 1, Landmark.NONE, true);
    static final Bookmark UNKNOWN = new Bookmark(1, 1, Landmark.NONE, false);

    /** All that the node's own file keeps. */
    Bookmark(int firstMissing, int next, Landmark landmark, boolean loggedOut) {
        this(firstMissing, next, landmark, loggedOut, List.of(), false, null);
    }

    /** What is missing from a copy that is closed is asked for once more, but has been dealt with. */
    static Bookmark of(SessionCopy copy) {
        SessionBookmark saved = copy.latest().bookmark();
        // Release 0.5.0 judged some GapFills only at the next report. Those numbers are asked for again.
        int firstMissing =
                saved.unprovenSkip() == 0 ? saved.firstMissing() : Math.min(saved.firstMissing(), saved.unprovenSkip());
        return new Bookmark(
                firstMissing,
                saved.next(),
                new Landmark(saved.landmark(), saved.fingerprint(), saved.trade()),
                !copy.isOpen(),
                copy.isOpen() ? saved.dropped() : List.of(),
                saved.answersProbes(),
                saved.origin());
    }

    SessionBookmark toJournaled() {
        return new SessionBookmark(
                firstMissing,
                next,
                landmark.number(),
                landmark.fingerprint(),
                dropped,
                answersProbes,
                false,
                0,
                landmark.trade(),
                0,
                0,
                origin,
                null,
                null);
    }

    /** The same, but not past this message. */
    Bookmark before(int number) {
        return new Bookmark(Math.min(firstMissing, number), next, landmark, loggedOut, dropped, answersProbes, origin);
    }

    Bookmark withNoLogout() {
        return new Bookmark(firstMissing, next, landmark, false, dropped, answersProbes, origin);
    }

    Bookmark with(boolean answers, @Nullable Origin since) {
        return new Bookmark(firstMissing, next, landmark, loggedOut, dropped, answers, since);
    }

    /**
     * The last report received. While the counterparty still has it under that number, the sequence is the same.
     * Every report becomes the landmark and few are ever compared, so the fingerprint is worked out on demand.
     */
    static final class Landmark {
        static final Landmark NONE = new Landmark(1, 0);

        private final int number;
        private final @Nullable LongSupplier fingerprint;
        private final IntSupplier trade;

        /** @param fingerprint 0 if no report is known, and then all from {@code number} on is to be read again */
        Landmark(int number, long fingerprint) {
            this(number, fingerprint, 0);
        }

        /** @param trade see {@link SessionBookmark} */
        Landmark(int number, long fingerprint, int trade) {
            this.number = number;
            this.fingerprint = fingerprint == 0 ? null : () -> fingerprint;
            this.trade = () -> trade;
        }

        Landmark(FixEnvelope message) {
            number = message.number();
            fingerprint = message.isReport() ? message::fingerprint : null;
            trade = message::tradeHash;
        }

        int trade() {
            return trade.getAsInt();
        }

        int number() {
            return number;
        }

        long fingerprint() {
            return fingerprint == null ? 0 : fingerprint.getAsLong();
        }

        boolean isKnown() {
            return fingerprint != null;
        }

        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Landmark that && number == that.number && fingerprint() == that.fingerprint();
        }

        @Override
        public int hashCode() {
            return number;
        }
    }
}
