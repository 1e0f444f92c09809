package org.shortfall.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How far one sequence of a drop copy is saved, so that any node can go on from there. Only release 0.5.0 set
 * {@code resendsReports}, {@code unprovenSkip}, {@code skippedBefore} and {@code firstSentNs}, which its journals still hold.
 *
 * @param firstMissing every message before it is saved
 * @param next one past the highest number seen
 * @param landmark the number of the last report
 * @param fingerprint of that report, or zero if there has been none
 * @param dropped the missing numbers that a live connection lost, as the start and the exclusive end of each run
 * @param answersProbes the counterparty has been seen to answer a TestRequest
 * @param resendsReports it has been seen to resend a report
 * @param unprovenSkip the first number that it gap-filled over an absence before it had shown that; otherwise zero
 * @param trade a hash of what names the last report's trade, or zero if that is not known
 * @param skippedBefore the connection had no saved report to check the sequence by, and no report was resent under any number
 *     before this one; otherwise zero
 * @param firstSentNs when the report under that number was first sent, by the counterparty's clock, or zero if that is not known
 * @param origin null if the sequence has been unbroken since before version 7
 * @param tally null unless the source has another copy
 * @param broker null unless a report has had an OnBehalfOfCompID, in a session that states no source tag
 */
public record SessionBookmark(
        int firstMissing,
        int next,
        int landmark,
        long fingerprint,
        List<Integer> dropped,
        boolean answersProbes,
        boolean resendsReports,
        int unprovenSkip,
        int trade,
        int skippedBefore,
        long firstSentNs,

        @Added(since = Version.V7, dispensable = true) @Nullable
        Origin origin,

        @Added(since = Version.V7, dispensable = true) @Nullable
        Tally tally,

        @Added(since = Version.V8, dispensable = true) @Nullable
        Broker broker) {
    /**
     * Whom a session's reports have been sent for since its node started.
     *
     * @param name the OnBehalfOfCompID of the latest report that had one
     * @param changes how often that has differed from the one before
     */
    public record Broker(String name, long changes) {
        public Broker {
            name = UnbookedReport.cut(Reason.storable(name));
        }
    }

    /**
     * Counts a session's reports of trades since its node started. A report that one copy saves is among each whole copy's others.
     *
     * @param saved those of which it was the first to bring some part
     * @param others all but the trades that it saved whole. Two copies may each save a part of any other report
     * @param savedNonTrades how many of {@code saved} were no new trades, but busts or corrections
     * @param otherNonTrades how many of {@code others} were no new trades, but busts, corrections, summaries or rejected reports
     * @param hasNonTrades false if those two counts were left out, as they are for a shard that follows version 7
     */
    public record Tally(
            long saved,
            long others,
            @Added(since = Version.V8, dispensable = true) long savedNonTrades,
            @Added(since = Version.V8, dispensable = true) long otherNonTrades,
            @Added(since = Version.V8, dispensable = true) boolean hasNonTrades) {
        public static final Tally NONE = new Tally(0, 0, 0, 0);

        public Tally(long saved, long others, long savedNonTrades, long otherNonTrades) {
            this(saved, others, savedNonTrades, otherNonTrades, true);
        }

        public long savedTrades() {
            return saved - savedNonTrades;
        }

        public long otherTrades() {
            return others - otherNonTrades;
        }

        public Tally plus(Tally more) {
            return new Tally(
                    saved + more.saved,
                    others + more.others,
                    savedNonTrades + more.savedNonTrades,
                    otherNonTrades + more.otherNonTrades);
        }

        public Tally minus(Tally earlier) {
            return new Tally(
                    saved - earlier.saved,
                    others - earlier.others,
                    savedNonTrades - earlier.savedNonTrades,
                    otherNonTrades - earlier.otherNonTrades);
        }
    }

    /**
     * Names an unbroken sequence. Every report that was made between two of its connections has come, or is among the missing.
     *
     * @param connection its first, which reset the numbers, or could not prove that it had not
     * @param followsSkip the counterparty skipped unseen messages before that, so it may have traded even outside its hours
     */
    public record Origin(long connection, boolean followsSkip) {}

    public static final int MOST_DROPPED_RUNS = 32;
    public static final SessionBookmark START = new SessionBookmark(1, 1, 1, 0, List.of(), false, false);

    public SessionBookmark(
            int firstMissing,
            int next,
            int landmark,
            long fingerprint,
            List<Integer> dropped,
            boolean answersProbes,
            boolean resendsReports) {
        this(
                firstMissing,
                next,
                landmark,
                fingerprint,
                dropped,
                answersProbes,
                resendsReports,
                0,
                0,
                0,
                0,
                null,
                null,
                null);
    }

    public SessionBookmark {
        Limits.whole("the number of dropped runs", dropped.size() / 2, 0, MOST_DROPPED_RUNS);
        dropped = List.copyOf(dropped);
    }

    public SessionBookmark with(@Nullable Tally counted, @Nullable Broker latest) {
        return new SessionBookmark(
                firstMissing,
                next,
                landmark,
                fingerprint,
                dropped,
                answersProbes,
                resendsReports,
                unprovenSkip,
                trade,
                skippedBefore,
                firstSentNs,
                origin,
                counted,
                latest);
    }
}
