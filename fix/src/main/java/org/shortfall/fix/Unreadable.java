package org.shortfall.fix;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** The numbers of a session's messages that come garbled or too long. One that is too long ends its connection, so this outlasts that. */
final class Unreadable {
    static final int MOST_COPIES = 3;

    private final Map<Integer, Integer> copies = new HashMap<>();

    /** Those that were given up as too long, and that a check of the sequence must not ask for. */
    private final Set<Integer> tooLong = new HashSet<>();

    /** Those of them that were given up after that check had failed, and so are of the new sequence. */
    private final Set<Integer> ofNewSequence = new HashSet<>();

    /** Returns whether the message is now to be given up. */
    boolean count(int number) {
        return copies.merge(number, 1, (before, _) -> before + 1 == MOST_COPIES ? null : before + 1) == null;
    }

    void giveUpAsTooLong(int number, boolean isOfNewSequence) {
        tooLong.add(number);
        if (isOfNewSequence) {
            ofNewSequence.add(number);
        }
    }

    Set<Integer> tooLong() {
        return tooLong;
    }

    /** The check has failed. Returns the numbers that were left out of it, and may now be other messages'. */
    Set<Integer> takeThoseOfOldSequence() {
        Set<Integer> old = new HashSet<>(tooLong);
        old.removeAll(ofNewSequence);
        tooLong.removeAll(old);
        return old;
    }

    /** Nothing is owed, and the next check begins at this number. */
    void onCaughtUp(int landmark) {
        copies.clear();
        ofNewSequence.clear();
        tooLong.removeIf(number -> number < landmark);
    }
}
