package org.shortfall.protocol.service;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Fingerprints of the firm-wide values that stand in one shard. A recovery may end only once they agree, since no statement shows a lost rate.
 *
 * @param instruments under each of their names. One that only some shards have is not compared: each shard forgets expired ones in its own time, and flags trades in undefined ones
 * @param others by what a message calls them, such as "schedule GOLD"
 */
public record FirmState(int shard, boolean isRecovering, Map<String, Long> instruments, Map<String, Long> others) {
    private static final int MOST_NAMED = 10;

    /** Why the recovery of either shard can't end yet. */
    public Optional<String> objectionWith(FirmState other) {
        List<String> differences = isRecovering || other.isRecovering ? differencesFrom(other) : List.of();
        if (differences.isEmpty()) {
            return Optional.empty();
        }
        int named = Math.min(MOST_NAMED, differences.size());
        return Optional.of(
                "shards %d and %d still differ in %s%s. Send the latest of each again, with a new stated_at if it is superseded. If that can't mend an instrument, name it or its underlying in --except, which flags its holders"
                        .formatted(
                                shard,
                                other.shard,
                                String.join("; ", differences.subList(0, named)),
                                named < differences.size() ? "; and " + (differences.size() - named) + " more" : ""));
    }

    private List<String> differencesFrom(FirmState other) {
        return Stream.concat(
                        Stream.concat(others.keySet().stream(), other.others.keySet().stream())
                                .filter(name -> !Objects.equals(others.get(name), other.others.get(name)))
                                .distinct()
                                .sorted(),
                        instruments.keySet().stream()
                                .filter(name -> other.instruments.containsKey(name)
                                        && !Objects.equals(instruments.get(name), other.instruments.get(name)))
                                .sorted()
                                .map(name -> "the symbol, terms, vector or settlement of " + name))
                .toList();
    }
}
