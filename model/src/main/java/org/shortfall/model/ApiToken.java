package org.shortfall.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An issued API token, as it is listed.
 *
 * @param scope null if it has none
 */
public record ApiToken(
        String name,
        List<Role> roles,
        State state,
        @Nullable Scope scope) {
    public ApiToken(String name, List<Role> roles, State state) {
        this(name, roles, state, null);
    }
    /** Whether it opens anything. */
    public enum State {
        ACTIVE,
        REVOKED,
        /** Its issue or its revocation reached only some shards. */
        PARTIAL
    }
}
