package org.shortfall.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.shortfall.client.Consistency;
import org.shortfall.client.Seen;
import org.shortfall.client.ShortfallClient;
import org.shortfall.client.ShortfallException;
import org.shortfall.cluster.ClusterConfig;
import org.shortfall.ledger.Ledger;
import org.shortfall.ledger.LedgerListener;
import org.shortfall.model.Clock;
import org.shortfall.model.Token;
import org.shortfall.protocol.service.PropagationStatus;
import org.shortfall.provision.Topologies;
import org.shortfall.replica.PropagationLag;
import org.shortfall.replica.ReplicaState;
import org.shortfall.storage.identities.IdentityStore;

/** A node of shard 2 hears once that shard 1 has accepted nothing. Its clock moves only as it asks again, by 4 s each time. */
@Timeout(120)
class LagWatchTest {
    private static final ClusterConfig CLUSTER = Topologies.local(2, Topologies.DEFAULT_BASE_PORT, false);
    private static final int ROUND_SECONDS = 4;

    @TempDir
    Path folder;

    private final AtomicInteger seconds = new AtomicInteger();

    @Test
    void itIsFreshWhileShardOneAnswers() {
        assertThat(isStaleAfter(12, _ -> nothingAccepted())).isFalse();
    }

    @Test
    void itIsStaleOnceShardOneHasLongBeenOutOfReach() {
        assertThat(isStaleAfter(12, _ -> unavailable("it did not answer"))).isTrue();
    }

    @Test
    @ExpectedToFail(
            value = "A silent shard 1 is taken to have accepted nothing for 10 s",
            withExceptions = AssertionError.class)
    void soItIsAsSoonAsShardOneMayHaveAcceptedSomething() {
        assertThat(isStaleAfter(4, _ -> unavailable("it did not answer"))).isTrue();
    }

    @Test
    @ExpectedToFail(
            value = "Any node of shard 1 is believed, although its peers may have gone on without it",
            withExceptions = AssertionError.class)
    void soItIsWhileOnlyACutOffNodeOfShardOneAnswers() {
        assertThat(isStaleAfter(
                        12,
                        asked -> asked.equals(Consistency.STALE_OK)
                                ? nothingAccepted()
                                : unavailable("it has no leader")))
                .isTrue();
    }

    @Test
    @ExpectedToFail(
            value = "A shard 1 that is down is taken for one that is out of reach",
            withExceptions = AssertionError.class)
    void itStaysFreshWhileAllOfShardOneIsDown() {
        assertThat(isStaleAfter(12, _ -> unavailable("each of its nodes refused the connection")))
                .isFalse();
    }

    /** Looks as the watch begins the next round, when it has acted on all the earlier ones. */
    private boolean isStaleAfter(int limitSeconds, Function<Consistency, CompletableFuture<?>> shardOne) {
        ReplicaState replica = new ReplicaState();
        PropagationLag lag = new PropagationLag(replica);
        CompletableFuture<Boolean> isStale = new CompletableFuture<>();
        ShortfallClient client = clientOf(asked -> {
            if (replica.awaitsOtherShards()) {
                return nothingAccepted();
            } else if (seconds.get() >= limitSeconds) {
                isStale.complete(replica.isDecidingShardSilent() || replica.mayLackAnything());
            }
            seconds.addAndGet(ROUND_SECONDS);
            return shardOne.apply(asked);
        });
        try (IdentityStore store = IdentityStore.temporary();
                LateRevocations late = new LateRevocations(null, 2, lag, folder.resolve("tokens"))) {
            replica.setLatest(new Ledger(2, _ -> {}, List.of(_ -> {}), new LedgerListener() {}, store));
            replica.setReadable(true);
            try (var _ = new LagWatch(client, CLUSTER.node("a2"), lag, late, new RoundClock())) {
                return isStale.join();
            }
        }
    }

    private static ShortfallClient clientOf(Function<Consistency, CompletableFuture<?>> answers) {
        return (ShortfallClient) Proxy.newProxyInstance(
                LagWatchTest.class.getClassLoader(),
                new Class<?>[] {ShortfallClient.class},
                (_, method, args) ->
                        method.getName().equals("cluster") ? CLUSTER : answers.apply((Consistency) args[2]));
    }

    private static CompletableFuture<?> nothingAccepted() {
        return CompletableFuture.completedFuture(
                new Seen<>(new PropagationStatus(0, 0, 0, List.of(), false), Token.empty("test", 2)));
    }

    private static CompletableFuture<?> unavailable(String why) {
        return CompletableFuture.failedFuture(new ShortfallException(ShortfallException.Reason.UNAVAILABLE, why));
    }

    private final class RoundClock implements Clock {
        @Override
        public long monotonicNs() {
            return TimeUnit.SECONDS.toNanos(seconds.get());
        }

        @Override
        public long wallNs() {
            return monotonicNs();
        }
    }
}
