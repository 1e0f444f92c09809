package org.shortfall.cluster;

import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.shortfall.model.Clock;
import org.shortfall.model.Grant;
import org.shortfall.model.IssueToken;
import org.shortfall.model.Role;

/** Decides what the holder of an API token may do. */
@FunctionalInterface
public interface Access {
    Grant ADMIN = Grant.of(Set.of(Role.ADMIN));

    /** The token's grant from moment to moment. It is asked for on every call, on any thread, so it must be quick. */
    Supplier<Grant> grantOf(String apiToken);

    /** Until it is revoked the admin token has every role, also at a node that is not serving. */
    static Access of(NodeCredentials credentials, Function<String, Grant> byHash) {
        String adminHash = credentials.adminHash();
        return apiToken -> {
            String hash = IssueToken.hashOf(apiToken);
            return hash.equals(adminHash)
                    ? () -> ofAdmin(byHash.apply(hash))
                    : () -> byHash.apply(hash).at(Clock.SYSTEM.wallNs());
        };
    }

    private static Grant ofAdmin(Grant known) {
        return switch (known.knowledge()) {
            case REVOKED -> known;
            case CURRENT -> ADMIN;
            case BEHIND, BEHIND_BUT_NEEDED -> new Grant(ADMIN.roles(), Grant.Knowledge.BEHIND_BUT_NEEDED);
            case LAPSED, LAPSED_BUT_NEEDED -> new Grant(ADMIN.roles(), Grant.Knowledge.LAPSED_BUT_NEEDED);
        };
    }

    default boolean isNodesSecret(String apiToken) {
        return false;
    }

    /** The same, and the cluster's own nodes if they have no certificates to be known by. */
    default Access withNodesOf(ClusterFolder cluster) {
        String nodeHash = IssueToken.hashOf(cluster.nodeCredentials().nodeToken());
        Access others = this;
        return new Access() {
            @Override
            public Supplier<Grant> grantOf(String apiToken) {
                return !cluster.config().tls() && isNodesSecret(apiToken) ? () -> ADMIN : others.grantOf(apiToken);
            }

            @Override
            public boolean isNodesSecret(String apiToken) {
                return IssueToken.hashOf(apiToken).equals(nodeHash);
            }
        };
    }

    static Access only(String adminToken) {
        return of(NodeCredentials.of(adminToken), _ -> Grant.of(Set.of()));
    }
}
