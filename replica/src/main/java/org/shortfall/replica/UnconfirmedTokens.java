package org.shortfall.replica;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import org.shortfall.model.Grant;
import org.shortfall.model.Role;

/**
 * The tokens that a node has let write since it came back, while some other shard had yet to say what it revoked meanwhile. Refusing
 * them would stop a sound shard for as long as another is down. So the node remembers them, and reports any that turns out to have
 * been revoked.
 */
final class UnconfirmedTokens {
    private static final Set<Role> READ_ONLY = Set.of(Role.READ);

    private final Map<String, String> namesByHash = new ConcurrentHashMap<>();
    private volatile boolean isNoting;

    // These are confined to the thread that reviews.
    private final Set<String> revokedHere = new HashSet<>();
    private final Map<Integer, Long> takenFromUnheard = new HashMap<>();

    /** Any thread. */
    void note(String hash, Grant grant) {
        if (isNoting && grant.knowledge() == Grant.Knowledge.CURRENT && !READ_ONLY.containsAll(grant.roles())) {
            namesByHash.putIfAbsent(hash, grant.holder().name());
        }
    }

    /**
     * Returns the names of the noted tokens whose revocations have now come from a shard that was unheard, each once.
     *
     * @param unheard the shards whose revocations from the node's absence may still be missing
     * @param taken by shard, the last batch that has come from it
     */
    List<String> review(Set<Integer> unheard, Predicate<String> isRevoked, IntToLongFunction taken) {
        List<String> revoked = namesByHash.keySet().stream().filter(isRevoked).toList();
        boolean hasNews = takenFromUnheard.entrySet().stream()
                .anyMatch(before -> taken.applyAsLong(before.getKey()) != before.getValue());
        List<String> late = new ArrayList<>();
        for (String hash : revoked) {
            // A batch counts as taken only after it is applied, so a revocation is this shard's own only at the second
            // look.
            if (hasNews || !revokedHere.add(hash)) {
                revokedHere.remove(hash);
                String name = namesByHash.remove(hash);
                if (hasNews && name != null) {
                    late.add(name);
                }
            }
        }
        takenFromUnheard.keySet().retainAll(unheard);
        unheard.forEach(shard -> takenFromUnheard.putIfAbsent(shard, taken.applyAsLong(shard)));
        isNoting = !unheard.isEmpty();
        if (unheard.isEmpty()) {
            namesByHash.clear();
            revokedHere.clear();
        }
        return late;
    }
}
