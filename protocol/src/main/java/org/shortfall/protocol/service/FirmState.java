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
 * @param awaited the names that it has lost, and under which acknowledged inputs wait. It may have the instrument under another name, and answer without them
 */
public record FirmState(
        int shard,
        boolean isRecovering,
        Map<String, Long> instruments,
        Map<String, Long> others,
        List<String> awaited) {
    private static final int MOST_NAMED = 10;

    /** Why the recovery of either shard can't end yet. This is the deciding shard, in which no input waits for a name. */
    public Optional<String> objectionWith(FirmState other) {
        List<String> differences = isRecovering || other.isRecovering ? differencesFrom(other) : List.of();
        if (differences.isEmpty()) {
            return Optional.empty();
        }
        List<String> lost =
                other.awaited.stream().filter(name -> differIn(name, other)).toList();
        if (!lost.isEmpty()) {
            return Optional.of(
                    "shard %d has inputs that wait for %s. Send again the row of instruments that first defined each, or the change of symbol that gave it, and then the latest instruments. If that can't mend an instrument, name both that symbol and its present one, or its underlying, in --except, which flags its holders"
                            .formatted(other.shard, firstOf(lost)));
        }
        return Optional.of(
                "shards %d and %d still differ in %s. Send the latest of each again, with a new stated_at if it is superseded. If only one of them says unadjusted_option, adjust or confirm that option. If that can't mend an instrument, name it or its underlying in --except, which flags its holders"
                        .formatted(shard, other.shard, firstOf(differences)));
    }

    private static String firstOf(List<String> all) {
        int named = Math.min(MOST_NAMED, all.size());
        return String.join("; ", all.subList(0, named))
                + (named < all.size() ? "; and " + (all.size() - named) + " more" : "");
    }

    private boolean differIn(String instrument, FirmState other) {
        return instruments.containsKey(instrument)
                && other.instruments.containsKey(instrument)
                && !Objects.equals(instruments.get(instrument), other.instruments.get(instrument));
    }

    private List<String> differencesFrom(FirmState other) {
        return Stream.concat(
                        Stream.concat(others.keySet().stream(), other.others.keySet().stream())
                                .filter(name -> !Objects.equals(others.get(name), other.others.get(name)))
                                .distinct()
                                .sorted(),
                        instruments.keySet().stream()
                                .filter(name -> differIn(name, other))
                                .sorted()
                                .map(name -> "the symbol, terms, vector or settlement of " + name))
                .toList();
    }
}
