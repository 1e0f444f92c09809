package org.shortfall.fix;

import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.shortfall.fix.Bookmark.Landmark;
import org.shortfall.model.SessionBookmark;

/**
 * Which of the counterparty's messages have arrived, and which to ask for. It has no threads or clock.
 *
 * <p>A Logon's number can't show that the sequence is the old one: a new day may have passed it already. So after each
 * Logon the last report is asked for again. If anything else comes in its place, everything is asked for. If no report comes at
 * all, nothing is proved, and whatever the counterparty skipped or may have discarded is a loss.
 */
final class InboundSequence {
    /** The most that CME resends at one request. */
    static final int MOST_IN_REQUEST = 2500;

    private static final String UNPROVEN_LOGON =
            "it came back after a connection with no Logout, and resent no report to show that its sequence is the same";

    interface Listener {
        /** The Logon went on with the sequence of the bookmark, as far as can be told. */
        void onSameSequence();

        void onNewSequence();

        /** As {@link #onLoss}, but only if an earlier connection did not log out and no other copy went on past it. */
        void onEarlierLoss(int number, String cause);

        /** The last connection did not log out, and nothing shows that the Logon went on with its sequence. */
        void onUnprovenLogon(int number, String cause);

        /** The same after a Logout. Nothing is missing unless the counterparty made reports while it was away. */
        void onUnprovenAbsence();

        /** It has skipped messages from an absence, and resent no earlier report to show that it would still have had them. */
        void onUncheckedSkip(int number, String cause);

        /** How many of these numbers are known to have been those of Logons. {@code to} is exclusive. */
        int logonsAmong(int first, int to);

        /** Whether a resent report has shown the sequence to be that of some earlier connection. */
        boolean isKnownSequence();

        /**
         * The counterparty won't resend this many messages that never arrived. Mostly they were heartbeats.
         *
         * @param to past the last of them
         */
        void onSkipped(int count, int first, int to);

        /** There is reason to think that reports are gone. {@code number} is where in the sequence. */
        void onLoss(int number, String cause);
    }

    /** Both ends are included. */
    record Request(int first, int last) {}

    private final Listener listener;
    private final NumberSet missing = new NumberSet();

    /** Those of the missing that a live connection dropped, so that an absence does not explain them. */
    private final NumberSet dropped = new NumberSet();

    /** Numbers that did arrive, but perhaps in a sequence that has been replaced since. */
    private final NumberSet unconfirmed = new NumberSet();

    private final Unreadable unreadable;

    /** Whether the session declares that the counterparty resends reports. Its GapFill is then believed even with no report to check it by. */
    private final boolean resends;

    private int next;
    private boolean loggedOut;

    /** Whether the connection before the Logon ended with no Logout. */
    private boolean followsDrop;

    /** The number of a SequenceReset that was rejected. Counterparties differ on whether it uses that number up. */
    private int rejectedReset;

    private Request asked = new Request(0, 0);

    /** Whether it has yet to be said if the Logon went on with the bookmark's sequence. */
    private boolean isUndecided;

    /** Where the Logon's gap began. Until that is said the bookmark stays here, so that the next connection judges the gap again. */
    private int firstUndecided = Integer.MAX_VALUE;

    /** It moves up to {@link #latest} only while nothing is unconfirmed, so that a check that is cut short is made again. */
    private Landmark landmark;

    private Landmark latest;
    private Recovery recovery = new Recovery();

    /** What has been learnt since nothing was last owed. */
    private static final class Recovery {
        boolean landmarkFound;
        boolean landmarkGone;
        boolean isReadAgain;

        /** What came in its place tells of the same trade in other words. */
        boolean landmarkRebuilt;

        /** The counterparty expects our first message, so it has no record of an earlier connection. */
        boolean hasForgottenUs;

        boolean hasUncheckedSkip;
        boolean reportResent;
        int firstResent = Integer.MAX_VALUE;
        int skipped;
        int firstSkipped;

        /** The lowest of the numbers that were asked for again, and were not resent. */
        int firstUnshown = Integer.MAX_VALUE;
    }

    InboundSequence(Bookmark start, boolean resends, Unreadable unreadable, Listener listener) {
        this.resends = resends;
        this.unreadable = unreadable;
        this.listener = listener;
        next = start.next();
        loggedOut = start.loggedOut();
        landmark = start.landmark();
        latest = landmark;
        missing.add(start.firstMissing(), next);
        for (int i = 0; i + 1 < start.dropped().size(); i += 2) {
            dropped.add(start.dropped().get(i), start.dropped().get(i + 1));
        }
    }

    Bookmark bookmark() {
        // A bookmark with no landmark says that none of the messages that it has was a report.
        boolean isFirstReportNew = !landmark.isKnown() && latest.isKnown();
        boolean isGapUnjudged = isUndecided || (lacksProof() && recovery.skipped > 0);
        int firstUnsaved = Math.min(isGapUnjudged ? Math.min(firstUndecided, next) : next, missing.first());
        return new Bookmark(
                isFirstReportNew && isUndecided ? landmark.number() : firstUnsaved,
                next,
                isFirstReportNew && !isUndecided ? latest : landmark,
                loggedOut,
                dropped.bounds(SessionBookmark.MOST_DROPPED_RUNS),
                false,
                null);
    }

    /** @param connected whether it came on a connection that was logged on already, which loses nothing */
    void onLogon(int number, boolean reset, boolean connected) {
        if (reset || number == 1 || number < next) {
            restart(1, loggedOut || connected, connected ? listener::onLoss : listener::onEarlierLoss);
        } else {
            unconfirmed.add(landmark.number(), next);
            leaveOutTooLong();
            recovery.landmarkFound = false;
            isUndecided |= !connected;
            followsDrop = connected ? followsDrop : !loggedOut;
        }
        missing.add(next, number);
        firstUndecided = connected ? firstUndecided : missing.first();
        next = number + 1;
        loggedOut = false;
        conclude();
    }

    /** The counterparty has passed the check of its sequence, or leaves it unanswered. */
    void assumeUnchanged() {
        if (recovery.landmarkFound && !unconfirmed.isEmpty()) {
            unconfirmed.clear();
            conclude();
        }
        if (isUndecided && !resends && !recovery.landmarkFound && !recovery.reportResent) {
            if (followsDrop) {
                decideOnUnproven(next, UNPROVEN_LOGON);
            } else {
                listener.onUnprovenAbsence();
            }
        }
        decideOnSame();
    }

    private void decideOnUnproven(int number, String cause) {
        isUndecided = false;
        listener.onUnprovenLogon(number, cause);
    }

    /** Whether the check of the sequence has had no answer that shows it to be the same. */
    boolean lacksProof() {
        return !unconfirmed.isEmpty() && !recovery.landmarkFound;
    }

    private void decideOnSame() {
        if (isUndecided) {
            isUndecided = false;
            listener.onSameSequence();
        }
    }

    /** The counterparty has said which of our numbers it expects next, by a ResendRequest or in its Logon. */
    void onExpected(int ourNumber) {
        recovery.hasForgottenUs |= isUndecided && ourNumber == 1;
    }

    void onAsked(Request request) {
        asked = request;
    }

    /** An operator has dealt with whatever is missing before this number. It is still booked if it comes. */
    void writeOff(int before) {
        followsDrop = false;
        missing.remove(1, before);
        dropped.remove(1, before);
        unconfirmed.remove(1, before);
        if (!hasGap()) {
            recovery = new Recovery();
        }
        conclude();
    }

    /** One past the highest number seen. */
    int next() {
        return next;
    }

    /** Whether a message with this number has arrived, and was not asked for again. */
    boolean has(int number) {
        return number < next && !missing.contains(number) && !unconfirmed.contains(number);
    }

    void onAdmin(int number) {
        arrive(new Landmark(number, 0));
        conclude();
    }

    /**
     * Returns false for the copy of the last report that was asked for only to check the sequence.
     *
     * @param message with no fingerprint if it is not a report
     */
    boolean onApplication(Landmark message) {
        int number = message.number();
        boolean known = isChecking(number) && message.equals(landmark) && !missing.contains(number);
        recovery.landmarkRebuilt |= isChecking(number) && landmark.trade() != 0 && landmark.trade() == message.trade();
        if (message.isKnown() && number < next && !has(number)) {
            recovery.reportResent = true;
            recovery.firstResent = Math.min(recovery.firstResent, number);
        }
        // No report had come in the old sequence, so one under a number that it had used is of another.
        if (message.isKnown()
                && !landmark.isKnown()
                && isUndecided
                && unconfirmed.contains(number)
                && !missing.contains(number)) {
            onLandmarkGone();
        }
        // The last report can recur word for word in a new sequence. A report where only heartbeats had followed it
        // shows that.
        if (message.isKnown()
                && recovery.landmarkFound
                && !recovery.isReadAgain
                && number > landmark.number()
                && unconfirmed.contains(number)
                && !missing.contains(number)) {
            recovery.isReadAgain = true;
            unconfirmed.add(1, landmark.number());
            leaveOutTooLong();
        }
        arrive(message);
        boolean latestIsVoid = !latest.isKnown() || (recovery.landmarkGone && latest.equals(landmark));
        if (message.isKnown() && (number >= latest.number() || latestIsVoid)) {
            latest = message;
        }
        conclude();
        return !known;
    }

    /** Whether this number is the next, with nothing owed or left to be decided before it. */
    boolean isInStepAt(int number) {
        return number == next && missing.isEmpty() && unconfirmed.isEmpty() && !isUndecided;
    }

    /** The same as {@link #onApplication} for each report from one that {@linkplain #isInStepAt is in step} to this one. */
    void onReportsUpTo(Landmark last) {
        next = last.number();
        onApplication(last);
    }

    /** Its number may be garbled too, so it is believed only if that number was due. */
    void onGarbled(int number) {
        if (number == next) {
            advanceTo(number + 1);
        }
        if (missing.contains(number) && unreadable.count(number)) {
            giveUp(number);
        }
    }

    /** Its number is not known, so it is taken for the one that is due. Otherwise each resend would end the same way. */
    void onTooLong() {
        int number = IntStream.rangeClosed(Math.max(1, asked.first), Math.min(asked.last, next - 1))
                .filter(each -> !has(each))
                .findFirst()
                .orElse(Math.min(next, missing.first()));
        advanceTo(number + 1);
        if (unreadable.count(number)) {
            giveUp(number);
            unreadable.giveUpAsTooLong(number, recovery.landmarkGone);
            // The bookmark would else stay before the sequence's first report, and this one would be missing again.
            if (!landmark.isKnown() && latest.isKnown()) {
                decideOnSame();
            }
        }
    }

    private void giveUp(int number) {
        listener.onLoss(number, "message " + number + " came garbled or too long " + Unreadable.MOST_COPIES + " times");
        // The loss is told, and the next connection must not ask for the same message again.
        firstUndecided = Integer.MAX_VALUE;
        onAdmin(number);
    }

    /**
     * A GapFill, which stands for the messages from its own number to just before {@code to}. Some counterparties end an
     * answer with one up to their next number, so it is believed only for what was asked.
     */
    void onGapFill(int number, int to) {
        advanceTo(number);
        if (number == next && to <= number + 1) {
            onAdmin(number);
        } else if (number == next) {
            skip(number, to, false);
        } else {
            int end = asked.first <= number && number <= asked.last ? asked.last + 1 : number + 1;
            advanceTo(to);
            skip(number, Math.clamp(to, number + 1, end), false);
        }
    }

    /**
     * A SequenceReset that is not a GapFill. It vouches for nothing that it passes over. Returns false if it must be rejected,
     * because it only tries to lower the number.
     */
    boolean onReset(int number, int to) {
        if (number > next && to <= number) {
            advanceTo(number);
            restart(to, true, listener::onLoss);
        } else if (to >= next || firstOwed() < to) {
            if (number == next && to > next) {
                next++;
            }
            skip(1, to, true);
        } else if (hasGap()) {
            restart(to, true, listener::onLoss);
        } else {
            rejectedReset = number;
            return false;
        }
        return true;
    }

    /** The counterparty's Logout is about to be confirmed. */
    void onLogout() {
        loggedOut = !hasGap();
    }

    /** Once the last report has failed to come again, the numbers that had arrived are missing too. */
    boolean hasGap() {
        return !missing.isEmpty() || (recovery.landmarkGone && !unconfirmed.isEmpty());
    }

    boolean hasDropped() {
        return !dropped.isEmpty();
    }

    int missingCount() {
        return missing.size() + (recovery.landmarkGone ? unconfirmed.size() : 0);
    }

    /** What to ask for next. */
    Optional<Request> wanted() {
        return owed().map(set -> new Request(
                set.first(), set.first() + Math.min(set.endOfFirstRun() - set.first(), MOST_IN_REQUEST) - 1));
    }

    /** The lowest number that may still come, or the highest there is. */
    int firstOwed() {
        return Math.min(missing.first(), unconfirmed.first());
    }

    /** A short gap comes before the check of the sequence. A long one would have to wait in memory for its result. */
    private Optional<NumberSet> owed() {
        boolean gapFirst = unconfirmed.isEmpty() || (!missing.isEmpty() && missing.size() <= MOST_IN_REQUEST);
        return Optional.of(gapFirst ? missing : unconfirmed).filter(set -> !set.isEmpty());
    }

    static String messages(int count) {
        return count == 1 ? "1 message" : count + " messages";
    }

    private void restart(int first, boolean tailSeen, BiConsumer<Integer, String> onLoss) {
        if (hasGap()) {
            int from = recovery.landmarkGone ? firstOwed() : missing.first();
            onLoss.accept(
                    from, "it began a new sequence with %s missing, from %d".formatted(messages(missingCount()), from));
        } else if (!tailSeen) {
            onLoss.accept(
                    next,
                    "it began a new sequence with no Logout seen, so any messages from %d on are gone".formatted(next));
        }
        recovery = new Recovery();
        missing.clear();
        unconfirmed.clear();
        isUndecided = false;
        latest = new Landmark(first, 0);
        conclude();
        next = first;
        rejectedReset = 0;
        listener.onNewSequence();
    }

    private void advanceTo(int number) {
        if (next == rejectedReset && number > next) {
            next++;
        }
        missing.add(next, number);
        dropped.add(next, number);
        next = Math.max(next, number);
    }

    private void arrive(Landmark message) {
        int number = message.number();
        advanceTo(number);
        if (number == next) {
            next++;
            return;
        }
        if (isChecking(number)) {
            check(message.fingerprint());
        }
        missing.remove(number, number + 1);
        dropped.remove(number, number + 1);
        unconfirmed.remove(number, number + 1);
    }

    private boolean isChecking(int number) {
        return number == landmark.number() && landmark.isKnown() && unconfirmed.contains(number);
    }

    private void check(long fingerprint) {
        if (fingerprint == landmark.fingerprint()) {
            // The rest of the answer is still awaited, as it may show the sequence to be another after all.
            unconfirmed.remove(Math.max(asked.last, landmark.number()) + 1, Integer.MAX_VALUE);
            recovery.landmarkFound = true;
        } else {
            unconfirmed.add(1, landmark.number());
            onLandmarkGone();
        }
    }

    private void onLandmarkGone() {
        recovery.landmarkGone = true;
        unreadable.takeThoseOfOldSequence().stream()
                .filter(number -> number < next)
                .forEach(number -> unconfirmed.add(number, number + 1));
        leaveOutTooLong();
    }

    /** Each would end the connection before the check is over. */
    private void leaveOutTooLong() {
        unreadable.tooLong().stream()
                .filter(number -> !isChecking(number))
                .forEach(number -> unconfirmed.remove(number, number + 1));
    }

    private void skip(int from, int to, boolean reset) {
        advanceTo(to);
        if (from <= landmark.number() && landmark.number() < to && isChecking(landmark.number())) {
            check(0);
        }
        int first = Math.max(from, missing.first());
        int skipped = missing.remove(from, to);
        int unexplained = dropped.remove(from, to);
        int firstUnconfirmed = Math.max(from, unconfirmed.first());
        if (unconfirmed.remove(from, to) > 0) {
            recovery.firstUnshown = Math.min(recovery.firstUnshown, firstUnconfirmed);
        }
        if (skipped > 0) {
            listener.onSkipped(skipped, first, to);
            if (reset || unexplained > 0) {
                listener.onLoss(first, "it would not resend %s, from %d".formatted(messages(skipped), first));
            } else {
                recovery.firstSkipped = recovery.skipped == 0 ? first : recovery.firstSkipped;
                recovery.skipped += skipped;
                checkSkip(skipped, first, to);
            }
        }
        conclude();
    }

    /** A store that was lost has only later reports, so nothing but an earlier one can vouch for a GapFill. */
    private void checkSkip(int count, int first, int to) {
        boolean followsReport = recovery.firstResent < first || (landmark.isKnown() && landmark.number() < first);
        if (!followsReport && !recovery.hasUncheckedSkip && count > listener.logonsAmong(first, to)) {
            recovery.hasUncheckedSkip = true;
            listener.onUncheckedSkip(
                    first,
                    "it skipped %s, from %d, and has resent no report from before".formatted(messages(count), first));
        }
    }

    /** With no report to check it by, a sequence counts as the same only if the session declares that reports are resent. */
    private void conclude() {
        if (!unconfirmed.isEmpty()) {
            return;
        }
        boolean isProved = !recovery.landmarkGone && (resends || recovery.landmarkFound || recovery.reportResent);
        if (isProved) {
            decideOnSame();
        }
        // One that is gone stays until that has been judged, or a connection that ends first would take the finding
        // with it.
        landmark = recovery.landmarkGone && !missing.isEmpty() ? landmark : latest;
        if (!missing.isEmpty()) {
            return;
        }
        if (!isProved && !recovery.reportResent) {
            judgeUnproven();
        } else if (!isProved) {
            isUndecided = false;
            listener.onNewSequence();
            listener.onEarlierLoss(
                    next, "it began a new sequence with no Logout seen, so the end of the old one may be gone");
            // A new sequence that has come this far has reports from early on. A store that was lost has only the
            // latest.
            if (recovery.skipped > 0 && recovery.firstSkipped < recovery.firstResent && !recovery.hasUncheckedSkip) {
                listener.onLoss(
                        recovery.firstSkipped,
                        "it has no report from before %d, and skipped %s"
                                .formatted(recovery.firstResent, messages(recovery.skipped)));
            } else if (recovery.firstUnshown < recovery.firstResent
                    && !recovery.landmarkRebuilt
                    && !listener.isKnownSequence()) {
                listener.onLoss(
                        recovery.firstUnshown,
                        "it has no report from before %d, and its sequence may be a new one"
                                .formatted(recovery.firstResent));
            }
        }
        recovery = new Recovery();
        dropped.clear();
        unreadable.onCaughtUp(landmark.number());
    }

    private void judgeUnproven() {
        boolean isAfterDrop = isUndecided && followsDrop;
        if (recovery.skipped > 0) {
            String cause = "it resends no reports, and skipped %s, from %d"
                    .formatted(messages(recovery.skipped), recovery.firstSkipped);
            if (isAfterDrop) {
                decideOnUnproven(recovery.firstSkipped, cause);
            } else if (!recovery.hasUncheckedSkip) {
                listener.onUncheckedSkip(recovery.firstSkipped, cause);
            }
        } else if (isAfterDrop) {
            decideOnUnproven(next, UNPROVEN_LOGON);
        } else if (recovery.hasForgottenUs) {
            listener.onLoss(
                    1,
                    "it expects our numbers to start again, as after a reset, and resent no report from before its Logon");
        } else if (isUndecided) {
            listener.onUnprovenAbsence();
        }
        decideOnSame();
    }
}
