package org.shortfall.fix;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.shortfall.fix.Bookmark.Landmark;

/**
 * Which of the counterparty's messages have arrived, and which to ask for. It has no threads or clock.
 *
 * <p>A Logon's number can't show that the numbering is the old one: a new day may have passed it already. So after each
 * Logon the last report is asked for again. If anything else comes in its place, everything is asked for.
 */
final class Numbering {
    /** The most that CME resends at one request. */
    static final int MOST_IN_REQUEST = 2500;

    private static final int MOST_GARBLED_COPIES = 3;

    interface Listener {
        void onNewNumbering();

        /** The counterparty won't resend this many messages that never arrived. Mostly they were heartbeats. */
        void onSkipped(int count);

        /** There is reason to think that reports are gone. {@code number} is where in the numbering. */
        void onLoss(int number, String cause);
    }

    /** Both ends are included. */
    record Request(int first, int last) {}

    private final Listener listener;
    private final NumberSet missing = new NumberSet();

    /** Those of the missing that a live connection dropped, so that an absence does not explain them. */
    private final NumberSet dropped = new NumberSet();

    /** Numbers that did arrive, but perhaps in a numbering that has been replaced since. */
    private final NumberSet unconfirmed = new NumberSet();

    private final Map<Integer, Integer> garbledCopies = new HashMap<>();
    private int next;
    private boolean loggedOut;

    /** It moves up to {@link #latest} only while nothing is unconfirmed, so that a check that is cut short is made again. */
    private Landmark landmark;

    private Landmark latest;
    private Recovery recovery = new Recovery();

    /** What has been learnt since nothing was last owed. */
    private static final class Recovery {
        boolean afterDrop;
        boolean landmarkGone;
        boolean reportResent;
        int skipped;
        int firstSkipped;
    }

    Numbering(Bookmark start, Listener listener) {
        this.listener = listener;
        next = start.next();
        loggedOut = start.loggedOut();
        landmark = start.landmark();
        latest = landmark;
        missing.add(start.firstMissing(), next);
    }

    Bookmark bookmark() {
        return new Bookmark(Math.min(next, missing.first()), next, landmark, loggedOut);
    }

    /** @param connected whether it came on a connection that was logged on already, which loses nothing */
    void onLogon(int number, boolean reset, boolean connected) {
        if (beginsAnew(number, reset)) {
            restart(1, loggedOut || connected);
        } else {
            recovery.afterDrop |= !loggedOut;
            unconfirmed.add(landmark.number(), next);
        }
        missing.add(next, number);
        next = number + 1;
        loggedOut = false;
    }

    /** Whether this Logon, on a new connection, will be reported as a loss. */
    boolean wouldLoseMessages(int number, boolean reset) {
        return beginsAnew(number, reset) && (hasGap() || !loggedOut);
    }

    private boolean beginsAnew(int number, boolean reset) {
        return reset || number == 1 || number < next;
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
     * Returns false for the copy of the last report that was asked for only to check the numbering.
     *
     * @param message with no fingerprint if it is not a report
     */
    boolean onApplication(Landmark message) {
        int number = message.number();
        boolean known = isChecking(number) && message.equals(landmark) && !missing.contains(number);
        recovery.reportResent |= message.isKnown() && number < next && !has(number);
        arrive(message);
        boolean latestIsVoid = !latest.isKnown() || (recovery.landmarkGone && latest.equals(landmark));
        if (message.isKnown() && (number >= latest.number() || latestIsVoid)) {
            latest = message;
        }
        conclude();
        return !known;
    }

    /** Its number may be garbled too, so it is believed only if that number was due. */
    void onGarbled(int number) {
        if (number == next) {
            advanceTo(number + 1);
        }
        if (missing.contains(number) && garbledCopies.merge(number, 1, Integer::sum) == MOST_GARBLED_COPIES) {
            listener.onLoss(
                    number, "message " + number + " came garbled or too long " + MOST_GARBLED_COPIES + " times");
            onAdmin(number);
        }
    }

    /** A GapFill, which stands for the messages from its own number to just before {@code to}. */
    void onGapFill(int number, int to) {
        advanceTo(number);
        if (number == next && to <= number + 1) {
            onAdmin(number);
        } else {
            skip(number, Math.max(to, number + 1), false);
        }
    }

    /** A SequenceReset that is not a GapFill. It vouches for nothing that it passes over. */
    void onReset(int number, int to) {
        if (to >= next || firstOwed() < to) {
            if (number == next && to > next) {
                next++;
            }
            skip(1, to, true);
        } else {
            restart(to, true);
        }
    }

    /** The counterparty's Logout is about to be confirmed. */
    void onLogout() {
        loggedOut = missing.isEmpty();
    }

    boolean hasGap() {
        return !missing.isEmpty();
    }

    int missingCount() {
        return missing.size();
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

    /** A short gap comes before the check of the numbering. A long one would have to wait in memory for its result. */
    private Optional<NumberSet> owed() {
        boolean gapFirst = unconfirmed.isEmpty() || (hasGap() && missing.size() <= MOST_IN_REQUEST);
        return Optional.of(gapFirst ? missing : unconfirmed).filter(set -> !set.isEmpty());
    }

    static String messages(int count) {
        return count == 1 ? "1 message" : count + " messages";
    }

    private void restart(int first, boolean tailSeen) {
        if (!missing.isEmpty()) {
            listener.onLoss(
                    missing.first(),
                    "it began a new numbering with %s missing, from %d"
                            .formatted(messages(missing.size()), missing.first()));
        } else if (!tailSeen) {
            listener.onLoss(
                    next,
                    "it began a new numbering with no Logout seen, so any messages from %d on are gone"
                            .formatted(next));
        }
        missing.clear();
        unconfirmed.clear();
        latest = new Landmark(first, 0);
        conclude();
        next = first;
        listener.onNewNumbering();
    }

    private void advanceTo(int number) {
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
            unconfirmed.clear();
        } else {
            recovery.landmarkGone = true;
            unconfirmed.add(1, landmark.number());
        }
    }

    private void skip(int from, int to, boolean reset) {
        advanceTo(to);
        if (from <= landmark.number() && landmark.number() < to && isChecking(landmark.number())) {
            check(0);
        }
        int first = Math.max(from, missing.first());
        int skipped = missing.remove(from, to);
        int unexplained = dropped.remove(from, to);
        unconfirmed.remove(from, to);
        if (skipped > 0) {
            listener.onSkipped(skipped);
            if (reset || unexplained > 0) {
                listener.onLoss(first, "it would not resend %s, from %d".formatted(messages(skipped), first));
            } else {
                recovery.firstSkipped = recovery.skipped == 0 ? first : recovery.firstSkipped;
                recovery.skipped += skipped;
            }
        }
        conclude();
    }

    /** A GapFill over an absence is believed, unless the counterparty has shown that it skips reports too. */
    private void conclude() {
        if (!unconfirmed.isEmpty()) {
            return;
        }
        landmark = latest;
        if (!missing.isEmpty()) {
            return;
        }
        if (recovery.landmarkGone && !recovery.reportResent && recovery.skipped > 0) {
            listener.onLoss(
                    recovery.firstSkipped,
                    "it resends no reports, and skipped %s, from %d"
                            .formatted(messages(recovery.skipped), recovery.firstSkipped));
        } else if (recovery.landmarkGone && recovery.reportResent) {
            listener.onNewNumbering();
            if (recovery.afterDrop) {
                listener.onLoss(
                        next, "it began a new numbering with no Logout seen, so the end of the old one may be gone");
            }
        }
        recovery = new Recovery();
        dropped.clear();
        garbledCopies.clear();
    }
}
