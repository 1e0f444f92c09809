package org.shortfall.fix;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.shortfall.client.ApiTokens;
import org.shortfall.client.ClientOptions;
import org.shortfall.client.ShortfallClient;
import org.shortfall.cluster.FixHealth;
import org.shortfall.cluster.FixSession;
import org.shortfall.model.Grant;
import org.shortfall.model.Role;
import org.shortfall.model.Scope;
import org.shortfall.node.Node;
import org.shortfall.testing.Waits;

@Tag("network")
@Tag("realtime")
class MissedRevocationTest {
    private static final FixSession VENUE = FixSession.of("venue", "4.2", "VENUE");

    @Test
    void aSessionOutlastsItsNodesShardUntilAnotherRevokesItsToken(@TempDir Path folder) throws Exception {
        try (FixCluster cluster = new FixCluster(folder, false, List.of(VENUE), 2);
                ShortfallClient admin =
                        ShortfallClient.open(ClientOptions.of(cluster.folder, "b", cluster.folder.adminToken())
                                .withTimeout(Duration.ofSeconds(5)))) {
            cluster.moveGateway("a2");
            String account = IntStream.range(0, 100)
                    .mapToObj(i -> "A" + i)
                    .filter(name -> cluster.folder.config().slots().shardOf(name) == 1)
                    .findFirst()
                    .orElseThrow();
            Messages buy = cluster.buyer(VENUE, account);
            String token = new ApiTokens(cluster.client)
                    .issue("venue", Set.of(Role.FILLS), Scope.EVERYTHING)
                    .join()
                    .secret();
            try (Counterparty venue = Counterparty.logOn(cluster.folder, "a2", VENUE, token)) {
                venue.send(buy.fill("1", 1, "49"));
                venue.awaitSaved();
                List.of("b2", "c2").forEach(node -> cluster.nodes.remove(node).close());
                Waits.await(() ->
                        cluster.nodes.get("a2").access().grantOf(token).get().mayMissRevocation());
                venue.send(buy.fill("2", 1, "49"));
                Waits.await(() -> cluster.margin(account).equity().intValue() == 2);

                int before = venue.disconnects();
                assertThat(new ApiTokens(admin).revoke("venue").join()).isNotEmpty();
                Thread.sleep(2000);
                venue.send(buy.fill("3", 1, "49"));
                Waits.await(() -> venue.disconnects() > before);
            }
            assertThat(cluster.margin(account).equity()).isEqualByComparingTo("2");
        }
    }

    /** The gateway's node stays at what it knew of the token at the Logon, as one does that is cut off. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void whatANodeHeldWhileItReachedNoShardIsBookedOnlyIfTheTokenIsStillGood(boolean isRevoked, @TempDir Path folder)
            throws Exception {
        try (FixCluster cluster = new FixCluster(folder, false, List.of(VENUE))) {
            AtomicReference<Grant> known = new AtomicReference<>(Grant.of(Set.of(Role.FILLS)));
            cluster.gateway.close();
            cluster.gateway =
                    FixGateway.start(cluster.folder, cluster.folder.config().node("a1"), _ -> known::get);
            Messages buy = cluster.buyer(VENUE, "A");
            ApiTokens tokens = new ApiTokens(cluster.client);
            String token = tokens.issue("venue", Set.of(Role.FILLS), Scope.EVERYTHING)
                    .join()
                    .secret();
            try (Counterparty venue = Counterparty.logOn(cluster.folder, "a1", VENUE, token)) {
                venue.send(buy.fill("1", 1, "49"));
                venue.awaitSaved();
                if (isRevoked) {
                    tokens.revoke("venue").join();
                }
                cluster.nodes.values().forEach(Node::close);
                known.set(new Grant(Set.of(Role.FILLS), Grant.Knowledge.BEHIND));
                venue.send(buy.fill("2", 1, "49"), buy.fill("3", 1, "49"));
                cluster.awaitState("venue", FixHealth.State.STUCK);

                cluster.nodes.replaceAll((name, _) -> Node.start(cluster.folder, name));
                Waits.await(() -> Stream.of(Result.values())
                                .mapToLong(result -> cluster.gateway.count("VENUE", result))
                                .sum()
                        >= 3);
                assertThat(cluster.margin("A").equity()).isEqualByComparingTo(isRevoked ? "1" : "3");
                if (isRevoked) {
                    assertThat(cluster.gateway.count("VENUE", Result.REJECTED)).isEqualTo(2);
                    assertThat(cluster.margin("A").reasons().toString()).contains("revoked-VENUE");
                } else {
                    Waits.await(() -> !cluster.margin("A").incomplete());
                }
            }
        }
    }
}
