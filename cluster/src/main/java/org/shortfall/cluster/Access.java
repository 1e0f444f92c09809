package org.shortfall.cluster;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.shortfall.model.Grant;
import org.shortfall.model.IssueToken;
import org.shortfall.model.Role;

/** Decides what the holder of an API token may do. */
@FunctionalInterface
public interface Access {
    /** The token's grant from moment to moment. It is asked for on every call, on any thread, so it must be quick. */
    Supplier<Grant> grantOf(String apiToken);

    /** The admin token has every role, also at a node that is not serving. Any other is looked up by its hash. */
    static Access of(String adminToken, Function<String, Grant> issued) {
        byte[] expected = adminToken.getBytes(StandardCharsets.UTF_8);
        Grant admin = Grant.of(Set.of(Role.ADMIN));
        return apiToken -> {
            if (MessageDigest.isEqual(apiToken.getBytes(StandardCharsets.UTF_8), expected)) {
                return () -> admin;
            }
            String hash = IssueToken.hashOf(apiToken);
            return () -> issued.apply(hash);
        };
    }

    static Access only(String adminToken) {
        return of(adminToken, _ -> Grant.of(Set.of()));
    }
}
