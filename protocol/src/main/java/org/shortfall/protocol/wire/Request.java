package org.shortfall.protocol.wire;

import java.util.List;
import java.util.OptionalLong;
import org.shortfall.model.Scope;
import org.shortfall.protocol.Body;
import org.shortfall.protocol.FeedMessage;
import org.shortfall.protocol.InputBatch;
import org.shortfall.protocol.NameSpace;
import org.shortfall.protocol.service.AccountRefs;
import org.shortfall.protocol.service.ChangePage;
import org.shortfall.protocol.service.Gate;
import org.shortfall.protocol.service.Query;

/** A frame from a client. A call's id is the client's choice, and comes back in each {@link Response} to it. */
public sealed interface Request {
    default long id() {
        return Wire.CONNECTION;
    }

    /** The first frame. The node answers it like a ping, or refuses the connection. */
    record Hello(String apiToken, long clientNs, int slotsVersion) implements Request {}

    record Ping(long clientNs) implements Request {}

    /** Adds to the connection's dictionary, to which the references in later frames point. */
    record Define(NameSpace space, List<Integer> refs, List<String> names) implements Request {}

    /**
     * Each copy of a body has the same {@link InputBatch#batchId}.
     *
     * @param oldest the id of the client's oldest unanswered call that this one must not pass, or its own. {@link #UNORDERED} if it may pass any
     * @param isWhole whether a row that the node turns down refuses all the others too
     */
    record Submit(long id, long batch, long oldest, boolean isWhole, boolean withAnswers, Body body)
            implements Request {
        public static final long UNORDERED = 0;

        public Submit(long id, long batch, boolean withAnswers, Body body) {
            this(id, batch, UNORDERED, true, withAnswers, body);
        }

        public Submit(long id, boolean withAnswers, Body body) {
            this(id, InputBatch.NO_BATCH, withAnswers, body);
        }
    }

    record Read(long id, Gate gate, AccountRefs accounts) implements Request {}

    record ReadChanges(long id, Gate gate, ChangePage.Wanted wanted) implements Request {}

    record Publish(long id, FeedMessage message) implements Request {}

    /**
     * A query.
     *
     * @param scope that of a gateway's caller. It is ignored if the connection's own token is limited to some accounts
     */
    record Ask(long id, Gate gate, Query<?> query, Scope scope) implements Request {
        public Ask(long id, Gate gate, Query<?> query) {
            this(id, gate, query, Scope.EVERYTHING);
        }
    }

    record Subscribe(long id, Gate gate, OptionalLong afterEpoch, long updates) implements Request {}

    record Unsubscribe(long id) implements Request {}

    /** Says that the client can keep reasons from one frame to the next, so that the node need not spell them out in each. */
    record KeepReasons() implements Request {
        /** No call has this id. A node of an earlier release therefore refuses only this frame, and the client ignores that. */
        @Override
        public long id() {
            return Long.MAX_VALUE;
        }
    }
}
