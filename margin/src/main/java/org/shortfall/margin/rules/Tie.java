package org.shortfall.margin.rules;

import java.util.Comparator;
import java.util.List;
import java.util.function.IntFunction;
import org.shortfall.model.Reason;

/** Makes an instrument's doubt of one cause flag an account whatever it holds, as it must one that has sold out or been settled. */
public record Tie(int instrument, Reason.Cause cause) implements Comparable<Tie> {
    private static final Comparator<Tie> ORDER =
            Comparator.comparingInt(Tie::instrument).thenComparing(Tie::cause);

    /** The reasons that these ties bring, as far as an answer has room. */
    public static List<Reason> reasons(List<Tie> ties, IntFunction<List<Reason>> ofInstrument) {
        return ties.stream()
                .flatMap(tie -> ofInstrument.apply(tie.instrument).stream()
                        .filter(reason -> reason.cause() == tie.cause)
                        .sorted())
                .distinct()
                .limit(Reason.MOST_PER_FLAG)
                .toList();
    }

    @Override
    public int compareTo(Tie other) {
        return ORDER.compare(this, other);
    }
}
