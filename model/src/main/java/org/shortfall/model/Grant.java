package org.shortfall.model;

import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What one node knows of an API token at one moment. The admin role allows everything.
 *
 * @param roles none if the token is unknown or revoked
 */
public record Grant(Set<Role> roles, Knowledge knowledge, Holder holder) {

    public static final Grant REVOKED = new Grant(Set.of(), Knowledge.REVOKED);

    /** A node counts itself current for this long after it was last in touch with its shard. */
    public static final long CURRENT_FOR_MS = 1000;

    /** A node that is cut off lets issued tokens read for this long. */
    public static final long TRUSTED_FOR_MS = 20_000;

    /** Whether the node has every revocation. */
    public enum Knowledge {
        CURRENT,
        /** It may have missed one. It still allows reads, since all that it can show is older than that revocation. */
        BEHIND,
        /** It may have missed one long ago, so its own word allows nothing. */
        LAPSED,
        /** It may have missed one, but the token is the cluster's own, which must work at a node that is not serving. */
        BEHIND_BUT_NEEDED,

        /** The same, but it may have missed one long ago. See {@link #fromAnotherHost}. */
        LAPSED_BUT_NEEDED,
        /** It has this token's, and that is final. */
        REVOKED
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
            Cause.UNDECIDED,
            "this node is catching up or cut off, and can't tell whether the API token is revoked. It still accepts admin.token from a command on its own host that can read its key");

    public Grant(Set<Role> roles, Knowledge knowledge) {
        this(roles, knowledge, Holder.UNBOUND);
    }

    public static Grant of(Set<Role> roles) {
        return new Grant(roles, Knowledge.CURRENT);
    }

    public boolean mayMissRevocation() {
        return knowledge != Knowledge.CURRENT && knowledge != Knowledge.REVOKED;
    }

    /** A node that has long been out of touch trusts {@code admin.token} only from its own host, where an operator can always go. */
    public Grant fromAnotherHost() {
        return knowledge == Knowledge.LAPSED_BUT_NEEDED ? new Grant(roles, Knowledge.LAPSED, holder) : this;
    }

    /** For a caller that will ask the shards about the token. */
    public Grant withoutLapse() {
        return knowledge == Knowledge.LAPSED ? new Grant(roles, Knowledge.BEHIND, holder) : this;
    }

    /** Ends the grant if its token has expired. A node gives its own time, because an idle shard's time stands still. */
    public Grant at(long wallNs) {
        return holder.expiresNs() != 0 && wallNs >= holder.expiresNs()
                ? new Grant(Set.of(), Knowledge.REVOKED, holder)
                : this;
    }

    /** Null if the token is good for something. */
    public @Nullable Refusal refusal() {
        if (knowledge == Knowledge.REVOKED && holder.expiresNs() != 0) {
            return new Refusal(Cause.UNKNOWN_TOKEN, "the API token expired at " + Times.toInstant(holder.expiresNs()));
        }
        if (!roles.isEmpty() && knowledge != Knowledge.LAPSED) {
            return null;
        }
        return mayMissRevocation() ? CANNOT_TELL : UNKNOWN;
    }

    /** Null if a call that needs the role is allowed. */
    public @Nullable Refusal refusalOf(Role needed) {
        Refusal refusal = refusalOnceCleared(needed);
        return refusal != null || knowledge != Knowledge.BEHIND || needed == Role.READ ? refusal : CANNOT_TELL;
    }

    /** The same for a call that waits until a leader has said that the token is not revoked. */
    public @Nullable Refusal refusalOnceCleared(Role needed) {
        if (refusal() != null) {
            return refusal();
        }
        if (!roles.contains(needed) && !roles.contains(Role.ADMIN)) {
            return new Refusal(Cause.LACKS_ROLE, "the API token lacks the role " + needed.label());
        }
        return null;
    }
}
