package org.shortfall.replica;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.shortfall.model.Clock;
import org.shortfall.model.Grant;
import org.shortfall.model.Role;
import org.shortfall.protocol.TokenUse;
import org.shortfall.protocol.service.Reply;

/**
 * Journals each use of a writer's token while some other shard has not lately said what it has revoked. Refusing such tokens would
 * stop a sound shard for as long as another is down. If a revocation then arrives, the ledger knows whether the token was used after
 * it, even if this machine has been lost. While every shard answers, nothing is journaled. Safe on any thread.
 */
public final class UnconfirmedTokens {
    /** A node asks the other shards every second, so this allows for one slow answer. */
    private static final long CONFIRMED_FOR_NS = TimeUnit.SECONDS.toNanos(2);

    private static final long BETWEEN_RECORDS_NS = TimeUnit.SECONDS.toNanos(1);

    private final BiConsumer<TokenUse, Reply<Boolean>> journal;
    private final Clock clock;
    private final Map<String, Long> journaledNsByName = new ConcurrentHashMap<>();
    private volatile long confirmedNs;
    private volatile boolean hasOtherShards;

    UnconfirmedTokens(BiConsumer<TokenUse, Reply<Boolean>> journal, Clock clock) {
        this.journal = journal;
        this.clock = clock;
    }

    /** From now on every token is unconfirmed, except just after {@link #onConfirmed}. */
    public void expectOtherShards() {
        confirmedNs = clock.monotonicNs() - CONFIRMED_FOR_NS;
        hasOtherShards = true;
    }

    /** This node refuses every token that any shard had revoked by then. */
    public void onConfirmed(long atNs) {
        confirmedNs = atNs;
    }

    /** Call before the grant is acted on, so that the use enters the journal ahead of the token's inputs. */
    void note(Grant grant, long nowNs) {
        if (!hasOtherShards
                || nowNs - confirmedNs < CONFIRMED_FOR_NS
                || grant.knowledge() != Grant.Knowledge.CURRENT
                || grant.roles().stream().allMatch(role -> role == Role.READ)) {
            return;
        }
        String name = grant.holder().name();
        Long lastNs = journaledNsByName.get(name);
        if (lastNs == null || nowNs - lastNs >= BETWEEN_RECORDS_NS) {
            journaledNsByName.put(name, nowNs);
            journal.accept(
                    new TokenUse(name, clock.wallNs()), Reply.of(_ -> {}, _ -> journaledNsByName.remove(name, nowNs)));
        }
    }
}
