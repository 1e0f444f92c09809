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
public final class UnconfirmedTokens {
    private static final Set<Role> READ_ONLY = Set.of(Role.READ);
    private static final String ADMITTED = "admitted.";
    private static final String TAKEN = "taken.";

    private final Map<String, String> namesByHash = new ConcurrentHashMap<>();
    private volatile boolean isNoting;
    private volatile Runnable onNoted = () -> {};

    private final Set<String> revokedHere = new HashSet<>();
    private final Map<Integer, Long> takenFromUnheard = new HashMap<>();

    /** Goes on from the {@link #notes} of an earlier start, and runs {@code onNoted} whenever a token is added to them. */
    public synchronized void resume(Map<String, String> notes, Runnable onNoted) {
        this.onNoted = onNoted;
        notes.forEach((key, value) -> {
            if (key.startsWith(ADMITTED)) {
                namesByHash.put(key.substring(ADMITTED.length()), value);
            } else if (key.matches(TAKEN + "\\d{1,9}") && value.matches("\\d{1,18}")) {
                takenFromUnheard.put(Integer.valueOf(key.substring(TAKEN.length())), Long.valueOf(value));
            }
        });
    }

    /** What must outlast a restart. It is empty unless some token is in question. */
    public synchronized Map<String, String> notes() {
        Map<String, String> notes = new HashMap<>();
        namesByHash.forEach((hash, name) -> notes.put(ADMITTED + hash, name));
        if (!notes.isEmpty()) {
            takenFromUnheard.forEach((shard, batch) -> notes.put(TAKEN + shard, batch.toString()));
        }
        return notes;
    }

    /** Any thread. */
    void note(String hash, Grant grant) {
        if (isNoting
                && grant.knowledge() == Grant.Knowledge.CURRENT
                && !READ_ONLY.containsAll(grant.roles())
                && namesByHash.putIfAbsent(hash, grant.holder().name()) == null) {
            onNoted.run();
        }
    }

    /**
     * Returns the names of the noted tokens whose revocations have now come from a shard that was unheard, each once.
     *
     * @param unheard the shards whose revocations from the node's absence may still be missing
     * @param taken by shard, the last batch that has come from it
     */
    synchronized List<String> review(Set<Integer> unheard, Predicate<String> isRevoked, IntToLongFunction taken) {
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
