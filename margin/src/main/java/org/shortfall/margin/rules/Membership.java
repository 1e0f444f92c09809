package org.shortfall.margin.rules;

import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/** The group that a class is in, and the share of its gains that counts there. */
public record Membership(String group, long offset) implements Comparable<Membership> {
    /** A group that is named with no offset says less than one that is named with one. */
    private static final Comparator<Membership> ORDER = Comparator.comparing(Membership::group)
            .thenComparing(membership -> membership.offset == 0)
            .thenComparingLong(Membership::offset);

    /** An option's row speaks only for a class that it names itself. */
    public static @Nullable Membership statedBy(Terms terms) {
        RiskProfile risk = terms.risk();
        return risk.group() == null || (terms.kind().isOption() && risk.riskClass() == RiskProfile.NO_CLASS)
                ? null
                : new Membership(risk.group(), risk.offset());
    }

    @Override
    public int compareTo(Membership other) {
        return ORDER.compare(this, other);
    }
}
