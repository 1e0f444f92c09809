package org.shortfall.fix.reports;

import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.function.ToIntFunction;

/** Decides which of a batch's messages join the {@link Backlogs}. No message may pass an earlier one of the same account. */
final class Detours {
    static final int PASSES = 0;

    private final Map<Integer, Set<String>> awaited;
    private final ToIntFunction<String> shardOf;
    private final Set<String> needingEveryShard = new HashSet<>();

    /** @param awaited each shard that has not answered, with the accounts that have messages in its backlog */
    Detours(Map<Integer, Set<String>> awaited, ToIntFunction<String> shardOf) {
        this.awaited = awaited;
        this.shardOf = shardOf;
    }

    /** Returns whether any of these accounts was not held up yet. */
    boolean holdUp(Set<String> accounts) {
        return needingEveryShard.addAll(accounts);
    }

    /** By message, the shard whose backlog it joins, or {@link #PASSES}. */
    int[] backlogsOf(List<Set<String>> accountsByMessage) {
        int[] backlogs = new int[accountsByMessage.size()];
        Map<String, Integer> joined = new HashMap<>();
        for (int i = 0; i < backlogs.length; i++) {
            Set<String> accounts = accountsByMessage.get(i);
            int[] own = accounts.stream()
                    .mapToInt(account -> joined.getOrDefault(account, backlogOf(account)))
                    .filter(shard -> shard != PASSES)
                    .distinct()
                    .toArray();
            if (own.length > 1) {
                throw new CompletionException("a report depends on some that wait for different shards", null);
            }
            if (own.length == 1) {
                backlogs[i] = own[0];
                accounts.forEach(account -> joined.put(account, own[0]));
            }
        }
        return backlogs;
    }

    private int backlogOf(String account) {
        for (Map.Entry<Integer, Set<String>> backlog : awaited.entrySet()) {
            if (backlog.getValue().contains(account)) {
                return backlog.getKey();
            }
        }
        int own = shardOf.applyAsInt(account);
        if (awaited.containsKey(own)) {
            return own;
        }
        return needingEveryShard.contains(account) ? Collections.min(awaited.keySet()) : PASSES;
    }
}
