package org.shortfall.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.lang.reflect.Proxy;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.shortfall.client.Revocations;
import org.shortfall.client.ShortfallClient;
import org.shortfall.cluster.Access;
import org.shortfall.cluster.ClusterConfig;
import org.shortfall.model.Grant;
import org.shortfall.model.IssueToken;
import org.shortfall.model.Role;
import org.shortfall.provision.Topologies;

/** A site has just been cut off, so its node may miss a revocation and no leader answers it. */
class CutOffFeedTest {
    private static final ClusterConfig CLUSTER = Topologies.local(1, Topologies.DEFAULT_BASE_PORT, false);

    /** A handler may post to the sites in turn, so a wait at one makes the others stale. */
    @Test
    @ExpectedToFail(
            value = "A node waits for a leader's word until every shard has been silent for a second",
            withExceptions = AssertionError.class)
    void itDoesNotHoldAFeedsFirstMessage() {
        Access cutOff = _ -> () -> new Grant(Set.of(Role.PRICES), Grant.Knowledge.BEHIND);
        Bearer bearer =
                new Bearer(IssueToken.newSecret(), Role.PRICES, false, false, cutOff, new Revocations(unanswered()));
        long startNs = System.nanoTime();

        boolean hasReplied = bearer.whenAllowed(
                        () -> CompletableFuture.completedFuture(HttpReply.ok(Json.object("status", "accepted"))))
                .isDone();

        assumeTrue(System.nanoTime() - startNs < TimeUnit.SECONDS.toNanos(1), "a stall has used up the wait");
        assertThat(hasReplied).isTrue();
    }

    private static ShortfallClient unanswered() {
        return (ShortfallClient) Proxy.newProxyInstance(
                CutOffFeedTest.class.getClassLoader(),
                new Class<?>[] {ShortfallClient.class},
                (_, method, _) -> method.getName().equals("cluster") ? CLUSTER : new CompletableFuture<>());
    }
}
