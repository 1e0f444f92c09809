package org.shortfall.ledger.state;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Outcome;

/** What each input of one body did, and which account it named. */
public final class Verdicts {
    private final Outcome[] outcomes;
    private final int[] accounts;
    private final Map<Integer, String> reasons = new ConcurrentSkipListMap<>();
    private final SortedMap<Integer, Question> questions = new TreeMap<>();
    private final List<Long> heldDeliveries = new ArrayList<>(0);
    private @Nullable IntPredicate savedBefore;
    private long number;

    public Verdicts(int inputs) {
        outcomes = new Outcome[inputs];
        accounts = new int[inputs];
    }

    static Verdicts ofUnreadableBody(String reason) {
        Verdicts verdicts = new Verdicts(0);
        verdicts.reasons.put(0, reason);
        return verdicts;
    }

    void set(int input, Verdict verdict, int account) {
        outcomes[input] = verdict.outcome();
        accounts[input] = account;
        if (!verdict.reason().isEmpty()) {
            reasons.put(input, verdict.reason());
            if (verdict.question() != null) {
                questions.put(input, verdict.question());
            }
        }
    }

    void setNumber(long given) {
        number = given;
    }

    /** Which inputs were saved. It follows a worker's later word, and keeps nothing else alive. */
    public IntPredicate saved() {
        Outcome[] each = outcomes;
        return input -> input < each.length && each[input] == Outcome.SAVED;
    }

    /** These were saved by an earlier copy of the same batch. */
    public void setSavedBefore(IntPredicate inputs) {
        savedBefore = inputs;
    }

    /** Called by the account's worker, after the apply thread has finished with the body. */
    public void overruleOpening(int input, Outcome outcome) {
        if (outcome != Outcome.SAVED) {
            set(input, outcome == Outcome.DUPLICATE ? Verdict.DUPLICATE : Verdict.OPENED_OTHERWISE, accounts[input]);
        }
    }

    /** {@link Names#UNKNOWN} for an input that names none. */
    public int[] accounts() {
        return accounts;
    }

    /** Gives the outcomes their final form, once the workers have had their word. */
    public void conclude() {
        for (int input = 0; savedBefore != null && input < outcomes.length; input++) {
            if (savedBefore.test(input)) {
                outcomes[input] = Outcome.SAVED;
                reasons.remove(input);
                questions.remove(input);
            }
        }
    }

    public List<Outcome> outcomes() {
        return Arrays.asList(outcomes);
    }

    public Map<Integer, String> reasons() {
        return reasons;
    }

    public long number() {
        return number;
    }

    public SortedMap<Integer, Question> questions() {
        return questions;
    }

    /** Called by the account's worker, as {@link #overruleOpening} is. */
    public synchronized void addHeldDeliveries(List<Long> positions) {
        heldDeliveries.addAll(positions);
    }

    /** See {@link HoldingChecks}. They are in the order of the journal. */
    public synchronized List<Long> heldDeliveries() {
        heldDeliveries.sort(null);
        return List.copyOf(heldDeliveries);
    }
}
