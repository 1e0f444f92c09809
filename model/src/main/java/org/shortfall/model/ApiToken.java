package org.shortfall.model;

import java.util.List;

/** An issued API token, as it is listed. */
public record ApiToken(String name, List<Role> roles, State state) {
    /** Whether it opens anything. */
    public enum State {
        ACTIVE,
        REVOKED,
        /** Its issue or its revocation reached only some shards. */
        PARTIAL
    }
}
