package org.shortfall.replica;

import java.util.Set;
import org.shortfall.model.RevokeToken;

/**
 * The revocations that other shards have accepted, and that this one has yet to take.
 *
 * @param hasUnnamed whether some shard has not said which tokens it revoked
 */
public record LackedRevocations(Set<String> names, boolean hasUnnamed) {
    static final LackedRevocations NONE = new LackedRevocations(Set.of(), false);

    boolean end(String name, String hash) {
        return !names.isEmpty()
                && (names.contains(name)
                        || names.contains(RevokeToken.ofAdminToken(hash).name()));
    }
}
