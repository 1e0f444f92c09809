package org.shortfall.fix;

import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * How far a session has read the counterparty's numbering. One that lags only causes repeats.
 *
 * @param firstMissing every message before it has arrived
 * @param next one past the highest number seen
 * @param loggedOut whether the counterparty left by a Logout with nothing missing, or has never come
 */
record Bookmark(int firstMissing, int next, Landmark landmark, boolean loggedOut) {
    static final Bookmark NEW = new Bookmark(1, 1, Landmark.NONE, true);
    static final Bookmark UNKNOWN = new Bookmark(1, 1, Landmark.NONE, false);

    /** The same, but not past this message. */
    Bookmark before(int number) {
        return new Bookmark(Math.min(firstMissing, number), next, landmark, loggedOut);
    }

    /**
     * The last report received. While the counterparty still has it under that number, the numbering is the same.
     * Every report becomes the landmark and few are ever compared, so the fingerprint is worked out on demand.
     */
    static final class Landmark {
        static final Landmark NONE = new Landmark(1, 0);

        private final int number;
        private final @Nullable LongSupplier fingerprint;

        /** @param fingerprint 0 if no report is known, and then all from {@code number} on is to be read again */
        Landmark(int number, long fingerprint) {
            this(number, fingerprint == 0 ? null : () -> fingerprint);
        }

        Landmark(int number, @Nullable LongSupplier fingerprint) {
            this.number = number;
            this.fingerprint = fingerprint;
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
