package org.shortfall.replica.inputs;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.shortfall.model.Outcome;
import org.shortfall.protocol.Body;
import org.shortfall.protocol.InputBatch;
import org.shortfall.protocol.Postings;
import org.shortfall.protocol.Records;
import org.shortfall.protocol.Translated;
import org.shortfall.protocol.service.AnswerRows;
import org.shortfall.protocol.service.Failure;
import org.shortfall.protocol.service.Receipt;

/**
 * The rows of a body that a node refuses before the journal. The others go on in the body's own turn, so no later input
 * passes them. Records keep their places, and postings are left out.
 */
public final class TurnedDown {
    private static final int MOST_NAMED = 10;

    private final SortedMap<Integer, String> reasons = new TreeMap<>();
    private final BitSet rows = new BitSet(0);
    private final String prefix;

    public TurnedDown() {
        this(Receipt.TURNED_DOWN);
    }

    /** @param prefix goes before each reason in the receipt, and tells the caller how the row failed */
    public TurnedDown(String prefix) {
        this.prefix = prefix;
    }

    public void add(int row, String reason) {
        reasons.putIfAbsent(row, reason);
        rows.set(row);
    }

    public boolean isEmpty() {
        return rows.isEmpty();
    }

    /** For a body that is refused whole. */
    public Failure failure() {
        return Failure.invalid(
                reasons.values().stream().distinct().limit(MOST_NAMED).collect(Collectors.joining("; ")));
    }

    public Body sift(Body body) {
        return switch (body) {
            case Records records -> records.turningDown(rows);
            case Body _ when rows.cardinality() == body.inputCount() -> new Records(0, List.of());
            case Translated(int generation, Postings postings) -> new Translated(generation, postings.without(rows));
            default -> ((Postings) body).without(rows);
        };
    }

    /** Two copies of a batch are matched row by row, so they share an id only if they lack the same rows. */
    public long idOf(Body body, long batch) {
        return body instanceof Records || batch == InputBatch.NO_BATCH
                ? batch
                : batch ^ Integer.toUnsignedLong(rows.hashCode());
    }

    /** Gives the receipt of sifted records their reasons. An earlier copy may have saved such a row. */
    public Receipt ofRecords(Receipt sifted) {
        Map<Integer, String> all = new HashMap<>(sifted.reasons());
        reasons.forEach((row, reason) -> all.replace(row, Records.REFUSED_BEFORE, prefix + reason));
        return new Receipt(
                sifted.position(), sifted.outcomes(), all, sifted.answers(), sifted.agedAtNs(), sifted.number());
    }

    /** Puts the rows back that sifted postings lack. */
    public Receipt ofPostings(Receipt sifted) {
        Outcome[] outcomes = new Outcome[sifted.outcomes().length + rows.cardinality()];
        Arrays.fill(outcomes, Outcome.REFUSED);
        Map<Integer, String> all = new HashMap<>(reasons);
        all.replaceAll((_, reason) -> prefix + reason);
        AnswerRows given = sifted.answers();
        AnswerRows answers = new AnswerRows(outcomes.length);
        for (int kept = 0, row = -1; kept < sifted.outcomes().length; kept++) {
            row = rows.nextClearBit(row + 1);
            outcomes[row] = sifted.outcomes()[kept];
            String reason = sifted.reasons().get(kept);
            if (reason != null) {
                all.put(row, reason);
            }
            if (given != null && given.has(kept)) {
                answers.set(row, given.answer(kept, ""));
            }
        }
        return new Receipt(
                sifted.position(), outcomes, all, given == null ? null : answers, sifted.agedAtNs(), sifted.number());
    }
}
