package org.shortfall.client;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The accounts that this process has flagged with {@link LoadNotices} of its own. A call's notices would end those flags too
 * early, so it sends none, through whichever client it goes.
 */
final class OpenLoads {
    private record Key(String cluster, String account) {
        static Key of(ShortfallClient client, String account) {
            return new Key(client.cluster().id().toString(), account);
        }
    }

    private static final Map<Key, ShortfallClient> BEGUN_BY = new ConcurrentHashMap<>();

    private OpenLoads() {}

    static void begin(ShortfallClient client, List<String> accounts) {
        accounts.forEach(account -> BEGUN_BY.put(Key.of(client, account), client));
    }

    static void end(ShortfallClient client, List<String> accounts) {
        accounts.forEach(account -> BEGUN_BY.remove(Key.of(client, account)));
    }

    /** A closed client can no longer end its loads. */
    static void forget(ShortfallClient client) {
        BEGUN_BY.values().removeIf(client::equals);
    }

    static boolean has(ShortfallClient client, String account) {
        return BEGUN_BY.containsKey(Key.of(client, account));
    }
}
