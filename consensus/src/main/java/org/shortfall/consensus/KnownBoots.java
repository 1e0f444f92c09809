package org.shortfall.consensus;

import java.util.List;

/**
 * A copy of {@link Fences#syncedNumbers} that the host keeps apart from the disk. While a site is dark, this voter may be the only one that
 * knows that its partner was replaced, and must still know it after losing its disk.
 *
 * @param era a recovery can give out lower numbers, so these hold only in this one
 */
public record KnownBoots(long era, List<Long> numbers) {
    public static final KnownBoots NONE = new KnownBoots(0, List.of());

    public KnownBoots {
        numbers = List.copyOf(numbers);
    }

    boolean hasOneAfter(int member, long number, long inEra) {
        return inEra == era && member < numbers.size() && number < numbers.get(member);
    }
}
