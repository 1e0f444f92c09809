package org.shortfall.fix;

import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Application messages that wait for a resend of earlier ones. A bust with no date finds its trade only if that comes
 * first, so busts and corrections wait for as long as anything before them is missing. Past a limit they go on out of turn.
 */
final class EarlyMessages {
    private static final int MOST_CHARACTERS = 32 << 20;

    private final TreeMap<Integer, FixEnvelope> waiting = new TreeMap<>();
    private final TreeMap<Integer, FixEnvelope> amendments = new TreeMap<>();
    private final Consumer<FixEnvelope> onward;
    private long characters;

    EarlyMessages(Consumer<FixEnvelope> onward) {
        this.onward = onward;
    }

    void add(FixEnvelope message) {
        characters += message.text().length();
        FixEnvelope sameNumber = waiting.put(message.number(), message);
        if (sameNumber != null) {
            passOn(sameNumber);
        }
    }

    /** Lets on the messages before {@code number}, but no amendment that follows {@code firstMissing}. */
    void releaseBefore(int number, int firstMissing) {
        while (firstOf(amendments) < firstMissing || (isFull() && !amendments.isEmpty())) {
            FixEnvelope amendment = amendments.pollFirstEntry().getValue();
            passOnBefore(Math.min(number, amendment.number()), firstMissing);
            passOn(amendment);
        }
        passOnBefore(number, firstMissing);
    }

    private void passOnBefore(int number, int firstMissing) {
        while (firstOf(waiting) < number || (isFull() && !waiting.isEmpty())) {
            FixEnvelope message = waiting.pollFirstEntry().getValue();
            boolean mustWait = message.number() > firstMissing && message.mayAmend() && !isFull();
            if (!mustWait) {
                passOn(message);
            } else if (amendments.putIfAbsent(message.number(), message) != null) {
                characters -= message.text().length();
            }
        }
    }

    private boolean isFull() {
        return characters > MOST_CHARACTERS;
    }

    void releaseAll() {
        releaseBefore(Integer.MAX_VALUE, Integer.MAX_VALUE);
    }

    /** The lowest number that waits, or the highest there is. */
    int first() {
        return Math.min(firstOf(waiting), firstOf(amendments));
    }

    private static int firstOf(SortedMap<Integer, FixEnvelope> messages) {
        return messages.isEmpty() ? Integer.MAX_VALUE : messages.firstKey();
    }

    private void passOn(FixEnvelope message) {
        characters -= message.text().length();
        onward.accept(message);
    }
}
