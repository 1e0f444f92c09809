package org.shortfall.fix;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.shortfall.client.ApiTokens;
import org.shortfall.client.ClientOptions;
import org.shortfall.client.ShortfallClient;
import org.shortfall.cluster.FixSession;
import org.shortfall.model.Role;
import org.shortfall.model.Scope;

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
                FixCluster.await(() ->
                        cluster.nodes.get("a2").access().grantOf(token).get().mayMissRevocation());
                venue.send(buy.fill("2", 1, "49"));
                FixCluster.await(() -> cluster.margin(account).equity().intValue() == 2);

                int before = venue.disconnects();
                assertThat(new ApiTokens(admin).revoke("venue").join()).isNotEmpty();
                Thread.sleep(2000);
                venue.send(buy.fill("3", 1, "49"));
                FixCluster.await(() -> venue.disconnects() > before);
            }
            assertThat(cluster.margin(account).equity()).isEqualByComparingTo("2");
        }
    }
}
