package org.shortfall.model;

import java.time.Duration;
import java.util.Comparator;

/**
 * Names a dividend that an account has had since its ex time, and that a statement may lack until its pay date.
 *
 * @param instrument the shard's id for it
 */
public record Accrual(long exTimeNs, int instrument) implements Comparable<Accrual> {
    /** A dividend with no pay date is taken to have been paid this long after its ex time. */
    public static final long LONGEST_NS = Duration.ofDays(90).toNanos();

    private static final Comparator<Accrual> ORDER =
            Comparator.comparingLong(Accrual::exTimeNs).thenComparingInt(Accrual::instrument);

    public boolean mayBeUnpaidAt(long timeNs) {
        return exTimeNs <= timeNs && timeNs - exTimeNs <= LONGEST_NS;
    }

    @Override
    public int compareTo(Accrual other) {
        return ORDER.compare(this, other);
    }
}
