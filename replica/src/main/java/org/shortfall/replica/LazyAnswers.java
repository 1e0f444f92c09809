package org.shortfall.replica;

import java.util.AbstractList;
import java.util.List;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.Valuation;
import org.shortfall.model.Answer;

/** Answers that their first reader makes. In a crash that takes many milliseconds, which the ledger's front can't spare. */
final class LazyAnswers extends AbstractList<Answer> implements RandomAccess {
    private final List<Valuation> values;
    private final Answers.Aging aging;
    private final int size;
    private @Nullable List<Answer> answers;

    /** Takes over {@code aging}. */
    LazyAnswers(List<Valuation> values, Answers.Aging aging) {
        this.values = values;
        this.aging = aging;
        size = values.size();
    }

    @Override
    public synchronized Answer get(int index) {
        if (answers == null) {
            answers = aging.answers(values);
        }
        return answers.get(index);
    }

    @Override
    public int size() {
        return size;
    }
}
