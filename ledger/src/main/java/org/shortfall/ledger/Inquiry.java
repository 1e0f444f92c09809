package org.shortfall.ledger;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.shortfall.ledger.core.Question;
import org.shortfall.ledger.identity.Identities;
import org.shortfall.ledger.identity.Lookup;
import org.shortfall.model.Amendment;
import org.shortfall.model.CashMovement;
import org.shortfall.model.Input;
import org.shortfall.model.Outcome;
import org.shortfall.protocol.Comparisons;
import org.shortfall.protocol.Original;

/**
 * Completes a receipt that has {@link Question}s, before its sender hears of it. A true repeat changes nothing, so the
 * index's word is enough. Anything else changes the state or raises a doubt, so it is journaled again with what
 * was found. If the node dies in between, nothing was acknowledged, and nothing waits for it.
 */
public final class Inquiry {
    private final Applied first;
    private final List<Outcome> outcomes;
    private final Map<Integer, String> reasons;
    private final List<Integer> journaledRows = new ArrayList<>();

    public Inquiry(Applied first) {
        this.first = first;
        outcomes = new ArrayList<>(first.outcomes());
        reasons = new TreeMap<>(first.reasons());
    }

    public List<Lookup> lookups() {
        return first.questions().values().stream().map(Question::lookup).toList();
    }

    /** Takes what the index found for the {@link #lookups}, and returns what must be journaled. */
    public Optional<Comparisons> compare(List<Original> found) {
        List<Input> inputs = new ArrayList<>();
        List<Original> originals = new ArrayList<>();
        Iterator<Original> next = found.iterator();
        first.questions().forEach((row, question) -> {
            Original indexed = next.next();
            Original original = indexed.equals(Original.Missing.ELSEWHERE) ? question.ifNotIndexed() : indexed;
            // Cash that is sent again may state the purpose that its original lacked.
            boolean mayChangeState = question.input() instanceof Amendment
                    || (question.input() instanceof CashMovement cash && cash.purpose() != null);
            if (!mayChangeState && Identities.isRepeatOf(original, question.fingerprint(), question.stated())) {
                outcomes.set(row, Outcome.DUPLICATE);
                reasons.remove(row);
            } else {
                journaledRows.add(row);
                inputs.add(question.input());
                originals.add(original);
            }
        });
        return inputs.isEmpty() ? Optional.empty() : Optional.of(new Comparisons(inputs, originals));
    }

    /** The whole receipt, if nothing had to be journaled. */
    public Applied receipt() {
        return new Applied(
                first.tag(),
                outcomes,
                reasons,
                first.answers(),
                first.number(),
                new TreeMap<>(),
                first.heldDeliveries());
    }

    /** The whole receipt, given that of the comparisons. */
    public void receipt(Applied second, Ledger ledger, Consumer<Applied> done) {
        for (int i = 0; i < journaledRows.size(); i++) {
            outcomes.set(journaledRows.get(i), second.outcomes().get(i));
            int index = i;
            reasons.compute(journaledRows.get(i), (_, _) -> second.reasons().get(index));
        }
        List<Long> held = Stream.concat(first.heldDeliveries().stream(), second.heldDeliveries().stream())
                .toList();
        receipt().moveTo(second.tag(), held, ledger, done);
    }
}
