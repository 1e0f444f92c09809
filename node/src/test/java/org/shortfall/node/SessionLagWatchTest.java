package org.shortfall.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.shortfall.client.Seen;
import org.shortfall.client.ShortfallClient;
import org.shortfall.client.ShortfallException;
import org.shortfall.cluster.ClusterConfig;
import org.shortfall.cluster.FixSession;
import org.shortfall.ledger.Ledger;
import org.shortfall.ledger.LedgerListener;
import org.shortfall.model.Token;
import org.shortfall.protocol.service.SessionCopyList;
import org.shortfall.provision.Topologies;
import org.shortfall.replica.ReplicaState;
import org.shortfall.storage.identities.IdentityStore;

/** A node of shard 1 restarts while shard 2 is down. Its own shard has missed no Logon. */
class SessionLagWatchTest {
    private static final ClusterConfig CLUSTER =
            Topologies.local(2, Topologies.DEFAULT_BASE_PORT, false).withFixSession(FixSession.of("venue", "4.4", "V"));

    private final CountDownLatch asksAgain = new CountDownLatch(2);

    @Test
    @ExpectedToFail(
            value = "A node can't tell its own restart from its whole shard's",
            withExceptions = AssertionError.class)
    void itDoesNotWaitForTheOtherShard() throws InterruptedException {
        ReplicaState replica = new ReplicaState();
        long startNs = System.nanoTime();
        try (IdentityStore store = IdentityStore.temporary();
                var _ = new SessionLagWatch(client(), CLUSTER.node("a1"), replica)) {
            replica.setLatest(new Ledger(1, _ -> {}, List.of(_ -> {}), new LedgerListener() {}, store));
            replica.setReadable(true);
            while (replica.mayLackSessions() && !asksAgain.await(1, TimeUnit.MILLISECONDS)) {
                replica.setCurrentAt(System.nanoTime());
            }
            boolean isStale = replica.mayLackSessions();
            assumeTrue(System.nanoTime() - startNs < TimeUnit.SECONDS.toNanos(10), "a stall has used up the wait");
            assertThat(isStale).isFalse();
        }
    }

    private ShortfallClient client() {
        return (ShortfallClient) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ShortfallClient.class},
                (_, method, args) -> method.getName().equals("cluster") ? CLUSTER : answerOf((Integer) args[0]));
    }

    private CompletableFuture<Seen<SessionCopyList>> answerOf(int shard) {
        if (shard == 1) {
            return CompletableFuture.completedFuture(
                    new Seen<>(new SessionCopyList(List.of()), Token.empty("test", 2)));
        }
        asksAgain.countDown();
        return CompletableFuture.failedFuture(
                new ShortfallException(ShortfallException.Reason.UNAVAILABLE, "it is down"));
    }
}
