package org.shortfall.cluster;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.EnumSet;
import java.util.Set;
import java.util.function.Supplier;

/** Decides what the holder of an API token may do. */
@FunctionalInterface
public interface Access {
    /**
     * The token's roles from moment to moment: none if it is unknown or revoked. They are asked for on every call, on
     * any thread, so that must be quick.
     */
    Supplier<Set<Role>> rolesOf(String apiToken);

    /** Gives one token every role. */
    static Access only(String adminToken) {
        byte[] expected = adminToken.getBytes(StandardCharsets.UTF_8);
        return apiToken -> {
            Set<Role> roles = MessageDigest.isEqual(apiToken.getBytes(StandardCharsets.UTF_8), expected)
                    ? EnumSet.allOf(Role.class)
                    : Set.of();
            return () -> roles;
        };
    }
}
