package org.shortfall.protocol.service;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Answer;
import org.shortfall.model.PackedMargins;
import org.shortfall.model.Reason;
import org.shortfall.model.Tag;

/** The answers to a batch, without the accounts' names, which the caller knows by row. An unknown account's is empty. */
public final class AnswerRows {
    private static final int AGE_AND_STALE = 0;

    private final PackedMargins margins;
    private final @Nullable Tag[] tags;
    private long newestPosition;

    public AnswerRows(int size) {
        margins = new PackedMargins(size, 1);
        tags = new Tag[size];
    }

    public static AnswerRows of(@Nullable Answer... answers) {
        AnswerRows rows = new AnswerRows(answers.length);
        for (int row = 0; row < answers.length; row++) {
            Answer answer = answers[row];
            if (answer != null) {
                rows.set(row, answer);
            }
        }
        return rows;
    }

    public int size() {
        return tags.length;
    }

    public boolean has(int row) {
        return tags[row] != null;
    }

    public PackedMargins margins() {
        return margins;
    }

    public Tag tag(int row) {
        return Objects.requireNonNull(tags[row]);
    }

    public int priceAgeMs(int row) {
        return (int) (margins.note(row, AGE_AND_STALE) >> 1);
    }

    public boolean isStale(int row) {
        return (margins.note(row, AGE_AND_STALE) & 1) != 0;
    }

    /** Zero if every row is empty. */
    public long newestPosition() {
        return newestPosition;
    }

    public Answer answer(int row, String account) {
        return new Answer(
                account, margins.get(row), tag(row), priceAgeMs(row), isStale(row), margins.staleReasons(row));
    }

    public void set(int row, Answer answer) {
        margins.set(row, answer.margin());
        margins.setStaleReasons(row, answer.reasonsOfAges());
        complete(row, answer.tag(), answer.priceAgeMs(), answer.stale());
    }

    /** Makes an answer of a row whose margin has been set. */
    public void complete(int row, Tag tag, int priceAgeMs, List<Reason> staleReasons) {
        margins.setStaleReasons(row, staleReasons);
        complete(row, tag, priceAgeMs, !Reason.withoutNotes(staleReasons).isEmpty());
    }

    /** The same, if its reasons have been set too. */
    public void complete(int row, Tag tag, int priceAgeMs, boolean stale) {
        tags[row] = tag;
        margins.setNote(row, AGE_AND_STALE, (long) priceAgeMs << 1 | (stale ? 1 : 0));
        newestPosition = Math.max(newestPosition, tag.position());
    }
}
