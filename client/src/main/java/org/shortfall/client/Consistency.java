package org.shortfall.client;

import org.jspecify.annotations.Nullable;
import org.shortfall.model.Token;
import org.shortfall.protocol.service.Gate;

/**
 * What a read must not be older than. Where its token has seen nothing of a shard, the node first checks with the
 * shard's leader.
 */
public final class Consistency {
    /** All that this client has seen or saved. */
    public static final Consistency SESSION = new Consistency(true, null, false);

    /** All that was saved, by anyone, before the read began. It costs a round trip to the leader. */
    public static final Consistency CONFIRMED = new Consistency(false, null, false);

    /** Confirmed if the leader can be reached. If not, it gives up ordering and is marked stale. */
    public static final Consistency STALE_OK = CONFIRMED.orStale();

    private final boolean session;
    private final @Nullable Token after;
    private final boolean staleOk;

    private Consistency(boolean session, @Nullable Token after, boolean staleOk) {
        this.session = session;
        this.after = after;
        this.staleOk = staleOk;
    }

    /** All that the token covers, for a server that reads on behalf of many callers. */
    public static Consistency after(Token token) {
        return new Consistency(false, token, false);
    }

    /** The same, but where the leader is needed and can't be reached, the answer is marked stale and not refused. */
    public Consistency orStale() {
        return new Consistency(session, after, true);
    }

    boolean isStaleOk() {
        return staleOk;
    }

    boolean isSession() {
        return session;
    }

    /** The token to read after, given the client's own and an empty one. Refuses a token of another cluster. */
    Token floor(Token own, Token empty) {
        if (session) {
            return own;
        }
        return after == null ? empty : empty.merge(after);
    }

    /** The position in the token that the caller gave, or 0. */
    long givenPosition(int shard) {
        return after == null ? 0 : after.position(shard);
    }

    Gate gate(Token floor, int shard) {
        if (floor.position(shard) > 0 && !floor.isUnconfirmed(shard)) {
            return Gate.after(floor.position(shard));
        }
        return staleOk ? new Gate(Gate.Mode.STALE_OK, floor.position(shard)) : Gate.CONFIRMED;
    }
}
