package org.shortfall.model;

import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What one node knows of an API token at one moment. The admin role allows everything.
 *
 * @param roles none if the token is unknown or revoked
 */
public record Grant(Set<Role> roles, Knowledge knowledge) {
    public static final Grant UNDECIDED = new Grant(Set.of(), Knowledge.BEHIND);

    /** Whether the node has every revocation. */
    public enum Knowledge {
        CURRENT,
        /** It may have missed one. It still allows reads, since all that it can show is older than that revocation. */
        BEHIND
    }

    /** Why a call is turned away. */
    public record Refusal(Cause cause, String message) {}

    /** Only an undecided call is worth sending elsewhere. */
    public enum Cause {
        UNKNOWN_TOKEN,
        LACKS_ROLE,
        UNDECIDED
    }

    private static final Refusal UNKNOWN = new Refusal(Cause.UNKNOWN_TOKEN, "the API token is unknown or revoked");
    private static final Refusal CANNOT_TELL = new Refusal(
            Cause.UNDECIDED, "this node is catching up or cut off, and can't tell whether the API token is revoked");

    public static Grant of(Set<Role> roles) {
        return new Grant(roles, Knowledge.CURRENT);
    }

    /** Null if the token is good for something. */
    public @Nullable Refusal refusal() {
        if (!roles.isEmpty()) {
            return null;
        }
        return knowledge == Knowledge.CURRENT ? UNKNOWN : CANNOT_TELL;
    }

    /** Null if a call that needs the role is allowed. */
    public @Nullable Refusal refusalOf(Role needed) {
        if (roles.isEmpty()) {
            return refusal();
        }
        if (!roles.contains(needed) && !roles.contains(Role.ADMIN)) {
            return new Refusal(Cause.LACKS_ROLE, "the API token lacks the role " + needed.label());
        }
        return knowledge == Knowledge.CURRENT || needed == Role.READ ? null : CANNOT_TELL;
    }
}
