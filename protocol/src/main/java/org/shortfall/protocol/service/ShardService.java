package org.shortfall.protocol.service;

import java.util.OptionalLong;
import java.util.function.Consumer;
import org.shortfall.model.Scope;
import org.shortfall.protocol.Body;
import org.shortfall.protocol.FeedMessage;
import org.shortfall.protocol.FeedOutcome;
import org.shortfall.protocol.InputBatch;

/** One replica, as its client sessions see it. Every method is safe on any thread, and none blocks. */
public interface ShardService {
    long NO_CONNECTION = 0;

    int shard();

    NameIds names();

    /** That of the latest slot table that the shard has begun to take, as far as this replica has applied. */
    int slotsVersion();

    /** Whether this replica has caught up and expects to reach a leader. Clients prefer a node that is serving. */
    boolean isServing();

    /** Whether this node's heap has reached its reserve. */
    default boolean isHeapFull() {
        return false;
    }

    /**
     * Journals a body whose refs are this shard's ids. It is not kept once this returns. The bodies of one connection keep
     * their order while the leader stays. The caller bounds its work in flight; past the node's own bound, or if the
     * body is not committed within about two seconds, the reply is {@link Failure.Cause#UNAVAILABLE}.
     *
     * @param isWhole whether a row that the node turns down makes the whole body invalid. If not, it alone is refused
     */
    void submit(Body body, long connection, long batch, boolean isWhole, boolean withAnswers, Reply<Receipt> reply);

    /** The same, for a body that has no client's connection or {@link InputBatch#batchId}. */
    default void submit(Body body, boolean withAnswers, Reply<Receipt> reply) {
        submit(body, NO_CONNECTION, InputBatch.NO_BATCH, true, withAnswers, reply);
    }

    /** Values accounts, whose refs are this shard's ids. The row of one that the shard has never heard of is empty. */
    void read(AccountRefs accounts, Gate gate, Reply<AnswerRows> reply);

    /** Values the accounts in the scope that have changed. If none may have, it first waits a short time for the journal to move on. */
    void readChanges(ChangePage.Wanted wanted, Scope scope, Gate gate, Reply<ChangePage> reply);

    /** Takes a feed's message to this site, whose refs are this shard's ids. */
    void publish(FeedMessage message, Consumer<FeedOutcome> reply);

    /**
     * Follows the shortfall stream from the epoch after {@code afterEpoch}, or from a fresh list if that is empty.
     *
     * @return cancels the subscription
     */
    Runnable subscribe(OptionalLong afterEpoch, Gate gate, StreamSink sink);

    /** Queries that read no replicated state ignore the gate. */
    <R> void query(Query<R> query, Gate gate, Reply<R> reply);
}
