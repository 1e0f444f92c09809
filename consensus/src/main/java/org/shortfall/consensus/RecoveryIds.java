package org.shortfall.consensus;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.random.RandomGenerator;

/**
 * A random id of 128 bits for each recovery. A term has room for only 11 random bits, so two recoveries that know nothing of each other
 * can begin the same {@linkplain Eras era}, and their logs would then pass for one history. An id is provisional until the voter's log
 * has reached its era.
 */
final class RecoveryIds {
    private final NavigableMap<Long, UUID> byEra = new TreeMap<>();

    void restore(Map<Long, UUID> stored) {
        byEra.putAll(stored);
    }

    Map<Long, UUID> all() {
        return Map.copyOf(byEra);
    }

    void begin(long era, RandomGenerator random) {
        byEra.put(era, new UUID(random.nextLong(), random.nextLong()));
    }

    /** Whether a log that ends in {@code ownEra} went on from that era. An unknown one may be later, but dated by a wrong clock. */
    boolean hasLeft(long era, long ownEra) {
        return era < ownEra && (era == 0 || byEra.containsKey(era));
    }

    /** Whether two logs that have both reached {@code sharedEra} went through different recoveries on the way. */
    boolean contradict(Map<Long, UUID> others, long sharedEra) {
        return byEra.headMap(sharedEra, true).entrySet().stream()
                .anyMatch(own -> !own.getValue().equals(others.getOrDefault(own.getKey(), own.getValue())));
    }

    /**
     * Takes the ids that this voter lacks, and returns whether anything changed. A provisional id gives way to the id in a verified peer's
     * log. Of two provisional ids the greater is kept, so two nodes that an operator attests at once agree.
     */
    boolean learn(Map<Long, UUID> others, long peersLogEra, boolean isPeerVerified, long ownLogEra) {
        Map<Long, UUID> before = all();
        others.forEach((era, id) -> {
            UUID own = byEra.get(era);
            boolean takes = era <= ownLogEra
                    ? own == null && isPeerVerified && peersLogEra >= ownLogEra
                    : own == null || (era <= peersLogEra ? isPeerVerified : id.compareTo(own) > 0);
            if (takes) {
                byEra.put(era, id);
            }
        });
        return !before.equals(byEra);
    }
}
