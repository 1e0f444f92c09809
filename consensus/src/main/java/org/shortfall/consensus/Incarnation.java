package org.shortfall.consensus;

import java.util.Comparator;

/** A boot of a member, with the number that orders it among that member's boots. See {@link Fencing}. */
record Incarnation(long number, long boot) implements Comparable<Incarnation> {
    /** No boot of the member has been given a number. */
    static final Incarnation NONE = new Incarnation(0, 0);

    private static final Comparator<Incarnation> ORDER =
            Comparator.comparingLong(Incarnation::number).thenComparingLong(Incarnation::boot);

    @Override
    public int compareTo(Incarnation other) {
        return ORDER.compare(this, other);
    }

    boolean isAfter(Incarnation other) {
        return compareTo(other) > 0;
    }
}
